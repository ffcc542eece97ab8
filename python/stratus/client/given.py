"""The arrays that a source gives for a model's fields: named, checked, placed and read."""

import contextlib
from collections.abc import Sequence
from typing import Any, NamedTuple, Self

import numpy as np

from stratus.boxes import Box
from stratus.client import altitudes, coordinates, fields, members
from stratus.client.fields import Declaration
from stratus.client.opened_exports import OpenedExports
from stratus.client.rechunk import unchunked
from stratus.client.stores import zarr_fill
from stratus.decoding import is_labelled
from stratus.errors import InvalidError
from stratus.model import surfaces, vectors
from stratus.placing.domain import Domain, placed


class Given(NamedTuple):
    """They are in the model's units, and have the grid's axes."""

    model: Declaration
    #: Each field, as it was given.
    whole: dict[str, Any]
    #: Each scalar field, and each member of a vector.
    split: dict[str, Any]
    #: Each field's `zarr_fill`.
    fills: dict[str, Any]
    #: Whether the arrays are copies of Stratus's own, which are read as whole vectors.
    is_copied: bool = False

    @classmethod
    def of(
        cls,
        source: Any,
        model: Declaration,
        labels: members.Labels,
        shape: Sequence[int] | None,
        exports: OpenedExports | None,
        *,
        may_copy: bool,
    ) -> Self:
        """The fields of a dict or a Dataset, with their members in the order of `labels`."""
        whole = coordinates.with_places(fields.plain(source, model), source)
        split: dict[str, Any] = {}
        if exports:
            exports.check(source, whole)
        fills = {name: zarr_fill(field) for name, field in whole.items()}
        labels.learn(whole, model.state)
        labels.check_stated(source, whole, model.state)
        for name, declared in model.state.items():
            field = unchunked(whole[name]) if may_copy else whole[name]
            if size := vectors.size_of(declared):
                members.check_time(name, field, size, source)
                parts = members.split(name, labels.aligned(name, field, size), size, shape)
                split |= zip(vectors.member_names(name, declared), parts, strict=True)
            else:
                split[name] = field
        split = coordinates.with_grid_axes(split, source, whole)
        split = {name: altitudes.above_sea_level(field, source) for name, field in split.items()}
        return cls(model, whole, split, fills)

    def check_shapes(self, shape: tuple[int, ...], of_grid: tuple[int, ...]) -> None:
        """Raises unless each field fits a box of this shape."""
        for name, field in self.whole.items():
            if size := vectors.size_of(self.model.state[name]):
                members.check_not_an_axis(name, field, size, of_grid)
        fields.check_shapes(self.split, shape)
        for key, field in () if self.is_copied else self.split.items():
            first_of_three = (1, 1, 1, *np.shape(field))[-3]
            levels = field.sizes.get("z", 1) if is_labelled(field) else first_of_three
            if levels > 1 and self._is_surface(key, shape):
                name = key.partition("[")[0]
                raise InvalidError(f"`{name}` is a Surface, but is given on {levels} levels.")

    def placed_on(self, domain: Domain, box: Box, crs: Any) -> Self:
        """The same, with each labelled array in the order of a box of the domain."""
        moved = {
            key: placed(key, field, domain, box, crs, is_flat=self._is_surface(key, box))
            for key, field in self.split.items()
            if hasattr(field, "coords")
        }
        return self._replace(split=self.split | moved)

    def values(self, name: str, shape: Sequence[int], box: Box) -> list[np.ndarray]:
        """A field's checked values, which broadcast to a box. Each has some members, last."""
        if self._is_surface(name, shape):
            box = (slice(0, 1), *box[1:])

        def read(key: str) -> np.ndarray:
            return fields.read(key, self.split[key], shape, box, self.model, self.fills)[..., None]

        if not (size := vectors.size_of(declared := self.model.state[name])):
            return [read(name)]
        whole = self.whole[name]
        if (self.is_copied or type(whole) is np.ndarray) and whole.shape == (*shape, size):
            # Its members are read one by one only to name a bad one.
            with contextlib.suppress(InvalidError):
                every = (*box, slice(0, size))
                return [fields.read(name, whole, shape, every, self.model, self.fills)]
        return list(map(read, vectors.member_names(name, declared)))

    def _is_surface(self, key: str, axes: Sequence[Any]) -> bool:
        return surfaces.is_marked(self.model.attributes.get(key.partition("[")[0]), axes)
