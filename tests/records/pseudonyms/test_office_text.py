"""Pseudonyms in a snapshot: they repeat, they fail closed, and only the office turns them off."""

import json
import re
import shutil
import sqlite3
from pathlib import Path

import pytest
from snapshots import open_snapshot

from splitlap.cli.main import main
from splitlap.client.dialler import OfficeOptions
from splitlap.client.preparation import office_snapshot
from splitlap.errors import UserError
from splitlap.job import Job, Model, Train, with_settings
from splitlap.lab.launcher import Launcher
from splitlap.lab.office_texts import prepare_texts
from splitlap.records.pseudonyms import detector
from splitlap.records.pseudonyms.options import KEEP_NAMES, Privacy
from splitlap.records.snapshot import SNAPSHOT, TAGS, Snapshot

NOTES = [f"Visit {n}: Orla Venkatrell rang." for n in range(60)]
SPANISH = "El cliente no ha pagado la renta desde marzo."


def chat(question, answer):
    system = "You are a careful assistant in a law office, and you answer in one line."
    turns = {"system": system, "user": question, "assistant": answer}
    return {"messages": [{"role": role, "content": text} for role, text in turns.items()]}


def numbers(texts):
    return sorted(int(re.match(r"Visit (\d+)", text)[1]) for text in texts)


def test_each_document_has_its_own_surrogate_held_out_ones_too(office, tagged):
    snapshot = office.prepare(NOTES)
    names = [re.fullmatch(r"Visit \d+: (\w+ \w+) rang.", t)[1] for t in office.texts(snapshot)]
    assert len(set(names)) == len(NOTES)
    assert snapshot.held_out and "Venkatrell" not in "".join(names)
    assert snapshot.report.replaced == {"people": 60}
    assert not any(b"Venkatrell" in p.read_bytes() for p in office.folder.glob("node/snapshot/*"))


def test_no_library_logs_a_name(office, tagged, caplog):
    office.prepare(["The court in Venkatrell v. Hill, 1 U.S. 1, id. at 3 (1999) said so."])
    assert "Venkatrell" not in caplog.text


@pytest.mark.parametrize("page", [0, 1, 2, -1])
def test_damage_to_the_detectors_kept_work_costs_only_time(office, tagged, page):
    notes = [f"Visit {n}: Orla Venkatrell rang." for n in range(300)]
    digest, tags = office.prepare(notes).digest, office.folder / "node" / TAGS
    (office.folder / "node" / SNAPSHOT).unlink()
    content = bytearray(tags.read_bytes())
    content[4096 * page : 4096 * page + 200] = bytes(200)
    tags.write_bytes(content)
    assert office.prepare(notes).digest == digest


def test_a_flipped_bit_in_the_detectors_kept_work_lets_no_name_through(office, tagged):
    digest, tags = office.prepare(NOTES).digest, office.folder / "node" / TAGS
    (office.folder / "node" / SNAPSHOT).unlink()
    person, nobody = bytes([0, 99, 0, 0]), bytes([0, 35, 0, 0])
    assert person in tags.read_bytes()
    tags.write_bytes(tags.read_bytes().replace(person, nobody))
    tagged.clear()
    assert office.prepare(NOTES).digest == digest and len(tagged) == len(NOTES)


def test_a_full_disk_does_not_cost_the_detectors_kept_work(office, tagged, monkeypatch):
    def full(*_, **__):
        raise sqlite3.OperationalError("database or disk is full")

    office.prepare(NOTES)
    (office.folder / "node" / SNAPSHOT).unlink()
    with monkeypatch.context() as patch, pytest.raises(UserError, match="disk is full"):
        patch.setattr(sqlite3, "connect", full)
        office.prepare(NOTES)
    tagged.clear()
    office.prepare(NOTES)
    assert not tagged


def test_the_same_files_give_the_same_snapshot_and_any_other_text_another_key(office, tagged):
    first = office.prepare(NOTES)
    assert office.prepare(NOTES[::-1], node="b", file="b.jsonl", cores=3).digest == first.digest
    other = office.prepare([*NOTES, "Tobias rang."], node="c")
    assert not set(office.texts(first)) & set(office.texts(other))


def test_pseudonyms_do_not_change_what_is_held_out(office, tagged):
    snapshots = office.prepare(NOTES), office.prepare(NOTES, KEEP_NAMES, node="kept")
    hidden, kept = (numbers(office.texts(each, held_out=[True])) for each in snapshots)
    assert hidden == kept != []


def test_chats_are_dropped_only_whole_and_match_their_answers(office, tagged):
    same = chat("Who rang? It was Tobias Quillfeather.", "Tobias Quillfeather rang.")
    snapshot = office.prepare([same, same, chat("Who wrote? It was Orla.", "Orla wrote.")])
    text = "".join(each.text for each in snapshot.sequences(office.model))
    assert text.count("You are a careful assistant") == 2 and snapshot.report.repeats == 1
    assert re.search(r"It was (?!Tobias)(\w+ \w+)\..*?\1 rang", text, re.DOTALL)


