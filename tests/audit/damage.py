"""Ways to damage the files of a node's folder."""

import os
import random
import subprocess
from contextlib import suppress
from pathlib import Path

PAGE_BYTES = 4096
HARMS = ("remove", "empty", "truncate", "zero", "zero a page", "zero the tail")


def some_files(folder: Path, rng: random.Random) -> str:
    """Does one kind of harm to one, two or all files, and describes it."""
    files = sorted(path for path in folder.rglob("*") if path.is_file())
    harm, chosen = rng.choice(HARMS), rng.sample(files, rng.choice([1, 1, 2, len(files)]))
    for path in chosen:
        with suppress(FileNotFoundError):
            one_file(path, harm, rng.randint(0, path.stat().st_size))
    return f"{harm}: {[path.name for path in chosen]}"


def one_file(path: Path, harm: str, at: int) -> None:
    size, page = path.stat().st_size, at - at % PAGE_BYTES
    match harm:
        case "remove":
            path.unlink()
        case "empty" | "truncate":
            os.truncate(path, at if harm == "truncate" else 0)
        case "zero a page":
            zero(path, page, min(size, page + PAGE_BYTES))
        case _:
            zero(path, at if harm == "zero the tail" else 0, size)


def zero(path: Path, start: int, end: int) -> None:
    with path.open("r+b") as file:
        file.seek(start)
        file.write(bytes(end - start))


def copy_sparse(source: str, target: str) -> None:
    subprocess.run(["cp", "-a", "--sparse=always", source, target], check=True)
