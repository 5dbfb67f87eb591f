"""Writes small files of each format, and reads them back."""

import io
import shutil
import struct

import pypdf
import pypdfium2 as pdfium
import pytest
from pypdf.generic import DecodedStreamObject, DictionaryObject, FloatObject, NameObject

from splitlap.records.document import Unusable
from splitlap.records.formats import readers

SCAN = b"q 612 0 0 792 0 0 cm BI /W 1 /H 1 /BPC 8 /CS /G ID \xf0 EI Q "
needs_tesseract = pytest.mark.skipif(not shutil.which("tesseract"), reason="needs Tesseract")
needs_libreoffice = pytest.mark.skipif(not shutil.which("soffice"), reason="needs LibreOffice")


def read_back(name, content):
    """The file's text, and each place that was left out with its reason."""
    results = readers.read(name, io.BytesIO(content))
    problems = [(place, str(why)) for place, why in results if isinstance(why, Unusable)]
    kept = [found for _, found in results if not isinstance(found, Unusable)]
    return "\n".join(getattr(found, "own", None) or found.text for found in kept), problems


def saved(write):
    buffer = io.BytesIO()
    write(buffer)
    return buffer.getvalue()


def words(text, x=50, y=600, size=12):
    return b"BT /F1 %d Tf %d %d Td (%s) Tj ET " % (size, x, y, text)


def pdf(*pages, password=None, annotations=(), rotation=0):
    writer = pypdf.PdfWriter()
    font = _named(Subtype=NameObject("/Type1"), BaseFont=NameObject("/Courier"))
    states = _named(Faint=_named(ca=FloatObject(0.3)))
    for content in pages:
        page, stream = writer.add_blank_page(612, 792), DecodedStreamObject()
        page[NameObject("/Resources")] = _named(Font=_named(F1=font), ExtGState=states)
        stream.set_data(content)
        page.replace_contents(stream)
        page.rotation = rotation
    for annotation in annotations:
        source = io.BytesIO(b"<< /Type /Annot %s >>" % annotation)
        writer.add_annotation(0, DictionaryObject.read_from_stream(source, None))
    if any(b"/Widget" in annotation for annotation in annotations):
        writer.root_object[NameObject("/AcroForm")] = _named(Fields=writer.pages[0]["/Annots"])
    if password is not None:
        writer.encrypt(password, "owner", algorithm="AES-128")
    return saved(writer.write)


def picture(content, clip=b"0 0 612 792", height=792):
    """Of the foot of a page."""
    pixels = pdfium.PdfDocument(pdf(content))[0].render(2, grayscale=True).to_numpy()
    image = b"BI /W 1224 /H %d /BPC 8 /CS /G ID %b EI" % (2 * height, bytes(pixels[-2 * height :]))
    return b"q %b re W n 612 0 0 %d 0 0 cm %b Q " % (clip, height, image)


def _named(**entries):
    return DictionaryObject({NameObject(f"/{key}"): value for key, value in entries.items()})


def compound_file(tree):
    """The container of an MSG file, from nested dictionaries of streams under 4,096 bytes."""
    end, free = 0xFFFFFFFE, 0xFFFFFFFF
    entries, small, small_table = [["Root Entry", 5, free, free, 0, 0]], b"", []

    def chain(table, length, size):
        first, count = len(table), -(-length // size)
        table += [*range(first + 1, first + count), end][:count]
        return first if count else end

    def add(parent, children):
        nonlocal small
        for name, value in children.items():
            entries.append(entry := [name, 1, parent[3], free, 0, 0])
            parent[3] = len(entries) - 1
            if isinstance(value, dict):
                add(entry, value)
            else:
                entry[1], entry[4:] = 2, [chain(small_table, len(value), 64), len(value)]
                small += value + bytes(-len(value) % 64)

    add(entries[0], tree)
    table = [0xFFFFFFFD]
    entries[0][4:] = chain(table, len(small), 512), len(small)
    folder = b"".join(
        struct.pack("<64sHBB3I36xIQ", n.encode("utf-16-le"), 2 * len(n) + 2, kind, 1, free, *rest)
        for n, kind, *rest in entries
    )
    index = struct.pack(f"<{len(small_table)}I", *small_table)
    folder_at, index_at = chain(table, len(folder), 512), chain(table, len(index), 512)
    header = bytes.fromhex("d0cf11e0a1b11ae1") + struct.pack(
        "<16x5H10x9I", 62, 3, 0xFFFE, 9, 6, 1, folder_at, 0, 4096, index_at, 1, end, 0, 0
    )
    sectors = [header, struct.pack(f"<{len(table)}I", *table), small, folder, index]
    fills = b"\xff", b"\xff", b"\0", b"\0", b"\xff"
    return b"".join(s + fill * (-len(s) % 512) for s, fill in zip(sectors, fills, strict=True))
