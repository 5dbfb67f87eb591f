"""Says what predicting rows saves an office in bytes, and costs it in time.

The savings keep the usual code's error in the gradient: see journal/predicted-rows.md.
"""

from math import log2

MATCHED_BITS = 4, 5  # of the usual code. Fewer were not scored, and 8 were too noisy to judge.
FEWEST_VALUES = 2**17  # in a micro-batch. With fewer, planning the rows takes longer than sending.
SAVED = {1: 1.2, 3: 1.95}  # bits a value, by tensor
FULL_ROWS, LOST_A_HALVING = 512, 0.15  # fewer rows predict each other less well
FULL_WIDTH, LOST_A_NARROWING = 512, 0.25  # and a narrow row's sources cost more of it
CODING_SECONDS = 6e-8  # for each value, with four cores


def predicted_bits(kind: int, bits: int, rows: int, width: int) -> float:
    """Returns the bits a value of tensor 1 or 3 that match `bits` of the usual code, or those."""
    saved = SAVED[kind] - LOST_A_HALVING * log2(max(1, FULL_ROWS / rows))
    saved -= LOST_A_NARROWING * log2(max(1, FULL_WIDTH / width))
    return bits - saved if bits in MATCHED_BITS and saved > 0 else bits
