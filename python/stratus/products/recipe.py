"""Compiles expressions into what nodes take, and labels what they give back."""

import json
import math
from collections.abc import Callable, Mapping
from dataclasses import replace
from typing import Any

import numpy as np
import xarray as xr

from stratus.errors import InvalidError
from stratus.grid import AXES
from stratus.products import arrays, reductions, terms
from stratus.products.arrays import Array
from stratus.products.expression import Expression
from stratus.products.passes import MEMBER, Pass, Result
from stratus.products.sources import Field, Source, Values

#: Gives the state that `Expression.at` names, from its two arguments and the present state.
Finder = Callable[[Any, Any, Source], Source]


class Recipe:
    """Some named products of a state, compiled."""

    def __init__(self, products: Mapping[str, Any], source: Source, find: Finder) -> None:
        if not products:
            raise InvalidError('Name a product, as in `composite=stratus.field("dbz").max("z")`.')
        for name, it in products.items():
            if not isinstance(it, Expression):
                raise InvalidError(f"`{name}` is no product. Start one with `stratus.field(...)`.")
        self._source, self._find = source, find
        self._known: dict[tuple[int, int], Array] = {}
        self._numbers: dict[bytes, int] = {}
        self._passes: list[dict[str, Any]] = []
        self._fields: set[Field] = set()
        #: The values that go with the recipe.
        self.arrays: list[np.ndarray] = []
        try:
            self._outputs = {name: self._lower(it, source) for name, it in products.items()}
            self._coordinates = _common_coordinates(self._outputs)
            outputs = [self._output(name, it) for name, it in self._outputs.items()]
        except RecursionError:
            raise InvalidError("The product's operations are nested too deeply.") from None
        given = [{"shape": it.shape, "dtype": it.dtype.str[1:]} for it in self.arrays]
        #: As nodes take it. Each output also has its `name`, `dimensions`, `shape` and `dtype`.
        self.json: dict[str, Any] = {
            "shape": source.shape,
            "arrays": given,
            "passes": self._passes,
            "outputs": outputs,
        }
        self._types = [(np.dtype(it["dtype"]), it["shape"]) for it in outputs]

    @property
    def output_bytes(self) -> int:
        """The size of all the outputs."""
        return sum(dtype.itemsize * math.prod(shape) for dtype, shape in self._types)

    def members_read(self, source: Source) -> dict[str, int | None]:
        """The number of members of each field that it reads of a commit, or `None` for a scalar."""
        names = sorted(it.name for it in self._fields if it.commit == source.commit)
        axes = {name: Source.field(source, name).axes[MEMBER] for name in names}
        return {name: axis.length if axis.name else None for name, axis in axes.items()}

    def body(self) -> bytes:
        """The body of the request: the JSON, and then a zero byte and the arrays' values."""
        text = json.dumps(self.json, separators=(",", ":")).encode()
        return b"".join([text, b"\0", *(it.data for it in self.arrays)]) if self.arrays else text

    def dataset(self, outputs: Any) -> xr.Dataset:
        """The outputs, which follow each other in these bytes, with the state's coordinates."""
        variables, start = {}, 0
        for (name, array), (dtype, shape) in zip(self._outputs.items(), self._types, strict=True):
            values = np.frombuffer(outputs, dtype, math.prod(shape), start).reshape(shape)
            attributes = {k: v for k, v in array.attributes.items() if k != "grid_mapping"}
            if "crs" in self._coordinates and array.axes[1].name and array.axes[2].name:
                attributes["grid_mapping"] = "crs"
            variables[name], start = (array.dims, values.copy(), attributes), start + values.nbytes
        stated = self._source.dataset.attrs.items()
        kept = {k: v for k, v in stated if k not in _OF_THE_STATE_ALONE}
        axes = [dict(zip(AXES, it.axes, strict=False)) for it in self._outputs.values()]
        wrapping = {f"{k}={it.length}": 0 for own in axes for k, it in own.items() if it.wraps}
        kept |= {"stratus_periodic": " ".join(wrapping)} if wrapping else {}
        return xr.Dataset(variables, self._coordinates, kept)

    def _lower(self, expression: Expression, source: Source) -> Array:
        if (key := (id(expression), id(source))) not in self._known:
            self._known[key] = self._lower_anew(expression, source)
        return self._known[key]

    def _lower_anew(self, expression: Expression, source: Source) -> Array:
        options = expression.options
        if expression.operation == "at":
            other = self._find(options["iteration"], options["simulation"], source)
            return self._lower(expression.operands[0], other)
        operands = [self._lower(it, source) for it in expression.operands]
        match expression.operation:
            case "field":
                return source.field(options["name"])
            case "coordinate":
                return source.coordinate(options["dim"])
            case "array":
                return source.given(options["values"])
            case "number":
                return Array(terms.number(options["value"]))
            case "apply":
                return arrays.applied(options["name"], operands)
            case _:
                return self._change(operands[0], expression, source)

    def _change(self, array: Array, expression: Expression, source: Source) -> Array:
        return _changed(array, expression.operation, expression.options)

    def _output(self, name: str, array: Array) -> dict[str, Any]:
        term = array.term
        own = term.source.of if isinstance(term.source, Result) else None
        is_whole = own and [it.key for it in own.outputs()] == [term.key]
        if not (own and is_whole and tuple(map(len, term.picks)) == array.shape):
            own = Pass(array.shape, array.anchors, (("value", term),))
        shape = [axis.length for axis in array.axes if axis.name]
        described = {"dimensions": array.dims, "shape": shape, "dtype": f"<{term.float_type}"}
        return {"name": name, "pass": self._number(own), **described}

    def _number(self, of: Pass | Values) -> int:
        """The number of a pass or of an array, which is added if it is new."""
        if of.key not in self._numbers:
            if isinstance(of, Pass):
                self._passes.append(of.to_json(self._described))
            else:
                self.arrays.append(of.array)
            self._numbers[of.key] = len(self._passes if isinstance(of, Pass) else self.arrays) - 1
        return self._numbers[of.key]

    def _described(self, source: Field | Values | Result) -> dict[str, Any]:
        if isinstance(source, Result):
            place = {"offset": source.offset, "stride": source.stride}
            return {"pass": {"pass": self._number(source.of), **place}}
        if isinstance(source, Field):
            self._fields.add(source)
            return {"field": source._asdict()}
        return {"array": self._number(source)}


