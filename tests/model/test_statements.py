"""Ordinary Python in which aliasing, the order of evaluation or the type of a value matters."""

# ruff: noqa: B007, B023, F821, F841, UP031

import enum
import itertools
import math
from collections import Counter
from dataclasses import dataclass
from types import SimpleNamespace
from typing import NamedTuple

import numpy as np
import pytest

from model.test_like_python import INPUTS, run

CASES = []


def case(function):
    CASES.append(function)
    return function


class Kind(enum.Enum):
    RAIN = 1
    SNOW = 2


class Land(enum.IntEnum):
    TREE = 1
    BURNT = 2


class Quality(enum.IntFlag):
    BAD = 1
    ODD = 2


class Point(NamedTuple):
    a: float
    b: float = 2.0

    @property
    def norm(self):
        return self.a * self.a + self.b

    def scaled(self, k):
        return Point(self.a * k, self.b * k)


@dataclass
class Vector:
    a: float
    b: float = 1.0

    def __add__(self, o):
        return Vector(self.a + o.a, self.b + o.b)


class Instrument:
    def __init__(self):
        self.k = 2.5
        self.table = [1, 2, 3]

    def __call__(self, v):
        return v * self.k

    def method(self, v):
        return self(v) + 1

    @staticmethod
    def static(v):
        return -v

    def __getitem__(self, i):
        return i * 2


class Celsius(float):
    def __mul__(self, factor):
        return (float(self) + 273.15) * factor


WARM, COLD = Celsius(20), Celsius(-5)
OPTIONS = {f"option{number}": number for number in range(100)}
INSTRUMENT = Instrument()
COUNTS = Counter([0, 0, 1])
RECORDS = np.rec.fromrecords([(1.5, 2), (0.5, 3), (2.5, 4)], names="h,w")
LONG = [i * 0.5 for i in range(20000)]
LONG_PAIRS = [(i, i * 0.25) for i in range(5000)]
SETTINGS = SimpleNamespace(a=1)
TABLE = np.array([0.15, 1.25, 2.35])


@case
def adds_to_a_list_in_place(x, n):
    a = [x]
    b = a
    b += [1]
    return len(a)


@case
def adds_to_a_tuple_in_place(x, n):
    a = (x,)
    b = a
    b += (1,)
    return len(a)


@case
def closes_over_a_loop_variable(x, n):
    fs = [lambda: i for i in range(3)]
    return fs[0]() + fs[n]()


@case
def repeats_one_row(x, n):
    a = [[0.0] * 2] * 2
    a[0][n % 2] = x
    return a[1][n % 2]


@case
def fills_nested_lists(x, n):
    a = [[0] * 3 for _ in range(3)]
    for i in range(3):
        for j in range(n + 1):
            a[i][j] += x * i + j
    return a[2][n] + sum(map(sum, a))


@case
def appends_while_looping(x, n):
    a = [1, 2, 3]
    for v in a:
        if len(a) < 6:
            a.append(v + n)
    return sum(a)


@case
def removes_while_looping(x, n):
    a = [1, 2, 3, 4]
    for v in a:
        a.remove(v)
    return sum(a) + n


@case
def nests_while_loops(x, n):
    i = 0
    while True:
        i += 1
        while i % 3:
            i += 1
        if i > 5 + n:
            break
    else:
        i = -1
    return i


@case
def breaks_and_continues(x, n):
    s = 0
    for i in range(n + 2):
        for j in range(4):
            if j == i:
                continue
            if j > 2:
                break
            s += j
        else:
            s += 100
    return s


@case
def runs_a_generator_late(x, n):
    g = (v * k for v in (1, 2, 3))
    k = n
    return sum(g)


@case
def binds_a_generators_iterable_early(x, n):
    a = [1, 2]
    g = (v for v in a)
    a = [5]
    return sum(g) + n


@case
def changes_a_generators_iterable(x, n):
    a = [1, 2]
    g = (v for v in a)
    a.append(n)
    return sum(g)


@case
def updates_through_a_view(x, n):
    a = np.arange(4.0)
    b = a[1:]
    a += x
    return b[n]


@case
def rebinds_an_array(x, n):
    a = np.arange(4.0)
    b = a
    a = a + 1
    b[0] = x
    return a[0] + b[0]


@case
def keeps_the_last_array(x, n):
    a = np.arange(3.0)
    prev = a
    for i in range(n + 1):
        cur = np.array([x + i, 1.0, 2.0])
        d = cur[0] - prev[0]
        prev = cur
    return d


@case
def keeps_a_list_from_an_earlier_iteration(x, n):
    for i in range(n + 2):
        current = [x + i]
        if i > n:
            break
        previous = current
    return previous[0]


@case
def collects_arrays(x, n):
    rows = []
    for i in range(n + 2):
        rows.append(np.array([x, i * 1.0]))
    return rows[0][1] + rows[-1][1]