def test_a_repeated_passage_is_trained_on_once_even_if_names_are_kept(office):
    footer = "This letter is confidential, and is meant for its addressee alone."
    snapshot = office.prepare([f"{note}\n\n{footer}" for note in NOTES], KEEP_NAMES)
    assert numbers(office.texts(snapshot)) == list(range(60))
    assert "".join(office.texts(snapshot)).count(footer) == 1
    assert footer in "".join(office.texts(snapshot, held_out=[False]))


def test_the_job_cannot_turn_pseudonyms_off(office, tagged):
    options = OfficeOptions(Path("invite"), office.folder / "node", office.write(NOTES))
    job = with_settings(office.job, ["local.pseudonymise=false", "local.detector=nowhere"])
    assert "Venkatrell" not in "".join(office.texts(office_snapshot(options, office.model, job)))


def test_without_the_detector_nothing_is_prepared(office, monkeypatch):
    def unreachable(*_, **__):
        raise OSError("no route")

    monkeypatch.setattr(detector, "snapshot_download", unreachable)
    monkeypatch.setattr(detector, "knock", unreachable)
    monkeypatch.setattr(detector.constants, "HF_ASSETS_CACHE", office.folder)  # none from a server
    detector.load_tagger.cache_clear()
    with pytest.raises(UserError, match=r"did not supply.*--detector.*--keep-names"):
        office.prepare(NOTES)
    with pytest.raises(UserError, match=r"config.json differs.*--detector"):
        office.prepare(NOTES, Privacy(detector=office.model))
    assert not (office.folder / "node" / SNAPSHOT).exists()


def test_text_in_another_language_is_left_out_and_named(office, tagged):
    english = "The tenant wrote to us last week, and we have not yet answered her long letter. " * 2
    snapshot = office.prepare([f"{english}{SPANISH}", SPANISH, chat(SPANISH, "Yes.")])
    assert [text.strip() for text in office.texts(snapshot)] == [english.strip()]
    ((reason, skipped),) = snapshot.report.skipped["notes.jsonl"].items()
    assert "--keep-names" in reason and skipped.count == 3
    with pytest.raises(UserError, match=r"(?s)no usable text.*not English"):
        office.prepare([SPANISH], node="spanish")
    assert office.texts(office.prepare([SPANISH], KEEP_NAMES, node="kept")) == [SPANISH]


def test_real_names_need_the_option_at_every_start(office):
    digest = office.prepare(NOTES, KEEP_NAMES).digest
    with pytest.raises(UserError, match="holds real names"):
        office.prepare(NOTES)
    assert office.prepare(NOTES, KEEP_NAMES).digest == digest


def test_an_office_finishes_on_the_snapshot_of_the_first_release(tmp_path):
    folder = shutil.copytree(Path(__file__).with_name("release-office"), tmp_path / "office")
    job = Job(Model("m"), train=Train(sequence_length=8))
    snapshot = open_snapshot(tmp_path / "gone", folder, folder, job)
    assert snapshot.batch(0, 0)[1].tolist() == [[1, 2, 3, 4, 5, 0, -100, -100]]
    assert "Names and numbers are kept" in snapshot.describe()
    (data := tmp_path / "data").mkdir()
    (data / "later.txt").write_text("A new note.")
    assert "1 file added (later.txt)" in snapshot.differences(data, folder)


def test_interrupted_work_is_not_done_again(office, tagged, monkeypatch):
    whole, tag = office.prepare(NOTES, node="whole").digest, detector.load_tagger(None)

    def interrupted(window):
        if len(tagged) == 40:
            raise KeyboardInterrupt
        return tag(window)

    tagged.clear()
    with monkeypatch.context() as patch, pytest.raises(KeyboardInterrupt):
        patch.setattr(detector, "load_tagger", lambda folder: interrupted)
        office.prepare(NOTES)
    assert office.prepare(NOTES).digest == whole
    assert len(tagged) == len(NOTES)


def test_an_office_that_prepared_ahead_searches_only_new_text(office, tagged):
    notes = [*NOTES, "Tobias wrote later."]
    whole = office.prepare(notes, node="whole").digest
    command = ["prepare", "--dir", str(office.folder / "node"), "--data", str(office.write(NOTES))]
    assert main(command) == 0
    tagged.clear()
    assert office.prepare(notes).digest == whole
    assert tagged == notes[-1:]
    assert main([*command, "--keep-names"]) == 2


def test_the_size_is_estimated_before_any_name_is_looked_for(office, tagged):
    heard, data = [], office.write(["Orla wrote. " * 2000])

    def hear(size):
        heard.append((size[:2], len(tagged)))

    open_snapshot(data, office.folder / "node", office.model, office.job, on_estimate=hear)
    # 24,000 bytes, at 4 a token and 2,048 tokens a micro-batch
    assert heard == [((3, pytest.approx(6000, abs=10)), 0)]


