# 796. Labelled data landed in the wrong place

Status: current

Area: the client

## How it showed

`y` and `x` in degrees counted as cells, so 35 N landed at 55 S. A swath's `lat` and `lon` were ignored. Depths became
altitudes.

## The cause

Only units of length were refused, a dimension with no coordinate counted in cells whatever else the Dataset held, and
levels were compared only by value.

## The fix

All three are refused, with the column's name. So are positions in units of pressure or temperature, or with the
standard name of a place, and a `height` that is positive downwards.

## The test

`test_places_are_not_taken_for_numbers_of_cells` and `test_depths_are_not_taken_for_heights`.

## What it cost

Such data must be renamed or converted first.
