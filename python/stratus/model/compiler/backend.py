"""LLVM's assembly to one WebAssembly module. A node loads the object file without linking it.

This runs in the user's process, which may be using LLVM too, so it sets none of LLVM's options.
"""

import functools
import os
import re
import threading
from collections.abc import Iterator
from pathlib import Path

from llvmlite import binding as llvm

from stratus.model.compiler.abi import ABSOLUTE_VERSION, MAX_MODULE_BYTES, VERSION_SECTION
from stratus.model.compiler.errors import TOO_LARGE, UserCodeError

HERE = Path(__file__).parent
TRIPLE = "wasm32-unknown-unknown"
FEATURES = "+simd128,+nontrapping-fptoint,+bulk-memory,+sign-ext,+mutable-globals"

_LOCK = threading.Lock()
os.register_at_fork(
    before=_LOCK.acquire, after_in_parent=_LOCK.release, after_in_child=_LOCK.release
)


def to_webassembly(text: str, interface: int) -> bytes:
    """Adds the runtime to the text of a module, optimises it, and compiles it."""
    with _LOCK:
        machine, context = _target_machine(), llvm.create_context()
        module = _parse((HERE / "runtime.ll").read_text() + text, machine, context)
        # Only loops over the arena's arrays gain from vectors. An old interface keeps its code.
        has_arrays = "@allocate(" in text and interface != ABSOLUTE_VERSION
        code = _emit(_optimise(module, machine, context, has_arrays), machine, context)
    code = _without_custom_sections(code) + _version_section(interface)
    if len(code) > MAX_MODULE_BYTES:
        raise UserCodeError(TOO_LARGE)
    return code


@functools.cache
def _target_machine() -> llvm.TargetMachine:
    llvm.initialize_all_targets()
    llvm.initialize_all_asmprinters()
    target = llvm.Target.from_triple(TRIPLE)
    return target.create_target_machine("mvp", FEATURES, opt=3, reloc="static", codemodel="default")


def _parse(text: str, machine: llvm.TargetMachine, context: llvm.ContextRef) -> llvm.ModuleRef:
    target = f'target datalayout = "{machine.target_data}"\ntarget triple = "{TRIPLE}"\n'
    return llvm.parse_assembly(target + text, context)


def _optimise(
    module: llvm.ModuleRef, machine: llvm.TargetMachine, context: llvm.ContextRef, vectorises: bool
) -> llvm.ModuleRef:
    """Runs LLVM's optimiser. With no fast-math flags, it never reorders or fuses arithmetic."""
    module.verify()
    tuning = llvm.create_pipeline_tuning_options(speed_level=3)
    tuning.slp_vectorization, tuning.loop_vectorization = True, vectorises
    passes = llvm.create_pass_builder(machine, tuning)
    passes.getModulePassManager().run(module, passes)
    text = re.sub(r"(call .*)@llvm\.exp\.f64", r"\1@inline_exp", str(module))
    module = llvm.parse_assembly(text + "\ndeclare double @inline_exp(double)", context)
    module.link_in(_parse((HERE / "late.ll").read_text(), machine, context))
    inliner = llvm.create_new_module_pass_manager()
    inliner.add_always_inliner_pass()
    inliner.run(module, llvm.create_pass_builder(machine, tuning))
    return module


def _emit(module: llvm.ModuleRef, machine: llvm.TargetMachine, context: llvm.ContextRef) -> bytes:
    """Generates object code, linking in `__multi3` (128-bit multiplication) if it is needed.

    Only code generation shows whether it is, and that changes the module, so a clone goes first.
    """
    code = machine.emit_object(module.clone())
    if b"__multi3" not in code:
        return code
    module.link_in(_parse((HERE / "wide.ll").read_text(), machine, context))
    return machine.emit_object(module)


def _without_custom_sections(code: bytes) -> bytes:
    """Removes the custom sections, whose symbol names should not make two models differ."""
    return code[:8] + b"".join(section for section in _sections(code) if section[0] != 0)


def _version_section(interface: int) -> bytes:
    content = bytes([len(VERSION_SECTION), *VERSION_SECTION]) + interface.to_bytes(4, "little")
    return bytes([0, len(content)]) + content


def _sections(code: bytes) -> Iterator[bytes]:
    start = 8
    while start < len(code):
        size, end = 0, start + 1
        for shift in range(0, 35, 7):
            size |= (code[end] & 0x7F) << shift
            end += 1
            if code[end - 1] < 0x80:
                break
        yield code[start : end + size]
        start = end + size
