// m(h) = softmax(hW' + b) W in one sweep over the vocabulary, for processors with AVX-512 BF16.
// Products are bf16 and every sum is fp32. Tokens lie along the vector lanes, so the running
// softmax needs no reduction across lanes. fused_head.py packs the operands and joins the slices.

#include <immintrin.h>
#include <stdint.h>
#include <string.h>

enum { LANES = 16, VECTORS = 4, TILE = LANES * VECTORS, TILES = 2, ROWS = 4, CHUNK = 128 };

typedef uint32_t pair;  // two bf16 values that are neighbours along the summed axis

#define BF16 __attribute__((target("avx512f,avx512bw,avx512dq,avx512bf16")))
#define UNROLLED(i, n) _Pragma("GCC unroll 4") for (int i = 0; i < (n); i++)

// sums[r] += a[r * row_step + k * step] . b[k], over k < depth, for a tile of tokens.
BF16 static inline void multiply(__m512 sums[ROWS][VECTORS], const pair *a, long row_step,
                                 long step, const __m512 *b, long depth) {
    for (long k = 0; k < depth; k++) {
        UNROLLED(r, ROWS) {
            __m512bh weight = (__m512bh)_mm512_set1_epi32(a[r * row_step + k * step]);
            UNROLLED(v, VECTORS)
                sums[r][v] = _mm512_dpbf16_ps(sums[r][v], weight, (__m512bh)b[k * VECTORS + v]);
        }
    }
}

// 2^x for x <= 0, to a relative 3e-6.
BF16 static inline __m512 power_of_two(__m512 x) {
    x = _mm512_max_ps(_mm512_set1_ps(-100), x);  // subnormal results would be slow
    __m512 whole = _mm512_roundscale_ps(x, _MM_FROUND_TO_NEG_INF), f = x - whole;
    __m512 p = (((0.01353416f * f + 0.05201146f) * f + 0.24144275f) * f + 0.69300383f) * f;
    return _mm512_scalef_ps(p + 1.00000259f, whole);
}

// Adds one chunk of the vocabulary to the running peak, total and weighted sum of one tile.
BF16 static void absorb(const pair *rows, const pair *columns, const float *bias, long width,
                        const __m512 *hidden, __m512 *peak, __m512 *total, __m512 *weighted) {
    __m512 logits[CHUNK][VECTORS], odds[CHUNK / 2][VECTORS], sums[ROWS][VECTORS];
    __m512 top[VECTORS], shrink[VECTORS], added[VECTORS];

    UNROLLED(v, VECTORS) top[v] = peak[v];
    for (int j = 0; j < CHUNK; j += ROWS) {
        UNROLLED(r, ROWS) UNROLLED(v, VECTORS) sums[r][v] = _mm512_set1_ps(bias[j + r]);
        multiply(sums, rows + j * width / 2, width / 2, 1, hidden, width / 2);
        UNROLLED(r, ROWS) UNROLLED(v, VECTORS) {
            logits[j + r][v] = sums[r][v] * 1.44269504f;
            top[v] = _mm512_max_ps(top[v], logits[j + r][v]);
        }
    }

    UNROLLED(v, VECTORS) added[v] = _mm512_setzero_ps();
    const __m512i half = _mm512_set1_epi32(0x8000);
    for (int j = 0; j < CHUNK; j += 2) {
        // The next chunk is fetched here, while the loads are few.
        for (long k = 0; k < width && k < 256; k += LANES)
            _mm_prefetch(rows + (CHUNK + j) * width / 2 + k, _MM_HINT_T1);
        UNROLLED(v, VECTORS) {
            __m512 even = power_of_two(logits[j][v] - top[v]);
            __m512 odd = power_of_two(logits[j + 1][v] - top[v]);
            added[v] += even + odd;
            __m512i low = _mm512_srli_epi32(_mm512_add_epi32((__m512i)even, half), 16);
            __m512i high = _mm512_add_epi32((__m512i)odd, half);
            odds[j / 2][v] = (__m512)_mm512_mask_blend_epi16(0xAAAAAAAA, low, high);
        }
    }
    UNROLLED(v, VECTORS) {
        __mmask16 rose = _mm512_cmp_ps_mask(top[v], peak[v], _CMP_GT_OQ);
        shrink[v] = _mm512_mask_mov_ps(_mm512_set1_ps(1), rose, power_of_two(peak[v] - top[v]));
        total[v] = total[v] * shrink[v] + added[v];
        peak[v] = top[v];
    }

    for (long d = 0; d < width; d += ROWS) {
        __m512 *out = weighted + d * VECTORS;
        UNROLLED(r, ROWS) UNROLLED(v, VECTORS) sums[r][v] = out[r * VECTORS + v] * shrink[v];
        multiply(sums, columns + d / LANES * LANES * CHUNK / 2 + d % LANES, 1, LANES, odds[0],
                 CHUNK / 2);
        UNROLLED(r, ROWS) UNROLLED(v, VECTORS) out[r * VECTORS + v] = sums[r][v];
    }
}

// Pairs neighbouring rows, as [width / LANES][CHUNK / 2][LANES], for the second product.
BF16 static void interleave(const uint16_t *rows, long width, __m512i *columns) {
    for (int j = 0; j < CHUNK; j += 2) {
        for (long d = 0; d < width; d += LANES) {
            __m512i even = _mm512_cvtepu16_epi32(*(const __m256i *)(rows + j * width + d));
            __m512i odd = _mm512_cvtepu16_epi32(*(const __m256i *)(rows + (j + 1) * width + d));
            columns[d / LANES * CHUNK / 2 + j / 2] = even | _mm512_slli_epi32(odd, 16);
        }
    }
}

// weight [chunks * CHUNK][width] and hidden [tiles][width / 2][TILE][2] are bf16. Each slice of the
// vocabulary leaves state [slices][tiles][2 + width][TILE]: the peak logit in bits, the sum of
// 2^(logit - peak), and the sum of the rows so weighted. width is a multiple of LANES, and all
// buffers are 64-byte aligned. scratch has CHUNK * width bf16 values for each task.
BF16 void sweep(const uint16_t *weight, const float *bias, const __m512 *hidden, __m512 *state,
                uint16_t *scratch, long chunks, long width, long tiles, long slices, long threads) {
    long groups = (tiles + TILES - 1) / TILES, size = (2 + width) * VECTORS;
#pragma omp parallel for num_threads(threads) schedule(dynamic)
    for (long task = 0; task < slices * groups; task++) {
        long slice = task / groups, first = task % groups * TILES;
        long last = first + TILES < tiles ? first + TILES : tiles;
        __m512 *states = state + slice * tiles * size;
        uint16_t *columns = scratch + task * CHUNK * width;
        memset(states + first * size, 0, (last - first) * size * sizeof(__m512));
        for (long t = first; t < last; t++)
            UNROLLED(v, VECTORS) states[t * size + v] = _mm512_set1_ps(-1e29f);
        for (long c = chunks * slice / slices; c < chunks * (slice + 1) / slices; c++) {
            const uint16_t *rows = weight + c * CHUNK * width;
            interleave(rows, width, (__m512i *)columns);
            for (long t = first; t < last; t++) {
                __m512 *own = states + t * size;
                absorb((const pair *)rows, (const pair *)columns, bias + c * CHUNK, width,
                       hidden + t * width / 2 * VECTORS, own, own + VECTORS, own + 2 * VECTORS);
            }
        }
    }
}
