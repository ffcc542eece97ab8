# 4508. Resuming with only one of start and step was refused

Status: current

Area: the client

**Who found it.** An outside test of the client.

**How it showed.** The manual says that an option which is left out keeps its value.

**Cause.** The time axis was made from the arguments alone.

**Fix.** It takes the stored value of the other.

**Test.** `test_a_start_or_a_step_that_is_left_out_keeps_its_value`.
