"""The licence check accepts a choice of licences, and refuses copyleft and unknown ones."""

import pytest

from release.licences import PERMISSIVE, is_allowed


@pytest.mark.parametrize(
    ("expression", "expected"),
    [
        ("MIT/Apache-2.0", True),
        ("MIT OR GPL-3.0-only", True),
        ("ISC AND (GPL-2.0-only OR Apache-2.0 WITH LLVM-exception)", True),
        ("MIT AND GPL-3.0-only", False),
        ("Proprietary (see the file", False),
        ("none declared", False),
    ],
)
def test_an_expression_passes_only_if_permissive_licences_satisfy_it(expression, expected):
    assert is_allowed(expression, PERMISSIVE) == expected
