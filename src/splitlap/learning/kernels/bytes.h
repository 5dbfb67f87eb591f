// Rounds vectors to bytes, and mixes them first so that little is lost.

#include "floats.h"

enum { LANE_BITS = LANES == 16 ? 4 : 3 };

typedef int8_t bytes __attribute__((vector_size(LANES)));

#ifdef __AVX512BW__
INLINE bytes to_bytes(floats x) { return (bytes)_mm512_cvtsepi32_epi8(_mm512_cvtps_epi32(x)); }
INLINE floats from_bytes(bytes x) { return _mm512_cvtepi32_ps(_mm512_cvtepi8_epi32((__m128i)x)); }
INLINE int any(ints which) { return _mm512_test_epi32_mask((bits)which, (bits)which); }
#else
INLINE bytes to_bytes(floats x) {
    bits whole = _mm256_cvtps_epi32(x);
    __m128i half = _mm_packs_epi32(_mm256_castsi256_si128(whole), _mm256_extracti128_si256(whole, 1));
    return (bytes)_mm_cvtsi128_si64(_mm_packs_epi16(half, half));
}
INLINE floats from_bytes(bytes x) {
    return _mm256_cvtepi32_ps(_mm256_cvtepi8_epi32(_mm_cvtsi64_si128((int64_t)x)));
}
INLINE int any(ints which) { return _mm256_movemask_ps((floats)which); }
#endif

INLINE float root(float x) { return _mm_sqrt_ss(_mm_set_ss(x))[0]; }
INLINE floats swapped(floats x, int gap) { return __builtin_shuffle(x, lane_numbers() ^ gap); }

// The larger of `top` and |x|. They are compared as integers, among which a NaN is the largest.
INLINE floats larger(floats top, floats x) {
    return (floats)WIDE(max_epi32)((bits)top, (bits)((ints)x & INT32_MAX));
}

INLINE float peak_of(floats top) {
    UNROLLED(round, LANE_BITS) top = larger(top, swapped(top, 1 << round));
    return top[0];
}

INLINE float flip(int i) { return __builtin_parity(i & i >> 1 & 0x15) ? -1 : 1; }

INLINE void flip_all(floats x[64 / LANES]) {
    floats flips = {0};
    UNROLLED(v, 64 / LANES) {
        UNROLLED(lane, LANES) flips[lane] = flip(v * LANES + lane);
        x[v] *= flips;
    }
}

// A Hadamard transform of 64 values, which spreads an outlier over them all. The signs on either
// side of it spread their mean too, which it would otherwise gather in the first.
INLINE void mix(floats x[64 / LANES]) {
    flip_all(x);
    UNROLLED(round, 6 - LANE_BITS) UNROLLED(v, 64 / LANES) if (v >> round & 1) {
        floats a = x[v ^ 1 << round], b = x[v];
        x[v ^ 1 << round] = a + b, x[v] = a - b;
    }
    UNROLLED(round, LANE_BITS) {
        floats signs = __builtin_convertvector(1 - 2 * (lane_numbers() >> round & 1), floats);
        UNROLLED(v, 64 / LANES) x[v] = x[v] * signs + swapped(x[v], 1 << round);
    }
    flip_all(x);
}
