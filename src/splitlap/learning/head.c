// m(h) = softmax(hW' + b) W in one sweep over the vocabulary, for AVX2 and AVX-512.
// Tokens lie along the vector lanes, so the running softmax needs no reduction across lanes.
// fused_head.py packs the operands and joins the slices.
//
// With -DROUNDED the products are of int16, two to a lane; otherwise they are fp32. No int32 sum
// can overflow: rows and tokens are no longer than FULL, and a chunk's odds add up to FULL.

#include <immintrin.h>
#include <stdint.h>
#include <string.h>

#ifdef __AVX512BW__
enum { LANES = 16, VECTORS = 4 };
#define WIDE(operation) _mm512_##operation
typedef __m512i bits;
#else
enum { LANES = 8, VECTORS = 2 };
#define WIDE(operation) _mm256_##operation
typedef __m256i bits;
#endif

enum { TILE = LANES * VECTORS, GROUP = 128, ROWS = 4, CHUNK = 128, FULL = 32767 };

typedef float floats __attribute__((vector_size(4 * LANES)));
typedef int32_t ints __attribute__((vector_size(4 * LANES)));
typedef uint32_t words __attribute__((vector_size(4 * LANES)));

#define UNROLLED(i, n) _Pragma("GCC unroll 4") for (int i = 0; i < (n); i++)
#define LOG2_E 1.44269504f
#define ROUNDER 12582912.0f  // adding this leaves the nearest integer in a float's low bits

// A cell is the 32 bits that one lane multiplies: PACKED neighbours along the summed axis.
#ifdef ROUNDED
enum { PACKED = 2 };
typedef int32_t cell;
typedef ints cells;
typedef uint16_t halves __attribute__((vector_size(2 * LANES)));

// In assembly, because gcc 12 copies the sums from register to register around the intrinsics.
static inline cells multiply_add(cells sum, cell a, cells b) {
#ifdef __AVX512VNNI__
    __asm__("vpdpwssd %2, %1, %0" : "+v"(sum) : "v"(WIDE(set1_epi32)(a)), "v"(b));
#else
    __asm__("vpaddd %1, %0, %0" : "+v"(sum) : "v"(WIDE(madd_epi16)(WIDE(set1_epi32)(a), (bits)b)));
#endif
    return sum;
}
static inline cells pair(words even, words odd) { return (cells)(even & 0xFFFF | odd << 16); }
static inline cells pack_rows(const cell *at, long step) {
    return pair(__builtin_convertvector(*(const halves *)at, words),
                __builtin_convertvector(*(const halves *)(at + step), words));
}
static inline cells pack_odds(const floats *at, floats gain) {
    return pair((words)(at[0] * gain + ROUNDER), (words)(at[VECTORS] * gain + ROUNDER));
}
// 2^f for |f| <= 1/2, to a relative 4e-6.
static inline floats near_one(floats f) {
    return (((0.00966637f * f + 0.05592197f) * f + 0.24022349f) * f + 0.69312105f) * f + 1;
}
#else
enum { PACKED = 1 };
typedef float cell;
typedef floats cells;

static inline cells multiply_add(cells sum, cell a, cells b) { return sum + a * b; }
static inline cells pack_rows(const cell *at, long step) { return *(const cells *)at; }
static inline cells pack_odds(const floats *at, floats gain) { return *at * gain; }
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

// products[r] = a[r * row_step + k * step] . b[k], over k < depth, for a tile of tokens.
static inline void multiply(floats products[ROWS][VECTORS], const cell *a, long row_step, long step,
                            const cells *b, long depth) {
    cells sums[ROWS][VECTORS] = {0};
#pragma GCC unroll 4
    for (long k = 0; k < depth; k++)
        UNROLLED(r, ROWS) UNROLLED(v, VECTORS)
            sums[r][v] = multiply_add(sums[r][v], a[r * row_step + k * step], b[k * VECTORS + v]);
    UNROLLED(r, ROWS) UNROLLED(v, VECTORS)
        products[r][v] = __builtin_convertvector(sums[r][v], floats);
}

