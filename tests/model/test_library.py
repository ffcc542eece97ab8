"""Each operator and library function that a model may use, against Python's own, on edge cases.

The expressions of a group share one model. Each is run on every pair of `FLOATS` and `INTEGERS`.
"""

import itertools
import math
import re
import warnings

import numpy as np
import pytest

import stratus

FLOATS = (0.0, -0.0, 1.0, -1.0, 0.5, -2.5, 3.5, 0.1, 1e-3, 710.0, math.inf, -math.inf, math.nan)
INTEGERS = (0, 1, -1, 2, -2, 3, -3, 5, -7, 11, 4, 64, 7)

#: Each expression sees the floats `x` and `y`, the integers `m` and `n`, and what is made here.
SOURCE = """
def evaluate(number, x, y, m, n):
    t, s = (x, y, 0.25, x), [x, y, 0.25, x]
    a, k, g = np.array(s), np.array([m, n, 2, m]), np.array([[x, y], [0.25, 2.0], [y, 4.0]])
{branches}
    return [0.0]

def aggregate(cell, total):
    i, j = cell.i, cell.j
    values = evaluate(cell.number, FLOATS[i], FLOATS[j], INTEGERS[i], INTEGERS[j])
    value = values[cell.x % len(values)]
    cell.length = len(values)
    cell.special = 1 if value != value else 2 if value == math.inf else 3 * (value == -math.inf)
    cell.value = 0.0 if cell.special else value
"""
BRANCH = "    if number == {}:\n        return [float(it) for it in {}] or [-9.0]"

#: An expression after `*` is a sequence. A group marked `~` may differ in its last bits.
GROUPS = {
    "operators": """
        x + y; x - y; x * y; x / y; x // y; x % y; -x; +x; abs(x); not x; bool(x); x and y; x or y
        m + n; m - n; m * n; m / n; m // n; m % n; -m; abs(m); ~m; m & n; m | n; m ^ n; m >> n
        m << n % 9; (m << n) & 255; (m ** n) & 255; m ** 2; pow(m, n % 4); x * m; m / y; x // n
        m % y; x < y; x <= y; x == y; x != y; x > n; m >= y; x < y < m; -(x < y); (x < y) * m
        (x < y) / 2; (x < y) & (m < n); (x < y) | (m < n); (x < y) ^ (m < n); (x < y) * (m < n)
        (x < y) + 1; int(x); int(x < y); round(x); round(m); float(m); math.floor(x); math.ceil(x)
        math.trunc(x); math.floor(m); math.gcd(m, n); math.isnan(x); math.isinf(x)
        math.isfinite(x); math.fabs(x); math.sqrt(x); math.sqrt(m); math.ldexp(x, n)
        math.nextafter(x, y); max(x, y); min(x, y); max(m, n, 2); min(x, y, 0.5); *divmod(x, y)
        *divmod(m, n); abs(x < y); math.copysign(x, n); math.degrees(x); math.radians(x)
        float(np.float32(x)); m if x else n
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
        *g.reshape(m, n).ravel(); *g.T.ravel(); *a.astype(np.int64); *k.astype(np.float64); g.size
        *np.zeros(n); *np.ones((n, 2)).ravel(); *np.full(n, x); *np.zeros(2, int); *np.ones_like(k)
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
        *np.concatenate((a, a[:n])); *np.append(a, y); *np.diff(a)
        *np.diag(a).ravel(); *np.outer(a, a).ravel(); *np.transpose(g).ravel()
        *np.reshape(a, (2, 2))[1]; *np.ravel(g); *np.round(a); *np.round(a, 1); np.round(x, n % 3)
        *np.where(k > 0)[0]
    """,
    "sums~": """
        sum(s); sum(a); a.sum(); a.mean(); k.mean(); np.std(a); k.var(); np.prod(a); *np.cumsum(a)
        *g.sum(axis=0); *np.sum(g, axis=n); np.mean(a[m:n]); np.percentile(k, n); np.quantile(k, x)
        np.percentile(a, 30); *np.linspace(m, 9, n); *np.linspace(x, y, 3)
        *np.arange(0, 2, abs(x)); np.interp(x, np.arange(4.0), k); np.interp(x, np.arange(4.0), a)
        *np.abs(a) ** y; *a ** 2; *a ** n; np.nanmax(a); np.nanmin(a); np.nanmean(a); np.nansum(a)
        *k ** 2
    """,
    "ufuncs~": """
        np.abs(x); np.abs(m); np.sign(x); np.sign(m); np.square(x); np.negative(m); np.add(x, n)
        np.subtract(m, n); np.multiply(x, y); np.divide(m, n); np.maximum(x, y); np.minimum(x, y)
        np.power(abs(x), y); np.sqrt(x); np.sqrt(m); np.cbrt(x); np.exp(x); np.exp2(x); np.expm1(x)
        np.log(x); np.log2(x); np.log10(x); np.log1p(x); np.sin(x); np.cos(x); np.tan(x)
        np.sinh(x); np.cosh(x); np.tanh(x); np.arcsin(x); np.arccos(x); np.arctan(x)
        np.arctan2(x, y); np.rint(x); np.arcsinh(x); np.arccosh(x); np.arctanh(x); np.hypot(x, y)
        np.floor(x); np.ceil(x); np.trunc(x); np.fabs(x); np.deg2rad(x); np.rad2deg(x)
        np.radians(x); np.degrees(x); np.isnan(x); np.isinf(x); np.isfinite(x)
        np.logical_and(x, n); np.logical_or(x, n); np.logical_not(x); np.copysign(x, n); *np.exp(a)
        *np.maximum(a, 0.0); *np.abs(k)
    """,
}
#: Enough cells to hold the longest result's first items.
WIDTH = 8


