"""Times `splitlap preview` from start to end, with pseudonyms.

taskset -c 0-3 python -m benchmarks.pseudonyms.speed OPINIONS.jsonl.gz [--avx2]
"""

import argparse
import gzip
import os
import re
import resource
import subprocess
import sys
import tempfile
import time
from pathlib import Path

AVX2 = {
    "ATEN_CPU_CAPABILITY": "avx2",
    "FBGEMM_ENABLE_INSTRUCTIONS": "AVX2",
    "MKL_ENABLE_INSTRUCTIONS": "AVX2",
    "ONEDNN_MAX_CPU_ISA": "AVX2",
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("corpus", type=Path, help="JSON lines with `text`, gzipped")
    parser.add_argument("--documents", type=int, default=80, help="the last so many")
    parser.add_argument("--avx2", action="store_true", help="use no later instructions")
    arguments = parser.parse_args()
    lines = gzip.decompress(arguments.corpus.read_bytes()).splitlines()[-arguments.documents :]
    with tempfile.TemporaryDirectory() as scratch:
        job, data = Path(scratch, "job.toml"), Path(scratch, "notes.jsonl")
        job.write_text('[model]\nname = "HuggingFaceTB/SmolLM2-135M"\n')
        data.write_bytes(b"\n".join(lines))
        command = [sys.executable, "-m", "splitlap", "preview", job, "--data", data]
        began = time.monotonic()
        shown = subprocess.check_output(command, env=os.environ | (AVX2 if arguments.avx2 else {}))
        seconds = time.monotonic() - began
    counts = re.findall(rb"([\d,]+) tokens", shown.splitlines()[-1])
    tokens = sum(int(count.replace(b",", b"")) for count in counts)
    peak = resource.getrusage(resource.RUSAGE_CHILDREN).ru_maxrss / 2**20
    print(f"{tokens:,} tokens in {seconds:.0f} s: {tokens / seconds:,.0f} a second, {peak:.2f} GiB")


if __name__ == "__main__":
    main()
