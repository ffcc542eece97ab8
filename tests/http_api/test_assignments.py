"""Requests for an assignment that make no sense are refused, and assign nothing."""

import numpy as np
import pytest

from http_api.client import SHAPE

ONES = np.ones(SHAPE, "<f4")


@pytest.mark.parametrize(
    ("method", "route", "body", "words"),
    [
        ("GET", "/pieces?fields=u", None, "'u' is not a field"),
        ("GET", "/pieces?fields=t,t", None, "'t' is not a field"),
        ("GET", "/pieces?fields=t&source=x", None, "'source' is"),
        ("PUT", "/pieces/0?fields=t", ONES[1:].tobytes(), "needs 8000 bytes"),
        ("PUT", "/pieces/0?fields=t", (ONES * np.inf).tobytes(), "'t' is not finite at cell"),
        ("PUT", "/pieces/1?fields=t", ONES.tobytes(), "has 1 pieces"),
        ("POST", "?fields=t", {"digests": []}, "'digests' must list"),
        ("POST", "?fields=t", {"digests": ["0"] * 2, "first_piece": 2**64 - 1}, "has 1 pieces"),
    ],
    ids=lambda value: value if isinstance(value, str) else "",
)
def test_a_refusal_names_what_is_wrong(admin, method, route, body, words):
    path = admin.simulation("refused")
    answer = admin.send(method, f"{path}/assignments/a{route}", body)
    assert answer.error == (400, "invalid")
    assert words in answer.json["error"]["message"]
    assert admin.ok("GET", f"{path}/history")["batches"] == []


def test_clients_that_share_the_pieces_must_name_one_source(admin):
    assignment = f"{admin.simulation('shared', shape=[600, 600])}/assignments/a"
    first, *rest = admin.send_pieces(assignment, "fields=t&source=1")

    def confirm(source, **body):
        return admin.send("POST", f"{assignment}?fields=t{source}", body)

    assert confirm("", digests=[first]).error == (400, "invalid")
    assert confirm("&source=1", digests=[first]).json == {}
    assert confirm("&source=2", digests=rest, first_piece=1).error == (404, "not_found")
    with pytest.raises(AssertionError, match="conflict"):
        admin.send_pieces(assignment, "fields=t&source=2")
    assert confirm("&source=1", digests=rest, first_piece=1).json["is_assignment"]
