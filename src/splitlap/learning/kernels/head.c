// m(h) = softmax(hW' + b) W in one sweep over the vocabulary, for AVX2 and AVX-512.
// Tokens lie along the vector lanes, so the running softmax needs no reduction across lanes.
//
// With -DROUNDED the logits are products of int16, two to a lane, and the weighted sum is of bytes,
// four to a lane. Otherwise both are fp32. No sum can overflow: rows and tokens are no longer than
// LONGEST, and two products of bytes up to BYTE add up in int16.

#include <math.h>
#include <string.h>

#include "vectors.h"

enum { VECTORS = LANES / 4 };
enum { TILE = LANES * VECTORS, GROUP = 128, ROWS = 4, CHUNK = 128 };
enum { LONGEST = 46000, LARGEST = 16383, BYTE = 127 };

typedef float floats __attribute__((vector_size(4 * LANES)));

#define EACH UNROLLED(r, ROWS) UNROLLED(v, VECTORS)
#define FLOATS(x) __builtin_convertvector(x, floats)
#define LOG2_E 1.44269504f
#define LOWEST -1e29f
#define ROUNDER 12582912.0f  // adding this leaves the nearest integer in a float's low bits

// A cell is the 32 bits that one lane multiplies: neighbours along the summed axis, PACKED of them
// for the logits and COARSE for the weighted sum.
#ifdef ROUNDED
enum { PACKED = 2, COARSE = 4 };
typedef int32_t cell;
typedef ints cells;

static inline cells spread(cell one) { return (cells)WIDE(set1_epi32)(one); }
// In assembly, because gcc 12 copies the sums from register to register around the intrinsics.
static inline cells multiply_add(cells sum, cells row, cells tokens, int coarse) {
    bits a = (bits)row, b = (bits)tokens;
#ifdef __AVX512VNNI__
    if (coarse) __asm__ volatile("vpdpbusd %1, %2, %0" : "+v"(sum) : "v"(a), "v"(b));
    else __asm__ volatile("vpdpwssd %1, %2, %0" : "+v"(sum) : "v"(a), "v"(b));
#else
    if (coarse) a = WIDE(maddubs_epi16)(b, a), b = WIDE(set1_epi16)(1);
    __asm__("vpaddd %1, %0, %0" : "+v"(sum) : "v"(WIDE(madd_epi16)(a, b)));
#endif
    return sum;
}
static inline floats widen(const cell *at) {
    return WIDE(cvtepi32_ps)(WIDE(cvtepi16_epi32)((half_bits)*(const halves *)at));
}
static inline cells coarse_rows(const floats x[COARSE], floats gain) {
    words bytes = {0};
    UNROLLED(i, COARSE) bytes |= ((words)(x[i] * gain + ROUNDER) & 0xFF) << 8 * i;
    return (cells)bytes;
}
// Rounds the running total and takes the differences. Rounding each by itself would lose the many
// small odds, and bias the gradient.
static inline cells coarse_odds(const floats odds[COARSE], floats *running) {
    words bytes = {0}, before = (words)(*running + ROUNDER);
    UNROLLED(i, COARSE) {
        *running += odds[i] * (float)BYTE;
        words after = (words)(*running + ROUNDER);
        bytes |= (after - before) << 8 * i, before = after;
    }
    return (cells)bytes;
}
// Returns what 1 stands for, which is not finite if any value is not.
static inline float count_token(cell *to, const float *token, long width) {
    float squares = 1e-20f, peak = 0;
#pragma omp simd reduction(+ : squares) reduction(max : peak)
    for (long d = 0; d < width; d++) {
        squares += token[d] * token[d];
        peak = peak > fabsf(token[d]) ? peak : fabsf(token[d]);
    }
    float gain = LONGEST / sqrtf(squares);
    if (peak * gain > LARGEST) gain = LARGEST / peak;
    for (long d = 0; d < width; d++) ((int16_t *)to)[d] = (int32_t)rintf(token[d] * gain);
    return 1 / gain;
}
// 2^f for |f| <= 1/2, to a relative 4e-6.
static inline floats near_one(floats f) {
    return (((0.00966637f * f + 0.05592197f) * f + 0.24022349f) * f + 0.69312105f) * f + 1;
}
#else
enum { PACKED = 1, COARSE = 1 };
typedef float cell;
typedef floats cells;

static inline cells spread(cell one) { return WIDE(set1_ps)(one); }
static inline cells multiply_add(cells sum, cells a, cells b, int coarse) { return sum + a * b; }
static inline floats widen(const cell *at) { return *(const floats *)at; }
static inline cells coarse_rows(const floats *x, floats gain) { return *x; }
static inline cells coarse_odds(const floats *odds, floats *running) { return *odds * (float)BYTE; }
static inline float count_token(cell *to, const float *token, long width) {
    memcpy(to, token, width * sizeof(float));
    return 1;
}
// The same to fp32's own rounding.
static inline floats near_one(floats f) {
    floats high = ((1.5403530e-4f * f + 1.3400432e-3f) * f + 9.6181291e-3f) * f + 5.5503272e-2f;
    return ((high * f + 0.24022651f) * f + 0.69314720f) * f + 1;
}
#endif

