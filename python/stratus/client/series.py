"""Several commits as one lazy xarray Dataset, which costs at most one replay to read.

The commits between two anchors are recomputed together. A small window comes from one dependency
cone. Otherwise they are leased first, and the replay of the last leaves them all on disk.
"""

import contextlib
import itertools
import math
from collections.abc import Iterator, Sequence
from typing import Any

import numpy as np
import xarray as xr
from xarray.backends import BackendArray, BackendEntrypoint
from xarray.core import indexing

from stratus import errors
from stratus.bounded_map import bounded_map
from stratus.boxes import extent
from stratus.client.doubt import doubt_attributes
from stratus.client.history import listed
from stratus.client.lazy_indexing import read_at
from stratus.client.lease import Lease, box_query
from stratus.client.state import THREADS, FieldArray, State, as_dataset
from stratus.client.transport import Request, Transport
from stratus.locks import ProcessLock
from stratus.model import vectors
from stratus.model.resolved import record_dtype

#: Every iteration that is a multiple of this is an anchor, as on the nodes.
ANCHOR_INTERVAL = 50
#: The most raw state that is leased at once, though one commit always is.
MAX_LEASED_BYTES = 1 << 30
#: Up to this size, reading one field also reads the others, which saves them a replay each.
MAX_SHARED_BYTES = 256 << 20
#: Commits that are this near each other have their digests fetched together.
DIGESTS_AT_ONCE = 1000

Key = tuple[Any, ...]


