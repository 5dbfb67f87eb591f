// The steps of the name detector on one core, for AVX2 and AVX-512. encoder.py checks the sizes.
//
// `project` gives the bits that torch's dynamically quantised linear layer gives: the whole input
// is rounded to 7 bits, and the sums are exact. All else is in double precision, with sums in one
// order at either width. Build it with -ffp-contract=off.

#include <math.h>
#include <string.h>

#include "vectors.h"

enum { ROWS = 6, VECTORS = LANES / 4, PANEL = VECTORS * LANES, CELLS = 16, DEEP = 4 * CELLS };
enum { LARGEST = 127, HEAD = 64, PAIRS = LANES / 2, STRIDE = 8, KEYS = 32 };

typedef float floats __attribute__((vector_size(4 * LANES), aligned(4)));
typedef float half_floats __attribute__((vector_size(2 * LANES), aligned(4)));
typedef double doubles __attribute__((vector_size(4 * LANES), aligned(8)));

// A cell is the four neighbouring bytes that one lane multiplies. Each half of a lane has two.
typedef struct { bits at[CELLS][VECTORS]; } Tile;  // DEEP inputs by PANEL outputs of the weight
typedef struct {
    int32_t at[ROWS][CELLS];  // ROWS tokens by DEEP inputs, plus the count that stands for 0
    float squares, unused[15];  // the greatest sum of squares that half a lane meets
} Strip;

typedef struct {
    const Tile *weight;    // [outputs / PANEL, inputs / DEEP]
    const float *squares;  // for each tile, as in a strip
    const bits *halves;    // for each tile, the sum that each half of a lane meets, in int16
    const ints *sums;      // [outputs]
    const floats *units, *bias;
    long inputs, outputs;
} Linear;

typedef struct { float unit, inverse, zero; } Grid;

long panel(void) { return PANEL; }

INLINE floats each(float x) { return WIDE(set1_ps)(x); }
INLINE floats fused(floats a, floats b, floats c) { return WIDE(fmadd_ps)(a, b, c); }
INLINE floats size_of(floats x) { return (floats)((ints)x & INT32_MAX); }
INLINE floats unless(ints mask, floats x) { return (floats)((ints)x | mask); }  // or NaN
// These pass over a NaN in `x`.
INLINE floats lower(floats x, floats so_far) { return WIDE(min_ps)(x, so_far); }
INLINE floats higher(floats x, floats so_far) { return WIDE(max_ps)(x, so_far); }

INLINE float highest(floats x) {
    float most = x[0];
    for (int i = 1; i < LANES; i++) most = x[i] > most ? x[i] : most;
    return most;
}

INLINE unsigned places(ints mask) {
#ifdef __AVX512BW__
    return _mm512_test_epi32_mask((bits)mask, (bits)mask);
#else
    return _mm256_movemask_ps((floats)mask);
#endif
}

static float gelu(double x) { return x * 0.5 * (1 + erf(x * M_SQRT1_2)); }

// Within 4e-6 of x's size (Abramowitz and Stegun, 7.1.28).
INLINE floats rough_gelu(floats x) {
    const float terms[] = {.0002765672, .0001520143, .0092705272, .0422820123, .0705230784, 1};
    floats z = lower(size_of(x) * (float)M_SQRT1_2, each(5)), sum = each(.0000430638);
    UNROLLED(i, 6) sum = fused(sum, z, each(terms[i]));
    UNROLLED(i, 4) sum *= sum;
    return higher(x, each(0)) - z * (float)M_SQRT1_2 / sum;
}

INLINE floats input(const void *x, long at, const int activated) {
    if (activated) return *(const floats *)((const float *)x + at);
    const doubles *pair = (const doubles *)((const double *)x + at);
    half_floats low = WIDE(cvtpd_ps)(pair[0]), high = WIDE(cvtpd_ps)(pair[1]);
#ifdef __AVX512BW__
    return (floats)_mm512_insertf64x4(_mm512_castpd256_pd512((__m256d)low), (__m256d)high, 1);
#else
    return _mm256_set_m128(high, low);
#endif
}

