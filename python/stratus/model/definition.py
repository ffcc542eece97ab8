"""`Model`: what a user declares."""

import copy
import dataclasses
import functools
import keyword
import math
from collections.abc import Callable, Mapping, Sequence
from numbers import Integral, Real
from types import SimpleNamespace
from typing import TYPE_CHECKING, Any, TypeVar

import numpy as np

from stratus.errors import ModelError
from stratus.grid import AXES, Grid
from stratus.model import signatures, stages, surfaces, vectors
from stratus.model.compiled import CompiledModel, cache_key, compile_model
from stratus.model.compiler.abi import ABSOLUTE_VERSION, VERSION
from stratus.model.fast_path import FastPath, examine
from stratus.model.folds import Fold, Max, Min, Ordered, Sum
from stratus.model.redefinition import Stage, present_run, with_stage
from stratus.model.resolved import MAX_EMIT_REACH, MAX_REACH, Margin, ResolvedModel

if TYPE_CHECKING:
    from stratus.mesh import Mesh

DTYPES = ("f4", "f8", "i4", "i8")
MAX_STATISTICS, MAX_EXACT_STATISTICS = 256, 64

Function = TypeVar("Function", bound=Callable[..., Any])
Reach = float | Sequence[float]
#: A float below this is taken for a number of cells, and not for metres.
MIN_METRES = 10


