"""Imports without the garbage collector, which walks all of torch again and again."""

import gc
import importlib
from types import ModuleType


def import_quickly(name: str) -> ModuleType:
    """Modules never become garbage, so later collections skip them too, and so does the exit."""
    gc.disable()
    try:
        return importlib.import_module(name)
    finally:
        gc.freeze()
        gc.enable()