// GELU falls until DIP and then rises, so three of its inputs decide the range of its outputs.
INLINE Grid grid_for(const void *x, long count, const int activated) {
    const float DIP = -0.7517915;
    floats lows = each(1e30), highs = -lows, below = highs;
    for (long at = 0; at < count; at += LANES) {
        floats v = input(x, at, activated);
        highs = higher(v, highs), lows = lower(activated ? unless(v < DIP, v) : v, lows);
        if (activated) below = higher(unless(v >= DIP, v), below);
    }
    float low = -highest(-lows), high = highest(highs);
    if (activated) low = fminf(gelu(low), gelu(highest(below))), high = gelu(high);
    low = fminf(low, 0), high = fmaxf(high, 0);
    double unit = high > low ? ((double)high - low) / LARGEST : 0.1;
    return (Grid){unit, 1 / (float)unit, nearbyint(-low / unit)};
}

// GELU is worked out in full only where its rough value is too near the middle of two counts.
INLINE void round_row(const void *x, long at, Grid grid, Strip *strip, int row, int activated) {
    int32_t counts[DEEP] __attribute__((aligned(64)));
    uint64_t doubts = 0;
    UNROLLED(v, DEEP / LANES) {
        floats given = input(x, at + v * LANES, activated);
        floats scaled = activated ? rough_gelu(given) : given;
        scaled = fused(scaled, each(grid.inverse), each(grid.zero));
        ints whole = ((ints *)counts)[v] = (ints)WIDE(cvtps_epi32)(scaled);
        floats off = size_of(scaled - __builtin_convertvector(whole, floats));
        floats sure = fused(size_of(given), each(-4e-6f * grid.inverse), each(0.5 - 3e-5));
        if (activated) doubts |= (uint64_t)places(off > sure) << v * LANES;
    }
    for (; doubts; doubts &= doubts - 1) {
        int i = __builtin_ctzll(doubts);
        counts[i] = nearbyintf(fmaf(gelu(((const float *)x)[at + i]), grid.inverse, grid.zero));
    }
    uint8_t *bytes = (uint8_t *)strip->at[row];
    for (int i = 0; i < DEEP; i++) bytes[i] = counts[i] < 0 ? 0 : counts[i];
#ifndef __AVX512VNNI__
    __m256i sums = {0};  // of even and of odd halves, in turn
    UNROLLED(v, 4) {
        __m256i own = _mm256_cvtepu8_epi16(((const __m128i *)bytes)[v]);
        own = _mm256_sub_epi16(own, _mm256_set1_epi16(grid.zero));
        sums = _mm256_add_epi32(sums, _mm256_madd_epi16(own, own));
    }
    uint64_t both = sums[0] + sums[1] + sums[2] + sums[3];
    int32_t even = both, odd = both >> 32, most = even > odd ? even : odd;
    if (!row || most > strip->squares) strip->squares = most;
#endif
}

INLINE Grid round_all(const void *x, long tokens, long inputs, Strip *strips, const int activated) {
    Grid grid = grid_for(x, tokens * inputs, activated);
    for (long t = 0, deep = inputs / DEEP; t < tokens; t++)
        for (long k = 0; k < deep; k++)
            round_row(x, t * inputs + k * DEEP, grid, strips + t / ROWS * deep + k, t % ROWS,
                      activated);
    return grid;
}

