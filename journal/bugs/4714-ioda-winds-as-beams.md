# 4714. IODA of winds with a station's place cannot be read once Stratus has written it

Status: current

Area: files and the filter

**Who found it.** An outside test of the clients.

**Harm:** other

**Promise:** P147

**How it showed:** A file of drifting sondes has `windEastward`, `windNorthward`, `stationLatitude` and `stationLongitude`. `read` takes it, and `write` saves that table. Reading the saved file raises "its beams do not point away from its stationLatitude and stationLongitude".

**Cause:** `read` gives winds `east` and `north`; ioda.py `write` stores those as a beam's; python/stratus/observations/beams.py:30 then judges the winds' rows as radar gates.

**Control:** the table has no station's place.

**Fix.** A wind's row says nothing of how beams are counted.

**Test.** `test_the_winds_of_a_sonde_that_has_drifted_are_no_beams`.
