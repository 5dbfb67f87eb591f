"""A narrow server block's passes, recorded once and replayed without Python, a sequence a core.

In a narrow model each operation is too small to share between cores, and Python threads only queue
for the interpreter's lock. A recording needs neither the lock nor autograd.
"""

import ctypes
import warnings
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path
from typing import Any, TypeVar

import torch
from torch import Tensor, fx
from torch.fx.experimental.proxy_tensor import make_fx

from splitlap.learning.base import Base
from splitlap.learning.native import compiled
from splitlap.learning.stack import Stack

SOURCE = Path(__file__).with_name("team.c")
FEWEST_CORES, WIDEST = 4, 256
FIXED_CONTROL_FLOW = ("gpt_neox", "llama", "gpt2", "phi", "qwen2")
TASK = ctypes.CFUNCTYPE(None, ctypes.c_long)
Result = TypeVar("Result")


def team() -> ctypes.CDLL | None:
    return compiled(SOURCE, "-fopenmp")


def suits(base: Base, stack: Stack, device: torch.device) -> bool:
    """Whether recording pays, given the calling thread's cores."""
    return (
        torch.get_num_threads() >= FEWEST_CORES
        and device.type == "cpu"
        and stack.dtype == torch.float32
        and base.width <= WIDEST
        and base.job.model.adapter == "lora"  # each sequence has a flat gradient of its own
        and base.config.model_type in FIXED_CONTROL_FLOW
        and team() is not None
    )


def side_by_side(task: Callable[[int], Result], count: int) -> list[Result]:
    """task(0) to task(count - 1), each on one of this thread's cores."""
    results: dict[int, Result] = {}
    errors: list[BaseException] = []

    def guarded(index: int) -> None:
        try:
            # TorchScript's optimiser would stall the first passes, for no gain here.
            with torch.inference_mode(), torch.jit.optimized_execution(False):
                results[index] = task(index)
        except BaseException as error:  # it cannot unwind through C
            errors.append(error)

    library = team()
    assert library
    library.run_tasks(TASK(guarded), ctypes.c_long(count), ctypes.c_long(torch.get_num_threads()))
    if errors:
        raise errors[0]
    return [results[index] for index in range(count)]


@dataclass(slots=True)
class ReplayedGraph:
    """Stands in for a Graph."""

    outputs: Tensor
    nbytes: int
    saved: list[list[Tensor]]
    replay_backward: Callable[..., tuple[Tensor, Tensor]]

    def backward(self, gradient: Tensor, need_weights: bool) -> tuple[Tensor | None, Tensor]:
        saved, self.saved = self.saved, []
        rows = gradient.contiguous().split(1)
        results = side_by_side(lambda i: self.replay_backward(rows[i], *saved[i]), len(rows))
        flats, inputs = zip(*results, strict=True)
        return torch.stack(flats).sum(0) if need_weights else None, torch.cat(inputs)


class Replay:
    """Stands in for a Stack, for sequences of one length."""

    def __init__(self, stack: Stack, size: int, length: int, width: int) -> None:
        def whole(weights: Tensor, inputs: Tensor, gradient: Tensor) -> tuple[Any, ...]:
            graph = stack.trace(weights, inputs.detach().requires_grad_())
            return graph.outputs, *graph.backward(gradient, need_weights=True)

        inputs, gradient = torch.zeros(1, length, width), torch.zeros(1, length, width)
        self._nbytes = stack.trace(torch.zeros(size), inputs.clone().requires_grad_()).nbytes
        self._shape, weights = (length, width), torch.zeros(size)
        recording = make_fx(whole)(weights, inputs, gradient)
        weights_node, inputs_node, gradient_node, *steps, last = recording.graph.nodes
        outputs_node, *gradient_nodes = last.args[0]
        # The backward half begins where the gradient is first used.
        cut = min(map(steps.index, gradient_node.users))
        first_half = [weights_node, inputs_node, *steps[:cut]]
        later = set(steps[cut:])
        saved = [node for node in first_half if later & node.users.keys()]

        takes = [weights_node, inputs_node]
        self._outputs = _script(recording, takes, steps[:cut], [outputs_node])
        self._forward = _script(recording, takes, steps[:cut], [outputs_node, *saved])
        self._backward = _script(recording, [gradient_node, *saved], steps[cut:], gradient_nodes)

    def takes(self, inputs: Tensor) -> bool:
        """A lone sequence gains nothing."""
        return len(inputs) > 1 and inputs.shape[1:] == self._shape

    def run(self, weights: Tensor, inputs: Tensor) -> Tensor:
        rows = inputs.detach().contiguous().split(1)
        return torch.cat(side_by_side(lambda i: self._outputs(weights, rows[i])[0], len(rows)))

    def trace(self, weights: Tensor, inputs: Tensor) -> ReplayedGraph:
        rows = inputs.detach().contiguous().split(1)
        results = side_by_side(lambda i: self._forward(weights, rows[i]), len(rows))
        outputs = torch.cat([result[0] for result in results])
        saved = [result[1:] for result in results]
        return ReplayedGraph(outputs, self._nbytes * len(rows), saved, self._backward)


def _script(
    recording: fx.GraphModule, takes: list[fx.Node], steps: list[fx.Node], gives: list[fx.Node]
) -> Callable[..., Any]:
    """Some steps of the recording, as a function that runs without the interpreter's lock."""
    graph = fx.Graph()
    copies = {node: graph.placeholder(f"input_{i}") for i, node in enumerate(takes)}
    for node in steps:
        if node.target is torch.ops.aten.detach.default:
            copies[node] = copies[node.all_input_nodes[0]]
            continue
        copy = copies[node] = graph.node_copy(node, copies.__getitem__)
        # TorchScript picks overloads itself, and cannot spell a device. The CPU is its default.
        copy.target = getattr(node.target, "overloadpacket", node.target)
        copy.kwargs = {key: value for key, value in copy.kwargs.items() if key != "device"}
    graph.output(tuple(copies[node] for node in gives))
    with warnings.catch_warnings(action="ignore"):
        script: Callable[..., Any] = torch.jit.script(fx.GraphModule(recording, graph)).forward
    return script
