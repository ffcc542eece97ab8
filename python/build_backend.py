"""Builds the package with maturin, after putting the extension `stratus.native` among its sources.

Maturin builds a program or an extension, and this package has both. Run as a script, this builds
only the extension, and passes its arguments to `maturin build`.
"""

import subprocess
import sys
import tempfile
import zipfile
from pathlib import Path
from typing import Any

import maturin

ROOT = Path(__file__).resolve().parents[1]
LIBRARY = "native.abi3.so"


def build_extension(*options: str) -> None:
    """Replaces the library by renaming, because running programs have the old one mapped."""
    with tempfile.TemporaryDirectory(dir=ROOT / "python") as folder:
        command = ["maturin", "build", "--interpreter", sys.executable, "--out", folder, *options]
        subprocess.run(command, cwd=ROOT / "crates/native", check=True)
        with zipfile.ZipFile(next(Path(folder).glob("*.whl"))) as wheel:
            built = wheel.extract(f"native/{LIBRARY}", folder)
        Path(built).replace(ROOT / "python/stratus" / LIBRARY)


def build_wheel(*arguments: Any, **options: Any) -> str:
    build_extension("--compatibility", "linux")
    return maturin.build_wheel(*arguments, **options)


def build_editable(*arguments: Any, **options: Any) -> str:
    build_extension("--compatibility", "linux")
    return maturin.build_editable(*arguments, **options)


def __getattr__(hook: str) -> Any:
    return getattr(maturin, hook)


if __name__ == "__main__":
    build_extension(*sys.argv[1:])
