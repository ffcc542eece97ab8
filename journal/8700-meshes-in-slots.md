# A mesh's columns get slots in a regular grid

Nodes know only regular grids. Each column of a mesh gets a slot in one, near its neighbours, and the client turns a model for the mesh into one for the slots.
