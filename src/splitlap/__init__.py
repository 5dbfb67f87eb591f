"""Overlapped split fine-tuning of one language model by many private clients."""

import importlib
from typing import TYPE_CHECKING

__all__ = [
    "Comparison",
    "Job",
    "RunError",
    "Study",
    "Summary",
    "UserError",
    "compare",
    "export",
    "run",
    "study",
]

if TYPE_CHECKING:
    from splitlap.api import (
        Comparison,
        Job,
        RunError,
        Study,
        Summary,
        UserError,
        compare,
        export,
        run,
        study,
    )
else:
    # Every node imports this package, and none of them needs the API or what it imports.
    def __getattr__(name: str) -> object:
        if name not in __all__:
            raise AttributeError(f"module {__name__!r} has no attribute {name!r}")
        return getattr(importlib.import_module("splitlap.api"), name)
