# 12114. A replay that differed cast no doubt

Status: current

Area: forks and failed models

**Who found it.** An outside reading of the code.

**How it showed.** Either the replay or the commit was wrong, but later reads and exports gave no warning.

**Cause.** A failed replay was only listed in the status.

**Fix.** The commit is in doubt, and the run goes on. A recheck decides. When a machine is named, failed replays are tried again, since it may have spoilt them.

**Test.** `broken.rs::a_replay_that_a_faulty_machine_has_spoilt_is_repeated_once_that_is_named`.
