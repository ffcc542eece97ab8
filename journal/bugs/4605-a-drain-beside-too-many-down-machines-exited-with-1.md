# 4605. A drain beside too many down machines exited with 1

Status: current

Area: voters and members

**Who found it.** A reading of a handover under Slurm after machines were lost.

**How it showed.** The manual says 3. With 1, systemd starts the node again, and a Slurm job can report a handover that did not happen.

**Cause.** `exit_code` did not list `Quit::TooManyDown`.

**Fix.** It lists it.

**Test.** `a_drain_beside_too_many_down_machines_is_no_crash`.
