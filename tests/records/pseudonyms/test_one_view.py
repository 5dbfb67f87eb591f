"""Names, births, labels and families are seen in every side and every encoding of a chat."""

import json
import random

import pytest
from snapshots import open_snapshot

from splitlap.job import Job, Train
from splitlap.records.dealing import Deal, dealt_folders
from splitlap.records.document import Chat, Message, strings, with_strings
from splitlap.records.folder import read_documents
from splitlap.records.pseudonyms.options import KEEP_NAMES, Privacy
from splitlap.records.report import Report

BORN, UNSURE = "14 March 1982", "That is not on the file."


def shown(office, snapshot, held_out=(False, True)):
    return "\n".join(x.text for x in snapshot.sequences(office.model) if x.held_out in held_out)


def listing(office, *names):
    (path := office.folder / "names.txt").write_text("\n".join(names))
    return Privacy(names=path)


@pytest.mark.parametrize(
    "answer",
    [
        {"completion": UNSURE, "correction": BORN},
        {"chosen": BORN, "rejected": UNSURE},
        {"completion": BORN, "reasoning": "I will look at the file."},
    ],
)
def test_a_birth_is_replaced_in_whatever_answers_its_question(office, tagged, answer):
    text = shown(office, office.prepare([{"prompt": "What is her date of birth?"} | answer]))
    assert "date of birth" in text and BORN not in text


def test_what_json_escapes_is_replaced_and_stays_json(office, tagged):
    record = json.dumps({"client": "Zoë Lindé", "note": f"Ring\nOrla.\nBorn:\n{BORN}", "n": 1})
    row = {"prompt": "Give the record.", "completion": record}
    (answer,) = office.texts(office.prepare([row], listing(office, "Zoë Lindé")))
    taught = json.loads(answer)
    assert taught["n"] == 1 and taught["note"].startswith("Ring\n")
    assert not any(word in str(taught) for word in ("Zoë", "Lindé", "Orla", BORN))


def test_any_quoting_of_escapes_is_given_back_as_it_was():
    draws, bits = random.Random(0), ['"', "\\", "\\n", "\\u00e9", "\\ud800", '\\"', "a", "é", "\n"]
    for _ in range(2000):
        chat = Chat((Message("user", "".join(draws.choices(bits, k=10))),))
        assert with_strings(chat, [text for _, text in strings(chat)]) == chat


def test_a_name_that_is_listed_later_is_found_in_json(office, tagged):
    rows = [
        {"prompt": "Give the record.", "completion": json.dumps(["to\nHoneysuckle"])},
        "A plain note.",
    ]
    assert "Honeysuckle" in shown(office, office.prepare(rows, listing(office, "Nobody")))
    assert "Honeysuckle" not in shown(
        office, office.prepare(rows, listing(office, "Nobody", "Honeysuckle"))
    )


def test_a_name_that_is_listed_later_is_found_across_two_sequences(office, tagged):
    office.job = Job(office.job.model, train=Train(sequence_length=64))
    notes = [f"We wrote to Honeysuckle on day {n} about the rent." for n in range(100)]
    notes.append("A plain note.")
    assert "Honeysuckle" in shown(office, office.prepare(notes, listing(office, "Nobody")))
    later = office.prepare(notes, listing(office, "Nobody", "Honeysuckle"))
    assert not any("Honeysuckle" in each for each in office.texts(later))


def test_the_pairs_of_one_question_are_held_out_together(office):
    draws = random.Random(0)

    def words():
        return " ".join(draws.choices(["rent", "deed", "lease", "claim", "court", "fee"], k=12))

    rows = [
        {"prompt": f"What of <{n}>?", "chosen": best, "rejected": words()}
        for n, best in enumerate(words() for _ in range(60))
        for _ in range(3)
    ]
    snapshot = office.prepare(rows, KEEP_NAMES)
    sides = [shown(office, snapshot, [is_held]) for is_held in (False, True)]
    assert sides[1] and not any(all(f"<{n}>" in side for side in sides) for n in range(60))


@pytest.mark.parametrize(
    ("system", "is_learnt"), [("On contract.", True), ("On libel.", False), ("", False)]
)
def test_a_bad_rating_holds_unless_the_answer_has_another_setting(office, system, is_learnt):
    row = {"prompt": "What is the limit?", "completion": "Six years."}
    rows = [row | {"system": "On libel.", "label": False}, row | {"system": system}]
    assert ("Six years." in "".join(office.texts(office.prepare(rows, KEEP_NAMES)))) == is_learnt


@pytest.mark.parametrize("mark", [{"flagged": True}, {"rating": 1}])
@pytest.mark.parametrize("order", [1, -1])
def test_an_answer_that_is_marked_off_is_learnt_from_no_row_of_its_log(office, mark, order):
    said = zip(["user", "assistant"] * 2, ["Due?", "In 90 days.", "Sure?", "In 21."], strict=True)
    turns = [{"role": role, "content": text} for role, text in said]
    rows = [{"messages": turns[:2]} | mark, {"messages": turns}]
    assert [x.strip() for x in office.texts(office.prepare(rows[::order], KEEP_NAMES))] == [
        "In 21."
    ]


