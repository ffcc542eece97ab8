"""Runs `stratus cycle` as an operator does, and checks what it publishes."""

import json
import subprocess
import sys
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import xarray as xr

import stratus
from cluster.cases import Case, assert_same_bits, eventually, nudging
from stratus.client.history import Ack

ITERATIONS = 3
CASE = Case()
JOB = f"""
import sys
sys.path.insert(0, {str(Path(__file__).parents[1])!r})
from cluster.cases import Case, nudging
model, initial = nudging(), Case().initial
"""


class Service:
    """The command and its folders. Leaving the `with` block kills it."""

    def __init__(self, cluster, root, name, *options):
        self.inbox, self.exports, self.log = root / "inbox", root / "exports", root / "log"
        self.inbox.mkdir()
        self.exports.mkdir()
        (root / "job.py").write_text(JOB)
        words = [sys.executable, "-m", "stratus", "cycle", root / "job.py", self.inbox]
        words += ["--name", name, "--cluster", cluster.dir, "--iterations", ITERATIONS]
        self.command = [*map(str, [*words, "--settle", "0.1s", "--export", self.exports, *options])]

    def __enter__(self):
        with self.log.open("a") as log:
            self.process = subprocess.Popen(self.command, stderr=log)
        return self

    def __exit__(self, *_):
        self.process.kill()
        self.process.wait()

    def deliver(self, name, contents):
        draft = self.inbox / f"{name}.part"
        if isinstance(contents, bytes):
            draft.write_bytes(contents)
        else:
            pq.write_table(pa.table(contents), draft)
        draft.rename(self.inbox / name)

    def run(self, *options):
        """Runs it until it ends by itself, and returns its log."""
        done = subprocess.run(
            [*self.command, *map(str, options)], stderr=subprocess.PIPE, text=True
        )
        assert done.returncode == 0, done.stderr
        return done.stderr

    def analyses(self):
        return [xr.open_zarr(path, chunks=None) for path in sorted(self.exports.glob("*.zarr"))]

    def names(self, folder):
        return {path.name for path in (self.inbox / folder).glob("*.parquet")}

    def await_a_line(self):
        size = self.log.stat().st_size
        eventually(lambda: self.log.stat().st_size > size or self.process.poll() is not None)

    def await_file(self, name):
        eventually(lambda: not (self.inbox / name).exists())


def bad_file(number):
    batch = CASE.batch(number)
    return [
        b"PAR1 cut short",
        batch | {"t": np.full(400, np.nan)},
        batch | {"x": batch["x"] + 1000},
        {"x": batch["x"]},
    ][number % 4]


def inputs(analysis):
    return [Ack(**listed) for listed in json.loads(analysis.stratus_inputs)]


def check(analyses, values):
    """Requires each analysis to be the reference's answer for what it and the earlier ones list."""
    listed = {}
    for analysis in analyses:
        listed |= {ack.id: ack for ack in inputs(analysis)}
        batches = [(ack, values[id]) for id, ack in listed.items()]
        until = analysis.stratus_iteration
        assert_same_bits(analysis, stratus.reference(nudging(), CASE.initial, batches, until))
    return listed