@case
def recurses_twice(x, n):
    def fib(k):
        return k if k < 2 else fib(k - 1) + fib(k - 2)

    return fib(n + 10) * x


@case
def recurses_mutually(x, n):
    def even(k):
        return True if k == 0 else odd(k - 1)

    def odd(k):
        return False if k == 0 else even(k - 1)

    return even(n + 4) + 2 * odd(n)


@case
def recurses_on_slices(x, n):
    def tot(v):
        return 0 if len(v) == 0 else v[0] + tot(v[1:])

    return tot([x, 1.0, 2.5]) + tot(np.arange(n + 2.0))


@case
def recurses_with_a_list(x, n):
    def fill(out, k):
        if k:
            out.append(k * x)
            fill(out, k - 1)

    o = []
    fill(o, n + 1)
    return sum(o)


@case
def looks_up_an_enum(x, n):
    return Kind(n % 2 + 1).value + (Kind(n % 2 + 1) is Kind.RAIN)


@case
def keys_a_dict_by_an_enum(x, n):
    k = Kind.RAIN if x > 0 else Kind.SNOW
    return {Kind.RAIN: 1.5, Kind.SNOW: 2.5}[k] + len(k.name)


@case
def adds_to_an_integer_enum(x, n):
    k = Land.TREE if x > 0 else Land.BURNT
    return k + (k == Land.TREE) + (Land(n % 2 + 1) == Land.TREE)


@case
def compares_integer_enums_by_identity(x, n):
    k = Land.TREE if x > 0 else Land.BURNT
    return k is Land.TREE


@case
def reads_an_integer_enums_value(x, n):
    return Land(n % 2 + 1).value


@case
def combines_flags(x, n):
    return (n & Quality.BAD) + (n | Quality.ODD) + bool(n & Quality.BAD) + (n & ~Quality.BAD)


@case
def uses_a_namedtuples_methods(x, n):
    p = Point(x, n)._replace(b=4)
    return p.norm + p.a + Point(b=1, a=x).scaled(2).a


@case
def makes_dataclasses(x, n):
    v = Vector(x, n) + Vector(1, 2)
    return v.a * v.b + (v == Vector(1, 2)) + (v != Vector(1, 2))


@case
def uses_an_object(x, n):
    return (
        INSTRUMENT(x)
        + INSTRUMENT.method(n)
        + INSTRUMENT.static(x)
        + INSTRUMENT.table[n]
        + INSTRUMENT[n]
    )


@case
def reads_a_counter(x, n):
    return COUNTS.get(n, 7)


@case
def reads_records(x, n):
    return RECORDS[n]["h"] + RECORDS.w[n] + sum(r.h for r in RECORDS)


@case
def sorts_records(x, n):
    return (
        sum(r["h"] for r in sorted(RECORDS, key=lambda r: r["h"] * x))
        + RECORDS[RECORDS["h"] > x].size
    )


@case
def unpacks_nested_targets(x, n):
    a, (b, c) = x, (n, 2)
    [d, e] = np.array([a, b])
    return a + b + c + d + e


@case
def imports(x, n):
    import math as m
    from math import floor

    return floor(m.pi * x)


@case
def uses_large_constants(x, n):
    return 10**20 * x + n / 2**70


@case
def hashes(x, n):
    return (n * 6364136223846793005 + 1442695040888963407) & 0xFFFFFFFFFFFFFFFF >> 40


@case
def mixes_booleans_and_integers(x, n):
    return True + n if x > 0 else False


@case
def uses_and_as_a_value(x, n):
    b = x > 0 and n
    return b + 1


@case
def uses_or_as_a_value(x, n):
    r = x > 0 or None
    return 1 if r is True else 2


@case
def loops_over_a_string(x, n):
    return sum(1 for _ in "abc") + len("abc") * n


@case
def has_defaults_for_max(x, n):
    return max([], default=x) + max([n], default=0) + min([x, n], key=lambda v: -v)


@case
def raises_with_formatted_messages(x, n):
    if n > 5:
        raise ValueError("bad %d" % n)
    if n > 6:
        raise KeyError(n) from None
    return 2


@case
def makes_numpy_numbers(x, n):
    return np.float32(x) * 2 + np.int64(n) + np.float64(n) / 2


@case
def grows_a_tuple(x, n):
    t = ()
    for i in range(3):
        t += (i * x,)
    return t[n]


@case
def fills_a_dict(x, n):
    w = {"a": x, "b": n}
    w["c"] = 2
    return sum(w.values()) + sum(v for k, v in w.items() if k != "a")


@case
def sorts_a_dicts_items(x, n):
    return sorted({3: x, 1: n}.items())[0][1]


@case
def mixes_arrays_and_lists(x, n):
    return sum(np.array([x, 1, 2]) * [1, 2, 3]) + (np.float64(x) * np.ones(2)).sum()


@case
def uses_named_constants(x, n):
    return (
        float(np.array([x]).sum() > 0) + np.pi + np.e + math.tau + (np.inf > x) + np.isnan(np.nan)
    )


