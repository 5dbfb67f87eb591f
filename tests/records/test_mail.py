"""Mail loses no text, and what a thread repeats is learnt once."""

import base64
import textwrap
from email.message import EmailMessage

import compressed_rtf
import pytest
from making_files import compound_file, pdf, read_back, words

from splitlap.records.folder import read_documents
from splitlap.records.formats.found import ATTACHED, CONCEALED
from splitlap.records.report import Report

SAID = [
    "The roof leaks above the kitchen again. Please send someone this week.",
    "A roofer will come on Monday at nine. Will you be in?",
    "Yes, I will be at home all day.",
]


def mail(body, subject="Roof", **options):
    message = EmailMessage()
    message["Subject"] = subject
    message.set_content(body, **options)
    return message


def texts(folder, files):
    for name, content in files.items():
        (folder / name).write_bytes(bytes(content))
    return list(read_documents(folder, Report(), lambda document: document.text, cores=1))


def marked(own, earlier):
    lines = earlier.splitlines()
    wrapped = "\n".join(line if line[:1] == ">" else textwrap.fill(line, 40) for line in lines)
    quotation = textwrap.indent(wrapped, "> ", lambda _: True)
    return f"{own}\n\nOn 2 June, Orla Venn\n<orla@example.com> wrote:\n{quotation}"


def outlook(own, earlier):
    return f"{own}\n\n{'_' * 32}\nFrom: Orla\nSent: 2 June\nTo: Ines\nSubject: Roof\n\n{earlier}"


def gmail(own, earlier):
    return f"<div>{own}</div><div>On 2 June, Orla wrote:</div><blockquote>{earlier}</blockquote>"


@pytest.mark.parametrize("reply", [marked, outlook, gmail])
def test_a_thread_is_learnt_once_even_where_its_start_was_not_kept(tmp_path, reply):
    second = reply(SAID[1], SAID[0])
    kind = "html" if reply is gmail else "plain"
    files = {
        "a.eml": mail(reply(SAID[2], second), subtype=kind),
        "b.eml": mail(second, subtype=kind),
    }
    *own, quoted = texts(tmp_path, files)
    assert own == [f"Roof\n\n{SAID[2]}", f"Roof\n\n{SAID[1]}"]
    assert quoted.split() == SAID[0].split()


def test_a_quotation_keeps_what_an_unrelated_mail_has_by_chance(tmp_path):
    other = "Dear Mr. Lane,\nCan you keep a dog? No.\nWe cannot accept the offer from Mr. Venn."
    quoted = "Dear Mr. Roe,\nCan you sell it? No.\nWe cannot accept the offer from Mr. Shah today."
    files = {"a.eml": mail(other), "b.eml": mail(outlook("Thanks.", quoted))}
    assert texts(tmp_path, files)[-1] == quoted


def test_a_quoted_sentence_stays_though_others_have_each_of_its_phrases(tmp_path):
    other = "My client does not agree to the delay. We agree to the sale of the house."
    quoted = "My client does not agree to the sale of the house."
    files = {"a.eml": mail(other), "b.eml": mail(outlook("Thanks.", quoted))}
    assert texts(tmp_path, files)[-1] == quoted


def test_answers_between_quoted_lines_stay_the_writers_own():
    body = "On 2 June, Orla wrote:\n> Monday?\nYes.\n> At nine?\nAt ten.\n>= 3 days is fine."
    assert read_back("a.eml", bytes(mail(body)))[0] == "Roof\n\nYes.\nAt ten.\n>= 3 days is fine."


@pytest.mark.parametrize(
    ("label", "encoding"), [("us-ascii", "utf-8"), ("us-ascii", "cp1252"), ("iso-8859-1", "cp1252")]
)
def test_a_careless_label_loses_no_letter(label, encoding):
    content = f"Subject: Café\nContent-Type: text/plain; charset={label}\n\nA “final” €900."
    assert read_back("a.eml", content.encode(encoding)) == ("Café\n\nA “final” €900.", [])


def test_a_body_split_by_a_picture_is_whole_and_attachments_are_named():
    message = mail("Here is the wall:")
    message.add_attachment(b"x", "image", "png", filename="wall.png", disposition="inline")
    message.add_attachment("Mend it.", disposition="inline")
    message.add_attachment(pdf(words(b"The lease.")), "application", "pdf", filename="lease.pdf")
    text, problems = read_back("a.eml", bytes(message))
    assert text == "Roof\n\nHere is the wall:\nMend it."
    assert [place for place, _ in problems] == ["wall.png", "lease.pdf"]


def test_html_is_preferred_since_its_plain_twin_shows_what_was_struck_out():
    message = mail("Pay 65 40.")
    message.add_alternative("<p>Pay <s>65</s> 40.</p>", subtype="html", charset="iso-8859-1")
    message.add_alternative("BEGIN:VCALENDAR", subtype="calendar")
    assert read_back("a.eml", bytes(message)) == ("Roof\n\nPay 40.", [(None, CONCEALED)])


