"""A planted bug is a patch that begins with a sentence about the bug, and a `Caught by:` line."""

import re
import subprocess
from dataclasses import dataclass
from pathlib import Path

ROOT = Path(__file__).parents[2]
FOLDER = Path(__file__).parent


@dataclass(frozen=True)
class Bug:
    patch: Path
    #: The patch is read once, so that it can be edited during a run.
    text: str
    #: Passes without the bug, and fails with it.
    command: str
    #: The files that the patch changes, relative to the root.
    files: tuple[str, ...]

    @classmethod
    def read(cls, patch: Path) -> "Bug":
        text = patch.read_text()
        commands = re.findall(r"^Caught by: (.+)$", text, re.M)
        if len(commands) != 1:
            raise ValueError(f"{patch} needs exactly one line that begins `Caught by: `.")
        files = re.findall(r"^\+\+\+ b/(\S+)", text, re.M)
        return cls(patch.resolve(), text, commands[0], tuple(files))

    @property
    def name(self) -> str:
        return self.patch.stem

    @property
    def uses_cargo(self) -> bool:
        return "cargo" in self.command.split()

    @property
    def needs_a_node(self) -> bool:
        """Whether the bug is in Rust and its test is not, so that a node has to be built."""
        return not self.uses_cargo and any(file.startswith("crates/") for file in self.files)

    @property
    def is_optimised(self) -> bool:
        return self.needs_a_node or "--profile soak" in self.command

    @property
    def build(self) -> str:
        """It is the same for bugs whose tests need the same crates in the same profile."""
        if cargo := re.search(r"cargo (.* -p \S+|\S+)", self.command):
            return cargo[0]
        return "node" if self.needs_a_node else "nothing"

    def control(self, evidence: str) -> str:
        """What has to pass without the bug: the command, but of a sweep only the failed seed."""
        if seed := re.match(r"seed (\d+) at ", evidence):
            from_there = re.sub(r"--from \d+", f"--from {seed[1]}", self.command)
            return re.sub(r"(--seeds|--models) \d+", r"\1 1", from_there)
        return self.command

    def apply(self, source: Path, *options: str) -> subprocess.CompletedProcess[str]:
        command = ["patch", "--strip=1", "--force", "--no-backup-if-mismatch", *options]
        return subprocess.run(
            command, input=self.text, cwd=source, capture_output=True, text=True, check=False
        )


def find(names: list[str]) -> list[Bug]:
    """The bugs with these names, patterns or paths, or all of them if there are no names."""
    patches: set[Path] = set()
    for name in names or ["*"]:
        is_path = name.endswith(".patch") and Path(name).exists()
        matches = [Path(name)] if is_path else list(FOLDER.glob(f"{name}.patch"))
        if not matches:
            raise ValueError(f"No patch in {FOLDER} is named {name}.")
        patches.update(matches)
    return [Bug.read(patch) for patch in sorted(patches)]
