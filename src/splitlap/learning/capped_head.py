"""The frozen head of a model that soft-caps its logits: z = cap·tanh(hWᵀ / cap), as Gemma 2 does.

The loss's gradient is then Σ p·s·W - s[label]·W[label], where s is the slope of the cap at each
logit. The label's slope depends on h, so adding m(h') - m(h) would not refresh that. So tensor 3
stays m(h) - W[label], with no slopes, and the server puts them in for its own h'.
"""

import torch
from torch import Tensor

from splitlap.learning.head import TOKENS_A_CORE, Head
from splitlap.learning.kernels.fused_head import CHUNK


def capped(logits: Tensor, cap: float) -> Tensor:
    """Soft-caps the logits in place, unless `cap` is 0."""
    return logits.div_(cap).tanh_().mul_(cap) if cap else logits


class CappedHead(Head):
    """Always in fp32. The cap acts on whole logits, so the mean row is put back for it."""

    def __init__(self, weight: Tensor, cap: float, device: torch.device) -> None:
        super().__init__(weight, None, device, rounded=False)
        self.cap = cap
        sums = torch.stack([piece.float().sum(0) for piece in weight.split(CHUNK)])
        self._mean_row = sums.sum(0).to(device) / len(weight)

    def expected(self, hidden: Tensor) -> tuple[Tensor, Tensor]:
        means, log_totals = [], []
        for piece in hidden.split(TOKENS_A_CORE):
            logits = self._logits(piece)
            means.append(logits.softmax(1) @ self._used_rows)
            log_totals.append(logits.logsumexp(1))
        return torch.cat(means), torch.cat(log_totals)

    def loss(self, hidden: Tensor, labels: Tensor) -> tuple[Tensor, Tensor]:
        (mean, log_total), rows = self.expected(hidden), self._weight[labels]
        return log_total - self._logit(hidden, rows), mean - rows

    def true_gradient(self, hidden: Tensor, label_rows: Tensor) -> Tensor:
        """The loss's gradient. `label_rows` is m(h) less tensor 3, so no label is looked up."""
        means = [
            self._back(z.softmax(1), z) for z in map(self._logits, hidden.split(TOKENS_A_CORE))
        ]
        slopes = self._slopes(self._logit(hidden, label_rows))
        return torch.cat(means) - slopes[:, None] * (label_rows + self._mean_row)

    def surprise(self, hidden: Tensor, label_rows: Tensor) -> Tensor:
        """Each token's loss less the model's entropy. With no cap, <g, h> would be that."""
        logits = map(self._logits, hidden.split(TOKENS_A_CORE))
        usual = [torch.linalg.vecdot(z.softmax(1), z) for z in logits]
        return torch.cat(usual) - self._logit(hidden, label_rows)

    def target(self, taught: Tensor) -> Tensor:
        return taught

    def drift(self, hidden: Tensor, target: Tensor) -> Tensor:
        ours, theirs = (map(self._logits, each.split(TOKENS_A_CORE)) for each in (hidden, target))
        pairs = zip(ours, theirs, strict=True)
        return torch.cat([self._back(z.softmax(1) - other.softmax(1), z) for z, other in pairs])

    @property
    def _used_rows(self) -> Tensor:
        return self._weight[: min(self._rows, len(self._squares))]

    def _logits(self, hidden: Tensor) -> Tensor:
        return capped(hidden @ self._used_rows.T + (hidden @ self._mean_row)[:, None], self.cap)

    def _logit(self, hidden: Tensor, rows: Tensor) -> Tensor:
        return capped(torch.linalg.vecdot(hidden, rows + self._mean_row), self.cap)

    def _slopes(self, logits: Tensor) -> Tensor:
        return (logits / self.cap).square_().neg_().add_(1)

    def _back(self, gradient: Tensor, logits: Tensor) -> Tensor:
        """Takes a gradient of the capped logits back to h."""
        gradient = gradient * self._slopes(logits)
        return gradient @ self._used_rows + gradient.sum(1, keepdim=True) * self._mean_row
