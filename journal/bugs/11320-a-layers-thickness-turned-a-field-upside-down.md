# 11320. A layer's thickness in pascals turned a field upside down

Status: current

Area: the client

**How it showed.** An outside test of the fixes found it. The bug was never released. Beside a coordinate such as `dp` or `ap`, which grows upwards, a field was stored upside down with no error, or a sound file was refused. A map beside a scalar `P0` was refused too.

**Cause.** Any coordinate with the units of a pressure counted as the pressure of the levels.

**Fix.** A label beside z counts only if its names say so too (`names_levels`), or if it has exactly the domain's pressures.

**Test.** `test_a_thickness_or_a_reference_in_pascals_is_not_the_pressure_of_levels`.
