# 4501. A spread called its window beyond the row's reach

Status: current

Area: the compiler

**Who found it.** An outside test of models.

**How it showed.** A window that was defined only within its kind's reach failed the simulation, and a good batch was blamed. Python ran.

**Cause.** The module wrote a weight for every offset within the model's reach, also beyond a batch's reach and off the grid.

**Fix.** A window that can fail or loop gets the nearest cell that the row reaches, as in a loop over `nearby`. That changes modules, and a simulation resumes only with its own. So the kernel interface is now 4, and a stored model is still compiled for its own.

The number also says which compiler made a module. That closes the gap of 3015: a new fork of a simulation of 1fa55793 now warns too.

**Test.** `test_a_window_is_called_only_for_the_cells_that_its_row_reaches`; `test_a_model_of_an_earlier_release_does_not_run_on_in_silence`.

**Cost.** Four comparisons for each weight of a window that can fail.
