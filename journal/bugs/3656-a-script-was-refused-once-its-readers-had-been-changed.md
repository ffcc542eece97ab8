# 3656. A script was refused once its readers had been changed

Status: current

Area: tools for operators

- **Found by.** An outside test of the operator's tools.
- **How it showed.** After `stratus readers`, a script with `readers=` was told to delete its simulation.
- **Cause.** Resuming compared the stated readers with the present ones.
- **Fix.** As for the retention, a hash of the first readers is kept, and stating them again leaves the present ones alone. Other readers get an error that names `set_readers`.
- **Test.** `test_a_script_runs_again_and_leaves_changed_readers_alone`.
- **Cost.** One more attribute, `stratus_first_readers`.
