"""MkDocs hooks that build the site from the repository's own Markdown files.

Each document keeps its path in the repository, so that one relative link works both on a forge and
on the site. The pages in `api/` are generated from docstrings and from the command line's help.
"""

import logging
import posixpath
import re
from collections.abc import Iterator
from pathlib import Path

import click
from mkdocs.structure.files import File

import stratus
from stratus import cli

ROOT = Path(__file__).parents[2]
PUBLISHED = ["*.md", "bench/*.md", "journal/*", "docs/*.md", "docs/images/*", "examples/*.*"]
PUBLISHED += ["crates/*/README.md", "tests/README.md"]
LINK = re.compile(r'(?<!!)\[([^\]]+)\]\(([^):#\s]+)(#[^)\s]*)?( "[^"]*")?\)')

log = logging.getLogger("mkdocs.hooks")


def on_files(files, config):
    for path in sorted(path for pattern in PUBLISHED for path in ROOT.glob(pattern)):
        name = path.relative_to(ROOT).as_posix()
        if path.suffix == ".py":
            page = f"# {name}\n\n```python\n{path.read_text()}```\n"
            files.append(File.generated(config, f"{name}.md", content=page))
        elif path.is_file():
            files.append(File.generated(config, name, abs_src_path=str(path)))
    page = "# Command line\n\n" + "\n".join(_help_sections(cli.stratus, "stratus"))
    files.append(File.generated(config, "api/command-line.md", content=page))
    _check_api_is_complete()
    return files


def on_page_markdown(markdown, page, config, files):
    folder = posixpath.dirname(page.file.src_uri)

    def rewrite(link: re.Match) -> str:
        text, target, anchor = link[1], link[2].rstrip("/"), link[3] or ""
        title = link[4] or ""
        path = posixpath.normpath(posixpath.join(folder, target))
        for suffix in "", "/README.md", ".md":
            if files.get_file_from_path(path + suffix):
                return f"[{text}]({target}{suffix}{anchor}{title})"
        if not (ROOT / path).exists():
            return link[0]  # MkDocs reports the broken link.
        # The target is source code, which only the forge shows.
        source = f"{config.repo_url}/blob/HEAD/{path}{anchor}"
        return f"[{text}]({source}{title})" if config.repo_url else text

    markdown = re.sub(r"^(```\w+) file=(\S+)", r'\1 title="\2"', markdown, flags=re.MULTILINE)
    # The documents write `console` for shell commands that the tests do not run.
    markdown = re.sub(r"^```console", "```sh", markdown, flags=re.MULTILINE)
    return LINK.sub(rewrite, markdown)


def _help_sections(
    command: click.Command, name: str, parent: click.Context | None = None
) -> Iterator[str]:
    context = click.Context(command, parent, info_name=name, terminal_width=90)
    yield f"## {context.command_path}\n\n```text\n{command.get_help(context)}\n```\n"
    if isinstance(command, click.Group):
        for child_name, child in sorted(command.commands.items()):
            if not child.hidden:
                yield from _help_sections(child, child_name, context)


def _check_api_is_complete() -> None:
    pages = "\n".join(page.read_text() for page in Path(__file__).parent.glob("api/*.md"))
    documented = set(re.findall(r"^::: stratus\.(\w+)", pages, re.MULTILINE))
    for name in sorted(set(stratus.__all__) - documented):
        log.warning(f"stratus.{name} is public, but no page in docs/site/api lists it.")
