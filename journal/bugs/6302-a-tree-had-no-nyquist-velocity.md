# 6302. A tree of UF or NEXRAD had no Nyquist velocity

Status: current

Area: files and the filter

**Who found it.** An outside test of the file readers.

**How it showed.** `nyquist` was NaN where the file's path gave 26 m/s. Folds were then guessed from the greatest velocity.

**Cause.** xradar leaves it out, and only gaps and directions were taken from the file.

**Fix.** A sweep that states none takes its file's.

**Test.** `test_a_tree_has_its_files_nyquist_velocity_unless_it_states_one`.

**Cost.** Such a tree may give other rows than before.
