"""Each operator and library function that a model may use, against Python's own, on edge cases.

Each expression is run on every pair of `FLOATS` and `INTEGERS`.
"""

import bisect
import functools
import importlib
import itertools
import math
import operator
import re
import warnings
from pathlib import Path

import numpy as np
import pytest
from scipy import special

import stratus
from stratus.model.compiler import registry, translate  # noqa: F401

FLOATS = (0.0, -0.0, 1.0, -1.0, 0.5, -2.5, 3.5, 0.1, 1e-3, 710.0, math.inf, -math.inf, math.nan)
INTEGERS = (0, 1, -1, 2, -2, 3, -3, 5, -7, 11, 4, 64, 7)

#: Each expression sees the floats `x` and `y`, the integers `m` and `n`, and what is made here.
SOURCE = """
def evaluate(x, y, m, n):
    t, s = (x, y, 0.25, x), [x, y, 0.25, x]
    a, k, g = np.array(s), np.array([m, n, 2, m]), np.array([[x, y], [0.25, 2.0], [y, 4.0]])
    h = [x + p for p in range(n % 5)]
    return [float(it) for it in {}] or [-9.0]

def put(target, index, value):
    target[index] = value
    return target

def aggregate(cell, total):
    i, j = cell.i, cell.j
    values = evaluate(FLOATS[i], FLOATS[j], INTEGERS[i], INTEGERS[j])
    value = values[cell.x % len(values)]
    cell.length = len(values)
    cell.special = 1 if value != value else 2 if value == math.inf else 3 * (value == -math.inf)
    cell.value = 0.0 if cell.special else value
"""
TABLES = {
    "SINGLES": np.array([0.1, -0.7, 3.3, 2.0], "f4"),
    "BYTES": np.array([3, 250, 0, 128], "u1"),
    "WORDS": np.array([-7, 2**31 - 1, 0, 40], "i4"),
    "LIST": [0.5, 2, -1.5],
    "ROWS": [[1.0, 2.0], [3.0, 4.5], [5, 6]],
    "DICT": {0: 1.5, 1: 2.0, 3: -1, -7: 0.25},
    "NAMED": {"low": 0.5, "high": (2.0, 3.0)},
    "SET": {1, 3, 64},
}

