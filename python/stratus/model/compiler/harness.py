"""Makes Numba a front end only, and rebuilds a captured model's functions for it.

Numba would optimise for this machine's 64-bit pointers, and then load the code. Unoptimised LLVM
has no sizes or offsets in it yet, so it can still become WebAssembly.
"""

import builtins
import marshal
from types import CellType, FunctionType, ModuleType
from typing import Any

import numpy as np
from numba.core import base, callconv, codegen, registry

from stratus.model.capture import Function, Namespace
from stratus.model.compiler import library
from stratus.model.compiler.unit import USERS_MARK
from stratus.model.compiler.views import Mistake


def detach_from_this_machine() -> None:
    """Turns off everything that optimises or loads code, or embeds this process's objects."""
    registry.cpu_target.target_context.refresh()

    def nothing(*_: Any, **__: Any) -> int:
        return 0

    def finish(library: Any) -> None:
        library._finalized = True

    def link_but_give_no_address(library: Any, _name: str) -> int:
        library._ensure_finalized()
        return 0

    codegen.CPUCodeLibrary._optimize_functions = nothing
    codegen.CPUCodeLibrary._optimize_final_module = nothing
    codegen.CPUCodeLibrary._finalize_final_module = finish
    codegen.JITCodeLibrary.get_pointer_to_function = link_but_give_no_address
    codegen.JITCPUCodegen.set_env = nothing
    # An exception's pickle would put file names in the module. Its site says as much.
    callconv.CPUCallConv.set_static_user_exc = nothing
    callconv.CPUCallConv.set_dynamic_user_exc = nothing

    embed = base.BaseContext.make_constant_array

    def embed_however_large(context: Any, *arguments: Any) -> Any:
        return embed(context.subtarget(allow_dynamic_globals=False), *arguments)

    base.BaseContext.make_constant_array = embed_however_large


class _Missing(Mistake, AttributeError):
    """Numba also probes for attributes that need not exist."""


class _Constants(ModuleType):
    """Numba reads a module's attributes as constants, and tells modules apart by name."""

    def __getattr__(self, name: str) -> Any:
        label = self.__name__.partition("#")[0]
        if name == "__call__":
            raise _Missing(f"it cannot call `{label}`, only plain functions, `math` and NumPy.")
        raise _Missing(f"`{label}` has no `{name}`.")


class Thawer:
    """Turns captured values into those that Numba takes."""

    def __init__(self, replacements: dict[int, Any]) -> None:
        self.thawed = dict(replacements)
        #: The files that hold the user's own code.
        self.files: set[str] = set()

    def thaw(self, value: Any) -> Any:
        if id(value) in self.thawed:
            return self.thawed[id(value)]
        if isinstance(value, Function):
            return self._function(value)
        if isinstance(value, Namespace):
            module = self.thawed[id(value)] = _Constants(f"{value.name}#{len(self.thawed)}")
            vars(module).update({k: self.thaw(v) for k, v in value.attributes.items()})
            return module
        if isinstance(value, tuple):
            return getattr(value, "_make", tuple)([self.thaw(item) for item in value])
        if isinstance(value, np.ndarray):
            value.setflags(write=False)
        return value

    def _function(self, frozen: Function) -> Any:
        code = marshal.loads(frozen.code)
        self.files.add(code.co_filename)
        # Under any other module name, Numba would spell a recursive call unlike its callee.
        names: dict[str, Any] = {"__builtins__": builtins, "__name__": "<dynamic>"}
        names |= {USERS_MARK: True, **library.BUILTINS}
        cells = tuple(CellType() for _ in frozen.closure)
        function = FunctionType(code, names, None, self.thaw(frozen.defaults), cells)
        dispatcher = self.thawed[id(frozen)] = library.compiled(function)
        names.update({name: self.thaw(value) for name, value in frozen.globals.items()})
        for cell, value in zip(cells, frozen.closure, strict=True):
            cell.cell_contents = self.thaw(value)
        return dispatcher
