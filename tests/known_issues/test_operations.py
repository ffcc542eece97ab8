"""Open bugs in access."""

import contextlib

import stratus
from cluster.test_revocation import ada  # noqa: F401
from known_issues.marks import defect, open_bug


@open_bug("security", "P73")
def test_a_node_that_is_cut_off_shows_a_revoked_token_no_nodes(ada):  # noqa: F811
    """A node that is cut off goes on showing the nodes and their health to a revoked token."""
    with defect(), contextlib.suppress(stratus.AccessError, stratus.UnavailableError):
        assert not ada.status()["nodes"]
