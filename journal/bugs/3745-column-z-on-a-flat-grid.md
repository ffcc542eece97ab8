# 3745. On a grid of y and x, a column `z` has every row refused or dropped

Status: current

Area: the client

- **Who found it:** An outside test of the clients.
- **Class:** wrong answer with `invalid="drop"`, and otherwise a wrong refusal; plain use
- **Promise:** P69 and P89
- **What a user sees:** Stations have a latitude, a longitude and an elevation `z`. The grid has no z, and the model names none. The batch is refused: "'z' is off the grid ... y from 0 to 3, x from 0 to 3". With the `invalid="drop"` that the message advises, every row is dropped. The guide says that columns which the model does not name are ignored.
- **Cause:** `client/columns.py:52` sends, and `crates/http/src/batch/packer.rs:85` reads, the implied positions of axes that the grid lacks.
- **Showed:** 2 of 2 runs at 1fa55793, on three real nodes. The control passes: it names it `elevation`.
- **Fix:** Beside a longitude on a flat grid, `z` is ignored. Beside `x` it is still a position.
- **Test:** `tests/client/test_grid_labels.py`.
