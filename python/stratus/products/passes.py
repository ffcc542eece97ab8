"""A pass computes one array, and its arithmetic is an ordinary model.

The model's state has the pass's inputs, and then its results. `crates/product` is the other half.
"""

import functools
import hashlib
import math
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from typing import Any, Literal, NamedTuple

import numpy as np

from stratus.errors import InvalidError
from stratus.model import Model, Sum
from stratus.model.vectors import MAX_VALUES
from stratus.products import terms
from stratus.products.terms import OPERATIONS, Term

Z, Y, X, MEMBER = range(4)
#: How a pass combines the values of a term. "value" keeps the only one. Results that are all
#: "highest" or all "lowest" of one term keep that many of its values, with the most extreme first.
Fold = Literal["value", "sum", "max", "min", "count", "quantile", "highest", "lowest"]


class Walk(NamedTuple):
    """In iteration `k + 1`, element `i` reads position `start + i * scale + k` of one axis."""

    axis: int
    start: int
    scale: int
    steps: int
    wraps: bool = False


@dataclass(frozen=True, eq=False)
class Pass:
    """An array whose elements each have some results."""

    shape: tuple[int, ...]
    #: For y and x, the cell of the grid at which the first element lies, and the step to the next.
    anchors: tuple[tuple[int, int], ...]
    #: A term is never missing unless its fold is "value" or "quantile", or a sum has overflowed.
    results: tuple[tuple[Fold, Term], ...]
    walk: Walk | None = None
    #: For a total over y and x, whether levels and members keep their own. Its results are exact.
    total: tuple[bool, bool] | None = None
    #: The fraction, for a quantile. Each element then has all the values of its walk at once.
    q: float | None = None
    key: bytes = field(init=False, repr=False)

    def __post_init__(self) -> None:
        results = [(fold, term.key) for fold, term in self.results]
        parts = self.shape, self.anchors, results, self.walk, self.total, self.q
        object.__setattr__(self, "key", hashlib.sha256(repr(parts).encode()).digest())

    @functools.cached_property
    def leaves(self) -> list[Term]:
        """The stored values that it reads."""
        return terms.leaves(term for _, term in self.results)

    @functools.cached_property
    def commit(self) -> int:
        """The commit beside whose blocks it is computed, which is the first that it reads."""
        commits = (it.source.commit for it in self.leaves)
        return next((it for it in commits if it is not None), 0)

    def outputs(self) -> list[Term]:
        """Each result, for later passes to read."""
        shape, types = self.shape, [self._type(*result) for result in self.results]
        if self.total:
            shape = (shape[Z] if self.total[0] else 1, 1, 1, shape[MEMBER] if self.total[1] else 1)
        *offsets, stride = np.cumsum([0, *(int(it[0][1]) for it in types)]).tolist()
        picks = tuple(map(range, shape))
        return [
            terms.leaf(Result(self, offset, stride), picks, *own)
            for offset, own in zip(offsets, types, strict=True)
        ]

    def _type(self, fold: Fold, term: Term) -> tuple[str, bool, float]:
        """A result's type, whether it may be missing, and its bound."""
        if fold in ("value", "max", "min", "highest", "lowest"):
            return term.float_type, term.may_be_missing, term.bound
        count = self.walk.steps if self.walk else math.prod(self.shape)
        bound = term.bound * (2 if fold == "quantile" else count)
        return "f8", term.may_be_missing or bound > terms.SAFE, bound

    def to_json(self, source: Callable[[Any], Any]) -> dict[str, Any]:
        """The form that nodes take. `source` gives that of each leaf's source."""
        inputs, walk = self.leaves, self.walk
        if self.q is not None and walk:
            steps, walk = range(walk.steps), None
            inputs = [terms.selected(it, self._axis, (k,)) for it in inputs for k in steps]
        if len(inputs) + len(self.results) > MAX_VALUES:
            raise InvalidError(f"One step of this product reads over {MAX_VALUES} values a cell.")
        return {
            "shape": self.shape,
            "commit": self.commit,
            "anchors": [{"start": start, "step": step} for start, step in self.anchors],
            "inputs": [
                {"source": source(it.source), "picks": list(map(_picks, it.picks))} for it in inputs
            ],
            "walk": walk and walk._asdict(),
            "total": self.total,
            "model": _compiled(*self._code()),
        }

    @property
    def _axis(self) -> int:
        assert self.walk
        return self.walk.axis

    def _code(self) -> tuple[str, tuple[Any, ...], tuple[Any, ...], tuple[Any, ...]]:
        """The aggregate's source, and its model's state, statistics and parameters."""
        size = self.walk.steps if self.q is not None and self.walk else None
        code, state = _Code("[k]" if size else ""), {}
        values = code.compute([term for _, term in self.results])
        for name, leaf in code.inputs.items():
            dtype = leaf.dtype + "?" * leaf.may_be_missing
            state[name] = (dtype, size) if size else dtype
        statistics: dict[str, Sum] = {}
        for number, ((fold, term), value) in enumerate(zip(self.results, values, strict=True)):
            dtype, may_be_missing, _ = self._type(fold, term)
            if self.total:
                statistics[f"s{number}"] = Sum(quantum=1) if fold == "count" else Sum()
            else:
                state[f"r{number}"] = dtype + "?" * may_be_missing
                if fold in ("highest", "lowest"):
                    code.insert(f"cell.r{number}", fold == "highest", value, terms.LARGEST[dtype])
                else:
                    code.fold(f"cell.r{number}", fold, value, may_be_missing)
        if self.total:
            emitted = (f"{name}={value}" for name, value in zip(statistics, values, strict=True))
            code.lines.append(f"emit.statistics({', '.join(emitted)})")
        if size:
            code.take_quantile(values[0], size, self.q or 0.0)
        else:
            # A missing value that stayed in the cell would send its row through a slower check.
            code.lines += [f"cell.{name} = 0" for name in code.inputs]
        text = "\n    ".join(["def aggregate(cell, total, state, emit):", *code.lines])
        state = state or {"unused": "f4"}
        return text, tuple(state.items()), tuple(statistics.items()), tuple(code.parameters.items())


