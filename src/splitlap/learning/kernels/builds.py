"""Lists each C kernel's builds, and compiles one. A wheel's build runs this without torch."""

import hashlib
import subprocess
import sys
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import NamedTuple

Flags = tuple[str, ...]

SOURCES = Path(__file__).parent
COMPILE = ("cc", "-O3", "-shared", "-fPIC", "-fno-strict-aliasing")
# gcc cannot align Windows' stack for wide vectors, so no move may count on that.
COMPILE_FOR_WINDOWS = (
    *("x86_64-w64-mingw32-gcc", "-O3", "-shared", "-static", "-fno-strict-aliasing"),
    *("-Wa,-muse-unaligned-vector-move", "-include", "for_windows.h"),
)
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
    "crossing": Kernel(
        ("-fopenmp-simd", "-fno-math-errno", "-ffp-contract=off", "-lm"), [(), *PORTABLE.values()]
    ),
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


def _command(kernel: str, variant: Flags, system: str) -> Flags:
    """Compiles it, in the folder of the sources."""
    flags = KERNELS[kernel].flags
    if system != "win32":
        return (*COMPILE, f"{kernel}.c", *variant, *flags)
    source = "team_windows.c" if kernel == "team" else f"{kernel}.c"
    others = (each for each in flags if each != "-fopenmp")
    return (*COMPILE_FOR_WINDOWS, source, *variant, *others, "-lpthread")


def file_name(kernel: str, variant: Flags, system: str = sys.platform) -> str:
    """Names a build by its sources and flags, so that an outdated one is never loaded."""
    command = _command(kernel, variant, system)
    sources = [SOURCES / each for each in command if each.endswith(".c")]
    text = b"".join(each.read_bytes() for each in (*sources, *sorted(SOURCES.glob("*.h"))))
    digest = hashlib.sha256(text + str(command).encode()).hexdigest()[:16]
    return f"{kernel}-{digest}.{'dll' if system == 'win32' else 'so'}"


def build(kernel: str, variant: Flags, built: Path, system: str = sys.platform) -> None:
    with TemporaryDirectory(dir=built.parent) as scratch:
        fresh = Path(scratch, built.name).absolute()
        command = [*_command(kernel, variant, system), "-o", str(fresh)]
        subprocess.run(command, check=True, capture_output=True, cwd=SOURCES)
        library = fresh.read_bytes()
        fresh.write_bytes(library + hashlib.sha256(library).digest())
        fresh.replace(built)


def is_whole(built: Path) -> bool:
    """A library ends in its own digest, since a damaged one would crash or give wrong numbers."""
    data = built.read_bytes() if built.exists() else b""
    return data[-DIGEST_BYTES:] == hashlib.sha256(data[:-DIGEST_BYTES]).digest()
