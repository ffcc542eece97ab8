"""Python to WebAssembly, by way of Numba and LLVM.

This package runs only as `python -m stratus.model.compiler`: importing its modules, other than
`abi`, changes Numba for the whole process.

    harness    makes Numba give unoptimised LLVM and nothing else
    frontend   leaves out Numba's unsound passes, and adds `unbound` and `subset`
    subset     accepts only the types, operators and calls (`allowed`) that act as Python's do
    views      types `obs`, `state`, `emit`, `cell` and `total`
    lowering   turns their uses, and every `raise`, into code, with help from `scope` and `loops`
    guards     adds run-time tests where a value, not a type, would make Python differ
    entries    wraps the two functions in the loops that a node calls (`abi`)
    backend    optimises for WebAssembly, and writes the module
"""
