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
