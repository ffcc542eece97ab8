# 4735. `files.write(state, to=...)` fails if the first guess is read-only

Status: current

Area: files and the filter

**Who found it.** An outside test of the clients.

**Harm:** other

**Promise:** P146 (`write(state, to=paths)` writes copies)

**How it showed:** The member files have mode 0444, as an archived first guess does, and the analysis is to go to new paths. For any user but root, the call raises "Permission denied" for a hidden draft in a folder that the user can write. (Run as root, the script gives up its own privileges for the call.)

**Cause:** python/stratus/member_files/writing.py:49: `shutil.copy` gives the draft the source's mode, and the draft is then opened with `r+`.

**Control:** the files have mode 0644.

**Fix.** A draft is writable by its owner. A target that is read-only is refused by its own name.

**Test.** `test_the_copies_of_a_read_only_first_guess_can_be_written`.
