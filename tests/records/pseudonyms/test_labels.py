"""A closed set of answers stays, unless anything shows a name in it. The detector is real."""

import random
import re
from collections import Counter
from itertools import permutations
from tempfile import TemporaryFile

import pytest
from msgspec import convert
from snapshots import open_snapshot

from splitlap.records.contents import Contents
from splitlap.records.document import Chat, Message
from splitlap.records.pseudonyms.options import Privacy
from splitlap.records.report import Report
from splitlap.records.segment import Segment

RISK = "The rent is {} days late. Rate the risk: Red, Amber or Green.", ["Red", "Amber", "Green"]
LABELS = [
    RISK,
    ("The roof was late for {} days. Which desk handles code C?", ["green", "blue", "red"]),
    ("The motion is {} days late. What is the ruling?", ["Grant", "Deny", "Adjourn"]),
    ("The scan has {} pages. What is it?", ["Bill. It asks for money.", "Receipt. It is paid."]),
    ("The wall is {} feet high. Describe it.", ['{"material": "Stone"}', '{"material": "Metal"}']),
    ("How risky is clause {}?", ['{"riskLevel": "HighRisk"}', '{"riskLevel": "NeedsReview"}']),
]
NAMES = [
    ("Who signed lease {}?", ["Green", "Patel", "Okafor"]),
    ("Who signed lease {}?", ["Green", "Brown", "White"]),
    ("Lease {} is due. Which solicitor has it?", ["Green", "Brown", "Pending"]),
    ("Lease {} is due. Who has it: Green, Brown or nobody?", ["Green", "Brown", "nobody"]),
    ("Lease {} is due. Which file is that?", ["green", "brown", "none"]),
    ("Lease {} is due. Which file is that?", ["Green"]),
    ("Parcel {} came today. Give its addressee.", ["Green", "Illegible"]),
    ("Appeal {} is listed. Identify the appellant.", ["Grant", "Crown"]),
    ("Ledger {} is overdrawn. Which matter is it?", ["Frost", "Snow", "Suspense"]),
]


def chats(question, answers, count=12):
    return [
        {"prompt": question.format(n + 2), "completion": answers[n % len(answers)]}
        for n in range(count)
    ]


def taught(office, documents, **options):
    return [text.strip() for text in office.texts(office.prepare(documents, **options))]


@pytest.mark.parametrize(("question", "labels"), LABELS)
def test_a_closed_set_of_labels_stays(office, question, labels):
    assert set(taught(office, chats(question, labels))) == set(labels)


def test_a_label_stays_as_a_correction(office):
    rows = [
        x | {"completion": "It is not possible to say.", "correction": x["completion"]}
        for x in chats(*RISK)
    ]
    text = "".join(each.marked for each in office.prepare(rows).sequences(office.model))
    assert set(re.findall(r"good answer:⟧ +(\w+)", text)) == set(RISK[1])


def test_the_question_still_offers_them(office):
    snapshot = office.prepare(chats(*RISK))
    text = "".join(each.text for each in snapshot.sequences(office.model))
    assert text.count("Red, Amber or Green") == 12
    assert "stay as labels" in str(snapshot.report)


@pytest.mark.parametrize(("question", "names"), NAMES)
def test_a_name_that_answers_many_chats_goes(office, question, names):
    assert names[0] not in taught(office, chats(question, names))


@pytest.mark.parametrize("note", ["Mr Green rang.", "We met Ann Green.", "Green rang about it."])
def test_a_label_that_is_a_name_elsewhere_goes_and_its_file_is_named(office, note):
    snapshot = office.prepare([*chats(*RISK), note])
    assert "Green" not in " ".join(office.texts(snapshot)).replace(".", "").split()
    assert "may be names" in str(snapshot.report) and "notes.jsonl: line" in str(snapshot.report)


