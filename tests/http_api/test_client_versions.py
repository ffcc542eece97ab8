"""An old client is told to upgrade, whatever a proxy does to its headers."""

import pytest

from http_api.client import arrow, table

#: What the client of 0.2.0 calls a table with no id, and a part of a file.
MADE_IDS = ["0123456789abcdef" * 2, "scan.parquet%230"]


def assert_told_to_upgrade(answer):
    assert answer.error == (426, "old_client")
    assert b"upgrade the client" in answer.body


@pytest.mark.parametrize("id", MADE_IDS)
@pytest.mark.parametrize(
    "added",
    [
        {},
        {"Content-Type": "application/octet-stream"},
        {"User-Agent": "proxy", "Accept-Encoding": "gzip"},
    ],
)
def test_the_client_of_0_2_0_cannot_count_rows_again(admin, id, added):
    path = admin.simulation("old")
    assert_told_to_upgrade(admin.send("POST", f"{path}/batches/{id}", arrow(table()), **added))
    assert admin.ok("GET", f"{path}/history")["batches"] == []


@pytest.mark.parametrize(
    "stated",
    [
        {"User-Agent": "stratus-python"},
        {"Stratus-Client": "2"},
        {"User-Agent": "stratus-python/0.2.0", "Stratus-Client": "4"},
    ],
)
def test_a_client_that_states_an_old_version_is_refused_from_its_first_request(admin, stated):
    assert_told_to_upgrade(admin.send("GET", "/v1/nodes", **stated))


def test_an_old_version_cannot_count_a_table_again_under_its_own_default_id(admin):
    path, body = f"{admin.simulation('old')}/batches/rows-{MADE_IDS[0]}-at3", arrow(table())
    assert_told_to_upgrade(admin.send("POST", path, body, **{"Stratus-Client": "3"}))
    assert_told_to_upgrade(admin.send("POST", path, body, **{"Stratus-Client": "4"}))
    assert admin.send("POST", path, body, **{"Stratus-Client": "5"}).status == 200


def test_a_version_is_a_number(admin):
    assert admin.send("GET", "/v1/nodes", **{"Stratus-Client": "new"}).error == (400, "invalid")


def test_other_programs_may_use_any_id(admin):
    path, body = admin.simulation("other"), arrow(table())
    admin.ok("POST", f"{path}/batches/radar-0001", body)
    admin.ok("POST", f"/v1/simulations/other/batches/{MADE_IDS[0]}", body)
    admin.send("POST", f"{path}/batches/{MADE_IDS[1]}", body, **{"Stratus-Client": "3"})
    assert len(admin.ok("GET", f"{path}/history")["batches"]) == 3


def test_a_condition_that_nodes_no_longer_check_is_not_ignored(admin):
    answer = admin.send("POST", f"{admin.simulation('old')}/batches/a?unless_id=b", arrow(table()))
    assert answer.error == (400, "invalid")
