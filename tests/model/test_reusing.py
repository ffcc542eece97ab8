"""A translation is reused only while nothing that it read has changed."""

import gc
import sys
import types
import weakref

import pytest

from stratus import Grid
from stratus.model.compiler import translate
from stratus.models import Kind, letkf

SCRIPT = """
import collections, dataclasses, enum, functools, types
import numpy as np
import stratus

{setup}
model = stratus.Model({{"t": "f8"}}, parameters={{"rate": 0.5, "n": 2, "table": np.ones(3)}})

@model.aggregate
def aggregate(cell, total, state):
    import settings
    P = state.parameters
    cell.t += P.rate * ({expression})
"""

#: What a model defines, what it reads, and a change to that.
CHANGES = [
    ("a = 1.0", "a", "a = 2.0"),
    ("a = 0.0", "np.copysign(cell.t, a)", "a = -0.0"),
    ("a = 1", "a * cell.x // 2 + a", "a = 1.5"),
    ("", "abs(cell.t)", "abs = np.sqrt"),
    ("a = np.ones(3)", "a[cell.x]", "a[1] = 2"),
    ("a = np.ones(4)", "a.shape[0]", "a.shape = 2, 2"),
    ("a = np.ones(6); b = a[::2]", "b[cell.x]", "a[2] = 2"),
    ("a = np.ma.masked_array([1.0, 2])", "a[1]", "a[1] = 3"),
    ("a = [[1.0], 2]", "a[0][0]", "a[0][0] = 2.0"),
    ("a = ([1.0], 2)", "sum(a[0])", "a[0].append(2.0)"),
    ("a = {'k': 1.0}", "a.get('j', 5)", "a['j'] = 2.0"),
    ("a = {1, 2}", "cell.x in a", "a.add(3)"),
    ("a = collections.OrderedDict(k=1.0)", "a['k']", "a['k'] = 2.0"),
    ("a = types.SimpleNamespace(k=1.0)", "a.k", "a.k = 2.0"),
    ("a = types.SimpleNamespace()", "getattr(a, 'k', 1.0)", "a.k = 2.0"),
    ("a = types.ModuleType('a'); a.k = 1.0", "getattr(a, 'k')", "a.k = 2.0"),
    ("class A: k = 1.0\nclass B(A): pass", "B.k", "A.k = 2.0"),
    ("class A: __slots__ = 'k'\na = A(); a.k = 1.0", "a.k", "a.k = 2.0"),
    ("class A:\n def f(self): return 1.0\na = A()", "a.f()", "A.f = lambda self: 2.0"),
    ("class A:\n def f(self): return self.k\na = A(); a.k = 1.0; f = a.f", "f()", "a.k = 2.0"),
    ("b = 1.0\nclass A: k = property(lambda self: b)\na = A()", "a.k", "b = 2.0"),
    ("@dataclasses.dataclass\nclass A:\n x: float\n k = 1.0", "A(cell.t).k", "A.k = 2.0"),
    ("A = collections.namedtuple('A', 'k'); a = A([1.0])", "a.k[0]", "a.k[0] = 2.0"),
    ("b = 1.0\ndef f(): return b", "f()", "b = 2.0"),
    ("b = 1.0\n@functools.cache\ndef f(x): return b * x", "f(cell.t)", "b = 2.0"),
    ("def f(k=1.0): return k", "f()", "f.__defaults__ = (2.0,)"),
    ("def f(*, k=1.0): return k", "f()", "f.__kwdefaults__['k'] = 2.0"),
    ("def f(): return 1.0", "f()", "f.__code__ = (lambda: 2.0).__code__"),
    ("f = (lambda k: lambda: k)(1.0)", "f()", "f.__closure__[0].cell_contents = 2.0"),
    ("f = functools.partial(lambda k: k, k=1.0)", "f()", "f.keywords['k'] = 2.0"),
    ("", "cell.x * model.parameters.n", "model.parameters.n = 3"),
    ("", "P.n", "model = model.with_parameters(n=3)"),
    ("", "P.table[cell.x]", "model.parameters.table[0] = 2"),
    ("", "P.__dict__['rate']", "model = model.with_parameters(rate=0.25)"),
    ("", "len(np.arange(0, 2, P.rate))", "model = model.with_parameters(rate=0.25)"),
    ("first = lambda: base", "first().parameters.rate", "model = model.with_parameters(rate=2.5)"),
    ("", "settings.k", "import settings; settings.k = 2.0"),
    ("a = np.timedelta64(1, 'h'); s = np.timedelta64(1, 's')", "a / s", "a = a.view('m8[m]')"),
    ("a = range(0, 3, 2)", "a.stop", "a = range(0, 4, 2)"),
    ("a = np.ones(4); b = a[:2]", "b.base[3]", "a[3] = 2"),
    ("a = np.dtype([('u', 'f8')])", "len(a.names[0])", "a.names = ['wind']"),
    ("a = b = np.nan", "a in (b,)", "a = float('nan')"),
    ("@dataclasses.dataclass\nclass A:\n x: float\n _k_ = [1]", "A(0)._k_[0]", "A._k_[0] = 2"),
    ("class A(enum.Enum): X = 1\nA.X.k = [1]", "A.X.k[0]", "A.X.k[0] = 2"),
    ("b = 1\nclass A:\n def __bool__(self): return b > 1\na = A()", "1 if a else 2", "b = 2"),
    ("b = 1\nf = np.frompyfunc(lambda k: k * b, 1, 1)", "f(3)", "b = 2"),
    (
        "b = 1\nclass A(enum.Enum):\n X = 1\n Y = 2\n _missing_ = classmethod(lambda c, v: c(b))",
        "A(7).value",
        "b = 2",
    ),
    ("b = 1\nclass A:\n def __radd__(self, x): return x + b\na = [A()]", "sum(a)", "b = 2"),
    ("b = 1\nclass A(enum.Enum):\n X = 1\n def __int__(self): return b", "int(A.X)", "b = 2"),
    (
        "class M(type):\n def __getitem__(c, k): return 1\nclass A(metaclass=M): pass",
        "A[cell.x]",
        "M.__getitem__ = lambda c, k: 2",
    ),
]