#: An expression after `*` is a sequence. A group marked `~` may differ in its last bits.
GROUPS = {
    "operators": """
        x + y; x - y; x * y; x / y; x // y; x % y; -x; +x; abs(x); not x; bool(x); x and y; x or y
        m + n; m - n; m * n; m / n; m // n; m % n; -m; abs(m); ~m; m & n; m | n; m ^ n; m >> n
        m << n % 9; (m << n) & 255; (m ** n) & 255; m ** 2; pow(m, n % 4); x * m; m / y; x // n
        m % y; x < y; x <= y; x == y; x != y; x > n; m >= y; x < y < m; -(x < y); (x < y) * m
        (x < y) / 2; (x < y) & (m < n); (x < y) | (m < n); (x < y) ^ (m < n); (x < y) * (m < n)
        (x < y) + 1; int(x); int(x < y); round(x); round(m); float(m); math.floor(x); math.ceil(x)
        math.trunc(x); math.floor(m); math.gcd(m, n); math.isnan(x); math.isinf(x); math.isfinite(x)
        math.fabs(x); math.sqrt(x); math.sqrt(m); math.ldexp(x, n); math.nextafter(x, y); max(x, y)
        min(x, y); max(m, n, 2); min(x, y, 0.5); *divmod(x, y); *divmod(m, n); abs(x < y)
        math.copysign(x, n); math.degrees(x); math.radians(x); float(np.float32(x)); m if x else n
    """,
    "math~": """
        x ** y; x ** n; m ** y; x ** 2; x ** 3; x ** -2; x ** 0; x ** 0.5; pow(x, y); 2 ** y
        math.pow(x, y); math.pow(m, n); math.exp(x); math.expm1(x); math.log(x); math.log(m)
        math.log2(x); math.log10(x); math.log1p(x); math.sin(x); math.cos(x); math.tan(x)
        math.asin(x); math.acos(x); math.atan(x); math.atan2(x, y); math.atan2(m, n); math.sinh(x)
        math.cosh(x); math.tanh(x); math.asinh(x); math.acosh(x); math.atanh(x); math.erf(x)
        math.erfc(x); math.gamma(x); math.lgamma(x); math.hypot(x, y); math.hypot(m, n)
        abs(complex(x, y)); (complex(m, 1) * 2j - n).real; (complex(m, 1) / complex(n, m)).imag
    """,
    "sequences": """
        t[n]; s[n]; *s[m:n]; *s[::n]; *s[m::n]; *t[1:3]; *(s + [y]); *([x] * n); *range(m, n)
        *range(m, 9, n); len(range(m, n)); m in range(0, 9, n); x in (0.5, 1.0); m in (1, 2)
        m in [1, n]; max(t); min(t); max(s); min(s); max([m, n]); sum([m, n]); sum((m, n), 3)
        any(s); all(s); any(t); all(t); bool(s[m:n]); (m, n) < (n, 2); (m, n) == (n, m)
        (m,) >= (m, n); *max([(m, 1), (n, 2)]); *sorted(s); *sorted([m, n, 2], reverse=True)
        s.pop(n); s.pop(); *sorted(range(40), key=lambda v: v % 3)
        *sorted(s, key=lambda v: abs(v), reverse=True); [m, 2].index(n); [m, 2].count(n); *list(t)
        *[p * q for p, q in zip(s, t[1:])]; max(s[m:n]); *[p + q for p, q in enumerate(s, m)]
        *(s.insert(n, 9.0), s)[1]; *(s.extend(t), s)[1]; *(s.reverse(), s)[1]; *(s.extend(s), s)[1]
        *s.copy(); (s.clear(), len(s))[1]; (s.sort(), s[0] + 0.0)[1]; (x, y) < (y, x)
        sum([x > 0, y > 0])
    """,
    "arrays": """
        a[n]; g[m, n]; *g[n]; *a[m:n]; *a[::n]; *g[:, n]; *a[k]; *a[a > 0]; g.T[m, n]; *(a + k)
        *(a * y); *(a / y); *(k / n); *(k // n); *(k % n); *(-a); *(k * k); *(a[:m] + a[:n])
        *(g + g[0]).ravel(); *(a < y); *((a > 0) & ~(k > 0)); *g.T.flatten(); len(g)
        *g.reshape(m, n).ravel(); *a.astype(np.int64); *k.astype(np.float64); g.size; *np.zeros(n)
        *np.ones((n, 2)).ravel(); *np.full(n, x); *np.zeros(2, int); *np.ones_like(k)
        *np.zeros_like(a); *np.eye(n % 4).ravel(); *np.identity(2).ravel(); *np.arange(m, n)
        *g.shape; *np.arange(0, 9, n); *np.array(t); *np.array(s, np.int64); *np.asarray(s)
        *np.copy(a)
    """,
    "reductions": """
        a.max(); a.min(); a.argmax(); a.argmin(); k.max(); k.argmin(); a.any(); a.all(); k.sum()
        np.max(a); np.min(a[m:n]); np.argmax(g); np.any(a > 0); np.all(k); np.sum(a > 0); k.prod()
        *k.cumsum(); np.count_nonzero(a); max(a); min(a); np.median(a) + 0.0; np.median(k); sum(k)
        *(np.sort(a) + 0.0); *np.argsort(a, kind="mergesort"); np.median(a[m:n]) + 0.0
        len(a[a > y]); np.searchsorted(np.sort(a), y); np.searchsorted(np.sort(k), n, side="right")
        np.trace(g)
    """,
    "rearranging": """
        *np.where(a > 0, a, y); *np.clip(a, -1.0, 1.0); *np.clip(a, x, y); *np.clip(k, m, n)
        *np.concatenate((a, a[:n])); *np.append(a, y); *np.diff(a); *np.diag(a).ravel()
        *np.outer(a, a).ravel(); *np.transpose(g).flatten(); *np.reshape(a, (2, 2))[1]; *np.ravel(g)
        *np.round(a); *np.round(a, 1); np.round(x, n % 3); *np.where(k > 0)[0]
    """,
    "sums~": """
        sum(s); sum(a); a.sum(); a.mean(); k.mean(); np.std(a); k.var(); np.prod(a); *np.cumsum(a)
        *g.sum(axis=0); *np.sum(g, axis=-1); np.mean(a[m:n]); np.percentile(k, n); np.quantile(k, x)
        np.percentile(a, 30); *np.linspace(m, 9, n); *np.linspace(x, y, 3); *np.arange(0, 2, abs(x))
        np.interp(x, np.arange(4.0), k); np.interp(x, np.arange(4.0), a); *np.abs(a) ** y; *a ** 2
        *a ** n; np.nanmax(a); np.nanmin(a); np.nanmean(a); np.nansum(a); *k ** 2
    """,
    "iterables": """
        sum(p * m for p in range(n)); any(p > y for p in h); all(p > y for p in h)
        max(p for p in h); min((p * y for p in h), default=9); max(h, key=abs); min(x, y, key=abs)
        len(h); h[m]; math.prod(p for p in t); math.prod(range(1, n % 9))
        next((p for p in h if p > 1), y); *map(abs, h); *map(lambda p, q: p - q, s, h)
        *filter(None, s); *reversed(h); *tuple(h); *reversed(range(m, n))
        *(p * q for p, q in zip(h, s)); *(p for p, _ in zip(h, s, strict=True))
        *(p * 3 + q for p, q in itertools.product(range(m % 3), (n, 1))); *itertools.chain(h, t)
        *(q - p for p, q in itertools.pairwise(h)); functools.reduce(operator.sub, h); *(h * 2)
        bisect.bisect(LIST[:2], x); bisect.bisect_left([0, 1, 5], m); *(h + s); h == s[:n]
        h < s[:2]; *h[m:n]; *sorted(h, reverse=True); *put(s, slice(m, n), h)
        *put(s, slice(None, None, n), t); *put(h, m, n); *(h.insert(m, y), h)[1]; *(h.pop(m), h)[1]
        *([m, n].remove(1), [m])[1]; *(s.sort(key=abs), s)[1]; range(m, 40, 3)[n]; *range(9)[m:n]
        x in range(3); (m,) + t == t; *(t * (n % 3)); *t[m:n]; x in (0.5, 3)
        (m, n) in [(0, 1), (2, 2)]; len(tuple(h) + t)
        *(p - q for p, q in itertools.combinations(h, 2))
    """,
    "containers": """
        LIST[n]; *LIST[m:n]; *(LIST + [x]); x in LIST; LIST.index(m); ROWS[m][n]; *ROWS[n]
        *(p * q for p, q in ROWS); DICT[n]; DICT.get(n, y); DICT.get(n) is None; n in DICT; *DICT
        *DICT.values(); *(p * q for p, q in DICT.items()); NAMED["high"][n]; len(DICT) + m; n in SET
        NAMED["low" if m else "lower"]; {m: x, n: y}[m]; len({m, n, 2}); x in {0.5, 1}
        *{p % 3: p for p in range(n)}.values(); dict(low=x, high=y)["high"]; (m, n) in {(0, 1): 1}
        *put({0: x}, n, y).values(); len(set(range(m % 4, n))); (None, x, m)[n] is None
        (lambda held: np.clip(y if held is None else held, -1, 2))(DICT.get(n))
        (abs, math.floor, round)[n](x); ("a", "b")[n] == "b"; isinstance(x, float)
    """,
    "objects": """
        n in frozenset((1, m)); hasattr(LIST, "append") + m; getattr(a, "size") + m
        next(iter(h), y); bisect.bisect_right([0, 1, 5], m); len(np.empty(n % 3))
        len(np.empty_like(a))
    """,
    "rounding": """
        round(x, 2); round(x * 2.675, n % 4); round(m / 8, 2); round(m * 0.285, 2); round(m, 1)
        round(m + 0.005, 2); round(m * -0.0025, 3); round(a[0] * 2.675, 2); math.fmod(x, y)
        *math.modf(x); math.isclose(x, y); math.isclose(x, y, abs_tol=0.5); x.is_integer()
        math.factorial(n % 21); math.gcd(m, n, 12); m % 2**32; m // 4; m % 8; (m * 2**63) & 255
        a[0] / y; a[0] // y; a[0] % y; k[0] // n; k[0] % n; *(a // y); *(a % y); -a[0]; ~(a[0] > 0)
        (a[0] > 0) + (a[1] > 0); (x > 0) + (y > 0); ~(x > 0); (a[0] > 0) * (y > 0); a[0].item()
    """,
    "narrow": """
        SINGLES[n] * x; SINGLES[n] + m; SINGLES[n] * a[0]; SINGLES[n] / SINGLES[m]; SINGLES[n] > x
        SINGLES[n] == 0.1; *(SINGLES * x); *(SINGLES + k); *np.sqrt(SINGLES * m); *SINGLES**2
        sum(SINGLES[p] for p in range(n % 5)); max(SINGLES[n], x) * 0.1; np.maximum(SINGLES[n], x)
        BYTES[n] + BYTES[m]; BYTES[n] - 5; BYTES[n] * x; BYTES[n] > m; -BYTES[n]; ~BYTES[n]
        BYTES[n] * k[0]; BYTES[n] / 3; BYTES[n] // 7; BYTES[n] >> 2; BYTES[n] << 1; BYTES[n] + m
        BYTES[: n % 5].sum(); BYTES[: n % 4 + 1].mean(); WORDS[n] + 1; WORDS[n] * WORDS[m]
        abs(WORDS[n]); WORDS[n] * x; *(WORDS + k); WORDS[: n % 5].sum(); *(WORDS * SINGLES * m)
        *a.astype("f4"); np.int32(m) * 3; *np.zeros(2, np.int32) + m; *np.clip(SINGLES, x, 3)
    """,
    "indexing": """
        *put(a, slice(m, n), y); *put(a, a > 0, y); *put(a, k % 4, a); *put(k, k % 4, k[::-1])
        *put(a, slice(1, None), a[:-1]); *put(g, (slice(None), n), t[:3]).ravel(); *put(k, n, x)
        *put(g, g > 0, 0).ravel(); *g[g > 0]; *g[k % 3, k % 2]; *g[[m, 0]].ravel()
        *g[:, None, n].ravel(); *g[..., n]; *g[g[:, 0] > 0].ravel(); *(a[:, None] - a)[n]
        *np.array(h); *np.array([h, h])[1]; *np.array([t, s])[n]; *np.array([a, k])[n]
        *np.array(range(m, n)); *np.array([m, x]); *a.tolist(); *np.stack((a, k), 1)[n]
        *np.vstack((a, k))[n]; *np.hstack((a, x)); *np.flip(a); *np.roll(a, n)
        *np.concatenate((g, g), axis=1)[n]; *np.diag(g); *np.flatnonzero(a > 0)
        *np.nonzero(g > 0)[1]; *np.full_like(a, n); *np.unique(k); *a[::n].ravel(); x in a
        *np.full((2, 2), t[:2])[1]; *(p - q for p, q in np.ndindex(2, n % 3)); np.size(h)
        *np.arange(m, n, dtype=float)
    """,
    "numbers": """
        np.median(np.arange(m % 9 + 40) * n % 17)
        np.clip(x, -1, 2); np.clip(m, 0, 3); np.clip(x, None, y); np.clip(m, x, 9); np.max(s)
        np.min(h); np.where(x > 0, m, y); np.fmax(x, y) + 0.0; np.fmin(x, y) + 0.0
        np.heaviside(x, 0.5); np.ptp(k); np.isclose(x, y); np.allclose(s, a); np.nan_to_num(x)
        np.mod(x, y); np.floor_divide(m, n); np.logical_xor(x, n); np.floor(m); *g.max(axis=0)
        *np.argmin(g, axis=1); *np.any(g > 1, 1); np.digitize(x, [0, 1, 5])
        np.searchsorted([0.5, 2], x); *np.cumprod(k); np.nanmedian(a) + 0.0; np.median(h) + 0.0
        *np.argsort(k * 4 + np.arange(4)); *np.cross(a[:3], k[:3]); k @ k
    """,
    "products~": """
        math.dist((x, m, 1), (y, n, 2)); math.dist([x], [y]); math.hypot(x, y, m); math.log(x, 10)
        math.hypot(x * 1e200, y, 1e-200); math.exp2(x); math.cbrt(x); np.mean(s); np.mean(h)
        np.sum(t); np.dot(a, k); np.dot(x, y); np.dot(s, s); *(g @ t[:2]); *(a[:3] @ g)
        *(g.T @ g)[n]; np.inner(a, a); np.linalg.norm(a); np.linalg.norm(g)
        *np.linalg.solve(np.eye(2) * 2, (x, 1.0)); np.linalg.inv([[2, 1], [0, n + 9]])[0, 1]
        np.linalg.cholesky([[4, 0], [2, n + 9]])[1, 1]; *np.linalg.eigvalsh([[2, 0], [1, n]])
        *np.abs(np.linalg.eigh([[2, 0], [1, n]]).eigenvectors[0])
        np.polyval([2, -1, 0.5], x); *np.polyval(k, a); np.sinc(x)
        np.average(k, weights=[1, 2, 3, n]); np.std(k, ddof=1); *np.mean(g, axis=0)
        np.power(x, 0.5); *np.percentile(k, [25, 75]); np.interp(x, [0, 1, 3], [5, m, 2], left=y)
        (1j * x + m).conjugate().imag; *np.linspace(m, 9, n, endpoint=False); a[0] ** 0.5; *a**0.5
        m**-1; (complex(m, 0.5) ** (n % 5)).real; math.comb(m % 40, n)
    """,
    "ufuncs~": """
        special.erf(x); special.erfc(x); special.expit(x); special.gamma(m / 3 + 5); np.fmod(x, y)
        special.gammaln(m + 12); np.matmul(k, k); np.abs(x); np.abs(m); np.sign(x); np.sign(m)
        np.square(x); np.negative(m); np.add(x, n); np.subtract(m, n); np.multiply(x, y)
        np.divide(m, n); np.maximum(x, y); np.minimum(x, y); np.power(abs(x), y); np.sqrt(x)
        np.sqrt(m); np.cbrt(x); np.exp(x); np.exp2(x); np.expm1(x); np.log(x); np.log2(x)
        np.log10(x); np.log1p(x); np.sin(x); np.cos(x); np.tan(x); np.sinh(x); np.cosh(x)
        np.tanh(x); np.arcsin(x); np.arccos(x); np.arctan(x); np.arctan2(x, y); np.rint(x)
        np.arcsinh(x); np.arccosh(x); np.arctanh(x); np.hypot(x, y); np.floor(x); np.ceil(x)
        np.trunc(x); np.fabs(x); np.deg2rad(x); np.rad2deg(x); np.radians(x); np.degrees(x)
        np.isnan(x); np.isinf(x); np.isfinite(x); np.logical_and(x, n); np.logical_or(x, n)
        np.logical_not(x); np.copysign(x, n); *np.exp(a); *np.maximum(a, 0.0); *np.abs(k)
    """,
}
#: Enough cells to hold the longest result's first items.
WIDTH = 8


