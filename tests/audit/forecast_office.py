"""Runs `stratus cycle` on the audited cluster, feeds it good and bad files, and kills it."""

import io
import json
import os
import random
import subprocess
import sys
import time
from collections.abc import Callable
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
import xarray as xr

from . import outcomes, workload
from .client import Client
from .workflows import PROGRESS_TIMEOUT_S, StuckError

SHAPE, ITERATIONS = (4, 32, 48), 7
JOB = """
import stratus
from audit.workload import initial
model, initial = stratus.models.storm, initial({shape}, {seed})
"""


class ForecastOffice:
    def __init__(self, client: Client, folder: Path, seed: int) -> None:
        self._client, self._folder, self._seed = client, folder, seed
        self._scans, self._analyses = folder / "scans", folder / "analyses"
        self._good: dict[str, int] = {}
        self._bad: list[str] = []
        self._scans.mkdir(parents=True)
        self._analyses.mkdir()
        (folder / "office.py").write_text(JOB.format(shape=SHAPE, seed=seed))
        self._start()

    def _start(self) -> None:
        words = [sys.executable, "-m", "stratus", "cycle", "office.py", "scans", "--every", "2s"]
        words += ["--settle", "0.5s", "--export", "analyses", "--iterations", str(ITERATIONS)]
        variables = {"STRATUS_CLUSTER": ",".join(self._client.urls)}
        variables |= {
            "STRATUS_TOKEN": self._client.token,
            "PYTHONPATH": os.pathsep.join(sys.path),
        }
        with (self._folder / "log").open("a") as log:
            self._process = subprocess.Popen(
                words, cwd=self._folder, env=os.environ | variables, stderr=log
            )

    def close(self) -> None:
        self._process.kill()
        self._process.wait()

    def deliver(self, rng: random.Random) -> None:
        """Writes a file in place, in two parts. The service may find it half written."""
        draw, content = rng.random(), rng.getrandbits(40)
        name = f"{content}.parquet"
        if draw < 0.15 and (taken := sorted(self._scans.glob("taken/*.parquet"))):
            content = self._good[name := rng.choice(taken).name]
        rows = dict(workload.observations(SHAPE, content))
        if draw > 0.85:
            rows["vr"][-1] = float(workload.NOT_FINITE)
            self._bad.append(name)
        else:
            self._good[name] = content
        pq.write_table(pa.table(rows), contents := io.BytesIO())
        with (self._scans / name).open("wb", buffering=0) as file:
            file.write(contents.getvalue()[: (cut := rng.randrange(contents.tell()))])
            time.sleep(rng.choice([0, 0, 1.5]))
            file.write(contents.getvalue()[cut:])
        if (code := self._process.poll()) is not None:
            log = (self._folder / "log").read_text()[-300:]
            self._client.recorder.note("exit", node="the service", code=code, log=log)
        if code is not None or rng.random() < 0.02:
            self.close()
            self._start()

    def finish(self) -> None:
        """Waits until every file is in an analysis, and records all that was published."""
        self._await(lambda: not any(self._scans.glob("*.parquet")), "takes no more files")
        analyses = len(self._published())
        self._await(lambda: len(self._published()) > analyses + 3, "publishes no more analyses")
        self.close()
        self._client.recorder.note(
            "published",
            shape=SHAPE,
            seed=self._seed,
            iterations=ITERATIONS,
            good=self._good,
            bad=sorted(self._bad),
            rejected=sorted(path.name for path in self._scans.glob("rejected/*.parquet")),
            analyses=[summary(xr.open_zarr(path, chunks=None)) for path in self._published()],
        )

    def _published(self) -> list[Path]:
        return sorted(self._analyses.glob("*.zarr"))

    def _await(self, condition: Callable[[], bool], otherwise: str) -> None:
        deadline_s = time.monotonic() + PROGRESS_TIMEOUT_S
        while not condition():
            if time.monotonic() > deadline_s:
                raise StuckError(f"the service {otherwise}")
            time.sleep(0.2)


def summary(analysis: xr.Dataset) -> dict[str, object]:
    inputs = {ack["id"]: ack["first_iteration"] for ack in json.loads(analysis.stratus_inputs)}
    cells = outcomes.cells(analysis)
    return {"iteration": analysis.stratus_iteration, "inputs": inputs, "cells": cells}
