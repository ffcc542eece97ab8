"""When the client gives up a lease, and when it must not."""

import os
import pickle
import queue
import threading
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

import pytest

from stratus import errors
from stratus.client.lease import DeferredLease, Lease
from stratus.client.state import State

DESCRIPTION = {
    "name": "a",
    "shape": [4],
    "metadata": {},
    "model": {"state": [{"name": "t", "dtype": "f4"}]},
}


class Recorder:
    """A transport that records its requests."""

    def __init__(self, is_stored=True):
        self.seen = SimpleNamespace(readers=[], reads=[], released=queue.Queue())
        self.is_stored = is_stored

    def __reduce__(self):
        return Recorder, ()

    def send(self, request, _timeout_s=None):
        if "/pin?" in request.path:
            self.seen.readers.append(request.path.rpartition("=")[2])
            return "", b'{"iteration": 3, "digest": "d", "instance": 1}'
        assert request.path.endswith("/release")
        self.seen.released.put(request.body.decode())
        return "", b"{}"

    def fetch(self, request):
        self.seen.reads.append(request.path)
        if "if_stored" in request.path and not self.is_stored:
            raise errors.ConflictError("it has to be recomputed")
        return SimpleNamespace(body=bytes(request.answer_bytes))

    def next_release(self):
        """Releases a marker lease, and returns all that was released up to the marker."""
        Lease(self, "/a", "newest")
        released = ""
        while self.seen.readers[-1] not in released:
            released += self.seen.released.get(timeout=60)
        return released


def test_a_lease_ends_with_the_last_lazy_array_of_its_dataset():
    transport = Recorder()
    part = State(DESCRIPTION, Lease(transport, "/a", "newest")).dataset().t[1:3]
    assert transport.seen.readers[0] not in transport.next_release()
    assert part.values.tolist() == [0, 0]
    del part
    assert transport.seen.readers[0] in transport.next_release()


def fork(_lease):
    if (child := os.fork()) == 0:
        os._exit(0)
    os.waitpid(child, 0)


@pytest.mark.filterwarnings("ignore:.*fork.*")
@pytest.mark.parametrize("share", [pickle.dumps, fork])
def test_a_lease_that_another_process_may_have_is_left_to_lapse(share):
    transport = Recorder()
    share(Lease(transport, "/a", "newest"))
    assert transport.seen.readers[0] not in transport.next_release()


def test_a_commit_that_is_not_stored_is_asked_for_again_in_the_way_that_recomputes_it():
    transport = Recorder(is_stored=False)
    assert Lease(transport, "/a", "2").cells((slice(0, 1),), "field=t", 4) == bytes(4)
    assert "if_stored" not in transport.seen.reads[-1]


def test_a_first_read_holds_no_lock_that_a_forked_process_could_inherit():
    has_asked, may_answer = threading.Event(), threading.Event()

    class Waiting(Recorder):
        def send(self, *arguments):
            has_asked.set()
            may_answer.wait()
            return super().send(*arguments)

    def read(transport):
        return DeferredLease(transport, "/a", 3, None).cells((slice(0, 4),), "", 16)

    with ThreadPoolExecutor(2) as pool:
        pool.submit(read, Waiting())
        has_asked.wait()
        try:
            assert pool.submit(read, Recorder()).result(timeout=60) == bytes(16)
        finally:
            may_answer.set()


def test_a_tag_that_moves_while_its_commit_is_leased_is_looked_up_again():
    class Moving(Recorder):
        commit = 0

        def send(self, request, _timeout_s=None):
            if (commit := self.commit + 1) <= 3:
                self.commit = commit
                raise errors.ExpiredError(f"commit {commit - 1} has expired")
            return super().send(request)

        def json(self, method, path, **_):
            if method == "POST":
                raise errors.NotFoundError("there is no archive")
            return {"tags": {"a:b": self.commit}}

    assert Lease(Moving(), "/a", "a%3Ab").iteration == 3