@pytest.mark.parametrize("label", ["DateOfBirth", "dateofbirth", "ClientDOB", "childBirthDate"])
def test_a_birth_is_known_by_a_label_whose_words_have_run_together(replace, label):
    assert BORN not in replace(f"{label}: {BORN}") + replace(json.dumps({label: BORN}))


def test_a_programs_own_words_are_no_names(replace):
    texts = "getMatterStatus", "max_results", '{"RiskLevel": 1}', "Call calcInterest first."
    assert replace(*texts) == "|".join(texts)
    assert "Quillfeather" not in replace('{"OrlaQuillfeather": 1}')


def test_a_listed_client_goes_from_the_citation_of_her_own_case(replace):
    cited = "It is reported as Quennell v Secretary of State [2021] EWCA Civ 123."
    assert "Quennell" not in replace(f"Harriet Quennell won. {cited}", listed=["Harriet Quennell"])


def test_a_name_that_is_listed_during_the_search_is_withdrawn_at_the_next_start(office, tagged):
    privacy, data = listing(office, "Nobody"), office.write(["To Honeysuckle.", "A plain note."])

    def list_it():
        if tagged:
            listing(office, "Nobody", "Honeysuckle")

    where = data, office.folder / "node", office.model, office.job, 1
    assert "Honeysuckle" in shown(
        office, open_snapshot(*where, privacy=privacy, on_progress=list_it)
    )
    assert "Honeysuckle" not in shown(office, open_snapshot(*where, privacy=privacy))


def test_a_listed_name_is_found_in_json_that_is_cut_short(replace):
    cut = json.dumps({"note": "With:\nHarriet and Zoë Müller, who were late"})[:-5]
    taught = replace(cut, listed=["Harriet Quennell", "Zoë Müller"])
    assert taught.startswith('{"note": "With:\\n') and taught.endswith(", who were l")
    assert not any(piece in taught for piece in ("Harriet", "u00", "ller", "\xad"))


def test_a_mark_on_one_case_holds_for_no_other_documents(office):
    row = {"prompt": "Is the notice valid?", "completion": "It is valid."}
    rows = [row | {"documents": [f"The notice was served on day {n}."]} for n in range(3)]
    rows[0]["do_not_train"] = True
    assert len(office.texts(office.prepare(rows, KEEP_NAMES))) == 2


@pytest.mark.parametrize("name", ["a.csv", "z.csv"])
@pytest.mark.parametrize(
    "table",
    [
        "id,rating\n7,bad\n8,good",
        "id,Message ID,stars\n8,7,1",
        "id,helpful,comment\n7,no,It gave us the wrong day\n8,yes,That was what we needed",
    ],
)
def test_a_rating_in_another_file_holds_back_the_answer_of_its_id(office, name, table):
    rows = [{"id": n, "prompt": f"When is reply {n} due?", "completion": "Soon."} for n in (7, 8)]
    (office.write(rows) / name).write_text(table)
    snapshot = office.prepare(rows, KEEP_NAMES)
    assert "reply 7" not in shown(office, snapshot) and "reply 8" in shown(office, snapshot)
    assert f"{name} has a rating of its id" in str(snapshot.report)


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="only known names of an id are joined"
)
def test_so_does_a_rating_that_calls_the_id_otherwise(office):
    rows = [{"id": n, "prompt": f"When is reply {n} due?", "completion": "Soon."} for n in (7, 8)]
    (office.write(rows) / "ratings.csv").write_text("log_id,rating\n7,bad\n8,good")
    assert "reply 7" not in shown(office, office.prepare(rows, KEEP_NAMES))


def test_a_dealt_corpus_obeys_the_rows_that_are_held_back(tmp_path):
    rows = [{"id": n, "prompt": f"Is {n} due?", "completion": "Soon."} for n in (6, 7, 8)]
    rows.append(rows[0] | {"id": 9, "would_send": False})
    (data := tmp_path / "data").mkdir()
    (data / "log.jsonl").write_text("\n".join(map(json.dumps, rows)))
    (data / "ratings.csv").write_text("id,rating\n7,bad")
    (folder,) = dealt_folders(Deal(str(data), 1, 0), tmp_path / "out", tmp_path, None).values()
    dealt = read_documents(folder, Report(), lambda chat: chat.messages[0].content)
    assert [*dealt] == ["Is 8 due?"]


@pytest.mark.parametrize("is_half_written", [False, True])
def test_a_reread_frees_no_answer_while_its_ratings_cannot_be_read(office, is_half_written):
    rows = [{"id": n, "prompt": f"When is reply {n} due?", "completion": "Soon."} for n in (7, 8)]
    (table := (data := office.write(rows)) / "ratings.csv").write_text("id,rating\n7,bad")
    where = data, office.folder / "node", office.model, office.job, 1
    open_snapshot(*where, privacy=KEEP_NAMES)
    table.unlink()
    if is_half_written:
        table.with_suffix(".xlsx").write_bytes(b"PK\3\4")
    else:
        table.symlink_to(office.folder / "away.csv")
    again = open_snapshot(*where, privacy=KEEP_NAMES, reread="changes")
    assert "reply 7" not in shown(office, again) and "reply 8" in shown(office, again)