def build(expression):
    sequence = expression[1:] if expression.startswith("*") else f"({expression},)"
    modules = {it.__name__: it for it in (bisect, functools, itertools, math, operator)}
    names = (
        modules | TABLES | {"np": np, "special": special, "FLOATS": FLOATS, "INTEGERS": INTEGERS}
    )
    exec(SOURCE.format(sequence), names)
    model = stratus.Model(dict.fromkeys(["i", "j", "length", "special"], "i8") | {"value": "f8"})
    model.aggregate(names["aggregate"])
    model.compile = functools.cache(model.compile)
    return model, names["evaluate"]


def run_python(evaluate, i, j):
    """The results, or `None` if Python raises."""
    with warnings.catch_warnings():
        warnings.simplefilter("ignore")
        try:
            return evaluate(FLOATS[i], FLOATS[j], INTEGERS[i], INTEGERS[j])
        except (ArithmeticError, LookupError, TypeError, ValueError):
            return None


def run_compiled(model, cases):
    """The results of each case, or `None` if any of them fails."""
    columns = np.repeat(np.array(cases).T[:, :, None], WIDTH, axis=2)
    initial = dict.fromkeys(model.state, 0) | dict(zip(["i", "j"], columns, strict=True))
    try:
        state = stratus.reference(model, initial)
    except stratus.ModelError as error:
        assert "iteration 1" in str(error)  # noqa: PT017
        return None
    values = np.choose(state["special"].values, [state["value"].values, np.nan, np.inf, -np.inf])
    return [row[:n] for row, n in zip(values.tolist(), state["length"].values[:, 0], strict=True)]