// 2^x for x <= 0. The floor keeps out subnormal numbers, which are slow.
static inline floats power_of_two(floats x) {
    x = WIDE(max_ps)(WIDE(set1_ps)(-60), x);
    floats exponent = x + (ROUNDER + 127);
    return near_one(x - (exponent - (ROUNDER + 127))) * (floats)((words)exponent << 23);
}

// Adds a[r * row_step] times b to sums[r], for a tile of tokens.
static inline void multiply(cells sums[ROWS][VECTORS], const cell *a, long row_step, const cells *b,
                            int coarse) {
    EACH sums[r][v] = multiply_add(sums[r][v], spread(a[r * row_step]), b[v], coarse);
}

typedef struct {
    const cell *weight;   // [chunks][CHUNK][width] counts, 64-byte aligned
    const float *units;   // [chunks]: what a count stands for
    const float *steps;   // [chunks][width]: the counts that make 1 in a byte
    const float *bias;    // [chunks][CHUNK]
    const float *hidden;  // [tokens][width]
    float *mean, *log_total;
    floats *scratch;  // GROUP * (3 * width + 3) floats for each slice of each GROUP of tokens
    long tokens, chunks, width, slices;
    Each *each;
} Sweep;

// TILE tokens, and what a slice of the vocabulary has added up to so far: the peak logit in bits,
// the sum of 2^(logit - peak), and the sum of the rows so weighted.
typedef struct {
    floats *units, *peak, *total, (*weighted)[VECTORS];
    cells (*hidden)[VECTORS];
} Tile;

static floats *scratch_of(const Sweep *s, long group, long slice) {
    return s->scratch + (group * s->slices + slice) * GROUP * (3 * s->width + 3) / LANES;
}

static Tile tile_of(const Sweep *s, long first, long slice) {
    floats *at = scratch_of(s, first / GROUP, slice);
    at += (CHUNK * s->width + first % GROUP * (2 * s->width + 3)) / LANES;  // after a turned chunk
    floats(*parts)[VECTORS] = (void *)at;
    return (Tile){parts[0], parts[1], parts[2], parts + 3, (void *)parts[3 + s->width]};
}

static void start(const Sweep *s, Tile tile, long first) {
    memset(tile.units, 0, (2 * s->width + 3) * TILE * sizeof(float));
    UNROLLED(v, VECTORS) tile.peak[v] = WIDE(set1_ps)(LOWEST);
    cell counts[s->width / PACKED];
    for (long t = 0; t < TILE && first + t < s->tokens; t++) {
        const float *token = s->hidden + (first + t) * s->width;
        ((float *)tile.units)[t] = count_token(counts, token, s->width);
        for (long k = 0; k < s->width / PACKED; k++) ((cell *)tile.hidden[k])[t] = counts[k];
    }
}

// The products of ROWS rows with a tile's tokens, in counts.
static inline void score(cells sums[ROWS][VECTORS], const Sweep *s, long row, Tile tile) {
    long depth = s->width / PACKED;
    const cell *a = s->weight + row * depth;
    EACH sums[r][v] = (cells){0};
#pragma GCC unroll 1
    for (long k = 0; k < depth; k += 4)
        UNROLLED(i, 4) multiply(sums, a + k + i, depth, tile.hidden[k + i], 0);
}

