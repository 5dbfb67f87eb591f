"""`--keep-words` spares what an office lists."""

import pytest

from splitlap.cli.main import main
from splitlap.records.pseudonyms.options import Privacy

NOTE = "Hill fees are due. Orla Hill and Mr Hill drive a 2018 RAM 1500. Zyx Claims rang."


def listing(office, name, *lines):
    (path := office.folder / name).write_text("\r\n".join(lines), "utf-8-sig")
    return path


def test_a_kept_word_stays_unless_it_is_part_of_a_name(tagged, office):
    kept = listing(office, "kept.txt", "hill", "", " 2018 Ram 1500 ", "ZYX claims")
    (plain,) = office.texts(office.prepare([NOTE], node="plain"))
    assert not any(each in plain for each in ("Hill", "1500", "Zyx"))
    (learnt,) = office.texts(office.prepare([NOTE], Privacy(keep_words=kept)))
    assert learnt.startswith("Hill fees") and learnt.count("Hill") == 1 and "Orla" not in learnt
    assert learnt.endswith("a 2018 RAM 1500. Zyx Claims rang.")


def test_a_word_of_a_kept_phrase_is_not_kept_alone(tagged, office):
    privacy = Privacy(keep_words=listing(office, "kept.txt", "Zyx Claims"))
    (learnt,) = office.texts(office.prepare(["Zyx Claims rang for Zyx."], privacy))
    assert learnt.startswith("Zyx Claims") and learnt.count("Zyx") == 1


def test_a_kept_word_stays_in_a_chat(tagged, office):
    privacy = Privacy(keep_words=listing(office, "kept.txt", "Hill"))
    chat = {"prompt": "Which room is free?", "completion": "Hill"}
    assert [x.strip() for x in office.texts(office.prepare([chat], privacy))] == ["Hill"]


def test_a_listed_name_goes_though_it_is_also_a_kept_word(tagged, office):
    names, kept = listing(office, "names.txt", "Ann Hill"), listing(office, "kept.txt", "Hill")
    assert (
        "Hill" not in office.texts(office.prepare([NOTE], Privacy(names=names, keep_words=kept)))[0]
    )


@pytest.mark.parametrize(
    ("content", "cause"), [(None, "cannot read"), (b" \n", "lists no word"), (b"\xe9", "UTF-8")]
)
def test_a_bad_list_of_words_is_refused(tmp_path, capsys, content, cause):
    (data := tmp_path / "data").mkdir()
    if content:
        (tmp_path / "kept.txt").write_bytes(content)
    given = ["--data", data, "--dir", tmp_path / "node", "--keep-words", tmp_path / "kept.txt"]
    assert main(["prepare", *map(str, given)]) == 2
    said = capsys.readouterr().err
    assert "--keep-words" in said and cause in said
