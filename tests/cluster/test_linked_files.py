"""A link is refused, or is a file of its own name. No file counts twice through one."""

import contextlib
import shutil

import pytest

import stratus
from cluster.test_table_files import (
    RESULT,
    TABLE,
    grid,
    initial,
    jobs,
    model,
    outcome,
    refused,
    saying,
)
from stratus.client import listing
from stratus.client.ingestion import Ingestion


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


@pytest.mark.parametrize("link", ["latest", "year=1/obs", "new/a.parquet", "latest.parquet"])
def test_a_link_is_refused_with_its_target(simulation, tmp_path, real, link):
    target = real if link.endswith(".parquet") else real.parent
    path = linked(tmp_path / "in" / link, target)
    for source in [tmp_path, tmp_path / "in", *([[path, real]] if target == real else [])]:
        refused(simulation, source, f"link to {target}", stratus.InvalidError)


@pytest.mark.parametrize("order", [1, -1])
@pytest.mark.parametrize("link", ["latest", "year=1/obs", "new/a.parquet"])
def test_a_file_that_was_sent_through_a_link_counts_once(
    cluster, simulation, tmp_path, real, link, order
):
    linked(tmp_path / "in" / link, real if link.endswith(".parquet") else real.parent)
    one, other = [tmp_path / "in", real.parent][::order]
    first = simulation.ingest(one, batch_rows=3, links="follow")
    with contextlib.suppress(stratus.ConflictError):
        assert cluster.open(simulation.name).ingest(other, links="follow") == first
    same = {it.path: "same" for it in listing.tables(other, "follow")}
    assert simulation.ingest(other, links="follow", if_equal=same) == first
    assert outcome(simulation) == (4, RESULT)


def test_a_file_that_two_clients_send_at_once_counts_once(simulation, tmp_path, real):
    linked(tmp_path / "in/latest", real.parent)
    (late,) = jobs(simulation, listing.tables(real.parent, "refuse"), 100)
    first = simulation.ingest(tmp_path / "in", links="follow")
    with pytest.raises(stratus.ConflictError):
        late()
    assert [*simulation.batches()] == first


@pytest.mark.parametrize("links_folders", [False, True])
def test_links_in_other_partitions_are_not_left_out(simulation, tmp_path, links_folders):
    (day := tmp_path / "day=3").mkdir()
    TABLE.drop(columns="day").to_parquet(day / "a.parquet")
    for other in tmp_path / "day=4", tmp_path / "day=5":
        linked(other, day) if links_folders else linked(other / "a.parquet", day / "a.parquet")
    refused(simulation, tmp_path, "follow", stratus.InvalidError)
    simulation.ingest(tmp_path, links="follow")
    assert outcome(simulation) == (12, [5.5] * 4)


def test_a_copy_in_place_of_a_link_to_a_partition_does_not_count_again(simulation, tmp_path):
    (day := tmp_path / "year=6/day=3").mkdir(parents=True)
    TABLE.to_parquet(day / "a.parquet")
    simulation.ingest(latest := linked(tmp_path / "year=6/latest", day))
    latest.unlink()
    refused(simulation, shutil.copytree(day, latest))


def test_a_volume_that_was_sent_through_a_link_counts_once(simulation, tmp_path):
    (tmp_path / "real/a.zarr").mkdir(parents=True)
    (tmp_path / "real/a.zarr/zarr.json").write_text("{}")
    for folder in linked(tmp_path / "latest", tmp_path / "real"), tmp_path:
        files = listing.Listing([folder], "refuse", only_tables=False).files
        Ingestion(simulation._sender(), simulation._stored, files, 9).send_volume(*files, TABLE)
        (tmp_path / "latest").unlink(missing_ok=True)
    assert outcome(simulation) == (4, RESULT)


@pytest.mark.parametrize("link", ["day={}/a.parquet", "day-{}.parquet"])
def test_two_tables_that_share_their_storage_both_count(simulation, tmp_path, real, link):
    for day in 1, 2:
        simulation.ingest(linked(tmp_path / link.format(day), real), links="follow", if_equal="new")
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
        acks += simulation.ingest(tmp_path / given, links="follow")
        latest.unlink()
    assert simulation.ingest(tmp_path / lake, if_equal=saying("same", tmp_path / lake)) == acks
    assert outcome(simulation) == (4, RESULT)


def test_a_new_file_at_the_path_of_a_linked_one_counts_once_it_is_called_new(
    simulation, tmp_path, real
):
    simulation.ingest(linked(tmp_path / "in/latest", real.parent).parent, links="follow")
    TABLE.assign(t=0.25).to_parquet(real)
    refused(simulation, real)
    simulation.ingest(real, if_equal="new")
    assert outcome(simulation) == (8, RESULT)


@pytest.mark.parametrize("kept", [1, 3])
def test_a_file_that_has_lost_its_last_batches_is_a_conflict_through_its_parent(
    simulation, tmp_path, real, kept
):
    simulation.ingest(real, batch_rows=1)
    TABLE[:kept].to_parquet(real)
    refused(simulation, tmp_path)
    refused(simulation, tmp_path, "fewer rows than were sent", if_equal={real: "same"})
    assert outcome(simulation) == (4, RESULT)