// Adds one chunk of the vocabulary to the running peak, total and weighted sum of one tile.
static void absorb(const Sweep *s, Tile tile, long chunk, const cell *columns, long place) {
    long width = s->width, depth = width / PACKED;
    const float unit = s->units[chunk], *steps = s->steps + chunk * width;
    const float *bias = s->bias + chunk * CHUNK;
    floats logits[CHUNK][VECTORS];
    floats top[VECTORS], scale[VECTORS], shrink[VECTORS], added[VECTORS] = {0};
    cells odds[CHUNK / COARSE][VECTORS], sums[ROWS][VECTORS];
    // Each tile fetches its share of the next chunk.
    const cell *upcoming = s->weight + ((chunk + 1) * CHUNK + place * CHUNK / GROUP) * depth;

    UNROLLED(v, VECTORS) top[v] = WIDE(set1_ps)(LOWEST), scale[v] = tile.units[v] * (unit * LOG2_E);
    for (int j = 0; j < CHUNK; j += ROWS) {
        for (long k = 0; k < ROWS * depth * TILE / GROUP; k += 64 / sizeof(cell))
            __builtin_prefetch(upcoming + j * depth * TILE / GROUP + k, 0, 2);
        score(sums, s, chunk * CHUNK + j, tile);
        EACH {
            logits[j + r][v] = FLOATS(sums[r][v]) * scale[v] + bias[j + r] * LOG2_E;
            top[v] = WIDE(max_ps)(top[v], logits[j + r][v]);
        }
    }

    floats running[VECTORS];  // from a fraction that is as good as random
    UNROLLED(v, VECTORS) running[v] = 16 * top[v] - (16 * top[v] + ROUNDER - ROUNDER);
    // Odds are relative to the chunk's own likeliest row, or most chunks would round to nothing.
    for (int j = 0; j < CHUNK; j += COARSE) UNROLLED(v, VECTORS) {
        floats each[COARSE];
        UNROLLED(i, COARSE) added[v] += each[i] = power_of_two(logits[j + i][v] - top[v]);
        odds[j / COARSE][v] = coarse_odds(each, running + v);
    }
    UNROLLED(v, VECTORS) {
        floats highest = WIDE(max_ps)(tile.peak[v], top[v]), share = power_of_two(top[v] - highest);
        shrink[v] = power_of_two(tile.peak[v] - highest);
        tile.total[v] = tile.total[v] * shrink[v] + added[v] * share;
        tile.peak[v] = highest;
        scale[v] = share * (unit / BYTE);
    }

    for (long d = 0; d < width; d += ROWS) {
        const cell *panel = columns + d / LANES * LANES * CHUNK / COARSE;
        EACH sums[r][v] = (cells){0};
#pragma GCC unroll 4
        for (long k = 0; k < CHUNK / COARSE; k++)
            multiply(sums, panel + k * LANES + d % LANES, 1, odds[k], 1);
        floats(*out)[VECTORS] = tile.weighted + d;
        EACH out[r][v] = out[r][v] * shrink[v] + FLOATS(sums[r][v]) * (scale[v] * steps[d + r]);
    }
}

// A chunk as the weighted sum reads it: [width / LANES][CHUNK / COARSE][LANES], in steps.
static void turn(cells *columns, const cell *rows, const floats *steps, long width) {
    for (long d = 0; d < width; d += LANES) {
        floats gain = 1 / steps[d / LANES], each[COARSE];
        for (int j = 0; j < CHUNK; j += COARSE) {
            UNROLLED(i, COARSE) each[i] = widen(rows + ((j + i) * width + d) / PACKED);
            *columns++ = coarse_rows(each, gain);
        }
    }
}

static void sweep_slice(const Sweep *s, long group, long slice) {
    long first = group * GROUP, last = first + GROUP < s->tokens ? first + GROUP : s->tokens;
    cells *columns = (cells *)scratch_of(s, group, slice);
    for (long t = first; t < last; t += TILE) start(s, tile_of(s, t, slice), t);
    for (long c = s->chunks * slice / s->slices; c < s->chunks * (slice + 1) / s->slices; c++) {
        const cell *rows = s->weight + c * CHUNK * s->width / PACKED;
        turn(columns, rows, (const floats *)(s->steps + c * s->width), s->width);
        for (long t = first; t < last; t += TILE)
            absorb(s, tile_of(s, t, slice), c, (cell *)columns, t - first);
    }
}

// Adds a tile's other slices to its first, and writes its tokens' results.
static void join(const Sweep *s, long first) {
    Tile sum = tile_of(s, first, 0);
    for (long slice = 1; slice < s->slices; slice++) UNROLLED(v, VECTORS) {
        Tile part = tile_of(s, first, slice);
        floats highest = WIDE(max_ps)(sum.peak[v], part.peak[v]);
        floats shrink = power_of_two(sum.peak[v] - highest);
        floats share = power_of_two(part.peak[v] - highest);
        sum.peak[v] = highest;
        sum.total[v] = sum.total[v] * shrink + part.total[v] * share;
        for (long d = 0; d < s->width; d++)
            sum.weighted[d][v] = sum.weighted[d][v] * shrink + part.weighted[d][v] * share;
    }
    for (long t = 0; t < TILE && first + t < s->tokens; t++) {
        float total = ((float *)sum.total)[t], share = 1 / total;
        s->log_total[first + t] = ((float *)sum.peak)[t] / LOG2_E + logf(total);
        for (long d = 0; d < s->width; d++)
            s->mean[(first + t) * s->width + d] = ((float *)sum.weighted[d])[t] * share;
    }
}

static long groups_of(const Sweep *s) { return (s->tokens + GROUP - 1) / GROUP; }

static void sweep_slices(const void *s, long from, long to) {
    for (long n = from; n < to; n++) sweep_slice(s, n % groups_of(s), n / groups_of(s));
}

static void join_tiles(const void *s, long from, long to) {
    for (long n = from; n < to; n++) join(s, n * TILE);
}

void sweep(const Sweep *s) {
    s->each(sweep_slices, s, s->slices * groups_of(s));
    s->each(join_tiles, s, (s->tokens + TILE - 1) / TILE);
}
