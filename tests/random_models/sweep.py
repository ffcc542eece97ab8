"""Judges a range of seeds, in several processes that share the clusters."""

import argparse
import functools
import multiprocessing
import re
import sys
import time
import traceback
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import stratus
from random_models.fast_writer import write_fast
from random_models.shrink import shrink
from random_models.verdict import BOTH_FAILED, REFUSED, Verdict, judge
from random_models.writer import write

#: The compiler may refuse at most this share of the models that plain Python can run. It may refuse
#: only doubtful statements (see `statements`). A sweep of fewer models than the minimum is exempt.
MAX_REFUSED_SHARE, MIN_MODELS_FOR_SHARE = 0.17, 600

_connect = functools.cache(stratus.connect)


def _judge(script: str, clusters: list[stratus.Cluster]) -> Verdict:
    try:
        return judge(script, *clusters)
    except Exception as error:
        return Verdict("a crash", f"{error!r}\n{traceback.format_exc()}")


def script_of(seed: int, arguments: argparse.Namespace) -> str:
    return write_fast(seed) if arguments.fast else write(seed, arguments.doubtful)


def _try_seed(seed: int, folders: list[Path], arguments: argparse.Namespace) -> Verdict:
    clusters, script = [_connect(folder) for folder in folders], script_of(seed, arguments)
    verdict = _judge(script, clusters)
    if verdict.is_defect:
        path = arguments.out / f"seed_{seed}.py"
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_text(script)
        print(f"seed {seed} at {verdict.outcome}: {verdict.detail}\n  see {path}", flush=True)

        def still_fails(smaller: str) -> bool:
            return _kind(_judge(smaller, clusters)) == _kind(verdict)

        path.write_text(shrink(script, still_fails, arguments.shrink_s))
    return verdict


def _kind(verdict: Verdict) -> tuple[str, str]:
    """The kind of failure, which shrinking must keep: deleting a line can cause another kind."""
    is_difference = verdict.detail.startswith(("`", "the statistics"))
    return verdict.outcome, "" if is_difference else re.sub(r"\d+", "", verdict.detail)[:60]


def run_seeds(clusters: list[stratus.LocalCluster], arguments: argparse.Namespace) -> list[Verdict]:
    """Prints each defect, and leaves its script in `arguments.out`."""
    verdicts: list[Verdict] = []
    end = time.monotonic() + arguments.limit_s
    with ProcessPoolExecutor(arguments.jobs, multiprocessing.get_context("spawn")) as pool:
        seeds = range(arguments.first, arguments.first + arguments.models)
        folders = [cluster.dir for cluster in clusters]
        futures = [pool.submit(_try_seed, seed, folders, arguments) for seed in seeds]
        for future in futures:
            if not future.cancelled():
                verdicts.append(future.result())
            failures = sum(verdict.is_defect for verdict in verdicts)
            if failures >= arguments.max_failures or time.monotonic() > end:
                for waiting in futures:
                    waiting.cancel()
    return verdicts


def report(verdicts: list[Verdict], first: int) -> bool:
    """Prints a summary, and returns whether all is well."""
    outcomes = Counter("DEFECTS" if v.is_defect else v.outcome for v in verdicts)
    refusals = Counter(verdict.detail for verdict in verdicts if verdict.outcome == REFUSED)
    share = outcomes[REFUSED] / max(len(verdicts) - outcomes[BOTH_FAILED], 1)
    counts = ", ".join(f"{count} {outcome}" for outcome, count in outcomes.most_common())
    print(f"Python {sys.version.split()[0]}, {len(verdicts)} models from seed {first}: {counts}.")
    print(f"  Refused {share:.1%} of those that Python runs: {dict(refusals.most_common())}")
    too_many = share > MAX_REFUSED_SHARE and len(verdicts) >= MIN_MODELS_FOR_SHARE
    if too_many:
        print(f"  That is more than the {MAX_REFUSED_SHARE:.0%} allowed.")
    return not outcomes["DEFECTS"] and not too_many
