"""The arithmetic for one element of an array, as a graph whose leaves are stored values."""

import hashlib
import math
import sys
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass, field, replace
from typing import Any, NamedTuple

import numpy as np

#: For each of z, y, x and members, a source's index at each position. One index serves them all.
Picks = tuple[range | tuple[int, ...], ...]

LARGEST = {"f4": float(np.finfo("f4").max), "f8": sys.float_info.max, "i4": 2.0**31, "i8": 2.0**63}
#: Arithmetic whose exact result is below this cannot overflow, however it is rounded.
SAFE = 1e300


@dataclass(frozen=True, eq=False)
class Term:
    """A value of each element. Terms that have the same `key` are equal."""

    #: "leaf", "number", or one of `OPERATIONS`.
    operation: str
    operands: tuple["Term", ...] = ()
    #: A leaf's source, or a number's value.
    source: Any = None
    picks: Picks = ()
    #: The narrowest type that holds every value.
    dtype: str = "f8"
    may_be_missing: bool = False
    #: No value is further from zero.
    bound: float = sys.float_info.max
    key: bytes = field(init=False, repr=False)

    def __post_init__(self) -> None:
        own = repr((self.operation, getattr(self.source, "key", self.source), self.picks)).encode()
        key = hashlib.sha256(b"".join([own, *(it.key for it in self.operands)])).digest()
        object.__setattr__(self, "key", key)

    @property
    def float_type(self) -> str:
        """The narrowest float that holds every value."""
        return "f4" if self.dtype == "f4" else "f8"


class Operation(NamedTuple):
    #: Python for the model compiler, with a place for each operand.
    code: str
    #: The result's bound from those of the operands, or infinity if it may not be finite.
    bound: Callable[..., float]
    #: "f4", "f8", or the first of the operands whose widest type it has.
    dtype: str | int = "f8"
    #: How many of the first operands make it missing, which its code alone would not.
    tested: int = 0


def _truth(test: str, operands: int = 2) -> Operation:
    return Operation(f"1.0 if {test} else 0.0", lambda *_: 1.0, "f4", operands)


def _function(name: str, operands: int = 1, bound: float = math.inf) -> Operation:
    places = ", ".join(f"{{{number}}}" for number in range(operands))
    return Operation(f"float(np.{name}({places}))", lambda *_: bound, tested=2 * (operands - 1))


def _sum(a: float, b: float) -> float:
    return a + b if a + b < SAFE else math.inf


def _product(a: float, b: float) -> float:
    return a * b if a * b < SAFE else math.inf


OPERATIONS = {
    "add": Operation("{0} + {1}", _sum),
    "subtract": Operation("{0} - {1}", _sum),
    "multiply": Operation("{0} * {1}", _product),
    "square": Operation("{0} * {0}", lambda a: _product(a, a)),
    "divide": Operation("float(np.divide({0}, {1}))", lambda *_: math.inf),
    "negative": Operation("-{0}", lambda a: a, 0),
    "abs": Operation("abs({0})", lambda a: a, 0),
    "floor": Operation("float(np.floor({0}))", lambda a: a + 1, 0),
    "ceil": Operation("float(np.ceil({0}))", lambda a: a + 1, 0),
    "maximum": Operation("{0} if {0} > {1} else {1}", max, 0, tested=1),
    "minimum": Operation("{0} if {0} < {1} else {1}", max, 0, tested=1),
    **{name: _function(name) for name in ("sqrt", "cbrt", "exp", "log", "log10", "tan")},
    **{name: _function(name, bound=2.0) for name in ("sin", "cos", "arctan", "tanh")},
    **{name: _function(name, 2) for name in ("power", "hypot", "arctan2")},
    "less": _truth("{0} < {1}"),
    "less_equal": _truth("{0} <= {1}"),
    "greater": _truth("{0} > {1}"),
    "greater_equal": _truth("{0} >= {1}"),
    "equal": _truth("{0} == {1}"),
    "not_equal": _truth("{0} != {1}"),
    "logical_and": _truth("({0} != 0) & ({1} != 0)"),
    "logical_or": _truth("({0} != 0) | ({1} != 0)"),
    "logical_not": _truth("{0} == 0", 1),
    "is_missing": _truth("{0} != {0}", 0),
    "is_in_bin": _truth("({1} <= {0}) & ({0} < {2})", 0),
    "is_in_last_bin": _truth("({1} <= {0}) & ({0} <= {2})", 0),
    "where": Operation("{1} if {0} != 0 else {2}", lambda _, a, b: max(a, b), 1, tested=1),
    "fill": Operation("{1} if {0} != {0} else {0}", max, 0),
    "float32": Operation(
        "float(np.float32({0}))", lambda a: 2 * a if 2 * a < LARGEST["f4"] else math.inf, "f4"
    ),
    "float64": Operation("{0}", lambda a: a),
}


