"""A gathered state is a checkpoint's file already, so that a save copies nothing."""

from dataclasses import replace

import safetensors.torch
import torch
from tier_helpers import on_tier

from splitlap.job import Job, Model
from splitlap.learning.layout import Layout
from splitlap.protocol.ledger import Record
from splitlap.server.sharded_state import gather_file, gather_parts
from splitlap.storage.contents import OPTIMIZER_FILE, WEIGHTS_FILE, Contents
from splitlap.storage.room import Room
from splitlap.storage.tensor_files import in_room, read_sealed, to_file


def roomy(folder):
    room = Room(folder)
    room.limit = 2**30
    return room


def part_of(rank):
    """The second server steps no tensor, and only the last has one of 16 bits."""
    own = {"steps": torch.tensor(rank), f"empty {rank}": torch.zeros(0, 2)}
    if rank != 1:
        own[f"{9 - rank}/left"] = torch.arange(15 + 6 * rank, dtype=torch.int8).view(3, -1).T
        own[f"{9 - rank}/unit"] = torch.full((3, 1, 1), rank + 0.5)
    if rank == 2:
        own["7/variance"] = torch.arange(7, dtype=torch.int16)
    return own


def test_every_server_gathers_the_same_file_which_safetensors_reads(tmp_path):
    def work(collective):
        own, room = part_of(collective.rank), roomy(tmp_path)
        state = gather_file(own, collective, room)
        file = to_file(state, allocate=None)
        assert room.held == len(file)
        return bytes(file), state, gather_parts(own, collective, None)

    results, whole = on_tier(3, work), part_of(0) | part_of(1) | part_of(2)
    for file, *states in results:
        assert file == results[0][0]
        for state in safetensors.torch.load(file), *states:
            torch.testing.assert_close(dict(state), whole, rtol=0, atol=0)


def test_a_checkpoint_in_the_room_is_copied_only_where_it_has_been_changed(tmp_path):
    room, layout = roomy(tmp_path), Layout(("w",), ((3,),))
    blocks = in_room({"client": torch.ones(3), "server": torch.zeros(3)}, room)
    state = in_room(part_of(0), room)
    given = blocks["client"], blocks["server"], state, (layout, layout), state, blocks
    saved = Contents(Record(), Job(Model("")), *given)
    held, files = room.held, saved.to_files(room.allocate)
    again = Contents.from_files(files).to_files(room.allocate)
    assert room.held == held and again[OPTIMIZER_FILE] == files[OPTIMIZER_FILE]

    state["steps"] = torch.tensor(5)
    files = replace(saved, client=torch.full((3,), 2.0)).to_files(room.allocate)
    assert read_sealed(files[OPTIMIZER_FILE])["steps"] == 5
    assert read_sealed(files[WEIGHTS_FILE])["client"].tolist() == [2, 2, 2]


def test_a_large_file_is_copied_on_several_threads_to_the_same_bytes(tmp_path):
    tensors = {"a": torch.arange(2**23 + 3), "b": torch.arange(2**21 + 1).float()}
    assert to_file(tensors, roomy(tmp_path).allocate) == safetensors.torch.save(tensors)
