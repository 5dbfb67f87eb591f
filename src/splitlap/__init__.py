"""Overlapped split fine-tuning of one language model by many private clients."""

import importlib
from typing import TYPE_CHECKING

__all__ = ["Comparison", "Job", "Summary", "UserError", "compare", "export", "run"]

if TYPE_CHECKING:
    from splitlap.api import Comparison, Job, Summary, UserError, compare, export, run
else:
    # The API imports torch, which takes seconds, and most commands do not need it.
    def __getattr__(name: str) -> object:
        if name not in __all__:
            raise AttributeError(f"module {__name__!r} has no attribute {name!r}")
        return getattr(importlib.import_module("splitlap.api"), name)
