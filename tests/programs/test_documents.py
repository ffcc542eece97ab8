"""The code in the documents runs, top to bottom, as a reader would run it."""

import functools
import inspect
import os
import re
import subprocess
import sys
from pathlib import Path

import click
import pytest

from operations.test_guide import GUIDE
from stratus import cli

DOCS = Path(__file__).parents[2] / "docs"
BLOCK = re.compile(r"^```(python|sh)(?: file=(\S+))?\n(.*?)^```", re.MULTILINE | re.DOTALL)
FENCE = re.compile(r"^[ \t>]*(?:```|~~~)(.*)$", re.MULTILINE)
#: Blocks in these languages show output or a terminal, and are not run.
SHOWN_ONLY = {"console", "text"}
#: The guides with code that have no test of their own.
OTHER_GUIDES = ["models", "stages", "slow-models", "simulations", "observations", "reading"]
OTHER_GUIDES += ["running-again", "reference", "rooms"]


def as_script(document):
    """One Python script that also writes the document's files and runs its shell blocks."""
    text, lines = document.read_text(), []
    blocks = BLOCK.findall(text)
    runnable = [label for label in FENCE.findall(text)[::2] if label not in SHOWN_ONLY]
    assert blocks, f"{document.name} has no code to run"
    assert len(blocks) == len(runnable), f"{document.name} has a block that is not run: {runnable}"
    for language, file, code in blocks:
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
    environment.pop("STRATUS_TREAT_RUNS_AS_LARGE", None)
    subprocess.run([sys.executable, "document.py"], cwd=folder, env=environment, check=True)


def test_the_tutorial_runs_and_can_be_run_again(tmp_path):
    for _ in range(2):
        run(as_script(DOCS / "tutorial.md"), tmp_path)
    made = {"tutorial.png", "composite.png", "noon.png", "noon.zarr"}
    assert made <= {path.name for path in tmp_path.iterdir()}


def test_the_readme_runs(tmp_path):
    for _ in range(2):
        run(as_script(DOCS.parent / "README.md"), tmp_path)
    assert (tmp_path / "readme.png").exists()


def test_the_ensemble_guide_runs(tmp_path):
    run(as_script(DOCS / "ensembles.md"), tmp_path)


def test_the_guide_to_products_runs(tmp_path):
    run(as_script(DOCS / "products.md"), tmp_path)
    assert {"maps.nc", "maps.png", "mosaic.png"} <= {path.name for path in tmp_path.iterdir()}


def test_the_guide_to_meshes_runs_and_its_example_is_short(tmp_path):
    run(as_script(DOCS / "meshes.md"), tmp_path)
    assert (tmp_path / "mpas.png").exists()
    assert BLOCK.findall((DOCS / "meshes.md").read_text())[0][2].count("\n") < 50


@pytest.mark.parametrize("page", OTHER_GUIDES)
def test_a_guide_runs(page, tmp_path):
    run(as_script(DOCS / f"{page}.md"), tmp_path)


@pytest.mark.parametrize(
    "text", ["no code", "```py\nprint()\n```\n", "```sh\nls\n```\n- item\n  ```sh\n  ls\n  ```\n"]
)
def test_code_that_would_not_be_run_is_noticed(text, tmp_path):
    (tmp_path / "page.md").write_text(text)
    with pytest.raises(AssertionError, match="page"):
        as_script(tmp_path / "page.md")


@pytest.mark.parametrize(
    ("name", "heading", "variable"),
    [
        ("Cluster", "Clusters", "cluster"),
        ("LocalCluster", "Clusters", "cluster"),
        ("Simulation", "Simulations", "sim"),
        ("Grid", "Grids", "grid"),
    ],
)
def test_the_reference_names_every_method(name, heading, variable):
    """A name counts only in its class's section, and only if it is written as code."""
    import stratus

    reference = (DOCS / "reference.md").read_text()
    section = reference.split(f"\n## {heading}\n")[1].split("\n## ")[0]
    calls = set(re.findall(r"`(\w+)\(", section))
    attributes = set(re.findall(rf"\b(?:{variable}|{name})\.(\w+)", section))
    bare = set(re.findall(r"`(\w+)`", section))

    def is_named(member, value):
        is_method = inspect.isroutine(value) and not isinstance(value, functools.cached_property)
        return member in attributes or member in (calls if is_method else bare)

    members = vars(getattr(stratus, name)).items()
    missing = {member for member, value in members if not is_named(member, value)}
    assert {it for it in missing if not it.startswith("_")} <= {"to_metadata", "from_metadata"}


def test_the_operations_guide_uses_only_commands_and_options_that_exist():
    text = (
        GUIDE + "".join((DOCS / it).read_text() for it in ("consensus.md", "rooms.md"))
    ).replace("\\\n", " ")
    lines = re.findall(r"^(?:.*[(;] ?)?stratus ([a-z].*?)(?: -- .*| [#>].*)?$", text, re.M)
    assert {"init", "node", "token"} <= {line.split()[0] for line in lines}
    for line in lines:
        command, words = cli.stratus, line.split()
        path = []
        while isinstance(command, click.Group):
            path.append(words.pop(0))
            command = command.commands[path[-1]]
        help = subprocess.check_output(
            [sys.executable, "-m", "stratus", *path, "--help"], text=True
        )
        used = {word.split("=")[0] for word in words if word.startswith("--")}
        assert used <= set(re.findall(r"--[\w-]+", help)), line
