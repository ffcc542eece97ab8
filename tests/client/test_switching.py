"""A folder shows all its old files or all the new, wherever their replacement is cut short."""

import errno
import itertools
import os
import shutil
import signal
import subprocess
import sys
from pathlib import Path

import pytest

import stratus
from stratus.client import switching

NAMES = {"old": ["top", "a/c/0", "gone/c/0"], "new": ["top", "a/c/0", "added/c/0"]}
NAMES["third"] = ["top", "a/c/0", "a/c/1"]
#: For each line of input, a child switches a folder, and signals itself before change `step`.
SWITCHER = """
import itertools, os, signal, sys
from pathlib import Path
from stratus.client import switching
CHANGES = {"os.rename", "os.link", "os.symlink", "os.mkdir", "os.remove", "os.rmdir"}
for line in sys.stdin:
    new, path, step, number = line.split()
    if (child := os.fork()) == 0:
        steps = itertools.count()
        def hook(event, _):
            if event in CHANGES and next(steps) == int(step):
                signal.raise_signal(int(number))
        sys.addaudithook(hook)
        try:
            switching.switch(Path(new), Path(path))
        finally:
            os._exit(0)
    status = os.waitpid(child, os.WUNTRACED)[1]
    print("ended" if status == 0 else "signalled", flush=True)
    if os.WIFSTOPPED(status):
        sys.stdin.readline()
        os.kill(child, signal.SIGCONT)
        os.waitpid(child, 0)
        print("ended", flush=True)
"""


@pytest.fixture
def switcher():
    def ask(*words):
        print(*words, file=process.stdin, flush=True)
        return process.stdout.readline().strip()

    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
    with subprocess.Popen([sys.executable, "-c", SWITCHER], **pipes) as process:
        yield ask


def written(folder, version, names=None):
    for name in names or NAMES[version]:
        (folder / name).parent.mkdir(parents=True, exist_ok=True)
        (folder / name).write_text(version)
    return folder


def shown(path):
    """The version that a reader finds, which must be whole."""
    known = {name for names in NAMES.values() for name in names}
    found = {name: (path / name).read_text() for name in known if (path / name).exists()}
    assert found == dict.fromkeys(NAMES[found["top"]], found["top"])
    assert switching.files(path) == found.keys()
    return found["top"]


def is_plain(path):
    return not any(entry.is_symlink() or entry.name[0] == "." for entry in path.rglob("*"))


def interrupted(switcher, root, number):
    """Folders whose switch from old to new was signalled, one for each step."""
    for step in itertools.count():
        path = written(root / f"{step}/export", "old")
        if switcher(written(root / f"{step}/draft/new", "new"), path, step, int(number)) == "ended":
            assert step > 20
            assert shown(path) == "new"
            assert is_plain(path)
            return
        yield path


def test_a_kill_at_any_step_leaves_the_old_files_or_the_new(switcher, tmp_path):
    versions = []
    for path in interrupted(switcher, tmp_path, signal.SIGKILL):
        versions.append(shown(path))
        assert switching.settle_abandoned(path)
        assert shown(path) == versions[-1]
        assert is_plain(path)
    assert [version for version, _ in itertools.groupby(versions)] == ["old", "new"]


@pytest.mark.parametrize("has_locks", [True, False])
def test_two_switches_never_mix_their_files(switcher, tmp_path, monkeypatch, has_locks):
    if not has_locks:
        monkeypatch.setattr(switching, "_take", lambda _: True)
    for path in interrupted(switcher, tmp_path, signal.SIGSTOP):
        try:
            is_done = switching.switch(written(path.parent / "other/new", "third"), path)
            assert shown(path) in (["third"] if is_done else ["old", "new"])
        finally:
            assert switcher("go on") == "ended"
        assert shown(path) in (["new", "third"] if is_done else ["new"])


def test_files_are_copied_without_hard_links_and_kept_without_symbolic_ones(tmp_path, monkeypatch):
    def refuse(*_):
        raise OSError(errno.EPERM, os.strerror(errno.EPERM))

    path = written(tmp_path / "export", "old")
    monkeypatch.setattr(Path, "hardlink_to", refuse)
    assert switching.switch(written(tmp_path / "draft/new", "new"), path)
    monkeypatch.setattr(Path, "symlink_to", refuse)
    with pytest.raises(stratus.ConflictError, match="Export to a new path"):
        switching.switch(written(tmp_path / "draft/new", "third"), path)
    assert shown(path) == "new"
    assert is_plain(path)


def test_a_file_is_not_replaced_by_a_folder(tmp_path):
    path = written(tmp_path / "export", "old")
    with pytest.raises(stratus.ConflictError, match="other dimensions"):
        switching.switch(written(tmp_path / "draft/new", "new", ["top", "a/c/0/0"]), path)
    assert shown(path) == "old"
    assert is_plain(path)


def test_a_process_that_is_stopped_from_settling_a_stage_keeps_it(switcher, tmp_path, monkeypatch):
    duplicate = switching._duplicate

    def taken_over(file, copy):
        shutil.rmtree(copy.parent)
        duplicate(file, copy)

    paths = interrupted(switcher, tmp_path, signal.SIGKILL)
    path = next(path for path in paths if (path / "top").is_symlink())
    monkeypatch.setattr(switching, "_duplicate", taken_over)
    assert not switching.settle_abandoned(path)
    assert shown(path) == "old"


def test_a_work_folder_whose_owner_still_writes_is_no_error(switcher, tmp_path, monkeypatch):
    paths = interrupted(switcher, tmp_path, signal.SIGKILL)
    path, rmdir = next(path for path in paths if (path / "top").is_symlink()), os.rmdir

    def written_to(folder, **options):
        if Path(folder).name == "work":
            Path(folder, "link").touch()
        rmdir(folder, **options)

    with monkeypatch.context() as racing:
        racing.setattr(os, "rmdir", written_to)
        assert not switching.settle_abandoned(path)
        with pytest.raises(stratus.ConflictError, match="Try again"):
            switching.switch(written(tmp_path / "draft/new", "third"), path)
    assert switching.settle_abandoned(path)
    assert shown(path) == "old"
