// Vectors of fp32, at any address.

#include "vectors.h"

typedef float floats __attribute__((vector_size(4 * LANES), aligned(4)));

#define LOG2_E 1.44269504f

INLINE ints lane_numbers(void) {
    ints numbers = {0};
    UNROLLED(lane, LANES) numbers[lane] = lane;
    return numbers;
}

INLINE floats all(float x) { return WIDE(set1_ps)(x); }
INLINE floats choose(ints which, floats yes, floats no) {
    return (floats)((which & (ints)yes) | (~which & (ints)no));
}
// These give b if either is NaN.
INLINE floats most(floats a, floats b) { return WIDE(max_ps)(a, b); }
INLINE floats fewest(floats a, floats b) { return WIDE(min_ps)(a, b); }

INLINE float sum_of(floats x) {
#ifdef __AVX512BW__
    return _mm512_reduce_add_ps(x);
#else
    return ((x[0] + x[4]) + (x[2] + x[6])) + ((x[1] + x[5]) + (x[3] + x[7]));
#endif
}

// 2^x for x < 127, to a relative 2e-7. The floor keeps out subnormal numbers, which are slow.
INLINE floats power_of_two(floats x) {
    floats shifted = x + 0x1.8p23f, f = x - (shifted - 0x1.8p23f);
    floats p = ((1.535336e-4f * f + 1.339887e-3f) * f + 9.618437e-3f) * f + 5.550332e-2f;
    p = ((p * f + 0.2402265f) * f + 0.6931472f) * f + 1;
    return choose(x < -60, (floats){0}, p * (floats)(((ints)shifted + 127) << 23));
}

// Transposes LANES vectors, by interleaving their halves log2(LANES) times. Steps are in vectors.
INLINE void transpose_square(floats *to, long to_step, const floats *from, long from_step) {
    ints zip = lane_numbers() / 2 + lane_numbers() % 2 * LANES;
    floats x[LANES], y[LANES];
    UNROLLED(r, LANES) x[r] = from[r * from_step];
    UNROLLED(round, __builtin_ctz(LANES)) {
        UNROLLED(r, LANES)
            y[r] = __builtin_shuffle(x[r / 2], x[(r + LANES) / 2], zip + r % 2 * LANES / 2);
        UNROLLED(r, LANES) x[r] = y[r];
    }
    UNROLLED(r, LANES) to[r * to_step] = x[r];
}
