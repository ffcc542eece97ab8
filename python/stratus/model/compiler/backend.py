"""LLVM to one WebAssembly module. The object file needs no linker: a node loads it as it is."""

import re
from collections.abc import Iterator
from pathlib import Path

from llvmlite import binding as llvm

from stratus.model.compiler.abi import OFFERED, VERSION, VERSION_SECTION
from stratus.model.compiler.views import Mistake

HERE = Path(__file__).parent
TRIPLE = "wasm32-unknown-unknown"
FEATURES = "+simd128,+nontrapping-fptoint,+bulk-memory,+sign-ext,+mutable-globals"
EXPORTS = ("trigger", "aggregate")
MOST_MODULE_BYTES = 8 << 20


def to_webassembly(parts: list[str]) -> bytes:
    """Links modules of unoptimised LLVM with the runtime, and compiles them."""
    llvm.initialize_all_targets()
    llvm.initialize_all_asmprinters()
    # Enough to unroll a row of `nearby`.
    llvm.set_option("stratus", "-unroll-threshold=1500")
    target = llvm.Target.from_triple(TRIPLE)
    machine = target.create_target_machine(
        "mvp", FEATURES, opt=3, reloc="static", codemodel="default"
    )
    runtime = (HERE / "runtime.ll").read_text()
    module, *others = [_parse(text, machine) for text in [runtime, *map(_adapt, parts)]]
    for other in others:
        module.link_in(other)
    for symbol in [*module.functions, *module.global_variables]:
        if not symbol.is_declaration and symbol.name not in EXPORTS:
            symbol.linkage = "internal"
    module = _optimise(module, machine)
    needed = [s.name for s in [*module.functions, *module.global_variables] if s.is_declaration]
    _require_offered([name for name in needed if not name.startswith("llvm.")])
    code = _without_custom_sections(_emit(module, machine)) + _version_section()
    if len(code) > MOST_MODULE_BYTES:
        raise Mistake("its code and tables take over 8 MiB. Keep large arrays in the state.")
    return code


def _adapt(text: str) -> str:
    text = re.sub(r"^target (triple|datalayout) = .*$", "", text, flags=re.MULTILINE)
    text = re.sub(r"@llvm\.copysign\.(f32|f64)", r"@copysign_\1", text)
    # Numba leaves the address of a recursive function for its loader to fill in.
    unresolved = r'^(@"?\.numba\.unresolved\$([^" ]+)"? =) .*$'
    text = re.sub(unresolved, r'\1 internal constant ptr @"\2"', text, flags=re.MULTILINE)
    for name in EXPORTS:
        definition = rf'^(define \S+ @"{name}"\(.*\))'
        text = re.sub(definition, rf'\1 "wasm-export-name"="{name}"', text, flags=re.MULTILINE)
    return text


def _parse(text: str, machine: llvm.TargetMachine) -> llvm.ModuleRef:
    target = f'target datalayout = "{machine.target_data}"\ntarget triple = "{TRIPLE}"\n'
    return llvm.parse_assembly(target + text)


def _optimise(module: llvm.ModuleRef, machine: llvm.TargetMachine) -> llvm.ModuleRef:
    """With no fast-math flags, nothing here reorders or fuses arithmetic."""
    module.verify()
    tuning = llvm.create_pipeline_tuning_options(speed_level=3)
    tuning.slp_vectorization, tuning.loop_vectorization = True, False
    passes = llvm.create_pass_builder(machine, tuning)
    passes.getModulePassManager().run(module, passes)
    text = re.sub(r"(call .*)@llvm\.exp\.f64", r"\1@inline_exp", str(module))
    module = llvm.parse_assembly(text + "\ndeclare double @inline_exp(double)")
    module.link_in(_parse((HERE / "late.ll").read_text(), machine))
    inliner = llvm.create_new_module_pass_manager()
    inliner.add_always_inliner_pass()
    inliner.run(module, llvm.create_pass_builder(machine, tuning))
    return module


def _emit(module: llvm.ModuleRef, machine: llvm.TargetMachine) -> bytes:
    """Only the code generator knows whether it needs `__multi3`, and it changes its input."""
    code = machine.emit_object(module.clone())
    if b"__multi3" not in code:
        return code
    module.link_in(_parse((HERE / "wide.ll").read_text(), machine))
    return machine.emit_object(module)


def _require_offered(names: list[str]) -> None:
    missing = sorted(set(names) - OFFERED)
    if missing:
        raise Mistake(
            f"it needs {', '.join(missing[:3])}, which nodes do not offer. A model may use "
            "numbers, tuples, lists, arrays and `math`, but no strings, dicts or np.linalg."
        )


def _without_custom_sections(code: bytes) -> bytes:
    """They hold the names of symbols, which should not make one model differ from another."""
    return code[:8] + b"".join(section for section in _sections(code) if section[0] != 0)


def _version_section() -> bytes:
    content = bytes([len(VERSION_SECTION), *VERSION_SECTION]) + VERSION.to_bytes(4, "little")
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
