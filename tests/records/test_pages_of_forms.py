"""Pages as online editors and forms save them."""

import pytest
from making_files import read_back


def shown(page):
    return read_back("a.html", page.encode())[0]


@pytest.mark.parametrize("style", ["text-decoration: line-through", "visibility: hidden"])
def test_a_concealed_cell_keeps_its_column(style):
    page = f"<table><tr><td>Item<td>Asked<td>Paid<tr><td>Roof<td style='{style}'>$90<td>$40</table>"
    assert shown(page) == "Item\tAsked\tPaid\nRoof\t\t$40"


def test_every_value_that_a_form_shows_is_read():
    page = "Rent <input type=number value=950> since <input type=DATE value=2024-05-03>"
    page += "<input type=hidden value=7><input type=password value=8><input type=submit value=Go>"
    assert shown(page) == "Rent 950 since 2024-05-03"


def test_counters_go_on_through_lists_that_are_not_nested():
    sheet = """ol {list-style-type: none} .a>li {counter-increment: a} .b>li {counter-increment: b}
        .first {counter-reset: a 3} .b {counter-reset: b 0} .a>li:before {content: counter(a) "."}
        .b>li:before {content: counter(a, decimal) "(" counter(b, lower-latin) ")"}"""
    lists = "<ol class='a first'><li>Rent</ol><ol class=b><li>Due<li>Late</ol>"
    lists += "<ol class=a><li>Term</ol><ol class=b><li>Start</ol>"
    page = f"<style>{sheet}</style>{lists}"
    assert shown(page) == "4. Rent\n4(a) Due\n4(b) Late\n5. Term\n5(a) Start"


def test_counters_number_headings_and_count_a_struck_one():
    sheet = "body {counter-reset: n} h2::before {counter-increment: n; content: 'Part ' counter(n)}"
    parts = "<h2>Rent</h2><h2 style='text-decoration: line-through'>Pets</h2><h2>Term</h2>"
    assert shown(f"<style>{sheet}</style>{parts}") == "Part 1 Rent\nPart 3 Term"


@pytest.mark.parametrize(
    ("sheet", "between"),
    [
        ("span {display: block}", "\n"),
        ("p {display: grid}", "\n"),
        ("p {display: flex; flex-direction: column}", "\n"),
        ("p {display: flex}", "\t"),
        ("span {display: table-cell}", "\t"),
        ("span {display: inline-block; width: 9em}", "\t"),
        ("span + span {float: right}", "\t"),
        ("span {display: inline-block}", ""),
    ],
)
def test_boxes_that_a_style_sets_apart_do_not_run_together(sheet, between):
    page = f"<style>{sheet}</style><p><span>Room <b>1</b>7</span><span>80 owed</span>"
    assert shown(page) == f"Room 17{between}80 owed"


def test_boxes_inside_a_cell_move_no_column():
    cell = "<td style='display: flex'><i>Room 17</i><i>80</i>"
    assert shown(f"<table><tr>{cell}<td>$40</table>") == "Room 17 80\t$40"


@pytest.mark.parametrize(("start", "said"), [("", "2. Sue\n1. Ask"), ("start=9", "9. Sue\n8. Ask")])
def test_a_reversed_list_counts_down(start, said):
    assert shown(f"<ol reversed {start}><li>Sue<li>Ask</ol>") == said


def test_a_grid_is_read_in_rows():
    page = "<p style='display: grid; grid-template-columns: 9em repeat(2, 1fr)'>"
    page += "<i>Item</i><i>Asked</i><i>Paid</i><i>Roof</i><i>$90</i><i>$40</i>"
    assert shown(page) == "Item\tAsked\tPaid\nRoof\t$90\t$40"


def grid(tag, cells):
    boxes = "".join(f"<{tag}>{cell}</{tag}>" for cell in cells.split("|"))
    return shown(f"<div style='display: grid; grid-template-columns: 1fr 1fr 1fr'>{boxes}</div>")


@pytest.mark.parametrize("row", ["Roof||$40", "|$90|$40", "||$40"])
@pytest.mark.parametrize("paid", ["$40", "<b style='float: right'>$40</b>"])
def test_an_empty_box_keeps_its_column_in_a_grid(row, paid):
    text = grid("span", f"Item|Asked|Paid|{row}".replace("$40", paid))
    assert text.replace("\t", "|") == f"Item|Asked|Paid\n{row}"


def test_a_field_of_a_grid_has_its_own_column():
    page = "<p style='display: grid; grid-template-columns: 1fr 1fr 1fr'>"
    assert shown(f"{page}<i>Roof</i><input value=$90><i>$40</i>") == "Roof\t$90\t$40"


def test_an_inline_flex_box_stays_in_its_sentence():
    page = "Pay <b style='display: inline-flex'><i>$</i><i>90</i><i>.50</i></b> now."
    assert shown(page) == "Pay $90.50 now."


@pytest.mark.parametrize(
    ("style", "mark"), [("vertical-align: super", "<a></a>"), ("", "<sup><a></a></sup>")]
)
def test_a_footnotes_counter_does_not_join_a_sum(style, mark):
    sheet = f"a {{counter-increment: n}} a::before {{content: counter(n); {style}}}"
    assert shown(f"<style>{sheet}</style><p>Pay $90{mark} now.") == "Pay $90¹ now."


@pytest.mark.parametrize(
    ("name", "start", "said"),
    [("n", "start=4", "4) Sue\n5) Ask"), ("list-item", "reversed", "2) Sue\n1) Ask")],
)
def test_a_counter_may_follow_its_list(name, start, said):
    sheet = "ol {--from: 4; counter-reset: n calc(var(--from) - 1)} li {counter-increment: n}"
    sheet += f"li::before {{content: counter({name}) ')'}}"
    assert shown(f"<style>{sheet}</style><ol {start}><li>Sue<li>Ask</ol>") == said


@pytest.mark.parametrize("display", ["grid", "inline-grid; gap: 1em"])
def test_a_grids_pairs_are_not_shifted_by_a_hidden_or_a_wide_box(display):
    boxes = "<input type=hidden><!-- sums --><b style='grid-column: 1 / -1'>Sums</b>"
    boxes += "<i>Rent</i><i>$90</i><i>Deposit</i><i>$40</i>"
    page = f"<div style='display: {display}; grid-template-columns: auto auto'>{boxes}</div>"
    assert shown(page) == "Sums\nRent\t$90\nDeposit\t$40"


@pytest.mark.parametrize("other", ["<script>a</script>", "<b style='position: absolute'></b>"])
def test_what_is_outside_a_grids_flow_takes_no_column(other):
    page = "<div style='display: grid; grid-template-columns: 1fr 1fr 1fr'>"
    assert shown(f"{page}<i>Roof</i>{other}<i>$90</i><i>$40</i>") == "Roof\t$90\t$40"