def leaf(
    source: Any, picks: Picks, dtype: str, may_be_missing: bool, bound: float = math.inf
) -> Term:
    """Stored values. `source` has a `key`, and says where they are."""
    return Term("leaf", (), source, picks, dtype, may_be_missing, min(bound, LARGEST[dtype]))


def number(value: float) -> Term:
    """A constant, which is finite or missing."""
    if math.isnan(value):
        return Term("number", source=math.nan, dtype="f4", may_be_missing=True, bound=0.0)
    is_narrow = abs(value) <= LARGEST["f4"] and float(np.float32(value)) == value
    return Term("number", source=float(value), dtype="f4" if is_narrow else "f8", bound=abs(value))


def applied(name: str, *operands: Term) -> Term:
    """An operation on these terms."""
    first, operation = operands[0], OPERATIONS[name]
    if not first.may_be_missing and name in ("fill", "is_missing"):
        if name == "is_missing":
            return number(0)
        # One process knows only whether a value is missing now, so no type may depend on that.
        is_narrower = first.float_type < operands[1].float_type
        return applied("float64", first) if is_narrower else first
    bound = exact_bound(name, operands)
    if name == "fill":
        may_be_missing = operands[1].may_be_missing
    else:
        may_be_missing = not name.startswith("is_") and any(it.may_be_missing for it in operands)
    if isinstance(dtype := operation.dtype, int):
        dtype = max(it.float_type for it in operands[dtype:])
    may_be_missing |= math.isinf(bound)
    return Term(name, operands, None, (), dtype, may_be_missing, min(bound, LARGEST[dtype]))


def exact_bound(name: str, operands: tuple[Term, ...]) -> float:
    """The bound of an operation's result, which is infinite if that may not be a finite number."""
    if name == "divide" and operands[1].operation == "number" and operands[1].bound >= 1:
        return operands[0].bound
    return OPERATIONS[name].bound(*(it.bound for it in operands))


def in_order(terms: Iterable[Term]) -> Iterator[Term]:
    """Each distinct term in these graphs, after its operands."""
    seen: set[bytes] = set()
    waiting = [(term, False) for term in reversed(list(terms))]
    while waiting:
        term, is_ready = waiting.pop()
        if is_ready:
            yield term
        elif term.key not in seen:
            seen.add(term.key)
            waiting += [(term, True), *((it, False) for it in reversed(term.operands))]


def leaves(terms: Iterable[Term]) -> list[Term]:
    """The distinct leaves of these graphs."""
    return [term for term in in_order(terms) if term.operation == "leaf"]


def selected(term: Term, slot: int, positions: range | tuple[int, ...]) -> Term:
    """The same term for the elements at these positions of one axis."""
    made: dict[bytes, Term] = {}
    for it in in_order([term]):
        picks = it.picks
        if picks and len(own := picks[slot]) > 1:
            if isinstance(positions, range):
                own = own[positions.start : positions.stop : positions.step]
            else:
                own = tuple(own[position] for position in positions)
            picks = (*picks[:slot], own, *picks[slot + 1 :])
        made[it.key] = replace(it, operands=tuple(made[o.key] for o in it.operands), picks=picks)
    return made[term.key]