class Model:
    """An analysis or simulation on a grid, written as a `trigger` and an `aggregate`.

    In each iteration, `trigger(obs, state, emit)` runs for every live observation and emits
    transitions to the cells near it. Then `aggregate(cell, total)` runs for every cell and updates
    it from what it received. Both see only the state of the iteration before.

    Args:
        state: A cell's fields, each "f4", "f8", "i4" or "i8"; or a vector, as in `("f4", 40)`.
            A float field whose type ends in "?", as in "f4?", may be missing, which is NaN.
            `Surface("f4")` has no vertical axis.
        observation: An observation's fields. `z`, `y` and `x` are implied, as "f4" unless given.
        transition: What a trigger emits, each field a `Sum`, `Min`, `Max` or `Ordered`. With
            `size=40`, the field is a vector.
        reach: How far from an observation's nearest cell its trigger emits, in cells: one number,
            or one for each axis. On a mesh it is a float in metres, or `(vertical, metres)`.
        lifetime: How many iterations a batch takes part in; `None` for all that follow.
        kinds: The name of each kind of observation, with its own reach. A table's column `kind`
            has these names, and `obs.kind` is the name's position.
        outside: Whether an observation may lie up to `reach` cells beyond the grid's edges.
        read: How far from that cell a trigger reads `state[...]`. The default is `reach`, or 1.
        neighbours: How far from its own cell `aggregate(cell, total, state)` reads `state`.
        statistics: Each a `Sum`, `Min` or `Max` over an iteration, of what `emit.statistics` is
            given in either function. The next iteration reads them as `state.statistics.name`.
        parameters: Numbers and arrays that the functions read as `state.parameters.name`.
        diagnostics: What `emit.diagnostics` can say of each observation, with types as in `state`.
        defaults: The initial values of any fields of the state that `initial` may leave out.
        scratch: Fields that cells have within a substep, and that are never stored.
        substeps: How many times an iteration runs the stages, the trigger and the aggregate.
        attributes: For each field of the state, what output says of it, such as its `units`.
        cross_check: Whether to compare the compiled model with plain Python before its first run.
    """

    def __init__(
        self,
        state: Mapping[str, Any],
        observation: Mapping[str, Any] | None = None,
        transition: Mapping[str, Fold] | None = None,
        reach: Reach = 0,
        lifetime: int | None = 1,
        *,
        kinds: Mapping[str, Reach] | None = None,
        outside: bool = False,
        read: Reach | None = None,
        neighbours: Reach = 0,
        statistics: Mapping[str, Fold] | None = None,
        parameters: Mapping[str, Any] | None = None,
        diagnostics: Mapping[str, Any] | None = None,
        defaults: Mapping[str, Any] | None = None,
        scratch: Mapping[str, Any] | None = None,
        substeps: int = 1,
        attributes: Mapping[str, Mapping[str, Any]] | None = None,
        cross_check: bool = True,
    ) -> None:
        given, state = state, surfaces.plain(state)
        self.state = _fields("state", state, reserved=(*AXES, "iteration"))
        self.observation = dict.fromkeys(AXES, "f4") | _fields("observation", observation or {})
        _check_names("kinds", kinds or {})
        self.kinds = {
            name: _reach(f"kind {name!r}", it, MAX_EMIT_REACH) for name, it in (kinds or {}).items()
        }
        self.observation |= {"kind": "i4"} if kinds else {}
        self.outside = bool(outside)
        if outside and any(self.observation[axis].startswith("i") for axis in AXES):
            raise ModelError("With outside=True, z, y and x must be floats.")
        #: The fields of the state and of an observation that may be missing.
        self.missing_state = _may_be_missing(state, self.state)
        self.missing_observation = _may_be_missing(observation or {}, self.observation, AXES)
        self.transition = _folds("transition", transition or {}, Fold, "Sum, Min, Max or Ordered")
        self.statistics = _folds("statistics", statistics or {}, Sum | Min | Max, "Sum, Min or Max")
        self.diagnostics = _fields("diagnostics", diagnostics or {})
        self.scratch = _fields("scratch", scratch or {}, reserved=(*AXES, "iteration", *self.state))
        self.missing_state += _may_be_missing(scratch or {}, self.scratch)
        self.substeps = stages.checked_substeps(substeps)
        self.stages: tuple[Stage, ...] = ()
        #: Set in the models that `sweeps` makes: 0 for the aggregate's, and from 1 for the stages'.
        self._sweep: int | None = None
        self.reach = _reach("reach", reach, MAX_EMIT_REACH)
        self.read = None if read is None else _reach("read", read)
        self.neighbours = _cells("neighbours", neighbours)
        self.lifetime = lifetime
        self.parameters = SimpleNamespace(**dict(parameters or {}))
        self.attributes = _attributes(attributes or {}, self.state)
        for name in (name for name in state if isinstance(given[name], surfaces.Surface)):
            self.attributes[name] = self.attributes.get(name, {}) | {surfaces.MARK: 1}
        #: Set in the model that has the stages which its surfaces need.
        self.copies_surfaces = False
        self.cross_check = cross_check
        #: The grid whose distances the functions have built in, if any. `on` refuses any other.
        self.made_for: Grid | Mesh | None = None
        #: Set in the model that `on` makes for a mesh, whose reaches count slots.
        self.is_on_slots = False
        self.defaults = dict(defaults or {})
        for name in self.defaults.keys() - self.state.keys():
            raise ModelError(f"{name!r} has a default, but is not a field of the state.")
        self.trigger_function: Callable[..., Any] | None = None
        self.aggregate_function: Callable[..., Any] | None = None
        _check_vectors(self)
        _check_statistics(self.statistics)
        if not self.state:
            raise ModelError("A model's state needs a field, such as state={'t': 'f4'}.")
        if not (lifetime is None or (isinstance(lifetime, Integral) and 1 <= lifetime <= 2**48)):
            raise ModelError(f"lifetime must be a number of iterations or None, not {lifetime!r}.")
        if len({isinstance(fold, Ordered) for fold in self.transition.values()}) > 1:
            raise ModelError("Make every field of the transition Ordered(), or none of them.")

    def trigger(self, function: Function) -> Function:
        """Decorates `trigger(obs, state, emit)`."""
        self.trigger_function = signatures.TRIGGER.checked(function)
        return function

    def aggregate(self, function: Function) -> Function:
        """Decorates `aggregate(cell, total, state, emit)`. The last two are optional."""
        self.aggregate_function = signatures.AGGREGATE.checked(function)
        return function

    def stage(
        self,
        function: Any = None,
        *,
        neighbours: Reach | None = None,
        after: bool = False,
        again: bool = False,
    ) -> Any:
        """Decorates `stage(cell, state)`, a sweep that comes before the trigger and the aggregate.

        Stages run in the order in which they are added. Each reads what the one before wrote.
        A stage that is defined again, as in a notebook, replaces the first or is refused.

        Args:
            neighbours: How far the stage reads `state`. The default is the model's `neighbours`.
            after: Whether it follows the aggregate instead, and so sees what the commit will have.
            again: Whether to add it, and replace nothing, although a stage has its name.
        """
        if function is None:
            return functools.partial(self.stage, neighbours=neighbours, after=after, again=again)
        reach = None if neighbours is None else _cells("neighbours", neighbours)
        stage = Stage(signatures.STAGE.checked(function), reach, present_run(), bool(after))
        changed = (*self.stages, stage) if again else with_stage(self.stages, stage)
        if len(changed) > stages.MAX_STAGES:
            raise ModelError(f"A model may have {stages.MAX_STAGES} stages. Use `substeps`.")
        self.stages = changed
        return function

    @property
    def is_staged(self) -> bool:
        """Whether an iteration has stages, scratch fields or substeps."""
        return self._sweep is None and bool(self.stages or self.scratch or self.substeps > 1)

    def sweeps(self) -> list["Model"]:
        """A model for each sweep of a substep, in order. One has the trigger and the aggregate."""
        return stages.sweeps(self) if self.is_staged else [self]

    def with_parameters(self, **values: Any) -> "Model":
        """A copy of this model in which some parameters have other values.

        Another value for a float reuses the compiled code, here and on the nodes.
        """
        if unknown := sorted(values.keys() - vars(self.parameters).keys()):
            known = ", ".join(vars(self.parameters)) or "none"
            raise ModelError(f"This model has no parameter {unknown[0]!r}. It has: {known}.")
        changed = copy.copy(self)
        changed.parameters = SimpleNamespace(**(vars(self.parameters) | values))
        return changed

    def on(self, grid: "Grid | Mesh | None") -> "Model":
        """The model as it runs on a grid. Heights that vary by column become the field `height`."""
        from stratus.mesh import mesh_of

        mesh, own = mesh_of(grid), self.made_for
        if own is not None and grid is not None and mesh != mesh_of(own):
            raise ModelError(
                f"The model was made for {own}, and not for the simulation's {grid}. Make it "
                "again with that, which an existing simulation has as `sim.grid`."
            )
        if mesh := mesh or mesh_of(own):
            from stratus.model.on_mesh import on_slots

            if self.is_on_slots and mesh._at_nearest != getattr(own, "_at_nearest", None):
                raise ModelError("Give the model itself here, and not what its `on` returned.")
            return self if self.is_on_slots else on_slots(self, mesh)
        if grid is not None and isinstance(own, Grid):
            # A degree of longitude has another length at another latitude.
            is_in_degrees = own.crs is not None and own.crs.is_geographic
            for name in "shape", "mean_spacing", "levels", "heights", *["origin"] * is_in_degrees:
                if not np.array_equal(getattr(grid, name), getattr(own, name)):
                    raise ModelError(
                        f"The model was made for {self.made_for}, which differs in its "
                        f"{name.removeprefix('mean_')} from {grid}. Make it again with that grid."
                    )
        return self if grid is None or grid.heights is None else self.with_heights(grid.heights)

    def with_heights(self, heights: np.ndarray | None, dtype: str = "f4") -> "Model":
        """A copy whose state has the field `height`, with these initial values if there are any."""
        if self.state.get("height", "f4") not in ("f4", "f8") or "height" in self.scratch:
            raise ModelError("On this grid, `height` is each cell's height. Rename that field.")
        changed = copy.copy(self)
        changed.state = self.state | {"height": max(self.state.get("height", dtype), dtype)}
        changed.attributes = self.attributes | {
            "height": {"standard_name": "altitude", "units": "m"}
        }
        changed.defaults = self.defaults | ({} if heights is None else {"height": heights})
        return changed

    def resolve(self, ndim: int = 3) -> ResolvedModel:
        """The declaration, for a grid of `ndim` dimensions. Raises if the model is incomplete."""
        if ndim not in (1, 2, 3):
            raise ModelError(f"A grid has 1, 2 or 3 dimensions, not {ndim}.")
        if self.aggregate_function is None and not self.stages:
            raise ModelError("The model has no aggregate. Decorate one with @model.aggregate.")
        if self.trigger_function is None and (self.transition or self.diagnostics):
            raise ModelError("The model has no trigger. Decorate one with @model.trigger.")
        emit = _margin("reach", self.reach, ndim)
        if emit[0] > MAX_REACH:
            raise ModelError(f"reach is {emit[0]} cells along z, and may be {MAX_REACH}.")
        read = [max(cells, 1) for cells in emit[-ndim:]] if self.read is None else self.read
        kinds = {name: _margin(f"kind {name!r}", it, ndim) for name, it in self.kinds.items()}
        for name in (name for name, reach in kinds.items() if np.greater(reach, emit).any()):
            raise ModelError(
                f"Kind {name!r} reaches {self.kinds[name]}, beyond the model's {self.reach}."
            )
        return ResolvedModel(
            ndim,
            self.state,
            self.observation,
            self.transition,
            self.statistics,
            emit=emit,
            read=_margin("read", read, ndim),
            neighbours=_margin("neighbours", self.neighbours, ndim),
            diagnostics=self.diagnostics,
            substeps=self.substeps,
            stage=self._sweep or 0,
            missing_state=self.missing_state,
            missing_observation=self.missing_observation,
            outside=self.outside,
            kinds=kinds,
        )

    def compile(self, ndim: int = 3, *, interface: int = VERSION) -> CompiledModel:
        """Compiles the model for a grid of `ndim` dimensions.

        Whatever the functions take from outside, such as constants, tables and helper functions,
        is frozen as it is now. A stored model is recognised by compiling for its own `interface`.
        """
        if not (self.is_on_slots or isinstance(self.made_for, Grid | None)):
            return self.on(self.made_for).compile(ndim, interface=interface)
        if self.is_staged:
            return stages.join(
                self.resolve(ndim), [it.compile(ndim, interface=interface) for it in self.sweeps()]
            )
        resolved = self.resolve(ndim)
        if interface == ABSOLUTE_VERSION:
            resolved = dataclasses.replace(resolved, outside=False)
        return compile_model(resolved, self.lifetime, interface, **self._code())

    def fast_path(self, ndim: int | None = None) -> FastPath:
        """Whether nodes take the fast path for this model, and if not, which lines prevent it.

        Print the result, or use it as a boolean. Both paths give the same bits. `ndim` is the
        number of the grid's axes. By default it is the most for which the model compiles.
        """
        failures = []
        for axes in (3, 2, 1) if ndim is None else (ndim,):
            try:
                compiled = self.compile(axes)
            except ModelError as error:
                failures.append(error)
            else:
                return examine(compiled)
        if len(set(map(str, failures))) > 1:
            failures[0].add_note("That is for three axes. For a grid with fewer, give `ndim`.")
        raise failures[0]

    def cache_key(self, ndim: int = 3) -> str:
        """The `key` that `compile` would give now. It changes with anything that the code uses."""
        if self.is_staged:
            return stages.joined_key([it.cache_key(ndim) for it in self.sweeps()])
        return cache_key(self.resolve(ndim), **self._code())

    def _code(self) -> dict[str, Any]:
        return {
            "trigger": self.trigger_function,
            "aggregate": self.aggregate_function,
            "parameters": self.parameters,
        }

    def __repr__(self) -> str:
        own = {k: v for k, v in self.observation.items() if k not in AXES or v != "f4"}
        shown: dict[str, Any] = {"state": self.state, "observation": own}
        shown |= {"transition": self.transition, "reach": self.reach, "lifetime": self.lifetime}
        optional = (
            "kinds",
            "outside",
            "read",
            "neighbours",
            "statistics",
            "diagnostics",
            "scratch",
        )
        for name in ("missing_state", "missing_observation", *optional):
            if value := getattr(self, name):
                shown[name] = value
        if self.substeps > 1:
            shown["substeps"] = self.substeps
        if parameters := vars(self.parameters):
            shown["parameters"] = parameters
        return "Model(\n" + "".join(f"    {k}={v!r},\n" for k, v in shown.items()) + ")"


