"""Lists the functions with the most branches.

python -m benchmarks.branches [FOLDER ...]

Unlike McCabe's count, each `and`, `or`, conditional expression and comprehension counts too.
"""

import ast
import sys
from pathlib import Path

SHOWN = 15
FORKS = ast.If, ast.IfExp, ast.For, ast.AsyncFor, ast.While, ast.ExceptHandler, ast.match_case


def branches(function: ast.AST) -> int:
    count = 1
    for node in ast.walk(function):
        if isinstance(node, FORKS):
            count += 1
        elif isinstance(node, ast.comprehension):
            count += 1 + len(node.ifs)
        elif isinstance(node, ast.BoolOp):
            count += len(node.values) - 1
    return count


def main(folders: list[str]) -> None:
    found = [
        (branches(node), f"{path}:{node.lineno} {node.name}")
        for folder in folders
        for path in Path(folder).rglob("*.py")
        for node in ast.walk(ast.parse(path.read_text("utf-8")))
        if isinstance(node, ast.FunctionDef | ast.AsyncFunctionDef)
    ]
    for count, place in sorted(found, reverse=True)[:SHOWN]:
        print(count, place)


if __name__ == "__main__":
    main(sys.argv[1:] or ["src"])
