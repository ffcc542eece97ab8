# 3013. A script that ran again changed the result, or stopped

Status: current

Area: the client

**Who found it.** An outside test of the client.

**How it showed.** An `assign` with no id counted again. An `export` that was made already raised `ExpiredError`. A large `initial` function with a new bubble resumed the old simulation.

**Cause.** The default id was random. The export took its lease before it looked at the folder. Only a sample of a function of over 64 MiB was compared.

**Fix.** An assignment's default id is its values' hash and a count within the handle. If another handle has used it, the call is a conflict: a repeat and a program that resets a field each hour look the same, so taking either silently would be wrong for the other. An export of an expired commit is compared with the history's digest. Every cell of a function is compared.

**Test.** `tests/cluster/test_scripts_again.py`.

**Cost.** Resuming with a large function computes all of it once.