@pytest.mark.parametrize("pairs", [10, 60])
def test_the_estimate_counts_loosely_packed_chats_and_only_their_answers(office, tagged, pairs):
    data = office.write([chat(f"Who has file {n}?", "The north desk") for n in range(pairs)])
    heard, node = [], office.folder / "node"
    made = open_snapshot(data, node, office.model, office.job, on_estimate=heard.append)
    [(micro_batches, tokens, prose)] = heard
    assert prose == 0
    assert made.per_epoch / 2 <= micro_batches <= 2 * made.per_epoch
    assert tokens == 4.5 * pairs  # 14 characters, and the end of the turn


def test_preview_shows_what_is_replaced(office, tagged, capsys):
    job, names = office.folder / "job.toml", office.folder / "names.txt"
    job.write_text(f'[model]\nname = "{office.model}"\n[local]\npseudonymise = false\n')
    names.write_text("\ufeffAda Okwu\n")
    data = office.write(["Orla met okwu."])
    (data / "scan.tiff").write_bytes(b"II")
    command = ["preview", str(job), "--data", str(data)]
    assert main([*command, "--names", str(names)]) == 0
    assert "Replaced people: Orla; okwu" in capsys.readouterr().out
    assert main([*command, "--json", "--keep-names"]) == 0
    shown = json.loads(capsys.readouterr().out)
    assert shown["sequences"][0]["learnt"].startswith("Orla met okwu.")
    assert [each["file"] for each in shown["skipped"]] == ["scan.tiff"]
    names.write_bytes("Ada".encode("utf-16"))
    assert main([*command, "--names", str(names)]) == 2


def test_the_real_detector_gives_a_run_and_an_office_the_same_text_on_any_cores(office):
    notes = [f"visit {n}: tc w/ dolores umeh re eviction, says brandt has keys." for n in range(9)]
    with Launcher() as launcher:
        offices = {"run": office.write(notes)}
        prepare_texts(launcher, office.job, str(office.model), offices, office.folder, {})
    snapshot = office.prepare(notes, cores=3)
    assert Snapshot.load(office.folder / "run").digest == snapshot.digest
    for text in office.texts(snapshot):
        assert re.fullmatch(r"visit \d: tc w/ \w+ \w+ re eviction, says \w+ has keys.", text)
        assert "umeh" not in text
    assert {original for _, original in snapshot.replaced} == {"dolores umeh", "brandt"}


def test_a_control_token_is_never_taken_for_a_name(office, monkeypatch):
    def tag(window):
        found = re.finditer("endoftext", window)
        return [detector.Tag(each.start(), 0, 99, 0, 0, False) for each in found]

    monkeypatch.setattr(detector, "load_tagger", lambda folder: tag)
    end = "<|endoftext|>"
    snapshot = office.prepare(
        [f"The rent is due.{end}", chat("Is it due?", f"It is.{end}"), f"It is {end} due."]
    )
    assert sorted(map(str.strip, office.texts(snapshot))) == ["It is.", "The rent is due."]
    assert "control token" in str(snapshot.report)


@pytest.mark.parametrize(
    "spoiler", [f"{SPANISH} {SPANISH}", "It says <|endoftext|> in the middle."]
)
def test_a_document_that_is_skipped_takes_no_others_text(office, tagged, spoiler):
    letters = [
        f"The hearing is now in room {n}, so please bring the signed lease." for n in range(12)
    ]
    snapshot = office.prepare([*letters, *(f"{letter}\n\n{spoiler}" for letter in letters)])
    assert sorted(office.texts(snapshot)) == sorted(letters)


def test_a_paragraph_is_a_repeat_after_any_greeting(office):
    body = "This letter is confidential, and is meant for its addressee alone."
    snapshot = office.prepare([f"Dear client {n},\n{body}" for n in range(9)], KEEP_NAMES)
    assert "".join(office.texts(snapshot)).count(body) == 1


def test_a_wrapped_sentence_keeps_a_last_line_that_another_has_too(office):
    end = "Landlord and Tenant Act 1985, and we will say so in the defence."
    notes = [
        f"The roof of house {n} leaks, in breach of section 11 of the\n{end}" for n in range(3)
    ]
    assert sorted(office.texts(office.prepare(notes, KEEP_NAMES))) == notes


def test_a_log_that_was_saved_twice_is_learnt_once(office):
    log = [f"Entry {n}: rang the other side about the repair of the roof" for n in range(9)]
    snapshot = office.prepare(["\n".join(log[:8]), "\n".join(log)], KEEP_NAMES)
    assert sorted("\n".join(office.texts(snapshot)).split("\n")) == log
