"""A compiled model, and the calls to the compiler that make one."""

import base64
import contextlib
import functools
import hashlib
import importlib.metadata
import os
import sys
import warnings
from collections.abc import Iterator
from dataclasses import dataclass, field
from pathlib import Path
from typing import TYPE_CHECKING, Any

from stratus.errors import ModelError, SpeedWarning
from stratus.model import vectors
from stratus.model.compiler.abi import VERSION
from stratus.model.compiler.errors import UserCodeError
from stratus.model.folds import Fold, Sum
from stratus.model.resolved import MAX_REACH, Margin, ResolvedModel
from stratus.model.site import Site

if TYPE_CHECKING:
    from stratus.model.compiler.translate import Translation

#: For each file, the warnings that Python has already shown.
_WARNED: dict[str, dict[Any, Any]] = {}
#: The most recent modules by key, since one run compiles its model several times.
_MODULES: dict[tuple[str, int], bytes] = {}
MAX_KEPT_MODULES = 32
#: The most lines that a profile cites for one function.
MAX_SLOW_LINES = 8


@dataclass(frozen=True)
class CompiledModel:
    """What nodes run: a WebAssembly module, and what they must know about it."""

    resolved: ResolvedModel
    lifetime: int | None
    #: How far an iteration emits and reads. The trigger's code may read less than was declared.
    reach: dict[str, Margin]
    #: How far the aggregate's code can read.
    neighbours: Margin
    module: bytes = field(repr=False)
    #: The lines that failures cite. They are not part of the model's identity.
    source: dict[str, Any] = field(repr=False, compare=False)
    #: A hash of the Python that it came from, and of the compiler. It leaves out the values of
    #: parameters that are floats.
    key: str = field(repr=False, compare=False)
    #: For the trigger and the aggregate, the lines that can keep it off the fast path.
    obstacles: dict[str, list[Site]] = field(repr=False, compare=False)
    #: Whether the code reads `state.statistics`, so that each iteration waits for the one before.
    reads_statistics: bool
    #: Whether it uses `np.linalg.eigh`, whose eigenvectors differ from NumPy's.
    uses_eigh: bool = field(repr=False, compare=False)
    #: The version of the kernel interface.
    interface: int
    #: How nodes divide an iteration, if it has several sweeps.
    stages: dict[str, Any] | None = None
    #: The files of all the Python that was compiled.
    files: frozenset[str] = field(default=frozenset(), repr=False, compare=False)

    @property
    def read(self) -> Margin:
        """How far the trigger's code can read."""
        return self.reach["read"]

    def to_json(self) -> dict[str, Any]:
        """The form that nodes take, ready for `json.dumps`."""
        model = self.resolved
        return {
            "state": vectors.described(model.state, model.missing_state),
            "observation": vectors.described(model.observation, model.missing_observation),
            "transition": [{"name": k, "fold": _fold(v)} for k, v in model.lanes.items()],
            "reach": {name: list(cells) for name, cells in self.reach.items()},
            "lifetime": None if self.lifetime is None else int(self.lifetime),
            "ordered": model.ordered,
            "statistics": [
                {
                    "name": name,
                    "quantum": float(it.quantum or 0) if isinstance(it, Sum) else _fold(it),
                }
                for name, it in model.statistic_lanes.items()
            ],
            "reads_statistics": self.reads_statistics,
            "diagnostics": vectors.described(model.diagnostics, ()),
            "takes_outside": model.outside,
            "kinds": [{"name": name, "reach": reach} for name, reach in model.kinds.items()],
            "stages": self.stages,
            "interface": self.interface,
            "module": base64.b64encode(self.module).decode(),
            "source": self.source,
        }


def _quantum(fold: Fold) -> Any:
    return float(fold.quantum or 0) if isinstance(fold, Sum) else _fold(fold)


