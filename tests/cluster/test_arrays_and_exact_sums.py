"""Vector fields, linear algebra and exact sums on real nodes, through faults and replays."""

import math

import numpy as np
import pytest
import xarray as xr

import stratus
from cluster.cases import assert_same_bits
from model.test_exact_sums import assert_exact, cancelling, summing
from model.test_vector_fields import doubling, ensemble, inputs


@pytest.mark.parametrize("ordered", [False, True])
def test_vectors_keep_their_bits_through_splits_a_kill_and_a_replay(ordered):
    model, (initial, batch) = ensemble(12, ordered), inputs(12, (90, 130), rows=30_000)
    batch["x"], batch["y"] = batch["x"] ** 4 / 129**3, batch["y"] ** 4 / 89**3
    with stratus.LocalCluster(nodes=4, threads=1) as cluster:
        simulation = cluster.simulation("ensemble", model, initial)
        first = simulation.observe(batch).first_iteration
        simulation.run(2)
        cluster.nodes[3].kill()
        simulation.run(40)
        for until in (40, 3):
            expected = stratus.reference(model, initial, [(first, batch)], until=until)
            assert_same_bits(simulation.read(until), expected)


def test_forty_members_of_ten_variables_can_be_read_in_every_way(cluster, name, tmp_path):
    model = doubling(t="f8", **{f"v{n}": ("f4", 40) for n in range(10)})
    random, dims = np.random.default_rng(0), ("member", "z", "y", "x")
    fields = {field: (dims, random.random((40, 3, 37, 50), "f4")) for field in model.state}
    initial = xr.Dataset(fields, {"member": np.arange(40)}).assign(t=1.0)
    simulation = cluster.simulation(name, model, initial)
    simulation.run(2)
    expected = 4 * initial.v7.transpose(..., "member")
    expected.coords["iteration"] = 2
    simulation.export(tmp_path / "out.zarr")
    served = xr.open_zarr(simulation.url(2), storage_options=cluster.storage_options)
    for state in (simulation.read(), served, xr.open_zarr(tmp_path / "out.zarr")):
        for part in ({"member": 7, "x": slice(3, 9)}, {"member": slice(1, 30, 4), "z": 1}, {}):
            assert state.v7.isel(part).equals(expected.isel(part))
    again = cluster.simulation(f"{name}-again", model, simulation.read())
    assert again.read().v7.equals(expected.assign_coords(iteration=0))


def test_exact_sums_keep_their_bits_through_shards_a_kill_and_a_replay():
    batch = cancelling(3, 60_000, decades=60)
    with stratus.LocalCluster(nodes=4, threads=1) as cluster:
        simulation = cluster.simulation(
            "crowd", summing, dict.fromkeys(summing.state, np.zeros(64))
        )
        simulation.observe(batch)
        simulation.run(2)
        cluster.nodes[3].kill()
        simulation.run(20)
        for until in (20, 3):
            assert_exact(simulation.read(until), batch)
        recorded = {commit.statistics["value"] for commit in simulation.history().commits[1:]}
        assert recorded == {math.fsum(batch["value"])}


def test_the_letkf_keeps_its_bits_through_splits_a_kill_and_a_replay():
    model, random = stratus.models.letkf(10, (1, 2, 2), inflation=1.01), np.random.default_rng(0)
    initial = {"u": random.normal(size=(4, 40, 50, 10))}
    batch = {a: (n - 1) * random.random(3000) ** 2 for a, n in zip("zyx", (4, 40, 50), strict=True)}
    batch |= {"value": random.normal(size=3000), "variance": np.ones(3000)}
    with stratus.LocalCluster(nodes=4, threads=1) as cluster:
        simulation, sent = cluster.simulation("filter", model, initial), []
        for until in (1, 2, 20):
            sent.append((simulation.observe(batch, id=str(until)).first_iteration, batch))
            if until == 2:
                cluster.nodes[3].kill()
            simulation.run(until)
        for until in (20, 2):
            assert_same_bits(simulation.read(until), stratus.reference(model, initial, sent, until))
