"""Dependencies point one way: down the tables of ARCHITECTURE.md, and never round a cycle."""

import ast
import re
import tomllib
from graphlib import TopologicalSorter
from pathlib import Path

import pytest

ROOT = Path(__file__).parents[2]
CRATES = sorted(path.parent for path in ROOT.glob("crates/*/Cargo.toml"))
# The simulator's files all extend one `World`, so they have no order.
LAYERED_CRATES = [crate for crate in CRATES if crate.name != "simulator"]
#: Counting imports within functions, and those that only annotations need.
MAX_FILES_IN_A_CIRCLE = 5

Graph = dict[str, set[str]]


def table_rows(heading: str) -> list[list[str]]:
    """The names in the first column of each row, in the table under this heading."""
    section = (ROOT / "ARCHITECTURE.md").read_text().split(f"## {heading}\n")[1].split("\n## ")[0]
    cells = re.findall(r"^\| (`.*?) \|", section, re.MULTILINE)
    return [re.findall(r"`(.+?)`", cell) for cell in cells]


def upward_edges(graph: Graph, rows: list[list[str]]) -> list[str]:
    row_of = {Path(name).stem: number for number, row in enumerate(rows) for name in row}
    assert set(row_of) == set(graph), "the table must list exactly what is in the tree"
    return [f"{a} uses {b}" for a in graph for b in graph[a] if row_of[b] < row_of[a]]


def rust_modules(crate: Path) -> Graph:
    """Each top-level module of the crate, and the others that it names in a `crate::` path."""
    source = crate / "src"
    graph: Graph = {path.stem: set() for path in source.iterdir() if path.stem != "lib"}
    for path in source.rglob("*.rs"):
        module = Path(path.relative_to(source).parts[0]).stem
        if module == "lib":
            continue
        code = re.sub(r"//.*", "", path.read_text().split("#[cfg(test)]\nmod tests {")[0])
        used = set(re.findall(r"\bcrate::(\w+)", code))
        for group in re.findall(r"use crate::\{([^;]*)\};", code):
            used |= set(re.findall(r"(?<![:\w])\w+", group))
        graph[module] |= (used & graph.keys()) - {module}
    return graph


@pytest.mark.parametrize("crate", LAYERED_CRATES, ids=lambda crate: crate.name)
def test_the_modules_of_a_crate_form_no_cycle(crate: Path) -> None:
    TopologicalSorter(rust_modules(crate)).prepare()


def test_a_module_of_the_protocol_uses_none_above_it() -> None:
    graph = rust_modules(ROOT / "crates/protocol")
    assert upward_edges(graph, table_rows("The modules of the protocol")) == []


def test_a_crate_uses_none_above_it() -> None:
    graph: Graph = {}
    for crate in CRATES:
        names = tomllib.loads((crate / "Cargo.toml").read_text()).get("dependencies", {})
        graph[crate.name] = {n.removeprefix("stratus-") for n in names if n.startswith("stratus-")}
    rows = [row for row in table_rows("The tree") if row[0].startswith("crates/")]
    assert upward_edges(graph, rows) == []


def python_modules() -> Graph:
    """Each file of the package, and the others that it imports anywhere in its text."""
    source = ROOT / "python"
    files = {
        ".".join(path.relative_to(source).with_suffix("").parts).removesuffix(".__init__"): path
        for path in source.glob("stratus/**/*.py")
    }
    graph: Graph = {module: set() for module in files}
    for module, path in files.items():
        for node in ast.walk(ast.parse(path.read_text())):
            if isinstance(node, ast.Import):
                graph[module] |= {alias.name for alias in node.names}
            elif isinstance(node, ast.ImportFrom):
                assert node.level == 0, f"{module} has a relative import"
                names = {f"{node.module}.{alias.name}" for alias in node.names}
                graph[module] |= {name if name in files else str(node.module) for name in names}
    # The package itself only lists the public names, and imports each when it is first used.
    return {module: used & files.keys() - {"stratus"} for module, used in graph.items()}


def reachable(graph: Graph, start: str) -> set[str]:
    found, waiting = set(), [start]
    while waiting:
        new = graph[waiting.pop()] - found
        found |= new
        waiting += new
    return found


def test_no_circle_of_python_files_is_large() -> None:
    graph = python_modules()
    reach = {module: reachable(graph, module) for module in graph}
    assert "stratus.model.compiler.flow" in reach["stratus.model.compiler.translate"]
    circles = {tuple(sorted(it for it in reach[at] if at in reach[it])) for at in graph}
    assert [circle for circle in circles if len(circle) > MAX_FILES_IN_A_CIRCLE] == []
