# 4736. On a periodic axis, `files.write` gives the first and the last face different values, although they are one face

Status: current

Area: files and the filter

**Who found it.** An outside test of the clients.

**Harm:** wrong answer (narrow)

**Promise:** P146

**How it showed:** Idealised WRF files have `U[..., 0] == U[..., -1]`, and the simulation is periodic in x. The analysis adds 1 to the last column. The last face gets +1 and the first +0. Every other face between a changed and an unchanged cell gets +0.5, which these should.

**Cause:** python/stratus/member_files/updates.py:71 always pads the change with `edge`, and ignores the state's `stratus_periodic`.

**Control:** an inner column is changed.

**Fix.** The change wraps round the state's periodic axes.

**Test.** `test_the_first_and_last_face_of_a_periodic_axis_get_one_change`.