@pytest.mark.parametrize(("setup", "expression", "change"), CHANGES)
def test_a_change_to_what_a_model_reads_is_compiled(setup, expression, change, monkeypatch):
    monkeypatch.setitem(sys.modules, "settings", types.ModuleType("settings"))
    sys.modules["settings"].k = 1.0
    script = SCRIPT.format(setup=setup, expression=expression)
    exec(script, names := {"__name__": "script"})
    names["base"] = names["model"]
    before = names["model"].compile(1).module
    exec(change, names)
    after = names["model"].compile(1).module
    translate._RECENT.clear()
    assert after == names["model"].compile(1).module != before


@pytest.mark.parametrize(
    ("setup", "expression"),
    [
        ("a = big", "a[0]"),
        ("a = big[:3]", "a[cell.x]"),
        ("a = types.SimpleNamespace(k=1.0, data=big)", "a.k"),
        ("a = (lambda data: lambda k: data[0] if k else 1.0)(big)", "a(False)"),
    ],
)
def test_large_data_is_not_kept_alive(setup, expression, monkeypatch):
    monkeypatch.setitem(sys.modules, "settings", types.ModuleType("settings"))
    script = SCRIPT.format(setup=f"big = np.ones(1 << 20)\n{setup}", expression=expression)
    exec(script, names := {"__name__": "script"})
    names["model"].compile(1)
    big = weakref.ref(names.pop("big"))
    del names["a"]
    gc.collect()
    assert big() is None


@pytest.mark.parametrize(
    ("setup", "expression"),
    [
        ("a = np.ones(6)[::2]", "a[cell.x]"),
        ("@dataclasses.dataclass(frozen=True)\nclass A: k: float\na = A(1.0)", "a.k"),
        ("a = collections.namedtuple('A', 'k')(1.0)", "a.k"),
        ("class A(enum.Enum): X = 1", "A.X.value"),
    ],
)
def test_a_model_that_reads_plain_data_is_translated_once(setup, expression, monkeypatch):
    monkeypatch.setitem(sys.modules, "settings", types.ModuleType("settings"))
    exec(SCRIPT.format(setup=setup, expression=expression), names := {"__name__": "script"})
    before = names["model"].compile(1).module
    monkeypatch.setattr(translate, "_translate_anew", None)
    assert names["model"].with_parameters(rate=0.25).compile(1).module != before


@pytest.mark.parametrize("grid", [None, Grid((3, 4, 4), spacing=1.0, levels=[0, 1, 3])])
def test_a_sweep_over_a_float_translates_the_filter_once(grid, monkeypatch):
    reach = {"kinds": {"u": Kind("u", 3)}, "grid": grid} if grid else {"half_width": 1.5}
    model, ndim = letkf(4, rtps=0.9, **reach), 3 if grid else 1
    model.compile(ndim)
    with monkeypatch.context() as patch:
        patch.setattr(translate, "_translate_anew", None)
        reused = model.with_parameters(rtps=0.5).compile(ndim).module
    translate._RECENT.clear()
    fresh = model.with_parameters(rtps=0.5).compile(ndim).module
    assert reused == fresh != model.compile(ndim).module