def test_every_function_that_the_guide_lists_is_compiled_and_tested():
    guide = (Path(__file__).parents[2] / "docs/python.md").read_text()
    guide = guide.split("## The Python that you can use")[1].split("\n## ")[0]
    rows = re.findall(r"^\| (built in|`[\w.]+`)[^|]*\| `([\w. ]+)` \|$", guide, re.MULTILINE)
    listed = [(home.strip("`"), name) for home, names in rows for name in names.split()]
    assert len(listed) > 200
    tested = set(re.findall(r"\w+", " ".join(GROUPS.values())))
    for home, name in listed:
        module = importlib.import_module({"built in": "builtins", "np": "numpy"}.get(home, home))
        assert registry.replacement_for(operator.attrgetter(name)(module)), name
    assert not {name.rpartition(".")[2] for _, name in listed} - tested


def list_expressions():
    for group, text in GROUPS.items():
        for expression in filter(None, map(str.strip, re.split("[;\n]", text))):
            yield pytest.param(expression, not group.endswith("~"), id=expression)


@pytest.mark.soak
@pytest.mark.parametrize(("expression", "exact"), list(list_expressions()))
def test_it_gives_pythons_answer_or_fails(expression, exact, monkeypatch):
    monkeypatch.setenv("STRATUS_CROSS_CHECK", "0")
    model, evaluate = build(expression)
    pairs = itertools.product(range(len(FLOATS)), repeat=2)
    expected = {case: run_python(evaluate, *case) for case in pairs}
    raising = [case for case, values in expected.items() if values is None]
    for case in raising[:: len(raising) // 4 + 1]:
        assert run_compiled(model, [case]) is None, case

    cases = [case for case, values in expected.items() if values is not None]
    found = run_compiled(model, cases)
    if found is None:
        # A model may fail where Python does not, but not for finite numbers.
        cases = [case for case in cases if all(math.isfinite(FLOATS[i]) for i in case)]
        found = run_compiled(model, cases)
    assert found is not None
    for case, values in zip(cases, found, strict=True):
        wanted = expected[case][:WIDTH]
        if exact:
            assert repr(values) == repr(wanted), case
        else:
            assert values == pytest.approx(wanted, rel=1e-13, abs=0, nan_ok=True), case
