"""Models that were written without regard to the compiler compile, and agree with plain Python."""

import numpy as np
import pytest

import stratus
from model.natural_models import ALL
from model.test_language import random_case

NOT_YET = {"wildfire_random": "random numbers"}


@pytest.mark.parametrize("name", sorted(ALL.keys() - NOT_YET.keys()))
def test_it_agrees_with_plain_python(name):
    make, ndim = ALL[name]
    model, shape = make(), (3, 6, 7)[-ndim:]
    model.cross_check = False
    initial, batches = random_case(model, shape, [False] * ndim, rows=40, seed=0)
    # Masses, errors and reflectivities are positive, and kinds are small.
    for fields in (initial, *(batch for _, batch in batches)):
        for field in fields.keys() - set("zyx"):
            values = np.abs(fields[field])
            fields[field] = values % 3 if values.dtype.kind == "i" else values + 0.25
    compiled, plain = (
        stratus.reference(model, initial, batches[1:], until=1, compiled=choice)
        for choice in (True, False)
    )
    assert any((plain[field] != initial[field]).any() for field in model.state)
    for field, dtype in model.state.items():
        np.testing.assert_allclose(
            compiled[field], plain[field], rtol=1e-6 if dtype == "f4" else 1e-12
        )


@pytest.mark.parametrize("name", NOT_YET)
def test_it_is_refused_in_the_users_terms(name):
    make, ndim = ALL[name]
    with pytest.raises(stratus.ModelError, match=NOT_YET[name]):
        make().compile(ndim)
