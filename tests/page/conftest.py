import sys
from pathlib import Path

sys.path.append(str(Path(__file__).parents[1] / "operator"))  # for its cluster of real nodes