def build(expressions):
    sequences = [it[1:] if it.startswith("*") else f"({it},)" for it in expressions]
    branches = "\n".join(BRANCH.format(*pair) for pair in enumerate(sequences))
    names = {"math": math, "np": np, "FLOATS": FLOATS, "INTEGERS": INTEGERS}
    exec(SOURCE.format(branches=branches), names)
    fields = dict.fromkeys(["number", "i", "j", "length", "special"], "i8") | {"value": "f8"}
    model = stratus.Model(fields)
    model.aggregate(names["aggregate"])
    return model, names["evaluate"]


def run_python(evaluate, number, i, j):
    """The results, or `None` if Python raises."""
    with warnings.catch_warnings():
        warnings.simplefilter("ignore")
        try:
            return evaluate(number, FLOATS[i], FLOATS[j], INTEGERS[i], INTEGERS[j])
        except (ArithmeticError, IndexError, TypeError, ValueError):
            return None


def run_compiled(model, cases):
    """The results of each case, or `None` if any of them fails."""
    columns = np.repeat(np.array(cases).T[:, :, None], WIDTH, axis=2)
    initial = dict.fromkeys(model.state, 0) | dict(zip(["number", "i", "j"], columns, strict=True))
    try:
        state = stratus.reference(model, initial)
    except stratus.ModelError as error:
        assert "iteration 1" in str(error)  # noqa: PT017
        return None
    values = np.choose(state["special"].values, [state["value"].values, np.nan, np.inf, -np.inf])
    return [row[:n] for row, n in zip(values.tolist(), state["length"].values[:, 0], strict=True)]


def check(expression, number, model, evaluate, exact):
    pairs = itertools.product(range(len(FLOATS)), repeat=2)
    expected = {(number, i, j): run_python(evaluate, number, i, j) for i, j in pairs}
    raising = [case for case, values in expected.items() if values is None]
    for case in raising[:: len(raising) // 4 + 1]:
        assert run_compiled(model, [case]) is None, (expression, case)

    cases = [case for case, values in expected.items() if values is not None]
    found = run_compiled(model, cases)
    if found is None:
        # A model may fail where Python does not, but not for finite numbers.
        cases = [case for case in cases if all(math.isfinite(FLOATS[i]) for i in case[1:])]
        found = run_compiled(model, cases)
    assert found is not None, expression
    for case, values in zip(cases, found, strict=True):
        wanted = expected[case][:WIDTH]
        if exact:
            assert repr(values) == repr(wanted), (expression, case)
        else:
            assert values == pytest.approx(wanted, rel=1e-13, abs=0, nan_ok=True), (
                expression,
                case,
            )


@pytest.mark.soak
@pytest.mark.parametrize("group", GROUPS)
def test_each_expression_gives_pythons_answer_or_fails(group, monkeypatch):
    monkeypatch.setenv("STRATUS_CROSS_CHECK", "0")
    expressions = [it.strip() for it in re.split("[;\n]", GROUPS[group]) if it.strip()]
    # Each run loads the whole module, so several small models are quicker than one large one.
    for start in range(0, len(expressions), 16):
        some = expressions[start : start + 16]
        model, evaluate = build(some)
        for number, expression in enumerate(some):
            check(expression, number, model, evaluate, exact=not group.endswith("~"))
