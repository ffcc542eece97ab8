"""A pytest plugin that keeps a failed test's report and its nodes' logs, and says where.

A temporary cluster deletes its folder before the failure is reported, so each log is held open from
its node's start. The logs of other nodes are kept if they lie under the test's `tmp_path`.
"""

import os
import re
import tempfile
import weakref
from collections.abc import Generator, Iterator
from pathlib import Path
from typing import BinaryIO

import pytest

from stratus.local.node import LocalNode

FOLDER = Path("target", "failed-tests")
#: The most that is kept of a log's end.
KEPT_BYTES = 16 << 20
#: The report shows this many warnings of each log, since CI's files may be out of reach.
SHOWN_LINES = 8
WARNING = re.compile(r".*(?: WARN | ERROR |panicked).*")

#: The logs of the nodes that have run during the present test, each with its newest node.
_open_logs: dict[Path, tuple[weakref.ref[LocalNode], BinaryIO]] = {}


def pytest_configure(config: pytest.Config) -> None:
    spawn = LocalNode.spawn

    def spawn_and_hold_log(node: LocalNode, *, found: bool) -> None:
        spawn(node, found=found)
        if node.log in _open_logs:
            _open_logs.pop(node.log)[1].close()
        # A test may have put a pipe or a device in the log's place.
        if node.log.is_file():
            _open_logs[node.log] = weakref.ref(node), node.log.open("rb")

    patch = pytest.MonkeyPatch()
    patch.setattr(LocalNode, "spawn", spawn_and_hold_log)
    config.add_cleanup(patch.undo)


@pytest.hookimpl(wrapper=True, tryfirst=True)
def pytest_runtest_makereport(
    item: pytest.Item,
) -> Generator[None, pytest.TestReport, pytest.TestReport]:
    report = yield
    if report.failed:
        report.sections.append(("Logs of the nodes", _keep(item, report)))
    return report


def pytest_runtest_logfinish() -> None:
    for path, (reference, log) in list(_open_logs.items()):
        if not ((node := reference()) and node.running):
            log.close()
            del _open_logs[path]


def _keep(item: pytest.Item, report: pytest.TestReport) -> str:
    """Writes the report and the logs to a new folder, and returns what the report should add."""
    parent = item.config.rootpath / FOLDER
    parent.mkdir(parents=True, exist_ok=True)
    folder = Path(tempfile.mkdtemp(prefix=re.sub(r"\W+", "-", item.name)[:100] + "-", dir=parent))
    parts = [item.nodeid, report.longreprtext, report.capstdout, report.capstderr]
    (folder / "report.txt").write_text("\n\n".join(parts), errors="replace")
    lines = [f"This report and the logs are kept in {folder}"]
    for number, (path, content) in enumerate(_logs(item)):
        copy = folder / f"{number}-{path.name}"
        copy.write_bytes(content)
        warnings = [it for it in content.decode(errors="replace").splitlines() if WARNING.match(it)]
        lines += [f"{copy.name} was {path}", *(f"    {it[:300]}" for it in warnings[-SHOWN_LINES:])]
    return "\n".join(lines)


def _logs(item: pytest.Item) -> Iterator[tuple[Path, bytes]]:
    held = dict(_open_logs)
    for path, (_, log) in held.items():
        yield path, _end_of(log)
    tmp_path = (getattr(item, "funcargs", None) or {}).get("tmp_path")
    for path in sorted(tmp_path.rglob("*.log")) if tmp_path else ():
        if path not in held and path.is_file() and not path.is_symlink():
            with path.open("rb") as log:
                yield path, _end_of(log)


def _end_of(log: BinaryIO) -> bytes:
    log.seek(max(log.seek(0, os.SEEK_END) - KEPT_BYTES, 0))
    return log.read()
