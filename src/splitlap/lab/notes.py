"""Generates case notes about nobody, for the demo and for tests. Each office leans to one field."""

import random
from pathlib import Path

import msgspec

from splitlap.records.documents import Text

PARTIES = {
    "tenancy": ("the tenant", "the landlord", "the letting agent"),
    "employment": ("the employee", "the employer", "the line manager"),
    "probate": ("the executor", "the beneficiary", "the trustee"),
    "contract": ("the buyer", "the seller", "the carrier"),
}
SUBJECTS = {
    "tenancy": ("the lease", "the deposit", "the notice to quit", "the rent arrears"),
    "employment": ("the dismissal", "the unpaid overtime", "the written warning", "the pension"),
    "probate": ("the will", "the codicil", "the estate accounts", "the valuation"),
    "contract": ("the late delivery", "the invoice", "the warranty", "the purchase order"),
}
MONTHS = ("January", "March", "April", "June", "July", "September", "October", "December")
SENTENCES = (
    "Met {party} on {date} to discuss {subject}.",
    "{party} disputes {subject} and claims ${amount}.",
    "Advised {party} to keep all letters about {subject}.",
    "Wrote to {party} on {date}, asking for a reply within {days} days.",
    "The court will hear the dispute over {subject} on {date}.",
    "{party} offered ${amount} to settle, without admitting liability.",
    "Reviewed {subject} and found no ground for an appeal.",
    "Next step: file the papers on {subject} within {days} days.",
)
OWN_FIELD_SHARE = 0.7


def write_case_notes(out: Path, offices: int, notes: int, seed: int) -> None:
    """Writes `notes` notes of about 500 characters for each office, into `out/client-N`."""
    fields = list(SUBJECTS)
    for office in range(offices):
        draw = random.Random(f"{seed}/{office}")
        folder = out / f"client-{office}"
        folder.mkdir(parents=True, exist_ok=True)
        with (folder / "notes.jsonl").open("wb") as file:
            for _ in range(notes):
                own = draw.random() < OWN_FIELD_SHARE
                field = fields[office % len(fields)] if own else draw.choice(fields)
                file.write(msgspec.json.encode(Text(_note(draw, field))) + b"\n")


def _note(draw: random.Random, field: str) -> str:
    heading = f"Matter {draw.randrange(1000, 10_000)}, {field}."
    return heading + "\n" + " ".join(_sentence(draw, field) for _ in range(draw.randint(5, 11)))


def _sentence(draw: random.Random, field: str) -> str:
    sentence = draw.choice(SENTENCES).format(
        party=draw.choice(PARTIES[field]),
        subject=draw.choice(SUBJECTS[field]),
        date=f"{draw.randint(1, 28)} {draw.choice(MONTHS)}",
        amount=f"{draw.randint(1, 40) * 500:,}",
        days=draw.choice((7, 14, 21, 28)),
    )
    return sentence[0].upper() + sentence[1:]
