"""Reduces a failing script. It works on the text, so it needs no knowledge of the templates."""

import ast
import time
from collections.abc import Callable, Iterator

_MODELS_FUNCTIONS = ("trigger", "aggregate")


def shrink(script: str, still_fails: Callable[[str], bool], limit_s: float) -> str:
    """Applies reductions that keep the failure, until none is left or `limit_s` has passed."""
    end, tried = time.monotonic() + limit_s, set()
    while time.monotonic() < end:
        untried = ((step, smaller) for step, smaller in _steps(script) if step not in tried)
        if (attempt := next(untried, None)) is None:
            break
        tried.add(attempt[0])
        if still_fails(attempt[1]):
            script = attempt[1]
    return script


def _steps(script: str) -> Iterator[tuple[str, str]]:
    """Yields each reduction's name and reduced script. Whole statements go first, by size."""
    tree = ast.parse(script)
    functions = [n for n in tree.body if getattr(n, "name", "") in _MODELS_FUNCTIONS]
    nodes = [node for function in functions for top in function.body for node in ast.walk(top)]
    nodes.sort(key=lambda node: -len(ast.unparse(node)))
    for node in nodes:
        if isinstance(node, ast.stmt) and not isinstance(node, ast.Pass):
            yield f"drop {ast.unparse(node)}", _replaced(script, node, "pass")
    for node in nodes:
        if isinstance(node, ast.Call | ast.BinOp | ast.IfExp | ast.BoolOp | ast.Subscript):
            yield f"constant {ast.unparse(node)}", _replaced(script, node, "1")
            for part in (node.left, node.right) if isinstance(node, ast.BinOp) else ():
                text = f"({ast.unparse(part)})"
                yield f"{text} for {ast.unparse(node)}", _replaced(script, node, text)
    for node in nodes:
        if isinstance(node, ast.Pass):
            lines = script.splitlines(True)
            smaller = "".join(lines[: node.lineno - 1] + lines[node.lineno :])
            if _parses(smaller):
                yield f"delete line {node.lineno} of {len(lines)}", smaller


def _replaced(script: str, node: ast.stmt | ast.expr, text: str) -> str:
    lines = script.splitlines(True)
    last = node.end_lineno or node.lineno
    line = lines[node.lineno - 1][: node.col_offset] + text + lines[last - 1][node.end_col_offset :]
    return "".join([*lines[: node.lineno - 1], line, *lines[last:]])


def _parses(script: str) -> bool:
    try:
        ast.parse(script)
    except SyntaxError:
        return False
    return True
