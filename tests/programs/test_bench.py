"""The benchmark runs, at a tiny size, and its check notices a wrong answer."""

import inspect
import json
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from pathlib import Path

import numpy as np
import pytest

import stratus
from bench import arguments, baselines, check, cone, job, phases, users
from bench.job import Box
from bench.ranks import Ranks
from bench.variants import MODELS
from stratus.folder import ClusterFolder
from stratus.local import ports
from stratus.synthetic import SyntheticStorm

ROOT = Path(__file__).parents[2]
ALL = slice(None)
KEYS = ("cycle_s", "limit_s", "halo_bytes_per_iteration", "input_bytes", "work_max_over_mean")


def start(*words):
    command = [sys.executable, "-m", *map(str, words)]
    return subprocess.Popen(command, cwd=ROOT, stdout=subprocess.PIPE, text=True)


def result_of(process):
    return json.loads(process.communicate()[0].splitlines()[-1])


def test_a_calm_run_is_right_and_reports_its_limit(tmp_path):
    result = result_of(start("bench", "--size", "tiny", "--nodes", 3, "--dir", tmp_path))
    assert result["correct"]
    assert result["checks"]["baselines"]
    assert result["path"] == "fast"
    assert min(result["core_s_over_limit"], result["cycle_over_rival"]) > 0
    assert all(result[key] > 0 for key in KEYS)
    spent = result["time_s"]["mean_node"]
    assert spent.keys() >= {"halo_wait", "copy_wait", "flush_wait", "commit_wait"}
    assert min(spent["trigger"], spent["aggregate"]) > 0
    assert spent["trigger"] + spent["aggregate"] < spent["step"]


def test_the_benchmark_has_the_default_retention_unless_it_is_given_one():
    default = inspect.signature(stratus.Cluster.simulation).parameters["retention"].default
    assert arguments.parse([]).retention is default
    assert arguments.parse(["--retention", "7"]).retention == 7


def test_disk_use_stops_growing_once_commits_expire(tmp_path):
    options = ("--cycles", 12, "--limit", "skip", "--dir", tmp_path)
    result = result_of(start("bench", "--size", "tiny", "--nodes", 3, *options))
    assert result["correct"]
    disk_bytes = result["each_cycle"]["cluster_disk_bytes"]
    assert min(disk_bytes[-3:]) < 1.25 * max(disk_bytes[:5])


def test_a_forecast_day_is_right_and_fails_no_read(tmp_path):
    options = ("--scenario", "forecast-day", "--cycles", 2, "--limit", "skip", "--dir", tmp_path)
    result = result_of(start("bench", "--size", "tiny", "--nodes", 5, *options))
    assert result["correct"]
    assert result["faults"] == 1
    assert result["reads"]["failed"] == 0


def test_cycles_with_readers_of_a_map_are_compared_with_the_calm_ones_between_them(tmp_path):
    options = ("--scenario", "maps", "--cycles", 3, "--limit", "skip", "--dir", tmp_path)
    result = result_of(start("bench", "--size", "tiny", "--nodes", 3, *options))
    assert result["correct"]
    maps, (first, calm, third) = result["maps"], result["each_cycle"]["cycle_s"]
    assert (maps["readers"]["cycle_s"], maps["calm"]["cycle_s"]) == ([first, third], [calm])
    assert maps["readers_over_calm"] == pytest.approx((first + third) / 2 / calm, rel=0.01)
    assert len(maps["composite_s"]) == 3


def test_the_phases_of_a_cycle_follow_each_other_in_its_logs(tmp_path, monkeypatch):
    monkeypatch.setenv("STRATUS_LOG", "info,timeline=debug")
    options = ("--limit", "skip", "--dir", tmp_path, "--logs", tmp_path / "logs")
    assert result_of(start("bench", "--size", "tiny", "--nodes", 3, *options))["correct"]
    lines = phases.report(tmp_path / "logs").splitlines()
    rows = {cells[0]: cells[1:] for cells in (line[2:].split(" | ") for line in lines)}
    ends_s = [float(rows[phase][2]) for phase in ("iteration 1", "2 to 25", "26 to 50")]
    assert ends_s == sorted(ends_s)
    assert float(rows["all"][0]) <= ends_s[-1]


def test_a_cycle_that_loses_both_holders_of_a_block_is_right(tmp_path):
    options = ("--scenario", "lost-block", "--limit", "skip", "--dir", tmp_path)
    result = result_of(start("bench", "--size", "tiny", "--nodes", 6, *options))
    assert result["correct"]
    assert result["faults"] == 1
    assert "cost_in_iterations" in result


def test_a_cycle_that_loses_the_leaders_rack_is_right_and_fails_no_read(tmp_path):
    options = ("--scenario", "lost-rack", "--racks", 3, "--rack", "leader", "--limit", "skip")
    result = result_of(start("bench", "--size", "tiny", "--nodes", 6, *options, "--dir", tmp_path))
    assert result["correct"]
    assert result["faults"] == 1
    assert result["reads"]["failed"] == 0


