"""What Stratus writes is flushed before it is named, and its name before the call returns."""

import errno
import os
from pathlib import Path

import pytest

from stratus import durable
from stratus.folder import ClusterFolder


@pytest.fixture
def flushed(monkeypatch: pytest.MonkeyPatch) -> list[int]:
    """The inode of each flush, in order."""
    inodes: list[int] = []
    monkeypatch.setattr(os, "fsync", lambda descriptor: inodes.append(os.fstat(descriptor).st_ino))
    return inodes


def inodes(*paths: Path) -> list[int]:
    return [path.stat().st_ino for path in paths]


def test_files_are_flushed_before_any_replaces_another(tmp_path, flushed):
    paths = [tmp_path / "a", tmp_path / ("é" * 127)]
    with durable.replacing(paths) as drafts:
        for draft in drafts:
            draft.write_text("new")
    assert flushed == inodes(*paths, tmp_path)
    assert sorted(tmp_path.iterdir()) == paths


@pytest.mark.parametrize("exists", [False, True])
def test_every_name_on_the_way_to_a_cluster_folder_is_flushed(tmp_path, flushed, exists):
    folder = tmp_path / "a" / "b" / "cluster"
    if exists:
        folder.mkdir(parents=True)
    ClusterFolder(folder).init()
    assert {*inodes(tmp_path, tmp_path / "a", folder.parent)} <= {*flushed}


def test_a_copy_has_no_links_and_all_of_it_is_flushed(tmp_path, flushed):
    (tmp_path / "old" / "inner").mkdir(parents=True)
    (tmp_path / "file").write_text("text")
    (tmp_path / "old" / "inner" / "link").symlink_to(tmp_path / "file")
    durable.copy(tmp_path / "old", new := tmp_path / "new")
    assert not (file := new / "inner" / "link").is_symlink()
    assert flushed == inodes(file, file.parent, new, tmp_path)


@pytest.mark.parametrize("is_another_disk", [False, True])
def test_a_moved_file_has_its_new_name_before_it_loses_the_old(
    tmp_path, flushed, monkeypatch, is_another_disk
):
    def replace(source: Path, target: Path) -> None:
        if is_another_disk and source.parent != target.parent:
            raise OSError(errno.EXDEV, "another disk")
        source.rename(target)

    monkeypatch.setattr(Path, "replace", replace)
    (tmp_path / "taken").mkdir()
    (source := tmp_path / "file").write_text("text")
    durable.move(source, target := tmp_path / "taken" / "file")
    assert (source.exists(), target.read_text()) == (False, "text")
    assert flushed[-3:] == inodes(target, target.parent, tmp_path)


def test_a_pipe_does_not_hold_up_a_flush(tmp_path):
    os.mkfifo(tmp_path / "pipe")
    durable.move(tmp_path / "pipe", tmp_path / "moved")
    assert (tmp_path / "moved").is_fifo()
