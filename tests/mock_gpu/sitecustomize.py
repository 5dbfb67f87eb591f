"""Mocks CUDA in every process that has this folder on its PYTHONPATH."""

import os
from importlib import import_module

os.environ["OMP_NUM_THREADS"] = "1"  # as conftest.py does, but before torch is imported
import_module("mock_gpu").install()
