"""Finds the files and Zarr folders that a lazy initial state is still to be read from.

A lazy array opens each chunk by its path, so it does not notice when its folder is replaced.
"""

import contextlib
import os
from collections.abc import Iterator, Mapping, Sequence
from pathlib import Path
from typing import Any

from stratus.decoding import is_labelled


def local_path(where: Any) -> Path:
    """The path that xarray opens for this name, which may begin with `~` or `file://`."""
    path = Path(os.fspath(where).removeprefix("file://"))
    with contextlib.suppress(RuntimeError):  # There is no such user.
        return path.expanduser()
    return path


def remotes_given(source: Any, fields: Sequence[str]) -> list[Any]:
    """The Zarr groups whose cells a source claims to have, unless they have local paths.

    Each is the store that the user opened, which has any credentials, or else a URL.
    """
    where = source if isinstance(source, str) else getattr(source, "encoding", {}).get("source")
    is_remote = isinstance(where, str) and "://" in where and not where.startswith("file://")
    stores = [
        stored
        for name in (_kept(source, fields) if isinstance(source, Mapping) else ())
        for stored in _behind(source[name])
        if not isinstance(stored, Path)
    ]
    # A Dataset that was loaded still has the store that it is to close.
    opener = getattr(getattr(source, "_close", None), "__self__", None)
    group = getattr(opener, "zarr_group", None)
    if group is not None and (is_remote or not where or group.path):
        stores.append(group.store_path)
    found = {str(store): store for store in stores or ([where] if is_remote else [])}
    # A node never says that a chunk is missing.
    return [store for name, store in found.items() if "/v1/simulations/" not in name]


def paths_behind(source: Any, fields: Sequence[str]) -> set[Path]:
    """The paths behind these fields of a source, as far as they are known."""
    if isinstance(source, str | os.PathLike):
        return {local_path(source)}
    if not isinstance(source, Mapping):
        return set()
    arrays = [source[name] for name in fields if name in source]
    paths = {path for array in arrays for path in _behind(array) if isinstance(path, Path)}
    if any(map(_is_lazy, arrays)) and (where := getattr(source, "encoding", {}).get("source")):
        paths.add(local_path(where))
    return paths


def paths_given(source: Any, fields: Sequence[str]) -> set[Path]:
    """The paths whose cells a source claims to have. Arithmetic and `drop_encoding` end a claim."""
    if not isinstance(source, Mapping):
        return paths_behind(source, fields)
    kept = _kept(source, fields)
    where = getattr(source, "encoding", {}).get("source")
    return paths_behind(source, kept) | ({local_path(where)} if where else set())


def _kept(source: Mapping[Any, Any], fields: Sequence[str]) -> list[str]:
    return [name for name in fields if name in source and getattr(source[name], "encoding", True)]


def _is_lazy(array: Any) -> bool:
    return is_labelled(array) and not getattr(array, "variable", array)._in_memory


def _behind(array: Any) -> Iterator[Any]:
    """The paths that an array reads. For a Zarr group that has none, its place in its store.

    Looks through the wrappers of xarray and Dask. Only xarray's readers of files say a path.
    """
    library = type(array).__module__.partition(".")[0]
    if _is_lazy(array):
        if where := array.encoding.get("source"):
            yield local_path(where)
        yield from _behind(getattr(array, "variable", array)._data)
    elif library == "xarray" and not is_labelled(array):
        yield from _behind(_wrapped(array))
    elif library == "dask" and hasattr(array, "dask"):
        for name, layer in getattr(array.dask, "layers", {}).items():
            if str(name).startswith("original-"):
                yield from (path for stored in layer.values() for path in _behind(stored))
    elif library == "zarr" and isinstance(root := getattr(array.store, "root", None), Path):
        yield from (root / array.path, (root / array.path).parent)
    elif library == "zarr":
        yield type(array.store_path)(array.store, array.path.rpartition("/")[0])


def _wrapped(wrapper: Any) -> Any:
    is_zarr = type(wrapper).__name__ == "ZarrArrayWrapper"
    return wrapper.get_array() if is_zarr else getattr(wrapper, "array", None)
