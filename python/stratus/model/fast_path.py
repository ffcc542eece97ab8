"""Tells the user whether a model takes the fast path, and which lines keep it off.

The node decides, because it derives the formulas. The compiler knows the lines.
"""

import json
import subprocess
from dataclasses import dataclass

from stratus import binary
from stratus.errors import Error
from stratus.model.compiled import CompiledModel
from stratus.model.site import Site


@dataclass(frozen=True)
class FastPath:
    """Whether nodes compute a model without its sandbox. It is true if they do."""

    #: What keeps the model off the fast path, or `None`.
    reason: str | None = None
    #: The lines that are responsible, each with a note.
    lines: tuple[Site, ...] = ()

    def __bool__(self) -> bool:
        return self.reason is None

    def __repr__(self) -> str:
        if self.reason is None:
            return "The model takes the fast path."
        return "\n".join([f"The model runs in the sandbox: {self.reason}.", *map(str, self.lines)])


def examine(compiled: CompiledModel) -> FastPath:
    request = json.dumps(compiled.to_json()).encode()
    done = subprocess.run([binary.path(), "explain"], input=request, capture_output=True)
    if done.returncode != 0:
        raise Error(
            f"The model could not be examined: {done.stderr.decode(errors='replace')[-500:]}\n"
            f"Is {binary.path()} from this version of Stratus?"
        )
    if (obstacle := json.loads(done.stdout)) is None:
        return FastPath()
    part = obstacle["part"]
    subject = "it" if part == "declaration" else f"its {part}"
    return FastPath(f"{subject} {obstacle['reason']}", tuple(compiled.obstacles.get(part, ())))