@pytest.mark.parametrize("instructions", baselines.supported())
def test_the_baselines_give_the_right_bits(instructions, tmp_path):
    storm = job.workload(job.TINY, seed=5)
    right, whole = next(check.whole_digests(storm, 1)), Box.whole(storm.shape)
    with baselines.first_cycle(storm, instructions, tmp_path) as programs:
        programs.limit()
        assert programs.digest(whole) == right
        for step in programs.rival_steps:
            programs.rival(3, step)
            assert programs.digest(whole) == right


def test_forty_users_get_right_answers_beside_the_storm(tmp_path):
    options = ("--scenario", "shared", "--limit", "skip", "--dir", tmp_path)
    result = result_of(start("bench", "--size", "tiny", "--nodes", 3, *options))
    assert result["correct"]
    assert result["checks"]["experiments"]
    assert result["experiments"]["count"] >= 35
    assert len(result["experiments"]["misuses"]) == 5


def test_an_experiment_that_failed_or_got_another_users_answer_is_not_right():
    digest = next(check.whole_digests(job.workload(job.TINY, seed=5), 1))
    right = users.Experiment(seed=5, taken_s=1, timed=True, digest=digest, error=None)
    assert users.are_right([right])
    assert not users.are_right([right, right._replace(seed=6)])
    assert not users.are_right([right, right._replace(digest=None, error="refused")])


def test_ranks_run_together_and_leave_a_window_to_check_later(tmp_path):
    ClusterFolder(tmp_path / "cluster").init()
    # Each rank takes three ports, on an address that no other test uses.
    options = ["--hosts", "127.0.9.1,127.0.9.2,127.0.9.3", "--cluster", tmp_path / "cluster"]
    options += ["--size", "tiny", "--dir", tmp_path, "--port", ports.claim(tmp_path, 3, set())[0]]
    ranks = [start("bench", *options, "--rank", rank) for rank in range(3)]
    result = result_of(ranks[0])
    assert [rank.wait() for rank in ranks] == [0, 0, 0]

    saved = tmp_path / "result.json"
    saved.write_text(json.dumps(result))
    assert result_of(start("bench.check", saved))["checks"] == dict.fromkeys(
        ("batches_on_time", "baselines", "single_iterations", "first_cycle_window"), True
    )
    result["unchecked"]["digest"] = "0" * 64
    check.settle(result)
    assert not result["correct"]


@pytest.mark.parametrize("model", MODELS)
@pytest.mark.parametrize("iterations", [1, 4])
def test_a_cone_gives_the_bits_of_the_whole_reference(iterations, model):
    storm = SyntheticStorm((7, 61, 83), 8_000, seed=5)
    batch, initial = storm.batch(0, 0), storm.initial(ALL, ALL, ALL)
    whole = stratus.reference(MODELS[model], initial, [(1, batch)], until=iterations)
    for box in [*check.windows(storm, 0).values(), Box(0, 1, 0, 1), Box(29, 30, 41, 44)]:
        before = storm.initial(ALL, *box.cone(iterations, storm.shape).slices)
        for name, field in cone.advance(storm, 0, before, box, iterations, model).items():
            assert field.tobytes() == np.asarray(whole[name])[(ALL, *box.slices)].tobytes()


def test_each_variant_has_an_answer_of_its_own():
    storm = job.workload(job.TINY, seed=5)
    assert len({next(check.whole_digests(storm, 1, model)) for model in MODELS}) == len(MODELS)


def test_a_run_of_a_variant_is_checked_against_that_variant(tmp_path):
    options = ("--model", "max", "--check", "windows", "--dir", tmp_path)
    result = result_of(start("bench", "--size", "tiny", "--nodes", 2, *options))
    assert result["checks"]["first_cycle_window"]
    assert (result["correct"], result["model"], result["limit_s"]) == (True, "max", None)


def test_the_check_notices_one_wrong_bit():
    storm = job.workload(job.TINY, seed=5)
    box = check.windows(storm, 0)["storm"]
    before = storm.initial(ALL, *box.cone(1, storm.shape).slices)
    after = cone.advance(storm, 0, before, box, 1)
    assert check.Step(1, box, before, job.digest(after)).is_right(storm)
    after["w"][3, 4, 5] = np.nextafter(after["w"][3, 4, 5], np.float32(np.inf))
    assert not check.Step(1, box, before, job.digest(after)).is_right(storm)


def test_the_other_ranks_go_on_without_a_lost_rank_and_share_its_tasks(tmp_path):
    hosts, port = ["127.0.9.1"] * 4, ports.claim(tmp_path, 1, set())[0]

    def serve(rank):
        with closing(Ranks(hosts, rank, port, "secret")) as ranks:
            if rank == 2:
                return None
            ranks.barrier()
            return ranks.present, ranks.gather(ranks.share(3))

    with ThreadPoolExecutor(len(hosts)) as pool:
        assert next(pool.map(serve, range(len(hosts)))) == ([0, 1, 3], [[2], [1], [0]])
