# 6728. The service sets one good file after another aside, and goes on publishing a spoilt state

Status: current

Area: the cycling service

**Who found it.** An outside check of a fix.
Harm: lost data, wrong answer. Promise: P168, P22; the changelog's "It sets no good file aside for a spoilt state". Regression since 1fa55793: unknown (the fix of 5761 brought it).
**How it showed.** A file with -9999 spoils a dry cell, and one file counts elsewhere, where it has no effect. Five good files that read the cell follow. All five are set aside for good, and the service never exits. 7f6ada3f sets one aside, exits at the second, and names the spoiling file. Control: no file counts elsewhere. 5761 admits this under "Cost", but the known issues do not, and it is worse than the exit that it replaced. It showed in one run of one, and the control has not been run.
**Cause.** `Inquiry._check_warm_states` (python/stratus/service/failures.py) takes any later file that counted for proof of a sound state, even one that read none of the suspect's cells.

**Fix.** A file is set aside only if it fails on the one state that is taken to be sound. See [7600](../7600-one-sound-state.md).

**Test.** `test_a_state_that_is_spoilt_after_a_cold_start_costs_no_file`.