def _check_names(what: str, given: Mapping[str, Any], reserved: Sequence[str] = ()) -> None:
    if not isinstance(given, Mapping):
        raise ModelError(f"{what} must be a dict with an entry for each field, not {given!r}.")
    for name in given:
        plain = isinstance(name, str) and name.isidentifier() and not keyword.iskeyword(name)
        if not plain or name.startswith("_") or name in reserved:
            raise ModelError(f"A field of {what} cannot be called {name!r}. Choose another name.")


def _fields(what: str, given: Mapping[str, Any], reserved: Sequence[str] = ()) -> dict[str, str]:
    _check_names(what, given, reserved)
    fields = {}
    for name, dtype in given.items():
        try:
            plain = np.dtype(_without_mark(dtype))
            item, shape = plain.base.str[1:], plain.shape
        except (TypeError, ValueError):
            item, shape = "", ()
        if item not in DTYPES or len(shape) > 1 or 0 in shape:
            raise ModelError(
                f"{what} field {name!r} is {dtype!r}. Use one of {', '.join(DTYPES)}, or a vector "
                "such as ('f4', 40)."
            )
        fields[name] = vectors.vector_type(item, shape[0] if shape else None)
    return fields


def _without_mark(dtype: Any) -> Any:
    """A declared type, without the "?" that allows missing values."""
    if isinstance(dtype, tuple) and dtype:
        return (_without_mark(dtype[0]), *dtype[1:])
    return dtype.removesuffix("?") if isinstance(dtype, str) else dtype


