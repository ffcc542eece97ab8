"""The random numbers of `cell` and `obs`, and hashes that are written by hand."""

import numpy as np
import pytest

import stratus
from stratus.model.random_numbers import MASK, threefry

noise = stratus.Model(
    {"a": "f8", "b": "f8", "normal_": "f8", "got": "f8"}, {}, {"got": stratus.Sum(2**-53)}, reach=1
)


@noise.trigger
def scatter(obs, state, emit):
    for j, i in stratus.nearby(obs):
        emit(j, i, got=obs.random())


@noise.aggregate
def draw(cell, total):
    cell.a, cell.b, cell.normal_, cell.got = cell.random(), cell.random(), cell.normal(), total.got


def run(shape, batches=(), **options):
    return stratus.reference(noise, dict.fromkeys(noise.state, 0), batches, shape=shape, **options)


def test_the_generator_gives_the_known_answers_of_random123():
    assert threefry((0, 0), (0, 0)) == (0xC2B6E3A8C2C69865, 0x6F81ED42F350084D)
    assert threefry((MASK, MASK), (MASK, MASK)) == (0xE02CB7C4D95D277A, 0xD06633D0893B8B68)


def test_compiled_code_draws_what_plain_python_draws():
    batches = [(2, {"y": [1.0, 1.0, 3.0], "x": [2.0, 2.0, 0.0]})]
    compiled, plain = (
        run((4, 5), batches, until=2, seed=MASK, compiled=it) for it in (True, False)
    )
    assert compiled[["a", "b", "got"]].equals(plain[["a", "b", "got"]])
    np.testing.assert_allclose(compiled.normal_, plain.normal_, rtol=1e-13)


def test_draws_differ_between_places_iterations_calls_and_seeds():
    first, later, other = (run((700, 700), **it) for it in ({}, {"until": 2}, {"seed": 1}))
    draws = [first.a, first.b, later.a, other.a, first.a.roll(x=1), first.a.roll(y=1)]
    correlations = np.corrcoef([it.values.ravel() for it in draws]) - np.eye(len(draws))
    assert np.abs(correlations).max() < 0.006
    assert 0 <= first.a.min() < first.a.max() < 1
    moments = [first.a.mean(), first.a.var(), *((first.normal_**n).mean() for n in (1, 2, 4))]
    np.testing.assert_allclose(moments, [1 / 2, 1 / 12, 0, 1, 3], rtol=0.03, atol=0.01)


def test_equal_observations_in_one_batch_draw_different_numbers():
    one, two = (run((1, 1), [(1, {"y": [0] * n, "x": [0] * n})]).got for n in (1, 2))
    assert two != 2 * one


def test_a_bad_seed_is_refused():
    with pytest.raises(stratus.InvalidError, match="A seed is a whole number"):
        run((1, 1), seed=-1)


def splitmix(n):
    z = (n + 0x9E3779B97F4A7C15) & 0xFFFFFFFFFFFFFFFF
    z = ((z ^ (z >> 30)) * 0xBF58476D1CE4E5B9) & 0xFFFFFFFFFFFFFFFF
    z = ((z ^ (z >> 27)) * 0x94D049BB133111EB) % 2**64
    return z ^ (z >> 31)


def fnv(n):
    h = 0xCBF29CE484222325
    for byte in range(n % 5):
        h = ((h ^ (n + byte) & 255) * 0x100000001B3) & MASK
    return h


def rotated(n):
    z = splitmix(n)
    return (z << 17 | z >> 47) & MASK if n % 2 else n % 3


def _mixed(z):
    z = z * np.uint64(0xBF58476D1CE4E5B9)
    return (z ^ (z >> np.uint64(27))) * np.uint64(0x94D049BB133111EB)


USES = [
    lambda z: (z >> 11) / 2**53,
    lambda z: z / 2**64,
    lambda z: z * 2.0**-64,
    lambda z: float(z),
    lambda z: z % 1000 - 500,
    lambda z: z // 3 % 7,
    lambda z: (z & 255) - 128,
    lambda z: (z < 2**63) + 2 * (z > -1) + 4 * (z >= 5) + 8 * (z < 2**64) + 16 * (z < 0.3 * 2**64),
    lambda z: int(z) >> 40,
    lambda z: min(z, 2**62) / 4,
]


@pytest.mark.filterwarnings("ignore:overflow encountered")
@pytest.mark.parametrize("function", [splitmix, fnv, rotated, lambda n: _mixed(np.uint64(n + 50))])
def test_a_64_bit_hash_gives_pythons_answer(function):
    model = stratus.Model({"uses": ("f8", len(USES))})

    @model.aggregate
    def aggregate(cell, total):
        z = int(function(cell.x - 20))
        for number, use in enumerate(USES):
            cell.uses[number] = use(z)

    state = stratus.reference(model, {"uses": np.zeros((60, len(USES)))})
    expected = [[use(int(function(x - 20))) for use in USES] for x in range(60)]
    np.testing.assert_array_equal(state.uses, expected)
