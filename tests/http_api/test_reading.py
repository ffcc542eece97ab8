"""Zarr stores, plain windows, and their responses when cells are unavailable."""

import numpy as np
import pytest
import xarray as xr

import stratus
from http_api.client import definition, initial


def open_store(client, path, k):
    store = client.url + client.ok("POST", f"{path}/iterations/{k}/pin")["zarr"]
    login = {"headers": {"Authorization": f"Bearer {client.token}"}, "ssl": client.trust}
    return xr.open_zarr(store, storage_options=login, chunks=None)


@pytest.mark.parametrize("shape", [[300_001], [301, 600], [131, 50, 45]])
def test_a_store_and_a_window_hold_the_cells_that_were_loaded(admin, shape):
    path, cells = admin.simulation(f"rank-{len(shape)}", shape=shape), initial(shape)
    store = open_store(admin, path, 0)
    assert store.t.dims == ("z", "y", "x")[-len(shape) :]
    assert np.array_equal(store.t, cells["t"])
    assert np.array_equal(store.seen, cells["seen"])
    assert store.attrs["stratus_digest"] == admin.ok("GET", path)["digest"]
    corners = "low={}&high={}".format(*(",".join([n] * len(shape)) for n in ("7", "40")))
    window = cells[(slice(7, 40),) * len(shape)]
    assert admin.send("GET", f"{path}/iterations/0/cells").body == cells.tobytes()
    answer = admin.send("GET", f"{path}/iterations/0/cells?{corners}&field=seen")
    assert answer.body == window["seen"].tobytes()


def test_a_vector_and_the_field_after_it_can_each_be_read_alone(admin, cluster):
    model = stratus.Model(state={"u": ("f4", 3), "p": "f8"})

    @model.aggregate
    def aggregate(cell, total):
        cell.p += 1

    cells = {"u": np.arange(60.0).reshape(4, 5, 3), "p": np.arange(20.0).reshape(4, 5)}
    path = f"/v1/simulations/~{cluster.simulation('vector', model, cells).id}"
    for name, values in cells.items():
        assert np.array_equal(open_store(admin, path, 0)[name], values)


def test_a_store_shows_its_names_coordinates_and_attributes(admin, cluster):
    metadata = {
        "dimensions": ["north", "east"],
        "attributes": {"title": "Surface"},
        "fields": {"t": {"units": "K", "_FillValue": -999}},
        "coordinates": {
            "east": {"dimensions": ["east"], "values": [0.1, 0.2, 0.3]},
            "height": {"dimensions": ["north", "east"], "values": [*range(6)], "dtype": "i4"},
            "crs": {"dimensions": [], "values": [0], "attributes": {"grid_mapping_name": "a"}},
        },
    }
    store = open_store(admin, admin.simulation("named", shape=[2, 3], metadata=metadata), 0)
    assert (store.attrs["title"], store.t.units, store.t.crs.grid_mapping_name) == (
        "Surface",
        "K",
        "a",
    )
    assert store.east.values.tolist() == [0.1, 0.2, 0.3]
    assert store.t.height.values.tolist() == [[0, 1, 2], [3, 4, 5]]
    assert cluster.open("named").read().height.values.tolist() == [[0, 1, 2], [3, 4, 5]]


@pytest.mark.parametrize("key", ["t/c/0/0", "zarr.json"])
def test_a_store_serves_the_range_that_is_asked_for(admin, key):
    url = f"{admin.simulation('ranges')}/iterations/0/state.zarr/{key}"
    whole = admin.send("GET", url).body
    size = len(whole)
    for asked, first, end in [
        ("40-79", 40, 80),
        ("40-", 40, size),
        ("-4", size - 4, size),
        (f"8-{2 * size}", 8, size),
        (f"-{2 * size}", 0, size),
    ]:
        answer = admin.send("GET", url, Range=f"bytes={asked}")
        assert (answer.status, answer.body) == (206, whole[first:end])
        assert answer.headers["Content-Range"] == f"bytes {first}-{end - 1}/{size}"
    beyond = admin.send("GET", url, Range=f"bytes={size}-")
    assert (beyond.status, beyond.headers["Content-Range"]) == (416, f"bytes */{size}")
    for ignored in "bytes=0-3,8-11", "bytes=9-2", "cells=0-3", f"bytes=0-{2**70}":
        answer = admin.send("GET", url, Range=ignored)
        assert (answer.status, answer.body) == (200, whole)
    assert admin.send("HEAD", url).headers["Content-Length"] == str(size)
    assert admin.send("GET", f"{url}/none", Range="bytes=0-3").error == (404, "not_found")


def test_a_reader_that_masks_the_fill_value_keeps_the_zeros_of_integers(admin):
    store = open_store(admin, admin.simulation("zeros"), 0)
    for name in "seen", "iteration":
        assert np.ma.masked_equal(store[name], store[name].encoding["fill_value"]).min() == 0


def test_the_owners_own_use_of_the_name_iteration_is_kept(admin, cluster):
    coordinate = {"dimensions": ["x"], "values": [7, 8, 9]}
    path = admin.simulation("own", shape=[3], metadata={"coordinates": {"iteration": coordinate}})
    for state in open_store(admin, path, 0), cluster.open("own").read():
        assert state.iteration.values.tolist() == [7, 8, 9]


def test_a_valid_chunk_never_answers_404(admin):
    def chunk(k):
        return admin.send("GET", f"{path}/iterations/{k}/state.zarr/t/c/0/0")

    made = admin.ok("PUT", "/v1/simulations/chunks", definition(retention=1))
    path = f"/v1/simulations/~{made['id']}"
    assert chunk(0).error == (409, "conflict")
    assert admin.simulation("chunks", until=2, retention=1) == path
    assert chunk(1).status == 200
    assert chunk(3).error == (409, "conflict")
    assert admin.send("GET", f"{path}/iterations/3/state.zarr/zarr.json").status == 404
    admin.run(path, 102)
    while admin.ok("GET", path)["oldest"] <= 2:
        admin.run(path, admin.ok("GET", path)["committed"] + 50)
    assert chunk(2).error == (410, "expired")
    admin.ok("DELETE", path)
    admin.simulation("chunks")
    assert chunk(0).error == (410, "expired")
    assert admin.send("GET", "/v1/simulations/chunks/iterations/0/state.zarr/t/c/0/0").status == 400


@pytest.mark.parametrize(
    "query",
    [
        *("low=1", "high=41,50", "low=5,5&high=5,9", "low=-1,0", "field=u", "lo=0,0"),
        *("earlier=", "earlier=a", "earlier=0", "earlier=1", "earlier=0&if_stored=true"),
    ],
)
def test_a_window_that_makes_no_sense_is_refused(admin, query):
    path = admin.simulation("windows")
    assert admin.send("GET", f"{path}/iterations/0/cells?{query}").error == (400, "invalid")


def test_metrics_follow_the_work(admin):
    admin.simulation("measured", until=2)
    lines = admin.send("GET", "/metrics").body.decode().splitlines()
    metrics = dict(line.rsplit(" ", 1) for line in lines if not line.startswith("#"))
    route = 'route="/v1/simulations/{sim}/batches/{id}",status="200"'
    assert int(metrics[f"stratus_http_requests_total{{{route}}}"]) > 0
    assert metrics['stratus_simulation_committed{simulation="measured"}'] == "2"
    assert {"stratus_step_seconds_total", "stratus_wire_bytes_total"} < metrics.keys()
    assert lines[-1] == "# EOF"
