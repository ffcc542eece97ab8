"""Requests that would crash or exhaust an unguarded server. Each must have no effect."""

import numpy as np
import pyarrow as pa
import pytest

from http_api import bombs
from http_api.client import SHAPE, arrow, definition, initial, parquet, table

MAX_BATCH_BYTES = 256 << 20


@pytest.fixture(scope="module")
def sim(admin):
    path = admin.simulation("target", until=1)
    before = admin.ok("GET", f"{path}/history")
    yield path
    assert admin.ok("GET", f"{path}/history") == before
    admin.ok("POST", f"{path}/batches/sound", arrow(table()))
    admin.run(path, 2)


def test_bad_rows_are_reported_as_data(admin, sim):
    rows = pa.table({"y": [1.0, 99.0, 99.0], "x": [1, 2, 3], "t": [np.nan, 0, None]})
    assert admin.send("POST", f"{sim}/batches/bad", arrow(rows)).json["error"]["reasons"] == [
        {"reason": "off_grid", "column": "y", "rows": 2, "first_row": 1},
        {"reason": "null", "column": "t", "rows": 1, "first_row": 2},
        {"reason": "not_finite", "column": "t", "rows": 1, "first_row": 0},
    ]


def test_a_batch_in_another_format_is_the_same_batch(admin, sim):
    answer = admin.ok("PUT", f"{sim}/batches/first", iter([arrow(table(), "lz4")]))
    assert (answer["sequence"], answer["first_iteration"]) == (0, 1)


@pytest.mark.parametrize("encode", [parquet, lambda rows: arrow(rows, "zstd")])
def test_a_small_body_of_too_many_rows_is_refused(admin, sim, encode):
    bomb = bombs.too_many_rows(encode)
    assert len(bomb) < 1 << 20
    assert admin.send("POST", f"{sim}/batches/bomb", bomb).error == (413, "too_large")


def test_columns_that_really_hold_gigabytes_stop_only_their_decoder(admin, sim):
    bomb = bombs.gigabytes()
    assert len(bomb) < 1 << 20
    assert admin.send("POST", f"{sim}/batches/bomb", bomb).error == (400, "invalid")


def test_a_buffer_that_claims_a_terabyte_is_refused(admin, sim):
    lying = bombs.claiming_a_terabyte()
    assert admin.send("POST", f"{sim}/batches/bomb", lying).error == (400, "invalid")


def test_a_schema_nested_beyond_any_stack_stops_only_its_decoder(admin, sim):
    body = bombs.nested_beyond_any_stack()
    assert admin.send("POST", f"{sim}/batches/deep", body).error == (400, "invalid")


def test_a_refusal_reaches_a_client_that_is_still_sending(admin):
    answer = admin.send("POST", "/v1/simulations/absent/batches/a", bytes(64 << 20))
    assert answer.error == (404, "not_found")


def test_uploads_are_refused_before_they_are_read_when_too_large_or_too_many(admin, sim):
    lengths = [MAX_BATCH_BYTES + 1, MAX_BATCH_BYTES, MAX_BATCH_BYTES, 1]
    uploads = [admin.announce(f"{sim}/batches/big", length) for length in lengths]
    try:
        assert [head.split()[1] for _, head in uploads] == [b"413", b"100", b"100", b"429"]
        assert b"retry-after" in uploads[-1][1]
        assert admin.send("GET", f"{sim}/iterations/1/cells").status == 200
    finally:
        for upload, _ in uploads:
            upload.close()


@pytest.mark.parametrize(
    "change",
    [
        {"shape": []},
        {"shape": [0, 5]},
        {"shape": [1, 1, 1, 1]},
        {"shape": [1 << 30, 1 << 30]},
        {"periodic": [True]},
        {"retension": 5},
        {"readers": ["ada:laptop"]},
        {"metadata": {"dimensions": ["x", "x"]}},
        {"metadata": {"coordinates": {"x": {"dimensions": ["x"], "values": [1]}}}},
        {"metadata": {"coordinates": {"é" * 128: {"dimensions": [], "values": [1]}}}},
        {"metadata": {"coordinates": {"a\0": {"dimensions": [], "values": [1]}}}},
        {"model": {}},
    ],
)
def test_a_definition_that_makes_no_sense_is_refused(admin, change):
    answer = admin.send("PUT", "/v1/simulations/nonsense", definition() | change)
    assert answer.error == (400, "invalid")


@pytest.mark.parametrize("value", [5, "[1]"])
@pytest.mark.parametrize("others", [{}, {"z": 1}])
def test_attributes_with_a_key_that_the_json_library_reserves_are_kept(admin, others, value):
    odd = {"note": others | {"$serde_json::private::RawValue": value}}
    scalar = {"dimensions": [], "values": [0], "attributes": odd}
    metadata = {"attributes": odd, "fields": {"t": odd}, "coordinates": {"crs": scalar}}
    path = admin.simulation("odd", metadata=metadata)
    assert admin.ok("GET", path)["metadata"]["fields"] == {"t": odd}
    group = admin.ok("GET", f"{path}/iterations/0/state.zarr/zarr.json")
    assert group["attributes"]["note"] == odd["note"]
    admin.ok("DELETE", path)


def test_lists_in_requests_are_bounded(admin, sim):
    path = admin.simulation("repeats", readers=["b", "a"] * 1000)
    assert admin.ok("GET", path)["readers"] == ["b", "a"]
    for method, where, body in [
        ("PUT", "/v1/simulations/long", definition(readers=[f"u{n}" for n in range(257)])),
        ("PUT", "/v1/simulations/long", definition(readers=["a"] * 600_000)),
        ("POST", f"{sim}/fork", {"name": "long", "without": ["first"] * 10_001}),
    ]:
        assert admin.send(method, where, body).error == (413, "too_large")


def test_a_piece_of_the_wrong_size_or_with_nan_is_refused(admin):
    admin.ok("PUT", "/v1/simulations/pieces", definition())
    path = "/v1/simulations/pieces/pieces"
    last = admin.ok("GET", path)["pieces"][-1]
    whole, index = initial(SHAPE), last["index"]
    cells = whole[tuple(map(slice, last["low"], last["high"]))]
    assert admin.send("PUT", f"{path}/{index}", cells.tobytes()[:-1]).error == (400, "invalid")
    assert admin.send("PUT", f"{path}/{index + 1}", cells.tobytes()).status in (400, 404)
    whole["t"][39, 48] = np.nan
    refusal = admin.send("PUT", f"{path}/{index}", cells.tobytes())
    assert b"'t' is not finite at cell [39, 48]" in refusal.body
    admin.simulation("pieces")