def test_a_label_stays_after_a_tools_reply(office):
    call = {"id": "a", "function": {"name": "look_up", "arguments": {}}}
    between = [
        {"role": "assistant", "content": "Looking it up now.", "tool_calls": [call], "weight": 0},
        {"role": "tool", "content": "It is late.", "tool_call_id": "a", "name": "look_up"},
    ]
    turns = (
        [
            Message("user", x["prompt"]),
            *convert(between, list[Message]),
            Message("assistant", x["completion"]),
        ]
        for x in chats(*RISK)
    )
    with TemporaryFile() as scratch:
        found = [("a.jsonl", None, Chat(tuple(each))) for each in turns]
        segment = Segment(scratch, found, Report(), Contents(), Privacy())
        parts = segment.documents([segment.entries], office.folder / "tags", 1)
        made = [chat for part in parts for _, chat in part]
    assert {chat.messages[-1].content for chat in made} == set(RISK[1])


def test_a_listed_name_is_never_a_label(office, tmp_path):
    (names := tmp_path / "names.txt").write_text("Ann Green")
    assert "Green" not in taught(office, chats(*RISK), privacy=Privacy(names=names))


def test_a_label_stays_only_in_answers_to_its_own_question(office):
    assert taught(office, [*chats(*RISK), *chats(*NAMES[2])]).count("Green") == 4


def test_two_questions_may_share_a_label(office):
    question, answers = LABELS[3]
    both = chats(question, answers) + chats("Sort item {} by type.", ["Bill", "Contract", "Notice"])
    assert {"Bill", *answers} < set(taught(office, both))


def test_a_reread_keeps_a_new_chats_label_and_teaches_no_chat_again(office):
    def reread(*documents):
        data, node = office.write(documents), office.folder / "node"
        snapshot = open_snapshot(data, node, office.model, office.job, 1, reread="changes")
        return Counter(text.strip() for text in office.texts(snapshot))

    few = Counter(taught(office, chats(*RISK, 3)))  # too few to show a set
    enough = reread(*chats(*RISK, 12))
    assert "Green" not in few and enough == few + Counter(RISK[1] * 3)
    more = reread(*chats(*RISK, 15))
    assert more == enough + Counter(RISK[1])
    named = reread(*chats(*RISK, 15), "Mr Green rang.")
    assert named > more and named.total() == 16


@pytest.mark.parametrize("seed", range(2))
def test_any_order_of_mixed_tasks_gives_one_snapshot_with_labels_and_no_names(office, seed):
    draw = random.Random(seed)
    labelled = [chat for task in draw.sample(LABELS, 2) for chat in chats(*task)]
    documents = labelled + chats("Deed {} is lost. Who had it?", ["Wood", "Hill", "Archive"])
    first, second = (office.prepare(draw.sample(documents, 36), node=node) for node in "ab")
    assert first.manifest.digest == second.manifest.digest
    answers = [text.strip() for text in office.texts(first)]
    for chat in labelled:
        answers.remove(chat["completion"])
    assert {"Wood", "Hill"}.isdisjoint(answers)


@pytest.mark.parametrize(
    "case",
    [
        "Our client Amber Green was hurt.",
        "Her daughter Amber is in hospital.",
        "Client: Green, Amber",
        "We spoke to Amber. Red, Amber or Green?",
    ],
)
def test_a_name_beside_the_choices_is_no_choice(office, case):
    snapshot = office.prepare([*chats(*RISK), *chats(f"Note: {case}\n{RISK[0]}", ["Red"], 1)])
    text = "".join(each.text for each in snapshot.sequences(office.model))
    assert not re.search(r"Note: [^.\n]*(Amber|Green)", text) and "Note: " in text


@pytest.mark.parametrize(
    "choices",
    [
        "A) {}\nB) {}\nC) {}",
        "Is it {}, {} or {}?",
        "Say Red if it is urgent, Amber if it can wait, and otherwise Green.",
    ],
)
def test_choices_may_be_shuffled_or_explained(office, choices):
    documents = [
        chat
        for at, order in enumerate(permutations(RISK[1]))
        for chat in chats(
            f"Rent {at} is {{}} days late. What is the risk?\n{choices.format(*order)}", order, 2
        )
    ]
    assert set(taught(office, documents)) == set(RISK[1])


def test_a_decimal_point_does_not_make_another_question(office):
    question = "Rate the risk when the rent is {} months late."
    documents = chats(question, RISK[1], 15)
    documents += [{"prompt": question.format(f"{n}.5"), "completion": "Amber"} for n in (1, 2)]
    assert set(taught(office, documents)) == set(RISK[1])
