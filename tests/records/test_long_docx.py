"""A DOCX file's paragraphs do not each search the whole table or body around them."""

import docx
from lxml import etree
from making_files import saved

from splitlap.records.formats import docx as cleaner


def test_each_further_row_and_paragraph_costs_the_same(monkeypatch):
    passed = []

    class Counting(etree.ElementBase):
        def find(self, path, namespaces=None):
            passed.append(len(self))
            return super().find(path, namespaces)

    def children_passed(rows):
        document = docx.Document()
        document.add_table(rows, 2, style="Medium Shading 1")
        for _ in range(rows):
            document.add_paragraph("Paid.")
        passed.clear()
        cleaner.clean(saved(document.save))
        return sum(passed)

    parser = etree.XMLParser()
    parser.set_element_class_lookup(etree.ElementDefaultClassLookup(element=Counting))
    monkeypatch.setattr(cleaner, "xml", lambda content: etree.fromstring(content, parser))
    short, middling, long = map(children_passed, (50, 100, 150))
    assert long - middling == middling - short > 0
