"""Resuming a simulation compares compiled models, so the same model must give the same bytes."""

import linecache
import subprocess
import sys

import numpy as np
import pytest

import stratus
from model import specimens
from stratus.model import compiled

SCRIPT = """
import hashlib, math
import numpy as np
import stratus

model = stratus.Model({"t": "f8"}, {}, {"t": stratus.Sum()}, reach=1)
RATE = 0.5

@model.trigger
def trigger(obs, state, emit):
    for i in stratus.nearby(obs):
        emit(i, t=math.exp(obs.x - i) / obs.x)

@model.aggregate
def aggregate(cell, total):
    cell.t += RATE * np.median(np.array([total.t, 0.0, 9.0]))
"""


def define(text, name):
    """Runs `text` as a notebook runs a cell: its source is in `linecache`, and in no file."""
    linecache.cache[name] = (len(text), None, text.splitlines(keepends=True), name)
    names = {"__name__": "__main__"}
    exec(compile(text, name, "exec"), names)
    return names


def test_the_bytes_do_not_depend_on_file_line_process_or_cache(tmp_path, monkeypatch):
    here = define("# A comment.\n" + SCRIPT.replace("\n\n", "\n\n\n"), "<cell 1>")
    expected = here["hashlib"].sha256(here["model"].compile(1).module).hexdigest()
    monkeypatch.setenv("STRATUS_CACHE", str(tmp_path))
    monkeypatch.setenv("NUMBA_OPT", "1")
    script = SCRIPT + "print(hashlib.sha256(model.compile(1).module).hexdigest())"
    done = subprocess.run([sys.executable, "-"], input=script, capture_output=True, text=True)
    assert done.stdout.strip() == expected, done.stderr


@pytest.mark.parametrize("name", ["storm", "mixed", "carrying"])
def test_compiling_again_gives_the_same_model(name, tmp_path, monkeypatch):
    first = specimens.SPECIMENS[name].compile()
    monkeypatch.setenv("STRATUS_CACHE", str(tmp_path))
    compiled._answer.cache_clear()
    assert specimens.SPECIMENS[name].compile() == first

    compiled._answer.cache_clear()
    monkeypatch.setattr(compiled, "run_compiler", None)
    assert specimens.SPECIMENS[name].compile() == first, "the third time it is in the cache"


def test_a_notebook_can_change_a_constant_and_is_shown_its_own_line():
    notebook = define(SCRIPT, "<cell 2>")
    before = notebook["model"].compile(1)
    notebook["RATE"] = 0.25
    assert notebook["model"].compile(1) != before
    with pytest.raises(stratus.ModelError, match=r"<cell 2>.*line 12.*\n.*math\.exp"):
        stratus.reference(notebook["model"], {"t": np.zeros(3)}, [(1, {"x": [0.0]})])


def test_the_halo_is_only_as_wide_as_the_code_can_read():
    assert specimens.running.compile().read == (0, 0, 0)
    assert specimens.mixed.compile().read == (2, 2, 3)
