"""Finds the supported versions of Python. Each has its own bytecode."""

import os
import shutil
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path

SUPPORTED = ("3.11", "3.12", "3.13")
ROOT = Path(__file__).parents[2]


def find(version: str) -> Path | None:
    """An interpreter that has Stratus's dependencies, if that version is installed."""
    if version == "{}.{}".format(*sys.version_info):
        return Path(sys.executable)
    report = "import sys; print('{}.{}'.format(*sys.version_info))"
    for candidate in _candidates(version):
        # A version manager's shim may be on the path and yet not run.
        done = subprocess.run([candidate, "-c", report], capture_output=True, text=True)
        if done.stdout.strip() == version:
            return _environment(candidate, ROOT / "target" / "pythons" / version)
    return None


def _candidates(version: str) -> Iterator[Path]:
    """Possible interpreters of `version`: on the path, or installed by pyenv or uv."""
    name = f"python{version}"
    yield from (Path(found) for it in os.get_exec_path() if (found := shutil.which(name, path=it)))
    pyenv = Path(os.environ.get("PYENV_ROOT") or Path.home() / ".pyenv")
    yield from sorted(pyenv.glob(f"versions/{version}.*/bin/{name}"), reverse=True)
    by_uv = subprocess.run([_uv(), "python", "dir"], capture_output=True, text=True).stdout.strip()
    yield from sorted(Path(by_uv).glob(f"cpython-{version}.*/bin/{name}"), reverse=True)


def _environment(interpreter: Path, folder: Path) -> Path:
    python = folder / "bin" / "python"
    if not python.exists():
        subprocess.run([_uv(), "venv", "--quiet", "--python", interpreter, folder], check=True)
    install = [_uv(), "pip", "install", "--quiet", "--compile-bytecode", "--python", python]
    install += ["-r", "pyproject.toml"]
    # One template in `statements` uses Numba.
    subprocess.run([*install, "numba", "--constraints", "constraints.txt"], cwd=ROOT, check=True)
    return python


def _uv() -> str:
    """The path of uv, which `make` installs in the project's environment."""
    return shutil.which("uv", path=Path(sys.executable).parent) or "uv"
