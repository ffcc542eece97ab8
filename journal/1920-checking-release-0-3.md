# 1920. Checking release 0.3

Status: current

The package gained an extension, and the ledger about 40 fields, after the wheel and the golden folder were last built. We ran every release check again.

## The golden folder

It would have held one assignment and one booked batch, and nothing else that format 9 added. `tests/formats/since_format_9.py` adds vectors with labels, missing values,
exact sums, stages, seeds, probes, a time axis, `keep_every`, a met stop rule, a batch that was set aside, half an assignment, racks and an archive. They are written before the
voters' snapshot, and run long enough to reach the tables.

- The archive is unset before the cluster stops. Its location is an absolute path, so a copy of the folder could never reach it, and nothing would expire. A new cluster restores it instead.
- Our first half assignment stored nothing. On a grid of up to 2 x 256 x 256 cells the second half has the only piece, so the test passed with no draft. It now has a larger grid.
- The folder has no dispute between twins, no rescue and no `--data-dir`.

## What the checks found

| check | finding |
|---|---|
| the wheel | Only the node's symbols were checked. A `make setup` beside `make wheel` put the local build of the extension into a wheel marked for glibc 2.28. The test now reads both files, and caught that |
| `make launchers` | Ray's source shows that its head asks three clouds' metadata services where it runs, before it looks at whether usage statistics are off. Both passes now run in a private network |
| a test of a second Slurm job | It failed on busy cores, because it gave Slurm's queue and two starts of Python only the 15 s of `connect`. Measured again, the first node appeared after 15.1 s. The test now waits for that process first |
| `make fuzz` | Its test of extreme definitions required the same description after a restart of every node, though `instance` is documented to change then. It now requires that change, and the same bytes elsewhere |
| the same test, seed 3040965383 | The third of three largest simulations passed the users' shared quota with its batch, where the test expected that only of its tag. A fresh cluster refuses it too, so the 180 deleted simulations had leaked nothing. A batch now has the tag's conditions |
| an error code for a restarted founder | `connect` reworded the node's refusal, and dropped its code |
| the 103 reproductions of 0.2.0's bugs | 95 pass. The other eight are those of [1498](bugs/1498-old-reproductions-under-the-new-rules.md) |

## The compiler's cycle

34 files formed one cycle, all through imports for annotations: nearly every file named `ModelFlow`, which stood beside the entry point. Its state is now in `model_flow.py`, and
`translate.py` supplies the four methods that call upwards. What `Flow` reads of a call is in `frames.py`. `test_module_order.py` now refuses any cycle in the Python package.
The simulator's files still form cycles, because they all extend one `World`.

## The last run

On 1e4dfa78, with a load of about 250 on 32 cores, these passed: `make test-wheel docs licences browser alerts fuzz`, `make demo` in a fresh clone, and the README's script after
`pip install` from a git URL. `make launchers` passed its first pass and Ray's part of the second, and we then stopped it. It passed whole on 7ea49d69 (the node was rebuilt from 5d581335 during its second pass).

Its first Ray test took 14 minutes under that load. Ray gives its workers a niceness of 15, and the nodes inherit it, so they yield to any other work on their machine. That is still so.