#ifdef __AVX512VNNI__
INLINE void multiply(const Linear *l, long p, const Strip *strips, int zero, const char *ahead,
                     ints sums[ROWS][VECTORS]) {
    long deep = l->inputs / DEEP;
    UNROLLED(r, ROWS) UNROLLED(v, VECTORS) sums[r][v] = -zero * l->sums[p * VECTORS + v];
    for (long k = 0; k < deep; k++)
        _Pragma("GCC unroll 1") for (int c = 0; c < CELLS; c++, ahead += 32) {
            const bits *weight = l->weight[p * deep + k].at[c];
            __builtin_prefetch(ahead, 0, 2);
            UNROLLED(r, ROWS) {
                bits cell = WIDE(set1_epi32)(strips[k].at[r][c]);
                UNROLLED(v, VECTORS)  // gcc would copy each sum around the intrinsic
                    asm("vpdpbusd %2, %1, %0" : "+v"(sums[r][v]) : "v"(cell), "v"(weight[v]));
            }
        }
}
#else
// Widening each product would double the multiplications. So a tile's are added up in int16, which
// may wrap on the way, wherever Cauchy and Schwarz show that their sum fits.
INLINE void multiply(const Linear *l, long p, const Strip *strips, int zero, const char *ahead,
                     volatile ints sums[ROWS][VECTORS]) {
    volatile bits ones = WIDE(set1_epi16)(1), zeros = WIDE(set1_epi16)(-zero);  // in no register
    UNROLLED(r, ROWS) UNROLLED(v, VECTORS) sums[r][v] = (ints){0};
    for (long deep = l->inputs / DEEP, k = 0, t = p * deep; k < deep; k++, t++) {
        if (strips[k].squares * l->squares[t] > 32700.f * 32700) {
            UNROLLED(v, VECTORS) {
                ints wide[ROWS];
                bits excess = WIDE(madd_epi16)(l->halves[t * VECTORS + v], zeros);
                UNROLLED(r, ROWS) wide[r] = sums[r][v] + (ints)excess;
                _Pragma("GCC unroll 1") for (int c = 0; c < CELLS; c++) UNROLLED(r, ROWS) {
                    bits cell = WIDE(set1_epi32)(strips[k].at[r][c]);
                    bits pairs = WIDE(maddubs_epi16)(cell, l->weight[t].at[c][v]);
                    wide[r] += (ints)WIDE(madd_epi16)(pairs, ones);
                }
                UNROLLED(r, ROWS) sums[r][v] = wide[r];
            }
            continue;
        }
        bits own[ROWS][VECTORS];
        UNROLLED(v, VECTORS) {
            bits excess = WIDE(mullo_epi16)(l->halves[t * VECTORS + v], zeros);
            UNROLLED(r, ROWS) own[r][v] = excess;
        }
        UNROLLED(line, PANEL / 8) __builtin_prefetch(ahead += 64, 0, 2);
        _Pragma("GCC unroll 4") for (int c = 0; c < CELLS; c++) {
            const bits *weight = l->weight[t].at[c];
            UNROLLED(r, ROWS) {
                bits cell = WIDE(set1_epi32)(strips[k].at[r][c]), pairs;
                UNROLLED(v, VECTORS)  // gcc would multiply ahead, and run out of registers
                    asm("vpmaddubsw %3, %2, %1; vpaddw %1, %0, %0"
                        : "+v"(own[r][v]), "=&v"(pairs) : "v"(cell), "v"(weight[v]));
            }
        }
        UNROLLED(r, ROWS) UNROLLED(v, VECTORS)
            sums[r][v] += (ints)WIDE(madd_epi16)(own[r][v], ones);
    }
}
#endif