#: The attributes of a state, or of the reference's result, that do not describe its products.
_OF_THE_STATE_ALONE = frozenset(
    {"stratus_periodic", "statistics", "digests", "diagnostics", "probes"}
)


def _changed(array: Array, operation: str, options: Mapping[str, Any]) -> Array:
    """The result of a method that has only one operand."""
    match operation:
        case "reduce":
            return reductions.reduced(array, **options)
        case "quantile":
            return reductions.quantile(array, **options)
        case "histogram":
            return reductions.histogram(array, **options)
        case "attributes":
            return replace(array, attributes={**array.attributes, **options["attributes"]})
        case "isel":
            for dim, index in options["positions"].items():
                array = array.selected(dim, index)
        case "sel":
            for dim, labels in options["labels"].items():
                array = array.selected(dim, array.positions_of(dim, labels, options["method"]))
        case "heights":
            attributes = {"standard_name": "altitude", "units": "m"}
            # Every member has the same heights.
            array = replace(array.without_axis(3), term=array.own_heights(), attributes=attributes)
    return array


def _common_coordinates(outputs: Mapping[str, Array]) -> dict[str, xr.Variable]:
    """The coordinates of one Dataset. A scalar is left out if the outputs disagree on it."""
    coordinates: dict[str, xr.Variable] = {}
    lengths: dict[str, int] = {}
    disputed = set()
    for name, array in outputs.items():
        differing = [
            axis.name
            for axis in array.axes
            if axis.name and lengths.setdefault(axis.name, axis.length) != axis.length
        ]
        for key, own in array.coordinates.items():
            other = coordinates.setdefault(key, own)
            if other is own or other.equals(own):
                continue
            differing += map(str, own.dims if other.dims else ())
            coordinates[key] = own if own.dims else other
            disputed.add(key)
        if differing:
            raise InvalidError(
                f"`{name}` has other cells along {differing[0]} than the products before it, so "
                "one Dataset cannot have both. Derive it by itself."
            )
    for name in outputs.keys() & {*coordinates, *lengths}:
        raise InvalidError(f"A product cannot be named `{name}`, which is a coordinate.")
    return {k: v for k, v in coordinates.items() if v.dims or k not in {*disputed, *lengths}}