def _fold(fold: Fold) -> Any:
    if isinstance(fold, Sum):
        return {"sum": float(fold.quantum)} if fold.quantum else "exact"
    return type(fold).__name__.lower()


def compile_model(
    model: ResolvedModel, lifetime: int | None, interface: int, **code: Any
) -> CompiledModel:
    """Compiles a model's `code`, or raises a `ModelError` that cites the line at fault."""
    # LLVM is slow to import, and most users of this package never compile anything.
    from stratus.model.compiler.backend import to_webassembly
    from stratus.model.compiler.parameters import fill

    with _explaining():
        translation = _translate(model, code, interface)
        _check_read(translation.read)
        key = _key(model, translation)
        module = _MODULES.pop((key, interface), None) or to_webassembly(translation.text, interface)
    _MODULES[key, interface] = module
    for oldest in list(_MODULES)[:-MAX_KEPT_MODULES]:
        _MODULES.pop(oldest, None)
    for site, advice in translation.advice.items():
        shown = _WARNED.setdefault(site.file, {})
        warnings.warn_explicit(advice, SpeedWarning, site.file, site.line, registry=shown)
    module = fill(module, translation.variable_parameters)
    source = {
        "sites": [str(site) for site in translation.sites],
        "assignments": ["\n".join(map(str, sites)) for sites in translation.assignments],
        "missing_axes": 3 - model.ndim,
        "functions": [
            {
                "name": _name(code[part]),
                "slow_lines": [str(site) for site in translation.obstacles[part][:MAX_SLOW_LINES]],
            }
            for part in ("trigger", "aggregate")
        ],
    }
    return CompiledModel(
        model,
        lifetime,
        {"emit": model.emit, "read": translation.read, "neighbours": model.neighbours},
        translation.neighbours,
        module,
        source,
        key,
        translation.obstacles,
        translation.reads_statistics,
        translation.uses_eigh,
        interface,
        files=translation.files,
    )


def _check_read(read: Margin) -> None:
    if max(read) > MAX_REACH:
        raise ModelError(
            f"The trigger reads `state[...]` as far as it emits, which is {max(read)} cells, and "
            f"may read {MAX_REACH}. Declare a shorter `read`."
        )


def cache_key(model: ResolvedModel, **code: Any) -> str:
    """The `key` that `compile_model` would give now."""
    with _explaining():
        return _key(model, _translate(model, code, VERSION))


def cache_folder() -> Path:
    """Where passes of the cross-check are recorded: `$STRATUS_CACHE`, or `~/.cache/stratus`."""
    if chosen := os.environ.get("STRATUS_CACHE"):
        return Path(chosen) / "models"
    return Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache") / "stratus" / "models"


def _translate(model: ResolvedModel, code: dict[str, Any], interface: int) -> "Translation":
    from stratus.model.compiler.translate import translate

    return translate(model, interface=interface, **code)


@contextlib.contextmanager
def _explaining() -> Iterator[None]:
    try:
        yield
    except UserCodeError as error:
        place = f"\n{error.site}" if error.site else ""
        raise ModelError(f"The model does not compile: {error}{place}") from error.__cause__


def _key(model: ResolvedModel, translation: "Translation") -> str:
    parts = [_compiler_identity(), repr(model).encode(), translation.code_digest]
    return hashlib.sha256(b"".join([*parts, translation.text.encode()])).hexdigest()


@functools.cache
def _compiler_identity() -> bytes:
    versions = [importlib.metadata.version(name) for name in ("llvmlite", "numpy")]
    identity = hashlib.sha256(repr((sys.version, versions)).encode())
    for path in sorted(Path(__file__).parent.rglob("*.*")):
        if path.suffix in (".py", ".ll"):
            identity.update(path.read_bytes())
    return identity.digest()


def _name(function: Any) -> str:
    """What the user calls a function. On a mesh, nodes run a wrapper that `stands_for` it."""
    return getattr(function, "stands_for", function).__code__.co_name if function else ""