class Series:
    """Some commits of a simulation. `status` is its description as of now."""

    def __init__(
        self, transport: Transport, status: dict[str, Any], iterations: Sequence[int]
    ) -> None:
        self._transport, self._path = transport, f"/v1/simulations/~{status['identity']}"
        #: Requests under this path fail once the simulation may have gone back.
        self._fenced = f"{self._path}.{status['instance']}"
        self.description, self.iterations = status, list(iterations)
        self.types = vectors.declared_types(status["model"]["state"])
        for k in iterations:
            if k > status["committed"]:
                raise errors.NotFoundError(
                    f"Iteration {k} is not committed; the newest is {status['committed']}."
                )
            if k < status["oldest"] and not self._is_stored(k):
                raise errors.ExpiredError(
                    f"Iteration {k} of {status['name']} has expired; the oldest kept is "
                    f"{status['oldest']}. Choose a longer retention, `keep_every=` or a probe."
                )
        self._digests = self._find_digests()
        self.__setstate__({})

    def _find_digests(self) -> dict[int, str]:
        """The digest of each commit. After a restore, its iteration may stand for other cells."""

        def page(route: str) -> dict[str, Any]:
            return self._transport.json("GET", self._path + route, kind="history")

        def find(near: list[int]) -> list[tuple[int, str]]:
            commits, wanted = listed(page, "commits", near[0], near[-1] + 1), set(near)
            return [(it["iteration"], it["digest"]) for it in commits if it["iteration"] in wanted]

        runs = itertools.groupby(sorted(self.iterations), lambda k: k // DIGESTS_AT_ONCE)
        found = bounded_map(find, [list(run) for _, run in runs], THREADS)
        return dict(itertools.chain.from_iterable(found))

    def __getstate__(self) -> dict[str, Any]:
        return {k: v for k, v in vars(self).items() if k not in ("_lock", "_spare", "_last")}

    def __setstate__(self, state: dict[str, Any]) -> None:
        vars(self).update(state)
        self._lock = ProcessLock()
        #: The iterations and the window of the last read, and its fields that were not asked for.
        self._spare: tuple[Any, dict[str, np.ndarray]] = (None, {})
        #: The last commit that was read, from which a later replay can go on.
        self._last: Lease | None = None

    def dataset(self) -> xr.Dataset:
        """The commits as a Dataset. Cells are fetched only when they are used."""
        dataset = xr.open_dataset(self, engine=_Backend)  # type: ignore[arg-type]
        dataset.attrs |= doubt_attributes(self.description, self.iterations)
        return dataset

    def read(self, name: str, iterations: list[int], window: tuple[range, ...]) -> np.ndarray:
        """One field's values in some commits, with all its members."""
        with self._lock:
            if self._spare[0] != (iterations, window) or name not in self._spare[1]:
                shape, cell = (len(iterations), *map(len, window)), record_dtype(self.types)
                names = (
                    self.types if math.prod(shape) * cell.itemsize <= MAX_SHARED_BYTES else [name]
                )
                fields = {it: np.empty(shape, cell[it]) for it in names}
                if math.prod(shape):
                    self._fill(fields, iterations, window)
                self._spare = (iterations, window), fields
            return self._spare[1].pop(name)

    def _fill(
        self, fields: dict[str, np.ndarray], iterations: list[int], window: tuple[range, ...]
    ) -> None:
        row_of = {k: row for row, k in enumerate(iterations)}
        if self.description["is_archived"]:
            # The commits that have expired since the series was made are read from the archive.
            self.description = self._transport.json("GET", self._path)

        def copy(lease: Lease) -> None:
            state = State(self.description, lease)
            for name, values in fields.items():
                array = FieldArray(state, name)
                key = tuple(slice(side.start, side.stop, side.step) for side in window)
                values[row_of[lease.iteration]] = array.read((*key, slice(None))[: array.ndim])

        for group in self._groups(sorted(row_of)):
            # A forecast may have no room for pins behind several anchors.
            interval = group[0] // ANCHOR_INTERVAL
            if self._last and self._last.iteration // ANCHOR_INTERVAL != interval:
                self._last = None
            if (cells := self._from_one_cone(group, window)) is not None:
                for name, values in fields.items():
                    values[[row_of[k] for k in group]] = cells[name]
                continue
            for leases in self._leased(group):
                copy(leases[-1])
                list(bounded_map(copy, leases[:-1], THREADS))
                self._last = None if self._is_stored(group[0]) else leases[-1]
                leases.clear()
        for values in fields.values() if len(row_of) < len(iterations) else ():
            values[:] = values[[row_of[k] for k in iterations]]

    def _is_stored(self, k: int) -> bool:
        status = self.description
        is_anchor = k >= status["oldest"] and (k == status["first"] or k % ANCHOR_INTERVAL == 0)
        is_kept = status["keep_every"] and k >= status["first"] and k % status["keep_every"] == 0
        return is_anchor or is_kept or k in status["tags"].values() or self._is_archived(k)

    def _is_archived(self, k: int) -> bool:
        return self.description["is_archived"] and k < self.description["oldest"]

    def _groups(self, iterations: list[int]) -> Iterator[list[int]]:
        """Runs of commits that are on disk, or else that follow the same anchor."""
        runs = itertools.groupby(
            iterations, lambda k: -1 if self._is_stored(k) else k // ANCHOR_INTERVAL
        )
        return (list(run) for _, run in runs)

    def _from_one_cone(self, group: list[int], window: tuple[range, ...]) -> np.ndarray | None:
        if len(group) > 1 and not self._is_stored(group[0]):
            box = tuple(slice(side[0], side[-1] + 1) for side in window)
            query = f"{box_query(box)}&earlier={','.join(map(str, group[:-1]))}"
            path = f"{self._fenced}/iterations/{group[-1]}/cells?{query}"
            with contextlib.suppress(errors.ConflictError, errors.ExpiredError):
                _, body = self._transport.send(
                    Request("GET", path, kind="series", long_timeout=True)
                )
                cells = np.frombuffer(body, record_dtype(self.types))
                cells = cells.reshape(len(group), *extent(box))
                return cells[(slice(None), *(slice(None, None, side.step) for side in window))]
        return None

    def _leased(self, group: list[int]) -> Iterator[list[Lease]]:
        """Leases on the commits of a group, as many at a time as may be held."""
        state_bytes = math.prod(self.description["shape"]) * record_dtype(self.types).itemsize
        count = min(max(MAX_LEASED_BYTES // state_bytes, 1), ANCHOR_INTERVAL)
        # Each commit from the archive needs a copy of the simulation.
        count = 1 if self._is_archived(group[0]) else count
        # Each pin on a forecast's anchor needs the room to outlast its retention.
        if self.description["priority"] > 0 and any(k % ANCHOR_INTERVAL == 0 for k in group):
            count = 1

        def lease(k: int) -> Lease:
            return Lease(self._transport, self._path, str(k), self._digests.get(k))

        for start in range(0, len(group), count):
            yield list(bounded_map(lease, group[start : start + count], THREADS))


class _Backend(BackendEntrypoint):
    def open_dataset(self, series: Any, *, drop_variables: Any = None) -> xr.Dataset:
        arrays = {name: _SeriesArray(series, name) for name in series.types}
        return as_dataset(series.description, arrays, np.array(series.iterations, "i8"))


class _SeriesArray(BackendArray):
    def __init__(self, series: Series, name: str) -> None:
        dtype, self._grid = vectors.numpy_type(series.types[name]), series.description["shape"]
        self._series, self._name, self.dtype = series, name, dtype.base
        self.shape = (len(series.iterations), *self._grid, *dtype.shape)

    def __getitem__(self, key: Any) -> np.ndarray:
        support = indexing.IndexingSupport.OUTER_1VECTOR
        if any(isinstance(it, np.ndarray) for it in key.tuple[1:]):
            support = indexing.IndexingSupport.BASIC
        return read_at(key, self.shape, support, self._read)

    def _read(self, key: Key) -> np.ndarray:
        iterations = np.array(self._series.iterations, "i8")[key[0]]
        sides = zip(key[1:], self._grid, strict=False)
        window = tuple(
            range(n)[at] if isinstance(at, slice) else range(n)[at:][:1] for at, n in sides
        )
        values = self._series.read(self._name, iterations.reshape(-1).tolist(), window)
        kept = [slice(None) if isinstance(at, slice) else 0 for at in key[1 : 1 + len(window)]]
        return values[(slice(None) if iterations.ndim else 0, *kept, *key[1 + len(window) :])]
