"""Reads a captured model from standard input, and writes JSON: its module, or what is wrong."""

import base64
import json
import pickle
import re
import sys
import traceback
from typing import Any

from llvmlite import ir
from numba import types
from numba.core import compiler_lock, errors, typed_passes
from numba.extending import typeof_impl

from stratus.model.compiler import backend, entries, frontend, harness
from stratus.model.compiler.loops import MAY_CLIP
from stratus.model.compiler.lowering import ModelLower
from stratus.model.compiler.unit import Unit
from stratus.model.compiler.values import I64
from stratus.model.compiler.views import KEYWORDS, Mistake, Views, compile_for
from stratus.model.layout import Layout
from stratus.model.site import Site
from stratus.model.surroundings import nearby


class _NearbyFunction:
    """What `nearby` is replaced by, since Numba gives types to classes and not to functions."""


def compile_captured(layout: Layout, thawer: harness.Thawer, roots: dict[str, Any]) -> Any:
    trigger, aggregate, parameters = (
        thawer.thaw(roots[name]) for name in ("trigger", "aggregate", "parameters")
    )
    unit = ModelLower.unit = Unit(layout, parameters)
    views = ModelLower.views = Views(unit)
    views.register()
    typeof_impl.register(_NearbyFunction)(lambda *_: views.nearby)
    typed_passes.NativeLowering.lowering_class = ModelLower

    compiled_trigger = trigger and _compile(trigger, views.obs, views.trigger_state, views.emit)
    compiled_aggregate = _compile(aggregate, views.cell, views.total, views.aggregate_state)
    trigger_text = compiled_trigger.library.get_llvm_str() if trigger else ""
    module = ir.Module("entries")
    entries.add_trigger(unit, module, compiled_trigger)
    entries.add_aggregate(unit, module, compiled_aggregate)
    # A skipped turn of a loop would renumber ordered transitions. If turns make arrays, it would
    # also let a block stay within the limit on their memory where the reference does not.
    may_clip = not layout.ordered and "NRT_MemInfo_" not in trigger_text
    flag = ir.GlobalVariable(module, I64, MAY_CLIP)
    flag.initializer, flag.global_constant = I64(int(may_clip)), True

    parts = [str(module), trigger_text, compiled_aggregate.library.get_llvm_str()]
    return {
        "module": base64.b64encode(backend.to_webassembly(parts)).decode(),
        "read": unit.read,
        "sites": unit.sites,
        "advice": [[*place, advice] for place, advice in unit.advice.items()],
        "assignments": [unit.assignments.get(name, []) for name in layout.state],
    }


def _compile(dispatcher: Any, *kinds: Any) -> Any:
    compiled = compile_for(dispatcher, *kinds[: dispatcher.py_func.__code__.co_argcount])
    if compiled.signature.return_type != types.none:
        advice = "returns a value, which nothing would use. Emit it, or assign it to the cell."
        raise Mistake(f"`{dispatcher.__name__}` {advice}")
    return compiled


def explain(error: Exception, files: set[str]) -> dict[str, Any]:
    """The gist of one of Numba's errors, which can run to pages, and the innermost user's line."""
    text = re.sub(r"\x1b\[[0-9;]*m", "", str(error))
    if ours := re.search(r"<<(.*?)>>", text, flags=re.DOTALL):
        gist = ours[1]
    else:
        noise = ("Failed in nopython", "During:", "Pass ", "File ", "Internal error at")
        lines = [line.strip() for line in text.splitlines()]
        lines = [line for line in lines if line and not line.startswith(noise)]
        gist = " ".join(lines[:2]) if lines and lines[0].endswith(":") else "".join(lines[:1])
    if "unpack" in gist or "tuple length" in gist:
        gist += ". Note that `nearby` gives one index for each of the grid's dimensions."
    if "DICT_MERGE" in gist:
        gist = KEYWORDS
    places = re.findall(r'File "(.+?)", line (\d+)|(?:at|from) (\S+) \((\d+)\)', text)
    for shown, line in [(a or c, b or d) for a, b, c, d in places]:
        for file in sorted(files):
            if file.endswith(shown.lstrip("./")):
                return {"error": gist, "site": Site(file, int(line))}
    return {"error": gist or type(error).__name__, "site": None}


def locate(error: Exception, files: set[str]) -> Site | None:
    """The user's line that Numba was working on when it failed, with an error that names none."""
    for frame, _ in reversed(list(traceback.walk_tb(error.__traceback__))):
        at: Any = getattr(frame.f_locals.get("self"), "__dict__", {}).get("loc")
        if getattr(at, "filename", None) in files:
            return Site(at.filename, at.line)
    return None


def main() -> None:
    layout, roots = pickle.load(sys.stdin.buffer)
    harness.detach_from_this_machine()
    frontend.install()
    thawer = harness.Thawer({id(nearby): _NearbyFunction()})
    try:
        with compiler_lock.global_compiler_lock:
            answer = compile_captured(layout, thawer, roots)
    except (errors.NumbaError, errors.UnsupportedBytecodeError, NotImplementedError) as error:
        answer = explain(error, thawer.files)
        answer["site"] = answer["site"] or locate(error, thawer.files)
    except Exception as error:
        if not (site := locate(error, thawer.files)):
            raise
        answer = {"error": f"this line is not supported ({error!r:.300}).", "site": site}
    json.dump(answer, sys.stdout)


if __name__ == "__main__":
    main()
