"""Python to WebAssembly, by way of Numba and LLVM.

This package runs only as `python -m stratus.model.compiler`: importing its modules, other than
`abi`, changes Numba for the whole process.

    harness    makes Numba give unoptimised LLVM and nothing else
    views      types `obs`, `state`, `emit`, `cell` and `total`
    lowering   turns their uses, and every `raise`, into code, with help from `scope` and `loops`
    entries    wraps the two functions in the loops that a node calls (`abi`)
    backend    optimises for WebAssembly, and writes the module
"""