def _may_be_missing(
    given: Mapping[str, Any], types: Mapping[str, str], positions: Sequence[str] = ()
) -> tuple[str, ...]:
    marked = tuple(name for name, dtype in given.items() if "?" in str(dtype))
    for name in marked:
        if name in positions or vectors.item_of(types[name]).startswith("i"):
            raise ModelError(f"{name!r} cannot be missing, because it is an integer or a position.")
    return marked


def _check_vectors(model: Model) -> None:
    for what in ("state", "observation", "transition", "diagnostics", "scratch"):
        count = sum(vectors.size_of(it) or 1 for it in getattr(model, what).values())
        if count > vectors.MAX_VALUES:
            raise ModelError(f"{what} has {count} values, and may have {vectors.MAX_VALUES}.")
    for name in (axis for axis in AXES if vectors.size_of(model.observation[axis])):
        raise ModelError(f"{name!r} cannot be a vector, because it is a position.")
    for dimensions in vectors.member_dimensions(model.state).values():
        for name in model.state.keys() & dimensions:
            raise ModelError(f"{name!r} names the dimension of a vector. Rename that field.")


def _check_statistics(statistics: Mapping[str, Fold]) -> None:
    count = sum(fold.size or 1 for fold in statistics.values())
    exact = sum(it.size or 1 for it in statistics.values() if isinstance(it, Sum) and it.exact)
    if count > MAX_STATISTICS or exact > MAX_EXACT_STATISTICS:
        raise ModelError(
            f"A model may have {MAX_STATISTICS} statistics, and {MAX_EXACT_STATISTICS} of them may "
            "be exact sums. Each member of a vector counts. Give the other sums a quantum, such as "
            "Sum(quantum=2**-40)."
        )


