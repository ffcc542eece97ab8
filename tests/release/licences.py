"""Checks the licence of every package that users receive: `make licences`.

Those packages are the Rust crates that are linked into the wheel, and the Python packages that the
wheel and its extras require. Tools that only build or test Stratus are not checked.
"""

import argparse
import json
import subprocess
import sys
import tomllib
from collections.abc import Iterator
from importlib import metadata
from pathlib import Path

from license_expression import ExpressionError, Licensing
from packaging.requirements import Requirement
from packaging.utils import canonicalize_name

ROOT = Path(__file__).parents[2]
#: Licences that let anyone redistribute a program, if the licence's text is included.
PERMISSIVE = {
    *("0BSD", "Apache-2.0", "Apache-2.0 WITH LLVM-exception", "BSD-2-Clause", "BSD-3-Clause"),
    *("BSL-1.0", "CC0-1.0", "ISC", "MIT", "MIT-0", "MIT-CMU", "PSF-2.0", "Unicode-3.0", "Zlib"),
}
#: The copyleft of MPL-2.0 covers only the package's own files, which pip installs unchanged.
ALLOWED_IN_PYTHON = PERMISSIVE | {"MPL-2.0"}
#: Older Python packages declare a classifier or free text, and no SPDX expression.
SPDX_NAMES = {
    "Apache Software License": "Apache-2.0",
    "Apache 2.0": "Apache-2.0",
    "BSD License": "BSD-3-Clause",
    "BSD": "BSD-3-Clause",
    "CC0 1.0 Universal (CC0 1.0) Public Domain Dedication": "CC0-1.0",
    "MIT License": "MIT",
    "Mozilla Public License 2.0 (MPL 2.0)": "MPL-2.0",
    "Python Software Foundation License": "PSF-2.0",
}
#: Extras that `make dependencies` does not install. Ray is a user's own cluster manager.
UNCHECKED_EXTRAS = {"ray"}
NOTICE_PREFIXES = ("LICENSE", "LICENCE", "COPYING", "COPYRIGHT", "NOTICE")


def is_allowed(expression: str, allowed: set[str]) -> bool:
    """Whether an SPDX expression can be satisfied with the `allowed` licences alone."""
    licensing = Licensing()

    def satisfied(term) -> bool:
        if isinstance(term, licensing.OR):
            return any(map(satisfied, term.args))
        if isinstance(term, licensing.AND):
            return all(map(satisfied, term.args))
        return str(term) in allowed

    try:
        # Old crates write "MIT/Apache-2.0".
        return satisfied(licensing.parse(expression.replace("/", " OR ")))
    except ExpressionError:
        return False


def linked_crates() -> list[dict]:
    """The `cargo metadata` of each crate from a registry that the wheel is built from."""

    def cargo(*arguments: str) -> str:
        return subprocess.check_output(["cargo", *arguments, "--locked"], cwd=ROOT, text=True)

    tree = cargo("tree", "-pstratus-server", "-pstratus-native", "--edges=normal", "--prefix=none")
    linked = {tuple(line.split()[:2]) for line in tree.splitlines()}
    crates = json.loads(cargo("metadata", "--format-version=1"))["packages"]
    return [c for c in crates if c["source"] and (c["name"], f"v{c['version']}") in linked]


def required_distributions() -> Iterator[metadata.Distribution]:
    """The installed Python packages that Stratus requires, directly or through other packages."""
    project = tomllib.loads((ROOT / "pyproject.toml").read_text())["project"]
    pending = [Requirement(text) for text in project["dependencies"]]
    for extra, texts in project["optional-dependencies"].items():
        if extra not in UNCHECKED_EXTRAS:
            pending += map(Requirement, texts)
    seen = set()
    while pending:
        requirement = pending.pop()
        name = canonicalize_name(requirement.name)
        distribution = metadata.distribution(name)
        for extra in {"", *requirement.extras}:
            if (name, extra) in seen:
                continue
            seen.add((name, extra))
            for child in map(Requirement, distribution.requires or []):
                if child.marker is None or child.marker.evaluate({"extra": extra}):
                    pending.append(child)
            if not extra:
                yield distribution


def python_licence(distribution: metadata.Distribution) -> str:
    fields = distribution.metadata
    if expression := fields.get("License-Expression"):
        return expression
    classifiers = fields.get_all("Classifier", [])
    names = [text.split(" :: ")[-1] for text in classifiers if text.startswith("License ::")]
    names = names or [fields.get("License", "none declared")]
    return " AND ".join(SPDX_NAMES.get(name, name) for name in names)


def notices(crates: list[dict]) -> str:
    """The crates' licence texts, each distinct text once, for inclusion in the wheel."""
    users: dict[str, list[str]] = {}
    for crate in crates:
        folder = Path(crate["manifest_path"]).parent
        # A crate that bundles a C library has that library's licence one folder down.
        paths = sorted([*folder.glob("*"), *folder.glob("*/*")])
        files = [p for p in paths if p.is_file() and p.name.upper().startswith(NOTICE_PREFIXES)]
        texts = [path.read_text(errors="replace").strip() for path in files]
        for text in texts or [f"Licence: {crate['license']}. Source: {crate['repository']}"]:
            users.setdefault(text, []).append(f"{crate['name']} {crate['version']}")
    sections = [f"{', '.join(names)}\n\n{text}\n" for text, names in users.items()]
    return f"\n{'=' * 80}\n".join(["The wheel contains these Rust crates.\n", *sections])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--notices", type=Path, help="also write the crates' licences to this file")
    notices_path = parser.parse_args().notices
    crates, distributions = linked_crates(), list(required_distributions())
    declared = [(c["name"], c["license"] or "none declared", PERMISSIVE) for c in crates]
    declared += [(d.name, python_licence(d), ALLOWED_IN_PYTHON) for d in distributions]
    if refused := [f"{n}: {text}" for n, text, ok in declared if not is_allowed(text, ok)]:
        sys.exit("\n  ".join(["These licences are not allowed:", *refused]))
    print(f"{len(crates)} crates and {len(distributions)} Python packages have allowed licences.")
    if notices_path:
        notices_path.write_text(notices(crates))


if __name__ == "__main__":
    main()
