"""The threads on which requests run."""

import multiprocessing
import queue
import threading

import pytest

from stratus import daemons


def ran_on():
    seen = queue.SimpleQueue()
    daemons.start(lambda: seen.put(threading.current_thread()))
    return seen.get(timeout=30)


def test_work_never_waits_for_other_work():
    together = threading.Barrier(9, timeout=30)
    for _ in range(8):
        daemons.start(together.wait)
    together.wait()


def test_no_work_is_lost_to_a_thread_that_is_ending(monkeypatch):
    monkeypatch.setattr(daemons, "IDLE_S", 1e-5)
    assert all(ran_on().daemon for _ in range(500))


@pytest.mark.filterwarnings("ignore:.*multi-threaded")
def test_a_forked_child_has_threads_of_its_own():
    assert len({ran_on() for _ in range(50)}) < 50
    child = multiprocessing.get_context("fork").Process(target=ran_on)
    child.start()
    child.join()
    assert child.exitcode == 0