def _folds(what: str, given: Mapping[str, Any], kind: Any, choices: str) -> dict[str, Any]:
    _check_names(what, given)
    for name, fold in given.items():
        if not isinstance(fold, kind):
            raise ModelError(f"{what} field {name!r} is {fold!r}. Use {choices}, as in Sum().")
    return dict(given)


def _attributes(given: Mapping[str, Any], state: Mapping[str, str]) -> dict[str, dict[str, Any]]:
    _check_names("attributes", given)
    for name, own in given.items():
        if name not in state or not isinstance(own, Mapping):
            example = {next(iter(state), "t"): {"units": "K"}}
            raise ModelError(f"attributes go by field of the state, as in {example}, not {name!r}.")
    return {name: dict(own) for name, own in given.items()}


def _reach(what: str, given: Any, most: int = MAX_REACH) -> Any:
    """Whole cells; or for a mesh, floats, of which the last is in metres."""
    parts = list(given) if isinstance(given, tuple | list) else [given]
    is_in_metres = parts and isinstance(parts[-1], float | np.floating) and parts[-1] >= MIN_METRES
    if not (
        is_in_metres and all(isinstance(it, Real) and 0 <= float(it) < math.inf for it in parts)
    ):
        return _cells(what, given, most, " On a mesh, give metres as a float, such as 15e3.")
    numbers = tuple(int(it) if isinstance(it, Integral) else float(it) for it in parts)
    return numbers if isinstance(given, tuple | list) else numbers[0]


def _cells(what: str, given: Any, most: int = MAX_REACH, advice: str = "") -> int | tuple[int, ...]:
    several = isinstance(given, tuple | list)
    for cells in given if several else [given]:
        if not (isinstance(cells, Integral) and 0 <= int(cells) <= most):
            raise ModelError(f"{what} must be whole cells from 0 to {most}, not {given!r}.{advice}")
    return tuple(map(int, given)) if several else int(given)


def _margin(what: str, reach: Any, ndim: int) -> Margin:
    cells = tuple(reach) if isinstance(reach, tuple | list) else (reach,) * ndim
    if any(isinstance(it, float) for it in cells):
        raise ModelError(
            f"{what} is {reach}, in metres, which needs a mesh. Give `grid=mesh`, or use "
            "`model.on(mesh)`. On a grid, it must be whole cells."
        )
    if len(cells) != ndim:
        raise ModelError(f"{what} is {reach}, but the grid has {ndim} dimensions.")
    return (0,) * (3 - ndim) + cells
