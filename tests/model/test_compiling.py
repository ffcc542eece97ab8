"""Resuming a simulation compares compiled models, so the same model must give the same bytes."""

import hashlib
import linecache
import subprocess
import sys

import numpy as np
import pytest

import stratus
from model import specimens
from stratus.model import compiled
from stratus.model.compiler import backend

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


def test_the_bytes_do_not_depend_on_files_lines_or_names():
    changed = "# A comment.\n" + SCRIPT.replace("\n\n", "\n\n\n").replace("RATE", "GAIN")
    changed = changed.replace("emit(i, t=", "emit(\n i,\n t=")
    models = [define(text, f"<cell {len(text)}>")["model"] for text in (SCRIPT, changed)]
    assert models[0].compile(1) == models[1].compile(1)


@pytest.mark.parametrize("name", ["storm", "storm_in_ranges", "mixed", "carrying", "ordered"])
def test_compiling_again_gives_the_same_model(name):
    first = specimens.SPECIMENS[name].compile()
    compiled._MODULES.clear()
    again = specimens.SPECIMENS[name].compile()
    assert (again, again.key) == (first, first.key)


@pytest.mark.parametrize("way", ["-c", "-", "-i"])
def test_a_function_needs_no_source(way):
    """Python keeps none for `python -c`, for standard input, or at the prompt."""
    script = SCRIPT + "\nprint(hashlib.sha256(model.compile(1).module).hexdigest())\n"
    command = [sys.executable, way, *[script] * (way == "-c")]
    done = subprocess.run(command, input=script, capture_output=True, text=True)
    expected = hashlib.sha256(define(SCRIPT, "<cell 3>")["model"].compile(1).module).hexdigest()
    assert done.stdout.strip() == expected, done.stderr


def test_a_module_of_the_user_may_have_the_name_of_a_standard_one():
    names = {"__name__": "wave"}
    exec(SCRIPT, names)
    assert names["model"].compile(1).module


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


def test_a_new_value_of_a_float_parameter_reuses_the_compiled_code(monkeypatch):
    parameters = {"rate": 0.5, "count": 2, "shift": np.float64(0)}
    model = stratus.Model({"t": "f8"}, parameters=parameters)

    @model.aggregate
    def aggregate(cell, total, state):
        p = state.parameters
        cell.t = sum(p.rate**2 for _ in range(p.count)) + p.shift

    first = model.compile(1)
    monkeypatch.setattr(backend, "to_webassembly", None)
    for rate, shift in [(0.0, 0.0), (3.0, -1.0)]:
        changed = model.with_parameters(rate=rate, shift=np.float64(shift))
        assert changed.compile(1) != first
        assert changed.fast_path(1)
        assert stratus.reference(changed, {"t": [9.0]}).t == 2 * rate**2 + shift


def test_a_float_parameter_is_a_constant_where_the_code_needs_one():
    model = stratus.Model({"t": "f8"}, parameters={"order": 2.0})

    @model.aggregate
    def aggregate(cell, total, state):
        cell.t = getattr(cell, "t" * int(state.parameters.order / 2)) + 1

    assert stratus.reference(model, {"t": [9.0]}).t == 10