@case
def runs_a_long_loop(x, n):
    s = 0
    for i in range(1000):
        s += i % 7 * x
    return s


@case
def fills_a_long_list(x, n):
    a = [0.0] * 200
    for i in range(200):
        a[i] = i * x
    return a[n * 50]


@case
def slices_a_long_list(x, n):
    a = list(range(100))
    return a[n] + sum(a[::7])


@case
def reads_long_constant_lists(x, n):
    return LONG[n * 1000] + LONG_PAIRS[n * 999][1]


@case
def asks_for_an_attribute(x, n):
    return SETTINGS.missing if hasattr(SETTINGS, "missing") else x


@case
def loops_over_names(x, n):
    u = x
    for name in ("a", "b"):
        u += getattr(Vector(x, n), name)
    return u


@case
def reduces_along_an_axis(x, n):
    return np.max(np.abs(np.array([[x, 1], [n, -4]])), axis=0)[1]


@case
def adds_an_axis(x, n):
    return np.array([x, 2.0])[np.newaxis, :].shape[1] + np.eye(3)[n, n]


@case
def updates_rows_and_columns(x, n):
    m = np.zeros((3, 3))
    m[n] += x
    m[:, 0] *= 2
    m[1, 1] -= 1
    return m.sum() + np.trace(m)


@case
def iterates_a_complex_number(x, n):
    z = 0j
    for i in range(n + 3):
        z = z * z + complex(x / 9, 0.1)
    return z.imag


@case
def squares_a_complex_number(x, n):
    return (complex(x, n) ** 2).real


@case
def rounds_a_sum(x, n):
    return round(sum([x, x]), 1)


@case
def rounds_a_maximum(x, n):
    return round(max(x, 0), 1)


@case
def converts_strings(x, n):
    return int(x * 10) // 3 + int("12") + float("inf") * 0 if n > 9 else min(float("inf"), x)


@case
def clamps_an_index(x, n):
    idx = max(0, min(int(x), 2))
    return TABLE[idx]


@case
def clips_an_index(x, n):
    idx = np.clip(n, 0, 1)
    return TABLE[idx] + [1, 2][idx] + len(range(idx))


@case
def starts_from_none(x, n):
    best = None
    for i in range(n + 2):
        c = (abs(x - i), i)
        if best is None or c < best:
            best = c
    return best[1]


@case
def loops_over_pairs(x, n):
    return sum(a * b for a, b in itertools.combinations((x, n, 2), 2))


@case
def counts_combinations(x, n):
    return math.comb(5, n)


@case
def sorts_in_place(x, n):
    a = np.array([x, 1.0, 3])
    a.sort()
    return a[0] + np.argsort(np.array([x, 9, 3.3]))[0]


@case
def counts_from_the_end(x, n):
    return np.array([1, 2, 3])[-n] + np.array([[1, 2], [3, 4]])[n % 2][1]


@case
def updates_integers_in_place(x, n):
    a = np.ones(3, dtype=int)
    a *= n
    a //= 2
    return a[0]


@case
def counts_with_masks(x, n):
    return (
        (x < TABLE).sum()
        + (x < TABLE).mean()
        + np.count_nonzero((x < TABLE) & (TABLE < 2))
        + TABLE[x < TABLE].size
    )


@case
def multiplies_a_subclass_of_float(x, n):
    return (WARM if n else COLD) * x


@case
def reads_one_of_many_options(x, n):
    return OPTIONS.get("option77", 0) * x + OPTIONS.get("missing", n)


@case
def groups_in_a_dict(x, n):
    groups = {}
    for i in range(n + 3):
        groups.setdefault(i % 2, []).append(x + i)
    return sum(groups[0])


@case
def nests_many_constant_loops(x, n):
    return x + sum(a * b - c * d + e for a, b, c, d, e in itertools.product(range(12), repeat=5))


@case
def chooses_between_closures(x, n):
    f = (lambda v, k=x: v * k) if x > 0 else (lambda v, k=n + 1: v + k)
    return f(2)


@case
def appends_to_either_list(x, n):
    a, b = [1, 2], [3.5]
    (a if x > 0 else b).append(n)
    return sum(a) + 2 * sum(b)


@case
def swaps_rows_that_are_views(x, n):
    a = np.array([[1.0, 2], [3, x]])
    a[0], a[1] = a[1], a[0]
    return a.sum()


@case
def resumes_an_iterator(x, n):
    values = iter((1.5, x, 4.0, 8.0))
    total = next(values)
    for _ in range(n):
        total = total * 2 + next(values)
    return total + sum(values) / 16


@pytest.mark.parametrize("function", CASES)
def test_it_gives_pythons_answer(function, monkeypatch):
    monkeypatch.setenv("STRATUS_CROSS_CHECK", "0")
    found, expected = (run(function, INPUTS, compiled) for compiled in (True, False))
    assert found == pytest.approx(expected, rel=1e-14, abs=0)
