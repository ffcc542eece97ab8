"""A compiled model, and how one is had: from the cache, or from a compiler process.

The compiler runs in a process of its own because it reconfigures Numba, which the user's program
may also be using, and because a fresh process gives the same bytes whatever ran before.
"""

import base64
import contextlib
import functools
import hashlib
import importlib.metadata
import json
import os
import subprocess
import sys
import tempfile
import warnings
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from stratus.errors import ModelError, SpeedWarning
from stratus.model.capture import capture
from stratus.model.folds import Fold, Sum
from stratus.model.layout import Layout, Margin
from stratus.model.site import Site

#: For each file, the warnings that Python has already shown.
_WARNED: dict[str, dict[Any, Any]] = {}


@dataclass(frozen=True)
class CompiledModel:
    """What nodes run: a WebAssembly module, and what they must know about it."""

    layout: Layout
    lifetime: int | None
    #: How far the trigger's code can read, which may be less than was declared.
    read: Margin
    module: bytes = field(repr=False)
    #: What failures cite. It is no part of the model's identity.
    source: dict[str, Any] = field(repr=False, compare=False)
    #: Its name in the cache: a hash of the Python that it came from, and of the compiler.
    key: str = field(repr=False, compare=False)

    def to_json(self) -> dict[str, Any]:
        """The form that nodes take, ready for `json.dumps`."""
        layout = self.layout
        reach = {"emit": layout.emit, "read": self.read, "neighbours": layout.neighbours}
        return {
            "state": _schema(layout.state),
            "observation": _schema(layout.observation),
            "transition": [{"name": k, "fold": _fold(v)} for k, v in layout.transition.items()],
            "reach": {name: list(cells) for name, cells in reach.items()},
            "lifetime": None if self.lifetime is None else int(self.lifetime),
            "ordered": layout.ordered,
            "statistics": [
                {"name": name, "quantum": float(fold.quantum)}
                for name, fold in layout.statistics.items()
            ],
            "module": base64.b64encode(self.module).decode(),
            "source": self.source,
        }


def _schema(fields: dict[str, str]) -> list[dict[str, str]]:
    return [{"name": name, "dtype": dtype} for name, dtype in fields.items()]


def _fold(fold: Fold) -> Any:
    return {"sum": float(fold.quantum)} if isinstance(fold, Sum) else type(fold).__name__.lower()


def compile_model(layout: Layout, lifetime: int | None, **code: Any) -> CompiledModel:
    """Compiles a model's `code`, or raises a `ModelError` that cites the line at fault."""
    request = capture(layout, **code)
    answer = _answer(request)
    if "error" in answer:
        place = f"\n{Site(*answer['site'])}" if answer["site"] else ""
        raise ModelError(f"The model does not compile: {answer['error']}{place}")
    for file, line, advice in answer["advice"]:
        warnings.warn_explicit(
            advice, SpeedWarning, file, line, registry=_WARNED.setdefault(file, {})
        )
    source = {
        "sites": [str(Site(*site)) for site in answer["sites"]],
        "assignments": [
            "\n".join(str(Site(*at)) for at in sites) for sites in answer["assignments"]
        ],
        "missing_axes": 3 - layout.ndim,
    }
    module = base64.b64decode(answer["module"])
    return CompiledModel(
        layout, lifetime, tuple(answer["read"]), module, source, cache_key(request)
    )


def cache_key(request: bytes) -> str:
    """The name of a captured model in the cache."""
    return hashlib.sha256(_compiler_identity() + request).hexdigest()


def cache_folder() -> Path:
    """Where compiled models are kept: `$STRATUS_CACHE`, or `~/.cache/stratus`."""
    if chosen := os.environ.get("STRATUS_CACHE"):
        return Path(chosen) / "models"
    return Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache") / "stratus" / "models"


@functools.lru_cache(maxsize=32)
def _answer(request: bytes) -> dict[str, Any]:
    path = cache_folder() / f"{cache_key(request)}.json"
    with contextlib.suppress(OSError, ValueError):
        return json.loads(path.read_bytes())
    text = run_compiler(request)
    # A home that is read-only or full only costs the next run its few seconds.
    with contextlib.suppress(OSError):
        path.parent.mkdir(parents=True, exist_ok=True)
        with tempfile.NamedTemporaryFile(dir=path.parent, delete=False) as partial:
            partial.write(text)
        Path(partial.name).replace(path)
    return json.loads(text)


def run_compiler(request: bytes) -> bytes:
    """The compiler's JSON answer to a captured model."""
    environment = {k: v for k, v in os.environ.items() if not k.startswith("NUMBA_")}
    environment |= {
        "NUMBA_BOUNDSCHECK": "1",
        "NUMBA_CPU_NAME": "generic",
        "NUMBA_COLOR_SCHEME": "no_color",
        "OPENBLAS_NUM_THREADS": "1",
        "PYTHONHASHSEED": "0",
        "PYTHONPATH": os.pathsep.join(path for path in sys.path if path),
    }
    command = [sys.executable, "-P", "-m", "stratus.model.compiler"]
    done = subprocess.run(command, input=request, capture_output=True, env=environment)
    if done.returncode != 0:
        detail = done.stderr.decode(errors="replace")[-3000:]
        raise ModelError(f"The model compiler crashed. Please report this:\n{detail}")
    return done.stdout


@functools.cache
def _compiler_identity() -> bytes:
    versions = [importlib.metadata.version(name) for name in ("numba", "llvmlite", "numpy")]
    identity = hashlib.sha256(repr((sys.version, versions)).encode())
    for path in sorted(Path(__file__).parent.rglob("*.*")):
        if path.suffix in (".py", ".ll"):
            identity.update(path.read_bytes())
    return identity.digest()
