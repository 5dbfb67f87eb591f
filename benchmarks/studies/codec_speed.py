"""Milliseconds on one core to encode and decode one micro-batch's tensor, and its size."""

import timeit
from functools import partial

import torch

from splitlap.job import Job, Model, Train
from splitlap.wire.codec import Codec

torch.set_num_threads(1)
print("tokens width together slot   bytes  encode  decode")
for tokens, width, together in [(128, 128, 1), (128, 128, 8), (128, 576, 1), (512, 2048, 1)]:
    codec = Codec(Job(model=Model(name="unused"), train=Train(sequence_length=tokens)), width)
    tensors = torch.randn(together, tokens, width)
    for slot in (1, 2, 3, 4):
        calls = [partial(codec.encode, slot, tensors)]
        calls.append(partial(codec.decode, slot, calls[0]()))
        times = [min(timeit.repeat(call, number=5, repeat=20)) * 200 / together for call in calls]
        shape = f"{tokens:6} {width:5} {together:8} {slot:4} {codec.size(slot):7}"
        print(shape, *(f"{milliseconds:7.3f}" for milliseconds in times))
