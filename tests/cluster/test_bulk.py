"""A large state goes straight to and from its holders, and round one that is lost."""

import numpy as np
import xarray as xr

import stratus
from cluster.cases import nudging

SHAPE = (16, 600, 1001)


def test_pieces_and_windows_go_to_their_holders_unless_those_are_dead(monkeypatch, tmp_path):
    first, second = np.random.default_rng(0).random((2, *SHAPE), "f4")
    with stratus.LocalCluster(nodes=4) as cluster:
        exchange, asked = cluster._transport.exchange, {"piece": [], "cells": []}

        def noted(request, *arguments):
            asked.get(request.kind, []).append(request.preferred)
            return exchange(request, *arguments)

        monkeypatch.setattr(cluster._transport, "exchange", noted)
        sim = cluster.simulation("bulk", nudging(), {"t": first})
        urls = {node.id: node.url for node in cluster.nodes}
        runners = sorted((urls[block["node"]],) for block in sim.blocks())
        assert sorted(asked["piece"]) == runners
        state = sim.read()
        assert np.array_equal(state.t[:], first)
        assert all(asked["cells"])
        assert len(set(asked["cells"])) > 1

        next(node for node in cluster.nodes if (node.url,) in asked["cells"]).kill()
        assert np.array_equal(state.t[:], first)
        sim.assign({"t": second})
        sim.run(1)
        assert np.array_equal(xr.open_zarr(sim.export(tmp_path / "out.zarr")).t, second)
