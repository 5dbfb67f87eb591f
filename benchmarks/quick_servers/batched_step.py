"""SOAP's step in few calls, to be timed on a GPU before it may become the product's.

torch factors a stack of matrices in one call there, but then builds each Q by itself.
"""

import torch
from torch import Tensor

from splitlap.learning import optimizer


def orthogonal_factors(matrices: Tensor) -> tuple[Tensor, None]:
    """Multiplies out all the reflections together, as I - V (D + U)⁻¹ Vᵀ.

    V has them as its columns, U is VᵀV above its diagonal, and D has their inverse scales.
    """
    factored, scales = torch.geqrf(matrices)
    identity = torch.eye(matrices.shape[-1], device=matrices.device)
    is_reflection = scales != 0
    columns = (factored.tril(-1) + identity) * is_reflection.unsqueeze(-2)
    upper = (columns.mT @ columns).triu(1)
    upper.diagonal(dim1=-2, dim2=-1).copy_(1 / scales.where(is_reflection, 1))
    return identity - columns @ torch.linalg.solve_triangular(upper, columns.mT, upper=True), None


def install() -> None:
    torch.linalg.qr, optimizer.STACKED_WEIGHTS = orthogonal_factors, 2**30
