"""A job's curves as TensorBoard event files."""

from pathlib import Path

from splitlap.errors import UserError
from splitlap.protocol.status import Status


class Curves:
    """Writes each checkpoint's point once, with saved tokens as the step."""

    def __init__(self, folder: Path) -> None:
        try:
            from torch.utils.tensorboard import SummaryWriter
        except ImportError as error:
            raise UserError(
                "--tensorboard needs the tensorboard package. Run: pip install tensorboard"
            ) from error
        try:
            folder.mkdir(parents=True, exist_ok=True)
            # purge_step hides the points of an earlier call, which are all written again.
            self._writer = SummaryWriter(str(folder), purge_step=0)
        except OSError as error:
            raise UserError(f"cannot write to {folder}: {error}. Name another folder.") from error
        self._written = -1

    def add(self, status: Status) -> None:
        for point in status.losses:
            if point.checkpoint > self._written:
                self._writer.add_scalar("held_out_loss", point.loss, point.tokens)
                self._writer.add_scalar("seconds", point.seconds, point.tokens)
                self._written = point.checkpoint
        self._writer.flush()

    def close(self) -> None:
        self._writer.close()
