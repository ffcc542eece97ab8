"""A file is rejected only for a fault of its own, and counts whole and once."""

import contextlib
import gzip
import json
import os
import signal
from dataclasses import dataclass
from functools import partial
from types import SimpleNamespace

import pytest

import stratus
from service.office import Office
from stratus.client.connections import Answer
from stratus.client.transport import Transport
from stratus.service.faults import NotNowError
from stratus.service.reading import Readers, UnreadableError
from stratus.service.settings import Settings


@pytest.fixture
def office(cluster, name, tmp_path):
    return Office(cluster, name, tmp_path)


@dataclass(frozen=True)
class Refusing:
    """From the first upload on, a node refuses every request. Or a proxy refuses every upload."""

    status: int
    is_proxy: bool = False

    def install(self, root):
        exchange, uploads = Transport.exchange, []

        def refuse(transport, request, *arguments):
            uploads.extend([request] * (request.kind == "batch"))
            if not (request.kind == "batch" if self.is_proxy else uploads):
                return exchange(transport, request, *arguments)
            body = json.dumps({"error": {"kind": "refused", "message": "refused"}}).encode()
            return "", Answer(self.status, b"<html>" if self.is_proxy else body)

        Transport.exchange = refuse


@dataclass(frozen=True)
class Renaming:
    """Renames a file while it is being sent, and may then lose the answer."""

    is_answer_lost: bool

    def install(self, root):
        exchange, path = Transport.exchange, root / "disk/inbox/scan.parquet"

        def rename(transport, request, *arguments):
            answer = exchange(transport, request, *arguments)
            if request.kind == "batch" and path.exists():
                path.rename(path.with_name("north-scan.parquet"))
                if self.is_answer_lost:
                    raise stratus.UnavailableError("the answer is lost")
            return answer

        Transport.exchange = rename


@pytest.mark.parametrize(
    "fault", [Refusing(400), Refusing(409), Refusing(400, True), Refusing(413, True)], ids=str
)
@pytest.mark.parametrize("is_repeated", [False, True])
def test_a_refusal_that_any_file_would_get_rejects_none(office, fault, is_repeated):
    office.deliver("a.parquet", [1], 1)
    if is_repeated:
        office.run(1)
        office.lose_all_cycles()
    with contextlib.suppress(stratus.InvalidError, stratus.ConflictError):
        office.run(1, fault)
    office.run(2)
    assert (office.totals()[-1], [*office.inbox.glob("rejected/*")]) == (1, [])


@pytest.mark.parametrize(
    ("number", "error"),
    [
        (signal.SIGKILL, NotNowError),
        (signal.SIGINT, NotNowError),
        (signal.SIGTERM, NotNowError),
        (signal.SIGSEGV, UnreadableError),
        (signal.SIGALRM, UnreadableError),
    ],
)
def test_a_reader_that_is_killed_is_told_from_one_that_crashes(
    tmp_path, monkeypatch, number, error
):
    # A crash may leave a core file.
    monkeypatch.chdir(tmp_path)
    with contextlib.closing(Readers()) as readers, pytest.raises(error):
        readers.read(SimpleNamespace(table=partial(signal.raise_signal, number)))


@pytest.mark.parametrize("is_answer_lost", [False, True])
def test_a_file_that_is_renamed_while_it_is_sent_counts_once(office, is_answer_lost):
    office.deliver("scan.parquet", [1], 1)
    office.run(2, Renaming(is_answer_lost))
    assert (office.totals(), [*office.inbox.glob("*.parquet")]) == ([1, 1], [])
    office.lose_all_cycles()
    office.run(2)
    assert office.totals() == [1, 1]


@pytest.mark.parametrize("was_renamed", [False, True])
def test_a_new_file_counts_though_it_has_the_inode_of_one_that_was_cleared_out(office, was_renamed):
    office.deliver("scan.parquet", [1], 1)
    inode = (office.inbox / "scan.parquet").stat().st_ino
    office.run(2, Renaming(False) if was_renamed else None)
    # No file system promises to use an inode again, so the old file stands for the new one.
    (old,) = (it for it in office.inbox.glob("taken/*") if it.stat().st_ino == inode)
    old.rename(office.inbox / "next.parquet")
    office.run(3)
    assert office.totals() == [1, 1, 2]


def test_a_compressed_file_waits_while_nothing_shows_that_its_writer_has_finished(office):
    (path := office.inbox / "gauges.csv.gz").write_bytes(gzip.compress(b"x,v\n0,1\n"))
    assert office.run(1, is_renamed=False)["failed_uploads_total"]
    with path.open("ab") as file:
        file.write(gzip.compress(b"0,10\n"))
    office.run(2)
    assert office.totals() == [0, 11]


@pytest.mark.parametrize(("age_s", "total"), [(300, 1), (20 * 3600, 0)])
def test_a_file_that_arrives_many_periods_late_is_rejected(office, age_s, total):
    path = office.deliver("a.parquet", [1], 1)
    os.utime(path, (path.stat().st_ctime - age_s,) * 2)
    office.run(1, period_s=30)
    assert office.totals() == [total]
    assert total or "--max-age" in office.reason("a.parquet")


def test_a_file_that_arrived_in_time_may_wait_for_a_day(tmp_path):
    allowed_s = partial(Settings("forecast", tmp_path, 30, 1, 1).allowed_age_s, 30)
    assert (allowed_s(lateness_s=5), allowed_s(lateness_s=3600)) == (86_430, 630)