class Result(NamedTuple):
    """The source of a leaf that reads a pass, with the first member's offset and the stride."""

    of: Pass
    offset: int
    stride: int

    @property
    def key(self) -> Any:
        return self.of.key, self.offset, self.stride

    @property
    def commit(self) -> int:
        return self.of.commit


class _Code:
    """The lines of an aggregate. Numbers are parameters, so another threshold reuses the module."""

    def __init__(self, index: str) -> None:
        self.lines: list[str] = []
        self.inputs: dict[str, Term] = {}
        self.parameters: dict[str, str] = {}
        self._index = index

    def compute(self, wanted: Sequence[Term]) -> list[str]:
        """Adds the lines for these terms, and returns their variables."""
        names: dict[bytes, str] = {}
        for term in terms.in_order(wanted):
            name = names[term.key] = f"v{len(names)}"
            if term.operation == "leaf":
                self.inputs[own := f"a{len(self.inputs)}"] = term
                self.lines.append(f"{name} = float(cell.{own}{self._index})")
            elif term.operation == "number":
                self.lines.append(f"{name} = {self._number(term.source)}")
            else:
                self._apply(name, term, [names[it.key] for it in term.operands])
        return [names[term.key] for term in wanted]

    def _number(self, value: float) -> str:
        if math.isnan(value):
            return "math.nan"
        # In hexadecimal, the two zeros are two keys of the cache.
        self.parameters[name := f"p{len(self.parameters)}"] = value.hex()
        return f"state.parameters.{name}"

    def _apply(self, name: str, term: Term, operands: list[str]) -> None:
        operation = OPERATIONS[term.operation]
        self.lines.append(f"{name} = {operation.code.format(*operands)}")
        tested = zip(operands[: operation.tested], term.operands, strict=False)
        tests = [f"({it} == {it})" for it, operand in tested if operand.may_be_missing]
        if math.isinf(terms.exact_bound(term.operation, term.operands)):
            tests.append(f"(abs({name}) < math.inf)")
        if tests:
            self.lines.append(f"{name} = {name} if {' & '.join(tests)} else math.nan")

    def fold(self, result: str, fold: Fold, value: str, may_overflow: bool) -> None:
        """Adds the lines that combine a value with a result, which is zero at first."""
        if fold == "value":
            self.lines.append(f"{result} = {value}")
        elif fold in ("max", "min"):
            is_better = f"{value} {'>' if fold == 'max' else '<'} {result}"
            self.lines.append(
                f"{result} = {value} if (cell.iteration == 1) | ({is_better}) else {result}"
            )
        elif fold != "quantile":
            self.lines.append(f"{result} += {value}")
            if may_overflow:
                self.lines.append(f"{result} = {result} if abs({result}) < math.inf else math.nan")

    def insert(self, result: str, keeps_greater: bool, value: str, largest: float) -> None:
        """Keeps the more extreme of a result and a value, and leaves the other for the next."""
        worst, test = (-largest, ">") if keeps_greater else (largest, "<")
        self.lines += [
            f"held = {worst!r} if cell.iteration == 1 else {result}",
            f"{result} = {value} if {value} {test} held else held",
            f"{value} = held if {value} {test} held else {value}",
        ]

    def take_quantile(self, value: str, size: int, q: float) -> None:
        """Repeats the lines so far for each of `size` values."""
        keep = [f"if {value} == {value}:", f"    values[count] = {value}", "    count += 1"]
        self.lines = [
            f"values, count = np.zeros({size}), 0",
            f"for k in range({size}):",
            *(f"    {line}" for line in self.lines + keep),
            f"found = float(np.quantile(values[:count], {self._number(q)})) if count else math.nan",
            "cell.r0 = found if abs(found) < math.inf else math.nan",
        ]


def _picks(indices: range | tuple[int, ...]) -> dict[str, Any]:
    if isinstance(indices, tuple):
        return {"list": indices}
    step = indices.step if len(indices) > 1 else 1
    return {"range": {"start": indices.start, "step": step, "count": len(indices)}}


@functools.lru_cache(maxsize=256)
def _function(text: str) -> Any:
    scope: dict[str, Any] = {"math": math, "np": np}
    exec(compile(text, "<product>", "exec"), scope)
    return scope["aggregate"]


@functools.lru_cache(maxsize=256)
def _compiled(
    text: str, state: tuple[Any, ...], statistics: tuple[Any, ...], parameters: tuple[Any, ...]
) -> dict[str, Any]:
    values = {name: float.fromhex(value) for name, value in parameters}
    model = Model(dict(state), statistics=dict(statistics), parameters=values, cross_check=False)
    model.aggregate(_function(text))
    described = model.compile(1).to_json()
    # Equal products from two machines must be equal, and the source lines have paths.
    return described | {"source": {"sites": [], "assignments": [], "missing_axes": 2}}
