"""A run's clients go on teaching what kept mail quotes of excluded messages, and only that."""

import random
import re
from textwrap import fill

import pytest
from msgspec.structs import replace
from snapshots import open_snapshot

from splitlap.job import Local
from splitlap.lab.deal import prepare_offices
from splitlap.records.pseudonyms.options import KEEP_NAMES
from splitlap.storage.files import write_file

FACT = re.compile(r"fact\d+x")


def mailbox(draw):
    """Each message has paragraphs or lists, and may quote a stretch of an earlier one's."""
    lines = (f"The tenant says that fact{n}x is all that is still owed" for n in range(999))
    files, blocks = {}, []
    for n in range(8):
        stop, gap = draw.choice([(".", " "), (".", "\n"), ("", "\n")])
        own = [[next(lines) + stop for _ in range(3)] for _ in range(2)]
        body = "\n\n".join(map(gap.join, own))
        if blocks:
            part = draw.choice(blocks)[(first := draw.randrange(3)) : draw.randint(first + 1, 3)]
            marks = {"initial_indent": "> ", "subsequent_indent": "> "}
            body += "\n\n" + "\n".join(fill(x, draw.choice([30, 72]), **marks) for x in part)
        files[f"{n}.eml"] = f"From: a@example.com\nSubject: Rent {n}\n\n{body}\n"
        blocks += own
    return files


@pytest.mark.parametrize("seed", range(4))
def test_clients_that_have_prepared_their_shares_teach_just_the_kept_mail(office, seed):
    files, data = mailbox(draw := random.Random(seed)), office.folder / "data"
    for name, text in (files | {f"{n}.txt": f"Note {n}. " * 999 for n in (1, 2)}).items():
        write_file(data / name, text.encode())
    job = replace(office.job, local=Local(data=str(data), clients=1 + seed % 2))
    run, excluded = office.folder / "run", []

    def taught(name, share):
        how = share, run / "nodes" / name, office.model, job, 1, office._tokeniser, KEEP_NAMES
        (first := open_snapshot(*how)).note_ledger(how[1], first.account(1))
        whole = open_snapshot(*how)
        assert not whole.manifest.pending
        return "".join(office.texts(whole))

    for gone in [[], *([name] for name in draw.sample(sorted(files), 6))]:
        write_file(data / ".splitlapignore", "\n".join(excluded := excluded + gone).encode())
        kept = {x for name in files.keys() - excluded for x in FACT.findall(files[name])}
        texts = "".join(taught(*each) for each in prepare_offices(job, run).items())
        assert set(FACT.findall(texts)) == kept
        stored = (x.read_text("latin-1") for x in run.glob("dealt/**/*") if x.is_file())
        assert set(FACT.findall("".join(stored))) == kept


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="its question is excluded")
def test_a_birth_goes_that_kept_mail_quotes_without_its_question(office, tagged):
    data, head = office.folder / "data", b"From: a@example.com\nSubject: Form\n\n"
    answer = b"It is 03/10/1971, as the form shows."
    write_file(data / "in.eml", head + b"You asked for her date of birth? " + answer)
    write_file(data / "re.eml", head + b"Thank you for this.\n\n> " + answer)
    job = replace(office.job, local=Local(data=str(data), clients=1))
    prepare_offices(job, run := office.folder / "run")
    (node := run / "nodes/client-0").mkdir(parents=True)
    write_file(data / ".splitlapignore", b"in.eml")
    (share,) = prepare_offices(job, run).values()
    snapshot = open_snapshot(share, node, office.model, job, 1, office._tokeniser)
    assert "03/10/1971" not in "".join(office.texts(snapshot))


@pytest.mark.parametrize(
    ("body", "goes"),
    [
        ("Heard 04/05/2024.\nIt is {}.\n\n> Hello. What is her date of birth? Thanks.", True),
        ("> When was she born?\n{}\n> And the hearing?\n04/05/2024", True),
        ("See you 04/05/2024.\n\n> It is {}.\n>> Please confirm your date of birth.", True),
        ("Ben 04/05/1960, Amy on {}. Trial is 04/05/2024.\n\n> I need their dates of birth.", True),
        ("Away from {} until 04/05/2024.\n\n> Please confirm your date of birth.", False),
        ("It is {}, or 04/05/2024.\n\n> It has the wrong date of birth. When is it due?", False),
        pytest.param(
            "The date you want is {}. Trial is 04/05/2024.\n\n> What is her date of birth?",
            True,
            marks=pytest.mark.xfail(strict=True, reason="a hearing's date has such words too"),
        ),
        ("It was {}, and not 04/05/2024.\n\n> When was the birth certificate lost?", False),
    ],
)
def test_a_birth_goes_from_a_reply_whose_question_is_only_quoted(office, tagged, body, goes):
    mail = "From: a@example.com\nSubject: Re: Form\n\n" + body.format("03/10/1971")
    write_file(office.folder / "data/re.eml", mail.encode())
    (node := office.folder / "node").mkdir()
    where = office.folder / "data", node, office.model, office.job, 1, office._tokeniser
    taught = "".join(office.texts(open_snapshot(*where)))
    assert ("03/10/1971" not in taught) == goes and "04/05/2024" in taught
