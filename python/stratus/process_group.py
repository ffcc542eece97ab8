"""Killing a cluster's nodes when its Python process ends, even by SIGKILL.

The nodes join the process group of a shell that blocks on a pipe from Python. The kernel closes
the pipe however Python ends, and the shell then kills its group. A group of their own also keeps
Ctrl-C, in a terminal or a notebook, from reaching the nodes.
"""

import contextlib
import os
import subprocess

_SCRIPT = 'trap "" HUP INT TERM; read word; [ "$word" = stay ] || kill -s KILL 0'

_pipes: set[int] = set()


class ProcessGroupGuard:
    """The leader of a process group that cannot outlive this process."""

    def __init__(self) -> None:
        theirs, self._pipe = os.pipe()
        _pipes.add(self._pipe)
        self._shell = subprocess.Popen(
            ["/bin/sh", "-c", _SCRIPT],
            stdin=theirs,
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
            process_group=0,
        )
        os.close(theirs)
        self.group = self._shell.pid

    def end(self, *, spare_group: bool = False) -> None:
        """Ends the shell. This kills the whole group, unless `spare_group` is set."""
        if spare_group:
            with contextlib.suppress(BrokenPipeError):
                os.write(self._pipe, b"stay\n")
        _pipes.discard(self._pipe)
        os.close(self._pipe)
        self._shell.wait()


def _let_go() -> None:
    """Closes the pipes in a forked child, so that they still close when the parent exits."""
    while _pipes:
        os.close(_pipes.pop())


os.register_at_fork(after_in_child=_let_go)