// y [tokens, outputs] = bias + x weight. x is in doubles, or if `activated` it is GELU of floats.
static void project(const Linear *l, const void *x, long activated, long tokens, Strip *strips,
                    float *y) {
    long deep = l->inputs / DEEP;
    Grid grid = activated ? round_all(x, tokens, l->inputs, strips, 1)
                          : round_all(x, tokens, l->inputs, strips, 0);
    for (long p = 0; p < l->outputs / PANEL; p++)
        for (long band = 0; band * ROWS < tokens; band++) {
            // Each of eight bands fetches an eighth of the next panel.
            const char *next = (const char *)(l->weight + (p + 1) * deep);
            ints sums[ROWS][VECTORS];
            multiply(l, p, strips + band * deep, grid.zero,
                     next + band % 8 * deep * sizeof(Tile) / 8, sums);
            UNROLLED(v, VECTORS) {
                floats unit = grid.unit * l->units[p * VECTORS + v];
                floats bias = l->bias[p * VECTORS + v];
                float *to = y + band * ROWS * l->outputs + p * PANEL + v * LANES;
                UNROLLED(r, ROWS) if (band * ROWS + r < tokens)
                    *(floats *)(to + r * l->outputs) =
                        fused(__builtin_convertvector(sums[r][v], floats), unit, bias);
            }
        }
}

// c [ROWS, n] = a [ROWS, depth] b [depth, n]. The rows of a are `step` apart.
// b's rows are `down` apart, and its groups of KEYS columns `across`.
INLINE void product(double *c, const double *a, long step, const double *b, long down, long across,
                    long depth, long n) {
    for (long j = 0; j < n; j += VECTORS * PAIRS) {
        doubles sums[ROWS][VECTORS];
        UNROLLED(r, ROWS) UNROLLED(v, VECTORS) sums[r][v] = (doubles){0};
        const double *own = b + j / KEYS * across + j % KEYS;
        long k = 0;
        do UNROLLED(r, ROWS) UNROLLED(v, VECTORS)
            sums[r][v] = WIDE(fmadd_pd)(WIDE(set1_pd)(a[r * step + k]),
                                        ((const doubles *)(own + k * down))[v], sums[r][v]);
        while (++k < depth);
        UNROLLED(r, ROWS) UNROLLED(v, VECTORS) ((doubles *)(c + r * n + j))[v] = sums[r][v];
    }
}

// The sum of x, or of its squares.
INLINE double total(const double *x, long count, const int squared) {
    doubles sums[STRIDE / PAIRS] = {0};
    for (long at = 0; at < count; at += STRIDE) UNROLLED(v, STRIDE / PAIRS) {
        doubles own = ((const doubles *)(x + at))[v];
        sums[v] += squared ? own * own : own;
    }
    double sum = 0;
    UNROLLED(i, STRIDE) sum += sums[i / PAIRS][i % PAIRS];
    return sum;
}

// For x <= 0.
INLINE doubles exponential(doubles x) {
    x = WIDE(max_pd)(x, WIDE(set1_pd)(-200));
    doubles shifted = x * M_LOG2E + 0x1.8p52, n = shifted - 0x1.8p52;
    x = WIDE(fmadd_pd)(n, WIDE(set1_pd)(-M_LN2), x);
    x = WIDE(fmadd_pd)(n, WIDE(set1_pd)(-2.3190468138462996e-17), x);  // the rest of ln 2
    double factorial = 6227020800;
    doubles sum = WIDE(set1_pd)(1 / factorial);
    UNROLLED(i, 13) sum = WIDE(fmadd_pd)(sum, x, WIDE(set1_pd)(1 / (factorial /= 13 - i)));
    return (doubles)((bits)sum + WIDE(slli_epi64)((bits)shifted, 52));
}

