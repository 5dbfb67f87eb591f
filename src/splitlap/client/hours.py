"""The hours of the day in which an office takes part."""

from dataclasses import dataclass
from datetime import datetime, time

from splitlap.errors import UserError


@dataclass(frozen=True)
class Hours:
    """Local time. They may run past midnight; equal times mean all day."""

    start: time = time()
    end: time = time()

    @classmethod
    def parse(cls, text: str) -> "Hours":
        try:
            start, end = (
                datetime.strptime(part.strip(), "%H:%M").time() for part in text.split("-")
            )
        except ValueError:
            raise UserError(f"--hours {text!r}: write two times, such as 19:00-07:00.") from None
        return cls(start, end)

    def include(self, moment: time) -> bool:
        if self.start < self.end:
            return self.start <= moment < self.end
        return moment >= self.start or moment < self.end

    def are_now(self) -> bool:
        return self.include(datetime.now().time())
