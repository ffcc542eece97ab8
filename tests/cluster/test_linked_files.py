"""A file is known by its real path, through whatever links and folders it was sent."""

import pytest

import stratus
from cluster.test_table_files import RESULT, TABLE, grid, initial, model, outcome
from stratus.client import listing


@pytest.fixture
def simulation(cluster, name):
    return cluster.simulation(name, model, initial, grid=grid)


@pytest.fixture
def real(tmp_path):
    (tmp_path / "real").mkdir()
    TABLE.to_parquet(path := tmp_path / "real/a.parquet")
    return path


def linked(link, target):
    link.parent.mkdir(parents=True, exist_ok=True)
    link.symlink_to(target)
    return link


@pytest.mark.parametrize("order", [1, -1])
@pytest.mark.parametrize("link", ["latest", "year=1/obs", "new/a.parquet", "latest.parquet"])
def test_a_file_that_was_sent_through_a_link_counts_once(
    cluster, simulation, tmp_path, real, link, order
):
    linked(tmp_path / "in" / link, real if link.endswith(".parquet") else real.parent)
    one, other = [tmp_path / "in", real.parent][::order]
    first = simulation.ingest(one, batch_rows=3)
    assert cluster.open(simulation.name).ingest(other) == first
    assert simulation.ingest([one, other]) == first * 2
    assert outcome(simulation) == (4, RESULT)


def test_a_volume_that_was_sent_through_a_link_counts_once(simulation, tmp_path, real):
    linked(tmp_path / "in/latest", real.parent)
    for folder in tmp_path / "in", real.parent:
        simulation._sender().send_file(*listing.tables(folder), TABLE, simulation._parts)
    assert outcome(simulation) == (4, RESULT)


@pytest.mark.parametrize("link", ["day={}/a.parquet", "day-{}.parquet"])
def test_two_tables_that_share_their_storage_both_count(simulation, tmp_path, real, link):
    for day in 1, 2:
        simulation.ingest(linked(tmp_path / link.format(day), real))
    assert outcome(simulation) == (8, RESULT)


@pytest.mark.parametrize(
    ("link", "given", "lake"),
    [
        ("year=6/latest", "year=6/latest", "year=6"),
        ("year=6/latest", "year=6", "mnt"),
        ("in/latest", "in", "mnt"),
    ],
)
def test_a_link_that_moves_from_one_partition_to_the_next_gives_each(
    simulation, tmp_path, link, given, lake
):
    TABLE.to_parquet(tmp_path / lake, partition_cols=["day"], basename_template="{i}.parquet")
    acks = []
    for day in 1, 2:
        latest = linked(tmp_path / link, tmp_path / lake / f"day={day}")
        acks += simulation.ingest(tmp_path / given)
        latest.unlink()
    assert simulation.ingest(tmp_path / lake) == acks
    assert outcome(simulation) == (4, RESULT)


def test_a_new_file_at_the_path_of_a_linked_one_counts(simulation, tmp_path, real):
    simulation.ingest(linked(tmp_path / "in/latest", real.parent).parent)
    TABLE.assign(t=0.25).to_parquet(real)
    simulation.ingest(real)
    assert outcome(simulation) == (8, RESULT)


@pytest.mark.parametrize("kept", [1, 3])
def test_a_file_that_has_lost_its_last_batches_is_a_conflict_through_its_parent(
    simulation, tmp_path, real, kept
):
    simulation.ingest(real, batch_rows=1)
    TABLE[:kept].to_parquet(real)
    with pytest.raises(stratus.ConflictError, match="fewer rows than were sent"):
        simulation.ingest(tmp_path)
    assert outcome(simulation) == (4, RESULT)


@pytest.mark.filterwarnings("ignore::stratus.SkippedFilesWarning")
@pytest.mark.parametrize(("moved_to", "given"), [("day", ""), ("moved", "moved")])
def test_a_file_that_lost_a_row_and_was_converted_is_a_conflict_through_another_folder(
    simulation, tmp_path, moved_to, given
):
    (day := tmp_path / "day").mkdir()
    TABLE.to_csv(day / "a.csv", index=False)
    simulation.ingest(day)
    TABLE[:3].to_csv(day / "a.csv", index=False)
    TABLE[:3].to_parquet(day / "a.parquet")
    day.rename(tmp_path / moved_to)
    with pytest.raises(stratus.ConflictError, match="away"):
        simulation.ingest(tmp_path / given)