// Attention with no mask. Each token has its query, key and value, and y is [tokens, width].
// `scratch` has 2 * HEAD doubles for each token, counted in whole KEYS.
static void attend(const float *q, long tokens, long width, double *restrict scratch,
                   double *restrict y) {
    long n = (tokens + KEYS - 1) / KEYS * KEYS, used = (tokens + STRIDE - 1) / STRIDE * STRIDE;
    double *keys = memset(scratch, 0, HEAD * n * sizeof(double)), *values = scratch + HEAD * n;
    double __attribute__((aligned(64))) rows[ROWS][HEAD] = {0}, scores[ROWS][n], shares[ROWS];
    for (long head = 0; head < width; head += HEAD) {
        for (long t = 0; t < tokens; t++) {
            const float *key = q + (3 * t + 1) * width + head;
            for (int i = 0; i < HEAD; i++) values[t * HEAD + i] = key[width + i];
            for (int i = 0; i < HEAD; i++) keys[(t / KEYS * HEAD + i) * KEYS + t % KEYS] = key[i];
        }
        for (long t = 0; t < tokens; t += ROWS) {
            long count = tokens - t < ROWS ? tokens - t : ROWS, at = t * width + head;
            for (int r = 0; r < ROWS; r++)
                for (int i = 0; i < HEAD; i++)
                    rows[r][i] = q[3 * (t + (r < count) * r) * width + head + i] / sqrt(HEAD);
            product(*scores, *rows, HEAD, keys, KEYS, KEYS * HEAD, HEAD, n);
            for (int r = 0; r < count; r++) {
                const float *next = q + 3 * (t + r) * width + head + HEAD;
                UNROLLED(i, 12) __builtin_prefetch(next + i / 4 * width + i % 4 * 16, 0, 2);
                UNROLLED(i, 8) __builtin_prefetch(y + at + r * width + i * 8);
                for (long j = tokens; j < used; j++) scores[r][j] = -INFINITY;
                doubles *own = (doubles *)scores[r], highs = own[0];
                for (long j = 1; j < used / PAIRS; j++) highs = WIDE(max_pd)(highs, own[j]);
                double most = highs[0];
                UNROLLED(i, PAIRS) most = highs[i] > most ? highs[i] : most;
                for (long j = 0; j < used / PAIRS; j++) own[j] = exponential(own[j] - most);
                shares[r] = 1 / total(scores[r], used, 0);
            }
            product(*rows, *scores, n, values, HEAD, KEYS, tokens, HEAD);
            for (int r = 0; r < count; r++)
                for (int i = 0; i < HEAD; i++) y[at + r * width + i] = rows[r][i] * shares[r];
        }
    }
}

typedef struct { const double *gain, *bias; double epsilon; } Norm;

// y = LayerNorm(x + before), each [tokens, width]. y may be `before`.
static void normalise(const float *x, const double *before, const Norm *norm, long tokens,
                      long width, double *y) {
    const double *gain = norm->gain, *bias = norm->bias, epsilon = norm->epsilon;
    for (; tokens--; x += width, before += width, y += width) {
        for (long i = 0; i < width; i += 8) __builtin_prefetch(y + width + i);
        _Pragma("GCC ivdep") for (long i = 0; i < width; i++) y[i] = x[i] + before[i];
        double mean = total(y, width, 0) / width;
        for (long i = 0; i < width; i++) y[i] -= mean;
        double scale = 1 / sqrt(total(y, width, 1) / width + epsilon);
        for (long i = 0; i < width; i++) y[i] = fma(y[i] * scale, gain[i], bias[i]);
    }
}

typedef struct { Linear spread, mix, up, down; Norm norms[2]; } Layer;

// Runs `count` layers. `states` is [count + 1, tokens, width], and has their input first. `wide`
// has room for the widest product's outputs, and `narrow` for the others'.
void encode(const Layer *layers, long count, long tokens, double *states, Strip *strips,
            float *wide, float *narrow, double *scratch) {
    for (const Layer *l = layers; l < layers + count; l++) {
        long width = l->mix.outputs;
        const double *x = states;
        double *y = states += tokens * width;
        project(&l->spread, x, 0, tokens, strips, wide);
        attend(wide, tokens, width, scratch, y);
        project(&l->mix, y, 0, tokens, strips, narrow);
        normalise(narrow, x, l->norms, tokens, width, y);
        project(&l->up, y, 0, tokens, strips, wide);
        project(&l->down, wide, 1, tokens, strips, narrow);
        normalise(narrow, y, l->norms + 1, tokens, width, y);
    }
}
