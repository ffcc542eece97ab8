"""The service's metrics, for Prometheus."""

from prometheus_client import CollectorRegistry, Counter, Gauge

REGISTRY = CollectorRegistry()


def _counter(name: str, help: str) -> Counter:
    return Counter(f"stratus_cycle_{name}", help, registry=REGISTRY)


def _gauge(name: str, help: str) -> Gauge:
    return Gauge(f"stratus_cycle_{name}", help, registry=REGISTRY)


cycles = _counter("cycles", "Cycles that were committed")
empty_cycles = _counter("empty_cycles", "Cycles that had no new observations")
missed_deadlines = _counter("missed_deadlines", "Cycles that were committed after their deadline")
taken_files = _counter("taken_files", "Files whose batches were acknowledged")
late_files = _counter("late_files", "Files that joined a later cycle than that of their date")
rejected_files = _counter("rejected_files", "Files that were refused, set aside, or missing")
failed_uploads = _counter("failed_uploads", "Attempts after which a file had to wait")
interruptions = _counter("interruptions", "Attempts to run cycles after which all had to wait")
failed_exports = _counter("failed_exports", "Attempts to write an analysis that failed")
failed_commands = _counter("failed_commands", "Runs of --notify or --forecast that failed")
waiting_files = _gauge("waiting_files", "Files in the watched folder")
seconds = _gauge("seconds", "The time from the last cycle's cut-off to its commit")
published_date = _gauge("published_date_seconds", "The date of the newest published analysis")
