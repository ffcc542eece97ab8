# 3015. A miscompiled model ran on in silence

Status: current

Area: the compiler

**Who found it.** The project's own review, and an outside test of the client.

**How it showed.** `cluster.open(name).run()` gave 0 where Python gives -3, with a module of 0.2.0. Modules of 1fa55793 can be wrong too (3002, 3003).

**Cause.** That handle has no Python to compare the module with.

**Fix.** It warns, and names the call that compares. No more is possible: a module does not show what its source meant, and refusing every old module would break P84 and P176 for the sound ones. A fork that this release makes of a simulation of 1fa55793, with no model, does not warn.

**Test.** `test_a_model_of_an_earlier_release_does_not_run_on_in_silence`.
