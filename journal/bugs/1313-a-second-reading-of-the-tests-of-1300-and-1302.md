# 1313. A second reading of the tests that 1300 and 1302 changed

Status: current

Area: the compiler

| change | verdict |
|---|---|
| "round to digits" among the random statements | As strict. The call that it no longer writes is one that the compiler refuses by design. Seed 155727700 agrees |
| `divisions.rs` compares the strongest finding, not counts | Right, since the ledger uses only that. With probes limited to a region's own rows, the test outside the sample fails |
| `divisions.rs` wants an excuse of any specimen, not of each | **Weaker, and restored.** The three storms only ever had `Source`, which hides every other finding. They now also run with blank rows, and each specimen must have an excuse |
| two planted patches | The same faults in the new lines. They apply; they were read, and not run |
| three scripts of known issues gave way to tests | As strict: "a large code", "a misfit" and "a source that is off" stage them, in the reference and on nodes |
| `in_doubt: &[]` in the other tests of the kernel | They do not look at findings |
