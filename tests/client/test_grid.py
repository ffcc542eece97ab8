import numpy as np
import pyproj
import pytest

import stratus


def test_a_grid_around_a_place_keeps_distances_from_it():
    grid = stratus.Grid.around(35.3, -97.3, shape=(10, 101, 201), spacing=500, bottom=100)
    longitude, latitude, _ = pyproj.Geod(ellps="WGS84").fwd(-97.3, 35.3, az=90, dist=20_000)
    cells = grid.cells(latitude, longitude, height=1350)
    assert cells == pytest.approx({"z": 2.5, "y": 50, "x": 140})


def test_cells_and_places_are_inverses():
    grid = stratus.Grid((7, 9), origin=(4e6, 5e5), spacing=(-300, 200), projection="EPSG:32614")
    cells = grid.cells(*grid.latitude_longitude())
    np.testing.assert_allclose([cells["y"], cells["x"]], np.indices(grid.shape), atol=1e-6)


def test_a_geographic_grid_takes_longitudes_of_either_convention():
    grid = stratus.Grid((181, 360), origin=(-90, 0), projection="EPSG:4326", periodic=(False, True))
    cells = grid.cells([10, 10], [-0.5, 359.5])
    assert cells["x"].tolist() == [359.5, 359.5]
    assert grid.contains(cells).all()


def test_only_a_periodic_axis_goes_beyond_its_last_centre():
    inside = stratus.Grid((4,)).contains({"x": [-0.1, 0, 3, 3.1, np.nan]})
    assert inside.tolist() == [False, True, True, False, False]
    inside = stratus.Grid((4,), periodic=True).contains({"x": [3.1, 4, 4.1]})
    assert inside.tolist() == [True, True, False]


def test_a_grid_survives_being_stored_with_a_simulation():
    grid = stratus.Grid.around(35.3, -97.3, shape=(1, 5, 7), spacing=(0.1, 0.3, 0.7))
    assert stratus.Grid.from_metadata(grid.shape, grid.periodic, grid.to_metadata()) == grid


@pytest.mark.parametrize(
    "arguments",
    [
        {"shape": (2, 2, 2, 2)},
        {"shape": (0, 2)},
        {"shape": (2.5, 2)},
        {"shape": (2, 2), "spacing": 0},
        {"shape": (2, 2), "periodic": "x"},
        {"shape": (2, 2), "origin": (1, 2, 3)},
        {"shape": (2, 2), "projection": "flat"},
    ],
)
def test_an_impossible_grid_is_refused(arguments):
    with pytest.raises(stratus.InvalidError):
        stratus.Grid(**arguments)
