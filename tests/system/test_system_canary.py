"""Planted text is found on its office's disk, and nowhere else."""

import os
from pathlib import Path

import msgspec
import numpy as np
import pytest
import torch
from transformers import AutoModelForCausalLM, AutoTokenizer

from splitlap.lab.network import relays, stream

CANARY = "Zebulon Quaxby hid the codicil"
FILE_NAME = "quaxby-v-thrupp"
PIECE = 8  # tokens: a micro-batch may end in the middle of the text
QUICK_LINKS = ["local.shaper=stream", "local.rtt_ms=0", "local.loss_percent=0", "local.mbps=1000"]
# Inside TLS: in the certificates, the WebSocket handshake and the messages.
PLAIN_WORDS = {word: word.encode() for word in ("client-0", "Splitlap-", "Activation", "Result")}


@pytest.fixture
def capture(tmp_path, monkeypatch):
    """A folder with every byte that passes the offices' links, as an eavesdropper would see it."""
    folder = tmp_path / "capture"
    folder.mkdir()
    monkeypatch.setenv("CAPTURE", str(folder))
    monkeypatch.setenv("PYTHONPATH", str(Path(__file__).parent), prepend=os.pathsep)
    monkeypatch.setattr(
        stream, "start_relay", lambda _, cores: relays.start_relay("recording_proxy", None)
    )
    return folder


def giveaways(model):
    """Each way in which a piece of the text could be written down."""
    ids = AutoTokenizer.from_pretrained(model)(CANARY, add_special_tokens=False)["input_ids"]
    forms = {"file name": FILE_NAME.encode()}
    for start in range(0, len(ids) - PIECE, PIECE):
        piece, text = ids[start : start + PIECE], CANARY[start : start + PIECE]
        written = {codec: text.encode(codec) for codec in ("utf-8", "utf-16-le")}
        for kind in ("u1", "<u2", "<u4", "<u8", ">u2", ">u4", "<f2", "<f4", "<f8"):
            written[kind] = np.array(piece, kind).tobytes()
        written["msgpack"] = b"".join(map(msgspec.msgpack.encode, piece))
        written["json"] = msgspec.json.encode(piece)[1:-1]
        written["printed"] = str(piece)[1:-1].encode()
        forms |= {f"{kind} from {start}": form for kind, form in written.items()}
    table = AutoModelForCausalLM.from_pretrained(model).get_input_embeddings().weight.detach()
    for kind in (torch.float32, torch.bfloat16):
        forms[f"{kind} embedding"] = table[ids[0]].to(kind).view(torch.uint8).numpy().tobytes()
    return forms


def found_in(files, forms):
    contents = {path: path.read_bytes() for path in files if path.is_file()}
    assert contents
    return {(kind, path) for path in contents for kind in forms if forms[kind] in contents[path]}


@pytest.mark.parametrize("codec", ["fp32", "compact"])
def test_text_and_token_ids_stay_in_the_office(lab, capture, codec):
    lab.write_notes(offices=2, notes=2)
    for office in lab.data.iterdir():
        for number in range(12):
            (office / f"{FILE_NAME}-{number}.txt").write_text(f"Note {number}. {CANARY}. " * 4)
        (office / f"{FILE_NAME}-unreadable.txt").write_bytes(b"\xff\xfe\xfd" + CANARY.encode())
    job = lab.job(f"wire.codec={codec}", *QUICK_LINKS)
    summary = lab.complete(job, entry="altered_nodes:with_wiretap")
    forms = giveaways(lab.model)

    at_home = found_in(lab.out.glob("nodes/client-*/snapshot/*"), forms)
    assert "<u4 from 0" in {kind for kind, _ in at_home}
    tapped = b"".join(path.read_bytes() for path in lab.out.glob("tap/*"))
    assert min(tapped.count(b"Activation"), tapped.count(b"Result")) >= summary.saved

    for elsewhere in ("tap/*", "nodes/server-*/**/*", "cluster/**/*", "nodes/*/events*", "*.json"):
        assert found_in(lab.out.glob(elsewhere), forms) == set()

    sent = sum(path.stat().st_size for path in lab.out.glob("tap/client-*"))
    assert sum(path.stat().st_size for path in capture.iterdir()) > 1.5 * sent
    assert found_in(capture.iterdir(), forms | PLAIN_WORDS) == set()