def test_a_mailbox_gives_each_message_and_what_it_forwards(tmp_path):
    first, second = mail("One.\n>From here on."), mail("Two.")
    second.add_attachment(mail("The keys are with Ines."), disposition="inline")
    start = b"From a@example.com Mon Jun  1 09:00:00 2026\n"
    found = texts(tmp_path, {"a.mbox": b"\n".join(start + bytes(m) for m in (first, second))})
    assert found == ["Roof\n\nOne.\nFrom here on.", "Roof\n\nTwo.", "The keys are with Ines."]


def test_forwarded_messages_nest_only_so_deep():
    message = bytes(mail("Bottom."))
    for _ in range(10):
        header = b"Content-Type: message/rfc822\nContent-Transfer-Encoding: base64\n\n"
        message = header + base64.encodebytes(message)
    text, [(_, why)] = read_back("a.eml", message)
    assert "Bottom" not in text and "nested" in why


def streams(header, **values):
    wide = {n: v.encode("utf-16-le") if isinstance(v, str) else v for n, v in values.items()}
    named = {f"__substg1.0_{name[1:]}": value for name, value in wide.items()}
    return {"__properties_version1.0": bytes(header), **named}


WRAPPED = rb"{\rtf1\ansi\fromhtml1{\fonttbl{\f0 A;}}{\*\htmltag <p>}Pay {\*\htmltag <s>}\htmlrtf "
WRAPPED += rb"{\strike \htmlrtf0 65\htmlrtf }\htmlrtf0 {\*\htmltag </s>} \'a340.}"


@pytest.mark.parametrize(
    "body",
    [
        {"p1000001F": "Pay £40."},
        {"p1000001E": "Pay £40.".encode("cp1252")},
        {"p1000001F": "Pay 65 £40.", "p10130102": "<p>Pay <s>65</s> £40.".encode()},
        {"p10090102": compressed_rtf.compress(rb"{\rtf1\ansi Pay {\v 65 }\'a340.}")},
        {"p10090102": compressed_rtf.compress(WRAPPED)},
    ],
)
def test_outlook_messages(body):
    attached = streams(8, p3707001F="note.txt", p37010102=b"A note.")
    tree = streams(32, p0037001F="Roof", **body) | {"__attach_version1.0_#00000000": attached}
    assert read_back("a.msg", compound_file(tree))[0] == "Roof\n\nPay £40."
    assert ("note.txt", ATTACHED) in read_back("a.msg", compound_file(tree))[1]


def test_an_outlook_message_inside_another_is_named():
    attached = streams(8, p3701000D=streams(24, p1000001F="The keys are with Ines."))
    tree = streams(32, p1000001F="See below.") | {"__attach_version1.0_#00000000": attached}
    assert read_back("a.msg", compound_file(tree)) == ("See below.", [("attachment", ATTACHED)])


def test_a_writers_own_block_quotation_stays_in_its_place():
    page = "<p>The Act says:</p><blockquote>Rent may be withheld.</blockquote><p>So we may.</p>"
    text, _ = read_back("a.eml", bytes(mail(page, subtype="html")))
    assert text == "Roof\n\nThe Act says:\nRent may be withheld.\nSo we may."


@pytest.mark.parametrize("charset", ["iso-8859-2", "utf-7", "cp852"])
def test_a_body_is_read_in_its_declared_character_set(charset):
    message = mail("Łukasz paid.", charset=charset)
    assert read_back("a.eml", bytes(message)) == ("Roof\n\nŁukasz paid.", [])


@pytest.mark.parametrize("run", [".", "[cid:", "On 1 "])
def test_a_long_run_of_one_mark_does_not_stall_the_office(tmp_path, run):
    body = run * 150_000 + "x"  # each took time by the square of its length
    assert texts(tmp_path, {"a.eml": f"Subject: Roof\n\n{body}".encode()}) == [f"Roof\n\n{body}"]


def test_an_answer_typed_into_a_quotation_stays_with_its_question(tmp_path):
    asked = "Has the roofer been to see the kitchen?{}\nHave you paid him anything for it so far?{}"
    answered = asked.format(" Yes.", " I do not remember that at all.")
    bodies = (
        asked.format("", ""),
        outlook("See below.", answered),
        "Yes. I do not remember that at all.",
    )
    assert texts(tmp_path, {f"{at}.eml": mail(x) for at, x in enumerate(bodies)})[-1] == answered


def test_a_quoted_writers_own_fields_are_no_headers(tmp_path):
    journey = "Book this train.\nFrom: Leeds\nTo: York\nDate: 3 June, 10:15"
    assert texts(tmp_path, {"a.eml": mail(outlook("Please do.", journey))})[-1] == journey
