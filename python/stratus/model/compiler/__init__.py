"""Compiles a model's Python to WebAssembly.

The front end is an abstract interpreter. It runs the functions' bytecode on symbolic values,
inlines every call, computes whatever is constant, and generates instructions for the rest.

    translate                  the entry point; `entries` has the loops that a node calls (`abi`)
    model_flow                 the state of one compilation, which the others are given
    bytecode, interpreter      decode one function, and run it; `frames` is the chain of calls
    flow, merging, values      variables, branches and loops; the types of values where paths meet
    aliases                    which numbers may be arrays of no dimensions, and their other names
    calls, recursion, objects  calls and attributes; `registry` maps Python's functions to ours
    operators, iteration       dispatch by type to `arithmetic`, `unsigned`, `lists` and `arrays`
    functions, library         Python's, `math`'s and NumPy's functions
    views, scope               `obs`, `state`, `emit`, `cell` and `total`
    overlay                    the same with other attributes, as they have on a mesh
    parameters                 the table from which floats in `state.parameters` are read
    random_numbers             `random()` and `normal()` of `cell` and `obs`
    nearby_loops, spreads      faster forms of loops that emit, as `loop_analysis` allows
    ir, assembly, backend      the instructions, their text for LLVM, and LLVM itself
"""
