"""Units are read as CF spells them, and as radar files, pint and astropy do."""

import pytest

from stratus.units import conversion


@pytest.mark.parametrize(
    ("wanted", "spellings"),
    [
        ("degC", ["Celsius", "degrees_C", "deg_C", "degrees_Celsius", "°C", "deg C", "degrees C"]),
        ("m s-1", ["m/s", "m.s-1", "m s**-1", "meters_per_second", "meter / second"]),
        ("kg m-3", ["kilogram / meter ** 3"]),
        ("degrees", ["deg", "degrees_north", "degreeE", "degN"]),
        ("hPa", ["mb", "millibars"]),
        ("dBZ", ["dBz"]),
        ("1", ["kg/kg", "dimensionless"]),
    ],
)
def test_spellings_of_one_unit_need_no_conversion(wanted, spellings):
    assert [conversion(units, wanted) for units in spellings] == [1] * len(spellings)


def test_other_units_of_one_kind_have_their_factor():
    assert conversion("km", "m") == 1000
    assert conversion("mph", "m/s") == pytest.approx(0.44704)
    assert conversion("degrees_west", "degrees") == pytest.approx(-1)


@pytest.mark.parametrize(
    ("units", "wanted"),
    [
        ("degC", "K"),
        ("m-1", "m"),
        ("1", "degrees"),
        ("dBZ", "mm6 m-3"),
        ("unknown", "m"),
        ("(", "m"),
    ],
)
def test_no_factor_converts_units_of_another_kind(units, wanted, capfd):
    assert conversion(units, wanted) is None
    assert not capfd.readouterr().err
