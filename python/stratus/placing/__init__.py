"""Places a labelled array on a simulation's cells, or refuses it.

`domain.placed` does that for initial states, assignments, member files, a fork's defaults and a
product's operands. A label that says where the values lie is obeyed, or causes a refusal that names
it. An array with no labels goes by position. Grids and meshes differ only horizontally.

| module | compares |
|---|---|
| `vertical` | levels, and knows which way is up |
| `horizontal` | a grid's y, x and projection. `mesh.cells` does the same for a mesh |
| `quantities` | units, and the time of an ensemble's members |
"""
