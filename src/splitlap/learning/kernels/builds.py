"""Lists each C kernel's builds, and compiles one. A wheel's build runs this without torch."""

import hashlib
import subprocess
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import NamedTuple

Flags = tuple[str, ...]

SOURCES = Path(__file__).parent
COMPILE = ("cc", "-O3", "-shared", "-fPIC", "-fno-strict-aliasing")
DIGEST_BYTES = hashlib.sha256().digest_size

# Never -march=native: the flags name the library, and unlike machines share wheels and caches.
AVX2 = ("-mavx2", "-mfma")
AVX512 = (*AVX2, "-mavx512f", "-mavx512bw")
VNNI = (*AVX512, "-mavx512vnni")
WINOGRAD = (*VNNI, "-DWINOGRAD")  # only wide.c heeds it
HALVED = (*AVX512, "-mavx512bf16", "-DHALVED")
EVERY: list[Flags] = [AVX2, AVX512, VNNI, WINOGRAD]
# For plain C that the compiler vectorises, by torch's name for the processor.
PORTABLE: dict[str, Flags] = {
    "AVX512": ("-march=skylake-avx512", "-mprefer-vector-width=512"),
    "AVX2": ("-march=haswell",),
}


class Kernel(NamedTuple):
    flags: Flags
    variants: list[Flags]  # all that any processor asks for, which a wheel holds


def _defining(macro: str, variants: list[Flags]) -> list[Flags]:
    return [(macro, *flags) for flags in variants]


KERNELS = {
    "causal": Kernel((), [*EVERY, HALVED]),
    "draw": Kernel(("-fno-math-errno", "-lm"), EVERY),
    "encoder": Kernel(("-ffp-contract=off", "-lm"), [AVX2, AVX512, VNNI]),
    "head": Kernel(
        ("-fopenmp-simd", "-fno-math-errno", "-lm"),
        _defining("-DROUNDED", EVERY) + _defining("-UROUNDED", EVERY),
    ),
    "narrow": Kernel((), [()]),
    "quantiser": Kernel(("-fopenmp-simd", "-fno-math-errno", "-lm"), [(), *PORTABLE.values()]),
    "rowwise": Kernel(("-fopenmp-simd", "-fno-math-errno"), EVERY),
    "team": Kernel(("-fopenmp",), [()]),
    "trellis": Kernel(("-fopenmp-simd", "-fno-math-errno", "-lm"), [AVX2, AVX512]),
    "wide": Kernel(
        ("-fopenmp", "-mf16c"),
        _defining("-DBYTES", EVERY) + _defining("-UBYTES", EVERY),
    ),
}


def file_name(kernel: str, variant: Flags) -> str:
    """Names a build by its sources and flags, so that an outdated one is never loaded."""
    text = b"".join(x.read_bytes() for x in (SOURCES / f"{kernel}.c", *sorted(SOURCES.glob("*.h"))))
    command = str(COMPILE + variant + KERNELS[kernel].flags)
    return f"{kernel}-{hashlib.sha256(text + command.encode()).hexdigest()[:16]}.so"


def build(kernel: str, variant: Flags, built: Path) -> None:
    with TemporaryDirectory(dir=built.parent) as scratch:
        fresh, source = Path(scratch, built.name), SOURCES / f"{kernel}.c"
        command = [*COMPILE, str(source), "-o", str(fresh), *variant, *KERNELS[kernel].flags]
        subprocess.run(command, check=True, capture_output=True)
        library = fresh.read_bytes()
        fresh.write_bytes(library + hashlib.sha256(library).digest())
        fresh.replace(built)


def is_whole(built: Path) -> bool:
    """A library ends in its own digest, since a damaged one would crash or give wrong numbers."""
    data = built.read_bytes() if built.exists() else b""
    return data[-DIGEST_BYTES:] == hashlib.sha256(data[:-DIGEST_BYTES]).digest()
