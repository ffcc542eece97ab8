"""Open bugs of the Python client."""

import contextlib

import numpy as np
import pytest

import stratus
from cluster import test_table_files as files
from known_issues.marks import defect, open_bug
from model.test_cross_check_scope import differs, emitting, leading
from stratus.client import listing
from stratus.client.division import Parts


@open_bug("wrong answer", "P91")
def test_a_file_that_two_clients_send_at_once_counts_once(cluster, name, tmp_path):
    """A file counts twice if two clients send it at once, one through a link in its folder."""
    for folder in "real", "in":
        (tmp_path / folder).mkdir()
    files.TABLE.to_parquet(tmp_path / "real/a.parquet")
    (tmp_path / "in/latest").symlink_to(tmp_path / "real")
    sim = cluster.simulation(name, files.model, files.initial, grid=files.grid)
    (late,) = sim._sender().jobs_of_files(listing.tables(tmp_path / "real"), 100, 1, Parts())
    first = sim.ingest(tmp_path / "in")
    with contextlib.suppress(stratus.ConflictError):
        late()
    with defect():
        assert [*sim.batches()] == first


@open_bug("other", "P128")
def test_a_small_statistic_is_compared_too():
    """The cross-check passes any difference in a statistic or a diagnostic of under 1e-7."""
    model = emitting(True, "f8", lambda observed, _: 1e-8 * leading(observed))
    with defect(pytest.fail.Exception), differs():
        stratus.reference(model, {"a": np.zeros(4)}, [(1, {"x": [1], "a": [3]})])


@open_bug("other", "P91")
@pytest.mark.filterwarnings("ignore::stratus.SkippedFilesWarning")
def test_a_converted_file_is_known_by_its_originals_rows(cluster, name, tmp_path):
    """A new Parquet file is refused beside a CSV file whose name another folder has used."""
    sim = cluster.simulation(name, files.model, files.initial, grid=files.grid)
    sim.observe(files.TABLE[:2], "a.csv")
    files.TABLE[2:].to_csv(tmp_path / "a.csv", index=False)
    files.TABLE[2:].to_parquet(tmp_path / "a.parquet")
    with defect(stratus.ConflictError, "move"):
        assert [ack.id for ack in sim.ingest(tmp_path)] == ["a.parquet"]
