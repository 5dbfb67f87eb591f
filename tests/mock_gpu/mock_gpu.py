"""A mock of CUDA that computes on the processor, and refuses what torch refuses across devices.

It shows tensors on the wrong device. It cannot show a fault of streams, memory or rounding.
"""

from functools import wraps

import torch
from torch import Tensor
from torch.utils._device import _device_constructors
from torch.utils._pytree import tree_leaves

CUDA = torch.device("cuda", 0)
FACTORIES = "arange as_tensor empty eye full ones randn tensor triu_indices zeros"
INDEXING = {"__getitem__", "__setitem__", "index_put_"}
ACROSS = {"copy_", "view_as", "expand_as", "reshape_as", "_has_compatible_shallow_copy_type"}
_to = torch._C.TensorBase.to


class OnGpu(Tensor):
    device, is_cuda, is_cpu = CUDA, True, False

    @classmethod
    def __torch_function__(cls, func, types, args=(), kwargs=None):
        name, kwargs = func.__name__, kwargs or {}
        given = [x for x in tree_leaves((args, kwargs)) if isinstance(x, Tensor)]
        if name in ("numpy", "__array__"):
            raise TypeError("can't convert cuda:0 device type tensor to numpy")
        if name == "__setitem__" and not any(map(torch.is_tensor, tree_leaves(args[1]))):
            name = "copy_"
        with torch._C.DisableTorchFunctionSubclass():
            checked = tree_leaves((args[0], args[2:])) if name in INDEXING else given
            on_host = [x for x in checked if isinstance(x, Tensor) and x.is_cpu and x.dim()]
            if name.endswith("_") and not name.endswith("__") and given[0].is_cpu:
                on_host.append(given[0])
            if on_host and name not in ACROSS:
                raise RuntimeError(f"{name} expected all tensors to be on the same device")
            result = func(*args, **kwargs)
        for each in tree_leaves(result):
            if type(each) is Tensor and not any(each is x for x in given):
                each.__class__ = OnGpu
        return result


def _is_cuda(device):
    return device is not None and torch.device(device).type == "cuda"


def _moved(self, *args, copy=False, **kwargs):
    if args and isinstance(args[0], Tensor):
        args = args[0].device, args[0].dtype
    device, dtype, *_ = torch._C._nn._parse_to(*args, **kwargs)
    to_gpu = self.is_cuda if device is None else _is_cuda(device)
    with torch._C.DisableTorchFunctionSubclass():
        moved = _to(self, None if to_gpu else device, dtype, copy=copy or to_gpu != self.is_cuda)
    if to_gpu:
        moved.__class__ = OnGpu
    return moved


def _placing(factory):
    @wraps(factory)
    def make(*args, **kwargs):
        kwargs.pop("pin_memory", None)
        if _is_cuda(kwargs.get("device")):
            return factory(*args, **kwargs | {"device": "cpu"}).to(CUDA)
        return factory(*args, **kwargs)

    return make


def install():
    _device_constructors()  # caches the real factories, which `with torch.device()` looks for
    for name in FACTORIES.split():
        setattr(torch, name, _placing(getattr(torch, name)))
    Tensor.to = _moved
    Tensor.cpu = lambda self: self.to("cpu")
    Tensor.cuda = lambda self: self.to(CUDA)
    Tensor.record_stream = lambda *_: None
    torch.autocast = lambda _, *more, **named: torch.amp.autocast("cpu", *more, **named)
    torch.get_device_module = lambda _: torch.cpu
    torch.backends.cuda.is_built = lambda: True
    torch.cuda.init = lambda: None
    torch.cuda.current_stream = lambda: torch.cpu
    torch.cuda.mem_get_info = lambda: (2**33, 2**33)
    torch.cuda.is_bf16_supported = lambda **_: True
