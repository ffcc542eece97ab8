"""The versions of a published analysis, or of its maps. An earlier one moves to superseded/."""

import hashlib
import json
import time
from collections.abc import Iterable
from pathlib import Path
from typing import Any

from stratus import durable
from stratus.netcdf import open_netcdf


def attributes(path: Path) -> dict[str, Any]:
    """Those of a Zarr store or a NetCDF file, or none if there is no such store or file."""
    try:
        if path.suffix != ".nc":
            return json.loads((path / "zarr.json").read_text())["attributes"]
        with open_netcdf(path) as file:
            return {name: str(file.getncattr(name)) for name in file.ncattrs()}
    except (FileNotFoundError, ValueError, KeyError):
        return {}


def holds(path: Path, digest: str, inputs: str) -> bool:
    """Whether the version with this digest and these inputs is at `path`."""
    held = attributes(path)
    return (held.get("stratus_digest"), held.get("stratus_inputs")) == (digest, inputs)


def keep_copy(path: Path, root: Path) -> bool:
    """Copies the version at `path` to superseded/ in `root`. Returns whether there is one."""
    if "stratus_digest" not in (held := attributes(path)):
        return False
    folder = durable.make_folder(root / "superseded")
    stem = f"{path.stem}-{held['stratus_digest']}"
    # Two versions may have the same cells and other inputs.
    mark = hashlib.sha256(json.dumps(held).encode()).hexdigest()[:8]
    for target in (folder / f"{stem}{it}{path.suffix}" for it in ("", f"-{mark}")):
        if not target.exists():
            durable.copy(path, target)
        if attributes(target) == held:
            durable.flush(folder)
            return True
    raise FileExistsError(f"{target} is in the way of a copy of {path}")


def move_away(path: Path, root: Path, links: Iterable[Path]) -> None:
    """Moves the version at `path` to superseded/, and removes those `links` that lead to it."""
    if keep_copy(path, root):
        for link in (it for it in links if it.is_symlink() and it.resolve() == path.resolve()):
            durable.remove(link)
        durable.move(path, hidden := path.with_name(f".{path.name}.{time.time_ns()}"))
        durable.remove(hidden)
