"""Progress bars, and the plots."""

import matplotlib
import numpy as np
import pytest

import stratus
from cluster.cases import Case, nudging
from stratus.synthetic import SyntheticStorm

matplotlib.use("agg")

STORM = SyntheticStorm(shape=(6, 60, 90), observations=5000, seed=1)


@pytest.fixture(scope="module")
def analysed(cluster):
    grid = stratus.Grid.around(35.3, -97.3, shape=STORM.shape, spacing=500, bottom=250)
    simulation = cluster.simulation("plotted", stratus.models.storm, STORM.initial, grid=grid)
    simulation.observe(STORM.batch(0, 0))
    simulation.run(10)
    return simulation


@pytest.mark.parametrize("terminal", [True, False])
def test_a_long_run_shows_a_bar_in_a_terminal_and_not_in_a_log(
    cluster, name, capsys, monkeypatch, terminal
):
    simulation = cluster.simulation(name, nudging(), Case().initial)
    monkeypatch.setattr("sys.stderr.isatty", lambda: terminal)
    monkeypatch.setattr("stratus.progress.DELAY_S", 0)
    simulation.run(7)
    assert ("7/7" in capsys.readouterr().err) == terminal


def test_a_slice_shows_that_plane_in_kilometres_with_its_wind(analysed):
    state = analysed.read()
    ax = stratus.plot.slice(state, y=20)
    mesh, arrows = ax.collections
    np.testing.assert_array_equal(mesh.get_array(), state.dbz[:, 20])
    assert np.isin(arrows.U, state.u[:, 20]).all()
    assert np.isin(arrows.V, state.w[:, 20]).all()
    assert (ax.get_xlabel(), ax.get_ylabel()) == ("x (km)", "z (km)")
    assert len(stratus.plot.slice(state, "u", y=20, x=5).lines) == 1


def test_convergence_shows_the_rms_of_the_misses_falling(analysed):
    rms, bias = (line.get_ydata() for line in stratus.plot.convergence(analysed).lines)
    assert len(rms) == 10
    assert (np.diff(rms) < 0).all()
    assert (abs(bias) < rms).all()


def test_the_blocks_cover_the_grid(analysed):
    ax = stratus.plot.blocks(analysed)
    assert (ax.get_xlim(), ax.get_ylim()) == ((-0.5, 89.5), (-0.5, 59.5))


def test_an_increment_can_be_drawn_as_it_is(analysed):
    increment = analysed.read().u - analysed.read(0).u
    (mesh,) = stratus.plot.slice(increment, z=2).collections
    np.testing.assert_array_equal(mesh.get_array(), increment[2])


def test_a_slice_of_what_is_not_there_says_what_is(analysed):
    with pytest.raises(stratus.InvalidError, match=r"sim\.read"):
        stratus.plot.slice(analysed)
    with pytest.raises(stratus.InvalidError, match="no axis z"):
        stratus.plot.slice(analysed.read().isel(z=0), z=0)
