"""The code in the documents runs, top to bottom, as a reader would run it."""

import os
import re
import subprocess
import sys
from pathlib import Path

import click
import pytest

from stratus import cli

DOCS = Path(__file__).parents[2] / "docs"
BLOCK = re.compile(r"^```(python|sh)(?: file=(\S+))?\n(.*?)^```", re.MULTILINE | re.DOTALL)


def as_script(document):
    """One Python script that also writes the document's files and runs its shell blocks."""
    lines = []
    for language, file, code in BLOCK.findall(document.read_text()):
        if file:
            lines.append(f"__import__('pathlib').Path({file!r}).write_text({code!r})")
        elif language == "sh":
            lines.append(f"__import__('subprocess').run(['bash', '-euc', {code!r}], check=True)")
        else:
            lines.append(code)
    return "\n".join(lines)


def run(script, folder):
    (folder / "document.py").write_text(script)
    path = f"{Path(sys.executable).parent}{os.pathsep}{os.environ['PATH']}"
    environment = os.environ | {"PATH": path, "MPLBACKEND": "agg"}
    subprocess.run([sys.executable, "document.py"], cwd=folder, env=environment, check=True)


def test_the_tutorial_runs_and_can_be_run_again(tmp_path):
    for _ in range(2):
        run(as_script(DOCS / "tutorial.md"), tmp_path)
    assert {"tutorial.png", "noon.png", "noon.zarr"} <= {path.name for path in tmp_path.iterdir()}


def test_the_readme_runs(tmp_path):
    run(as_script(DOCS.parent / "README.md"), tmp_path)
    assert (tmp_path / "readme.png").exists()


def test_the_reference_runs(tmp_path):
    run(as_script(DOCS / "reference.md"), tmp_path)


def test_the_guide_to_models_runs(tmp_path):
    run(as_script(DOCS / "models.md"), tmp_path)


@pytest.mark.parametrize("name", ["Cluster", "LocalCluster", "Simulation", "Grid"])
def test_the_reference_names_every_method(name):
    import stratus

    public = {member for member in vars(getattr(stratus, name)) if not member.startswith("_")}
    words = set(re.findall(r"\w+", (DOCS / "reference.md").read_text()))
    assert public - {"to_metadata", "from_metadata"} <= words


def test_the_operations_guide_uses_only_commands_and_options_that_exist():
    text = (DOCS / "operations.md").read_text().replace("\\\n", " ")
    for line in re.findall(r"^(?:.*[(;] ?)?stratus ([a-z].*?)(?: -- .*| [#>].*)?$", text, re.M):
        command, words = cli.stratus, line.split()
        path = []
        while isinstance(command, click.Group):
            path.append(words.pop(0))
            command = command.commands[path[-1]]
        help = subprocess.check_output(
            [sys.executable, "-m", "stratus", *path, "--help"], text=True
        )
        assert [word for word in words if word.startswith("--") and word not in help] == []
