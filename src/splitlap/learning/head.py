"""The frozen head: m(h) = softmax(hWᵀ + b)·W, without ever holding all the logits."""

import torch
from torch import Tensor


class Head:
    def __init__(self, weight: Tensor, bias: Tensor | None, device: torch.device) -> None:
        weight = weight.to(device, torch.float32)
        self._weight = weight - weight.mean(0)
        self._bias = torch.zeros(len(weight)) if bias is None else bias.float()
        self._bias = self._bias.to(device)
        self.gradient_limit = 2 * float(self._weight.norm(dim=1).max())

    def expected(self, hidden: Tensor) -> tuple[Tensor, Tensor]:
        means, totals = [], []
        for rows in hidden.split(128):
            logits = torch.addmm(self._bias, rows, self._weight.T)
            totals.append(logits.logsumexp(1))
            means.append(logits.softmax(1) @ self._weight)
        return torch.cat(means), torch.cat(totals)

    def loss(self, hidden: Tensor, labels: Tensor) -> tuple[Tensor, Tensor]:
        mean, log_total = self.expected(hidden)
        rows = self._weight[labels]
        return log_total - (hidden * rows).sum(1) - self._bias[labels], mean - rows
