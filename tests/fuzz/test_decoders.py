"""Runs each target of `crates/fuzz` under libFuzzer. Corpora and findings stay in target/fuzz."""

import os
import re
import subprocess

import pytest

import stratus
from fuzz import SECONDS, seeds
from http_api.client import Client

pytestmark = [pytest.mark.fuzz, pytest.mark.timeout(SECONDS + 900)]
WORK = seeds.ROOT / "target/fuzz"
TARGETS = re.findall(r'\("(\w+)", \w+::', (seeds.ROOT / "crates/fuzz/src/lib.rs").read_text())


def libfuzzer(target, *arguments):
    (program,) = WORK.glob("*/debug/stratus-fuzz")
    environment = os.environ | {"STRATUS_FUZZ_TARGET": target}
    return subprocess.run(
        [program, *arguments], env=environment, capture_output=True, text=True, errors="replace"
    )


def explore(target, *options):
    corpus, findings = WORK / "corpus" / target, WORK / "findings" / target
    for folder in corpus, findings:
        folder.mkdir(parents=True, exist_ok=True)
    for number, seed in enumerate(seeds.for_target(target)):
        (corpus / f"seed-{number}").write_bytes(seed)
    limits = [f"-max_total_time={SECONDS}", "-timeout=60", "-rss_limit_mb=4096"]
    run = libfuzzer(target, corpus, f"-artifact_prefix={findings}/", *limits, *options)
    print(target, *re.findall(r"^#\d+.*", run.stderr, re.MULTILINE)[-1:])
    return run, findings


@pytest.mark.parametrize("target", sorted(set(TARGETS) - {"table"}))
def test_no_input_crashes_a_decoder(target):
    run, _ = explore(target)
    assert run.returncode == 0, run.stderr[-3000:]


def test_what_crashes_the_table_readers_does_not_crash_a_node():
    survive = [f"-ignore_{end}=1" for end in ("crashes", "ooms", "timeouts")]
    _, findings = explore("table", "-fork=1", *survive)
    with stratus.LocalCluster(nodes=3) as cluster:
        client = Client(cluster.nodes[0].url, cluster.token)
        sim = client.simulation("target")
        for finding in findings.iterdir():
            assert "panicked at crates/" not in libfuzzer("table", finding).stderr, finding
            answer = client.send("POST", f"{sim}/batches/{finding.name}", finding.read_bytes())
            assert answer.status in (200, 400, 413), finding
        assert all(node.running for node in cluster.nodes)
