"""The wheel in dist/ suits an old HPC system, and needs no compiler: `make test-wheel`."""

import io
import os
import platform
import shutil
import subprocess
import sys
import tomllib
import zipfile
from pathlib import Path

import pytest

from programs.test_documents import DOCS, as_script

pytestmark = pytest.mark.wheel

ROOT = Path(__file__).parents[2]
UV = Path(sys.executable).parent / "uv"
MAX_GLIBC = (2, 28)
GLIBC_LIBRARIES = ("libc.", "libm.", "libdl.", "libpthread.", "librt.", "libutil.", "ld-linux")


@pytest.fixture(scope="module")
def wheel():
    (path,) = (ROOT / "dist").glob("*.whl")
    return path


@pytest.mark.parametrize("file", ["stratus-node", "native.abi3.so"])
def test_compiled_code_needs_only_glibc_and_no_symbol_newer_than_2_28(wheel, file):
    from elftools.elf.elffile import ELFFile

    with zipfile.ZipFile(wheel) as archive:
        (name,) = [name for name in archive.namelist() if name.endswith(f"/{file}")]
        program = ELFFile(io.BytesIO(archive.read(name)))
    libraries = [
        tag.needed for tag in program.get_section_by_name(".dynamic").iter_tags("DT_NEEDED")
    ]
    assert [name for name in libraries if not name.startswith(GLIBC_LIBRARIES)] == []
    needs = program.get_section_by_name(".gnu.version_r").iter_versions()
    names = {version.name for _, versions in needs for version in versions}
    newest = max(tuple(map(int, name.removeprefix("GLIBC_").split("."))) for name in names)
    assert newest <= MAX_GLIBC
    assert "manylinux_2_28" in wheel.name


def test_the_wheel_carries_the_licences_of_the_crates(wheel):
    with zipfile.ZipFile(wheel) as archive:
        notices = archive.read("stratus/THIRD_PARTY_LICENCES.txt")
    assert b"wasmtime" in notices
    assert b"pyo3" in notices


def test_every_dependency_has_a_wheel_for_glibc_2_28(wheel, tmp_path):
    target = f"--python-platform={platform.machine()}-manylinux_2_28"
    options = [target, "--only-binary=:all:", "--dry-run", "--target", tmp_path]
    subprocess.run([UV, "pip", "install", *options, f"{wheel}[netcdf,radar]"], check=True)


def test_the_wheel_installs_and_runs_the_readme_and_the_tutorial_with_no_compiler(wheel, tmp_path):
    subprocess.run([UV, "venv", "--python", sys.executable, tmp_path / "venv"], check=True)
    programs = tmp_path / "venv" / "bin"
    install = [UV, "pip", "install", "--python", programs / "python", "--only-binary=:all:", wheel]
    subprocess.run(install, check=True)

    # The tutorial's shell commands need bash. The PATH has no other program of this machine.
    (programs / "bash").symlink_to(shutil.which("bash"))
    (tmp_path / "home").mkdir()
    environment = {"PATH": os.fspath(programs), "HOME": os.fspath(tmp_path / "home")}
    for document, picture in (ROOT / "README.md", "readme.png"), (DOCS / "tutorial.md", "noon.png"):
        (folder := tmp_path / document.stem).mkdir()
        (folder / "script.py").write_text(as_script(document))
        subprocess.run([programs / "python", "script.py"], cwd=folder, env=environment, check=True)
        assert (folder / picture).exists()

    version = tomllib.loads((ROOT / "pyproject.toml").read_text())["project"]["version"]
    for program in "stratus", "stratus-node":
        printed = subprocess.check_output([programs / program, "--version"], env=environment)
        assert printed.decode().split()[-1] == version
