"""Records what the operating system counts of a machine's work, for `bench.phases`."""

import contextlib
import csv
import threading
import time
from collections.abc import Iterator
from pathlib import Path

import psutil

_PERIOD_S = 0.1


@contextlib.contextmanager
def sampled(logs: Path, rank: int, ip: str) -> Iterator[None]:
    """Writes this machine's counters to `machine-RANK.csv` until the block ends."""
    addresses = psutil.net_if_addrs().items()
    link = next((name for name, each in addresses if ip in (it.address for it in each)), "lo")
    ended = threading.Event()

    def write() -> None:
        with (logs / f"machine-{rank}.csv").open("w", buffering=1, newline="") as file:
            table = csv.DictWriter(file, _counters(link))
            table.writeheader()
            while not ended.wait(_PERIOD_S):
                table.writerow(_counters(link))

    writer = threading.Thread(target=write, daemon=True)
    writer.start()
    try:
        yield
    finally:
        ended.set()
        writer.join()


def _counters(link: str) -> dict[str, float]:
    """Each only grows. Processor times are the mean of the cores."""
    cpu, cores = psutil.cpu_times(), psutil.cpu_count() or 1
    network, disks = psutil.net_io_counters(pernic=True)[link], psutil.disk_io_counters()
    return {
        "at": round(time.time(), 3),
        "user_s": round((cpu.user + cpu.nice) / cores, 3),
        "system_s": round((cpu.system + cpu.irq + cpu.softirq) / cores, 3),
        "stolen_s": round(cpu.steal / cores, 3),
        "sent_bytes": network.bytes_sent,
        "received_bytes": network.bytes_recv,
        "written_bytes": disks.write_bytes if disks else 0,
    }
