# 4724. An export whose cells hold 9.96921e36 is refused, or silently changed, when it starts a simulation

Status: current

Area: the client

**Who found it.** An outside test of the clients.

**Harm:** wrong answer, or an export that cannot be restored (narrow)

**Promise:** P70 (an export is the commit, and can start a simulation)

**How it showed:** Plain arrays with NetCDF's default fill value, as `np.array(variable[:])` or `.filled()` give for land, are accepted as a state, and exported. Given by its path, that export is refused for an `f4` field ("values that are missing"). For an `f4?` field the cells become NaN, and the digest differs, with no error. `initial=sim.read()` is refused too.

**Cause:** python/stratus/decoding.py, `_missing` (`may_default`), applies `_DEFAULT_FILLS` to every labelled float. client/fields.py `opened` ("taken bit for bit") strips an export's coding, but not this default.

**Control:** land is 1e36.

**Fix.** See 4504.

**Test.** `test_a_commit_may_hold_the_default_fill_value_of_netcdf`.
