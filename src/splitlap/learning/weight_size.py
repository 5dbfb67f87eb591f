"""How large a model's weights are, which decides how far a step of one length moves it."""

from statistics import median

from splitlap.learning.base import Base, projections

SAMPLED_ROWS = 64


def weight_size(base: Base) -> float:
    """Returns the root mean square of a usual matrix. Only a few rows of each are read."""
    modules = (layer.get_submodule(name) for layer in base.layers for name in projections(layer))
    samples = (base.stored(module, "weight")[:SAMPLED_ROWS].float() for module in modules)
    return median(float(sample.square().mean().sqrt()) for sample in samples)