// Adds one chunk of the vocabulary to the running peak, total and weighted sum of one tile.
static void absorb(const cell *rows, const cell *columns, float unit, const float *bias, long width,
                   const cells *hidden, const floats *hidden_units, floats *state,
                   const char *upcoming, long upcoming_step) {
    floats *peak = state, *total = state + VECTORS, *weighted = state + 2 * VECTORS;
    floats logits[CHUNK][VECTORS], products[ROWS][VECTORS];
    floats top[VECTORS], scale[VECTORS], shrink[VECTORS], added[VECTORS] = {0};
    cells odds[CHUNK / PACKED][VECTORS];
    long depth = width / PACKED;

    UNROLLED(v, VECTORS) top[v] = peak[v], scale[v] = hidden_units[v] * (unit * LOG2_E);
    for (int j = 0; j < CHUNK; j += ROWS) {
        for (long k = 0; k < upcoming_step; k += 64)
            __builtin_prefetch(upcoming + j / ROWS * upcoming_step + k, 0, 2);
        multiply(products, rows + j * depth, depth, 1, hidden, depth);
        UNROLLED(r, ROWS) UNROLLED(v, VECTORS) {
            logits[j + r][v] = products[r][v] * scale[v] + bias[j + r] * LOG2_E;
            top[v] = WIDE(max_ps)(top[v], logits[j + r][v]);
        }
    }

    for (int j = 0; j < CHUNK; j++)
        UNROLLED(v, VECTORS) added[v] += logits[j][v] = power_of_two(logits[j][v] - top[v]);
    UNROLLED(v, VECTORS) {
        shrink[v] = power_of_two(peak[v] - top[v]);
        total[v] = total[v] * shrink[v] + added[v];
        peak[v] = top[v];
        scale[v] = added[v] * (unit / FULL);
    }
    for (int j = 0; j < CHUNK; j += PACKED)
        UNROLLED(v, VECTORS) odds[j / PACKED][v] = pack_odds(&logits[j][v], (float)FULL / added[v]);

    for (long d = 0; d < width; d += ROWS) {
        const cell *panel = columns + d / LANES * LANES * CHUNK / PACKED;
        multiply(products, panel + d % LANES, 1, LANES, odds[0], CHUNK / PACKED);
        floats *out = weighted + d * VECTORS;
        UNROLLED(r, ROWS) UNROLLED(v, VECTORS)
            out[r * VECTORS + v] = out[r * VECTORS + v] * shrink[v] + products[r][v] * scale[v];
    }
}

long tokens_a_tile(void) { return TILE; }

// weight [chunks][CHUNK][width] counts in units [chunks], and hidden [tiles][width / PACKED][TILE]
// in hidden_units [tiles][TILE]. Each slice of the vocabulary leaves state
// [slices][tiles][2 + width][TILE]: the peak logit in bits, the sum of 2^(logit - peak), and the
// sum of the rows so weighted. width is a multiple of 16, and all buffers are 64-byte aligned.
// scratch has room for one chunk of weight for each task.
void sweep(const cell *weight, const float *units, const float *bias, const cells *hidden,
           const floats *hidden_units, floats *state, cell *scratch, long chunks, long width,
           long tiles, long slices, long threads) {
    long together = GROUP / TILE, groups = (tiles + together - 1) / together;
    long size = (2 + width) * VECTORS, depth = width / PACKED;
#pragma omp parallel for num_threads(threads) schedule(dynamic)
    for (long task = 0; task < slices * groups; task++) {
        long slice = task / groups, first = task % groups * together;
        long last = first + together < tiles ? first + together : tiles;
        floats *states = state + slice * tiles * size;
        cell *columns = scratch + task * CHUNK * depth;
        memset(states + first * size, 0, (last - first) * size * sizeof(floats));
        for (long t = first; t < last; t++)
            UNROLLED(v, VECTORS) states[t * size + v] = WIDE(set1_ps)(-1e29f);
        for (long c = chunks * slice / slices; c < chunks * (slice + 1) / slices; c++) {
            const cell *rows = weight + c * CHUNK * depth;
            // The second product reads the chunk as [width / LANES][CHUNK / PACKED][LANES].
            for (int j = 0; j < CHUNK; j += PACKED)
                for (long d = 0; d < width; d += LANES)
                    ((cells *)columns)[(d / LANES * CHUNK + j) / PACKED] =
                        pack_rows(rows + j * depth + d / PACKED, depth);
            // Each tile fetches its share of the next chunk.
            long share = CHUNK * depth / together;
            for (long t = first; t < last; t++)
                absorb(rows, columns, units[c], bias + c * CHUNK, width,
                       hidden + t * depth * VECTORS, hidden_units + t * VECTORS, states + t * size,
                       (const char *)(rows + CHUNK * depth + (t - first) * share),
                       share * sizeof(cell) / (CHUNK / ROWS));
        }
    }
}
