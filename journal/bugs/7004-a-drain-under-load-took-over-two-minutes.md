# 7004. A drain under load took over two minutes

Status: open

**Who found it.** A full run of the tests at 84dc096d, in the audit's `join_during_crash`. Harm: crash or hang. Promise: P51.

**How it showed.** One of four drains had not ended after 120 s. The node gave up its vote in 2 s, and the plans moved at once. Nothing was lost. Eight nodes and their clients had three cores, beside a sweep of the simulator at idle priority.
The same test passed on ab4043f0 on busier cores. The outside check saw drains of about 65 s and 100 s.

**Cause.** Unknown. Drains may have been as slow in 7741e765, where this test once took 265 s. One suspect is `hand_over_unlisted`, which lists a draining node again for each scarce record that it has.
