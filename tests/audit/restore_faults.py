"""Restores from the archive, at moments that the cluster could not prepare for."""

import shutil

import stratus

from . import outcomes
from .fault_injector import FaultInjector


class RestoreFaults(FaultInjector):
    def restore_elsewhere(self) -> None:
        """Kills every node, and restores a cluster that has none of their disks.

        That is a rehearsal, so the old nodes can then go on under the same load.
        """
        reported = self._archived()
        self._kill(self.nodes)
        self._restore(reported)
        self._start(self.nodes)

    def lasting_archive_outage(self) -> None:
        archive = self.nodes[0].folder / "archive"
        self.settle()
        away = archive.rename(archive.with_suffix(".away"))
        self.load.await_progress()
        self._linger()
        # A write that was under way may have made the folder again, as under a mount point.
        while archive.exists():
            shutil.rmtree(archive, ignore_errors=True)
        away.rename(archive)
        self._archived(at_least=self.load.newest)

    def _archived(self, at_least: int = 0) -> int:
        """The newest commit of the main simulation that the cluster reports as archived."""
        report = self.load.insist(
            self.client.archived,
            lambda event: event.got["archived"] is not None and event.got["archived"] >= at_least,
        )
        return report.got["archived"]

    def _restore(self, reported: int) -> None:
        folder, nodes = self.nodes[0].folder, self.rng.randint(2, 4)
        try:
            with stratus.LocalCluster(nodes, threads=1, memory="1GiB", disk="2GB") as cluster:
                cluster.archive.restore(folder / "archive", read_only=True)
                found = outcomes.seen(cluster.open("audit"))
                problems = cluster.archive.verify().problems
            self.recorder.note("restored", reported=reported, problems=problems, **found)
        except stratus.Error as error:
            self.recorder.note("restored", problems=[repr(error)])
