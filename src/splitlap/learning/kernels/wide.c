// A frozen linear layer in int16 with its LoRA pair in fp32, for AVX2 and AVX-512, on many cores.
// With -DBYTES it is in int8, and with VNNI so is the pair. wide.py lays the weight out and checks the sizes.
//
// No int32 sum can overflow: each is over one chunk, in which rows and columns of int16 are no
// longer than LONGEST. So the sums are exact, and no result depends on the number of threads.

#include <string.h>

#include "bytes.h"
#include "scratch.h"

enum { ROWS = LANES / 2 };

// One copy of a weight serves both directions. In int8 it is diag(lengths) H diag(units) counts H,
// where H is `mix`. So either direction mixes its tokens before it rounds them, and after its sums.
#ifdef BYTES
enum { DEEP = 64, LARGEST = 127, ZERO = 128 };
#undef WINOGRAD
#ifndef __AVX512VNNI__
#define GROUPED
#else
#define PAIR_IN_BYTES
#endif
#else
enum { DEEP = 32, LARGEST = 16383, ZERO = 0, LONGEST = 46000 };
#endif
enum { SIDE = 32, BAND = 8, CELLS = 16, DEEPEST = 32, CHUNK = DEEP * DEEPEST };
enum { VECTORS = SIDE / LANES, MIXED = DEEP / LANES, LINE = 64 };
enum { PANELS = 2, BANDS = 64, FEWEST_BANDS = 8 };  // a task's outputs in SIDEs, and its tokens

// A cell is the 32 bits that one lane multiplies: two or four neighbours along the summed axis.
typedef struct { words at[CELLS][VECTORS]; } Tile;  // DEEP inputs by SIDE outputs of the weight
typedef struct { uint32_t at[BAND][CELLS]; } Strip;  // BAND tokens by DEEP inputs, plus ZERO
// For one chunk of each token in a band: what a count of 1 stands for, and see PAIRED.
typedef struct { float unit[BAND]; uint32_t excess[BAND]; } Scale;

#ifdef PAIR_IN_BYTES
typedef struct Slab Slab;  // see wide_pair.h
#else
typedef float Slab;
#endif

// y = bias + x weight + low second, where low = x first. Going backward, x and y are gradients.
typedef struct {
    const float *x;      // [tokens, inputs]
    const Tile *weight;  // [outputs / SIDE, inputs / DEEP], as going forward
    const float *units, *lengths;  // for each output going forward. In int16, just one unit
    const float *bias;   // or NULL
    const float *down, *up;  // as peft has them
    // Going backward, these three are scratch too.
    Strip *strips;           // x in counts, [bands, inputs / DEEP]
    Scale *scales;           // [bands, chunks]
    float *low;              // [bands * BAND, room], where `room` is the rank in whole vectors
    float *y;                // [tokens, outputs], or NULL if only the counts and `low` are wanted
    // With a `curve`, x is first activated, and multiplied by `factor` if there is one. The slopes
    // by x and by the factor are kept unless NULL. Going backward they give y and d_factor.
    const float *factor;
    void *slopes[2];  // [width / SIDE, bands * BAND, SIDE]
    float *d_factor;
    // Going backward: what the forward pass made, and the pair's gradients. d_down may be NULL.
    const Strip *kept_strips;
    const Scale *kept_scales;
    const float *kept_low;
    float *d_down, *d_up;
    long tokens, inputs, outputs, rank, room, backward;
    Each *each;
    long is_counted;  // another projection of the same x has filled in the strips and scales
    float curve[3];
    // Scratch: the pair as the loops want it, and in bytes `low` too.
    Slab *first, *second, *thin;
    Strip *low_strips;
    Scale *low_scales;
} Product;

#define ROLLED _Pragma("GCC unroll 1")
#define EACH UNROLLED(r, ROWS) UNROLLED(v, 2)

static long least(long a, long b) { return a < b ? a : b; }
static long parts(long whole, long part) { return (whole + part - 1) / part; }

// In assembly, so that gcc neither copies the sums between registers nor reorders the steps.
#define STEP(instruction, ...) \
    ({ words result; __asm__ volatile(instruction ", %0" : "=v"(result) : __VA_ARGS__); result; })
#define SPREAD(cell) STEP("vpbroadcastd %1", "m"(cell))
#define LOAD(cells) STEP("vmovaps %1", "m"(cells))
#define ADD(a, b) STEP("vpaddw %2, %1", "v"(a), "v"(b))
INLINE words multiply_add(words sum, words a, words b) {
#ifdef GROUPED
    __asm__ volatile("vpaddw %1, %0, %0" : "+v"(sum) : "v"(STEP("vpmaddubsw %2, %1", "v"(a), "v"(b))));
#elif defined(BYTES)
    __asm__ volatile("vpdpbusd %2, %1, %0" : "+v"(sum) : "v"(a), "v"(b));
#elif defined(__AVX512VNNI__)
    __asm__ volatile("vpdpwssd %2, %1, %0" : "+v"(sum) : "v"(a), "v"(b));
#else
    __asm__ volatile("vpaddd %1, %0, %0" : "+v"(sum) : "v"(WIDE(madd_epi16)((bits)a, (bits)b)));
#endif
    return sum;
}

// Without VNNI, products of bytes add up in int16, over a group: one half of each of GROUP cells.
// Nothing overflows, since no group of a token or of the weight is longer than these limits, and
// no two neighbours in the weight add up to more than LARGEST_PAIR.
enum { GROUP = SIDE / 4, LONGEST_OF_TOKEN = 190, LONGEST_OF_WEIGHT = 172, LARGEST_PAIR = 128 };
enum { ROUNDING = 2 };  // the most that it adds to a group's length

// Winograd's inner product: a0 b0 + a1 b1 = (a0 + b1)(a1 + b0) - a0 a1 - b0 b1, and the excess
// terms belong to a row or a column alone. It trades a multiplication for two additions, which a
// Zen core does on pipes that would be idle. Pairing two cells of every three fills all four pipes.
// It is exact: counts are at most LARGEST, so that two add up in int16, and the sums wrap round.
#ifdef WINOGRAD
enum { PAIRED = CELLS / 3 };
#else
enum { PAIRED = 0 };
#endif

// Cell i, or if `paired`, cells i and i + 1.
INLINE void multiply(words sums[ROWS][2], const Strip *a, int row, const Tile *b, int vector,
                     long i, int paired) {
    words b0[2], b1[2];
    UNROLLED(v, 2) b0[v] = LOAD(b->at[i][vector + v]);
    if (paired) UNROLLED(v, 2) b1[v] = LOAD(b->at[i + 1][vector + v]);
    UNROLLED(r, ROWS) {
        words a0 = SPREAD(a->at[row + r][i]), a1 = paired ? SPREAD(a->at[row + r][i + 1]) : a0;
        UNROLLED(v, 2)
            sums[r][v] = paired ? multiply_add(sums[r][v], ADD(a0, b1[v]), ADD(a1, b0[v]))
                                : multiply_add(sums[r][v], a0, b0[v]);
    }
}

#ifdef BYTES
// The least peak for which no group among these SIDE values is longer than `longest`, squared.
INLINE floats peak_for_groups(const floats x[VECTORS], float longest) {
    floats squares = {0};
#ifdef GROUPED
    UNROLLED(v, VECTORS) squares += x[v] * x[v];
    UNROLLED(round, LANE_BITS) if (round != 1) squares += swapped(squares, 1 << round);
#endif
    return squares * (LARGEST * LARGEST / ((longest - ROUNDING) * (longest - ROUNDING)));
}

// Mixes and rounds one chunk of one token. Its unit is NaN if any value is not finite.
static void count(const Product *p, long from, Strip *strips, Scale *scale, int row,
                  const floats *x, long depth) {
    const floats *lengths = (floats *)(p->lengths + from), *units = (floats *)(p->units + from);
    floats mixed[DEEPEST][MIXED], top = {0};
    for (long k = 0; k < depth; k++) {
        floats each[MIXED];
        UNROLLED(v, MIXED) each[v] = x[MIXED * k + v];
        if (p->backward) UNROLLED(v, MIXED) each[v] *= lengths[MIXED * k + v];
        mix(each);
        if (p->backward) UNROLLED(v, MIXED) each[v] *= units[MIXED * k + v];
        UNROLLED(v, MIXED) top = larger(top, mixed[k][v] = each[v]);
    }
    float peak = peak_of(top), gain = LARGEST / (peak + 1e-20f) + 0 * peak;
#ifdef GROUPED
    top = all(LARGEST * LARGEST);
    for (long k = 0; k < depth * MIXED; k += VECTORS) {
        floats each[VECTORS];
        UNROLLED(v, VECTORS) each[v] = ((floats *)mixed)[k + v] * gain;
        top = larger(top, peak_for_groups(each, LONGEST_OF_TOKEN));
    }
    gain *= LARGEST / root(peak_of(top));
#endif
    for (long k = 0; k < depth; k++) UNROLLED(v, MIXED)
        ((bytes *)strips[k].at[row])[v] = to_bytes(mixed[k][v] * gain) ^ (int8_t)ZERO;
    scale->unit[row] = 1 / gain;
    scale->excess[row] = 0;
}

INLINE floats counts_of(const uint32_t *cells, int vector) {
    return from_bytes(((bytes *)cells)[vector] ^ (int8_t)ZERO);
}
#else
static uint32_t excess_of_row(const Strip *strips, long depth, int row) {
    uint32_t excess = 0;
#ifdef WINOGRAD
    words sums = {0};
    for (long k = 0; k < depth; k++) {
        bits cells = _mm512_load_si512(strips[k].at[row]);
        bits next = _mm512_maskz_alignr_epi32(011111, cells, cells, 1);  // for cells 0, 3, ... 12
        sums = multiply_add(sums, (words)cells, (words)next);
    }
    UNROLLED(lane, LANES) excess += sums[lane];
#endif
    return excess;
}

// Rounds one chunk of one token. Its unit is NaN if any value is not finite.
static void count(const Product *p, long from, Strip *strips, Scale *scale, int row,
                  const floats *x, long depth) {
    floats top[VECTORS] = {0}, squares[VECTORS] = {0};
    for (long k = 0; k < depth; k++) UNROLLED(v, VECTORS)
        top[v] = WIDE(max_ps)(top[v], (floats)((ints)x[k * VECTORS + v] & INT32_MAX));
    UNROLLED(v, VECTORS - 1) top[0] = WIDE(max_ps)(top[0], top[v + 1]);
    float peak = 1e-20f, total = 0;
    UNROLLED(lane, LANES) peak = top[0][lane] > peak ? top[0][lane] : peak;
    float gain = LARGEST / peak;
    for (long k = 0; k < depth; k++) UNROLLED(v, VECTORS) {
        floats each = x[k * VECTORS + v] * gain;
        squares[v] += each * each;
    }
    UNROLLED(v, VECTORS - 1) squares[0] += squares[v + 1];
    UNROLLED(lane, LANES) total += squares[0][lane];
    if (!(total <= (float)LONGEST * LONGEST)) gain *= LONGEST / root(total);
    for (long k = 0; k < depth; k++) UNROLLED(v, VECTORS)
        ((halves *)strips[k].at[row])[v] =
            __builtin_convertvector((ints)WIDE(cvtps_epi32)(x[k * VECTORS + v] * gain), halves);
    scale->unit[row] = 1 / gain;
    scale->excess[row] = excess_of_row(strips, depth, row);
}

INLINE floats counts_of(const uint32_t *cells, int vector) {
    return WIDE(cvtepi32_ps)(WIDE(cvtepi16_epi32)((half_bits)((halves *)cells)[vector]));
}
#endif

#ifdef GROUPED
// Swaps inputs and outputs of half a tile, which is 8 by 8 squares of 4 by 4 weights.
static void transpose(void *to, const void *from) {
    const __m128i within = _mm_setr_epi8(0, 4, 8, 12, 1, 5, 9, 13, 2, 6, 10, 14, 3, 7, 11, 15);
    UNROLLED(i, 8) UNROLLED(j, 8)
        ((__m128i *)to)[8 * j + i] = _mm_shuffle_epi8(((__m128i *)from)[8 * i + j], within);
}
#elif defined(BYTES)
static void transpose(void *to, const void *from) {
    const bits *source = from, within = _mm512_broadcast_i32x4(
        _mm_setr_epi8(0, 4, 8, 12, 1, 5, 9, 13, 2, 6, 10, 14, 3, 7, 11, 15));
    UNROLLED(i, 2) UNROLLED(j, 2) {
        bits in[4], half[4], *out = (bits *)to + 8 * j + i;
        UNROLLED(r, 4) in[r] = _mm512_shuffle_epi8(source[8 * i + 2 * r + j], within);
        UNROLLED(r, 2) half[r] = _mm512_shuffle_i32x4(in[2 * r], in[2 * r + 1], 0x44);
        UNROLLED(r, 2) half[2 + r] = _mm512_shuffle_i32x4(in[2 * r], in[2 * r + 1], 0xEE);
        UNROLLED(r, 2) out[4 * r] = _mm512_shuffle_i32x4(half[2 * r], half[2 * r + 1], 0x88);
        UNROLLED(r, 2) out[4 * r + 2] = _mm512_shuffle_i32x4(half[2 * r], half[2 * r + 1], 0xDD);
    }
}
#else
// Swaps inputs and outputs. A tile is 16 by 16 squares of 2 by 2 weights, 64 bits each.
static void transpose(void *to, const void *from) {
    const __m256i *source = (const __m256i *)from;
    const __m256i within = _mm256_broadcastsi128_si256(
        _mm_setr_epi8(0, 1, 4, 5, 2, 3, 6, 7, 8, 9, 12, 13, 10, 11, 14, 15));
    UNROLLED(i, 4) UNROLLED(j, 4) {
        __m256i in[4], *out = (__m256i *)to + 16 * j + i;
        UNROLLED(r, 4) in[r] = _mm256_shuffle_epi8(source[16 * i + 4 * r + j], within);
        __m256i even[] = {_mm256_unpacklo_epi64(in[0], in[1]), _mm256_unpacklo_epi64(in[2], in[3])};
        __m256i odd[] = {_mm256_unpackhi_epi64(in[0], in[1]), _mm256_unpackhi_epi64(in[2], in[3])};
        out[0] = _mm256_permute2x128_si256(even[0], even[1], 0x20);
        out[4] = _mm256_permute2x128_si256(odd[0], odd[1], 0x20);
        out[8] = _mm256_permute2x128_si256(even[0], even[1], 0x31);
        out[12] = _mm256_permute2x128_si256(odd[0], odd[1], 0x31);
    }
}
#endif

// Slopes are kept in fp16. But in int8, an activation's own are from -0.13 to 1.13, and get a byte.
#define SLOPE_LEVELS 112.0f
#define LARGEST_FP16 65504.0f

INLINE long slope_index(const Product *p, long token, unsigned long column) {
    return (column / SIDE * parts(p->tokens, BAND) * BAND + token) * VECTORS + column % SIDE / LANES;
}

INLINE void keep_slope(const Product *p, int which, long index, floats slope) {
#ifdef BYTES
    if (!p->slopes[1]) {
        ((bytes *)p->slopes[0])[index] = to_bytes(slope * SLOPE_LEVELS);
        return;
    }
#endif
    slope = most(all(-LARGEST_FP16), fewest(all(LARGEST_FP16), slope));
    ((half_bits *)p->slopes[which])[index] = WIDE(cvtps_ph)(slope, _MM_FROUND_TO_NEAREST_INT);
}

INLINE floats kept_slope(const Product *p, int which, long index) {
#ifdef BYTES
    if (!p->slopes[1]) return from_bytes(((bytes *)p->slopes[0])[index]) * (1 / SLOPE_LEVELS);
#endif
    return WIDE(cvtph_ps)(((half_bits *)p->slopes[which])[index]);
}

// x sigmoid(a x + b x^3 + c x^5) for one chunk of a band, where `curve` is a, b and c.
static void activate(const Product *given, long band, long from, long size, float to[BAND][CHUNK]) {
    const Product own = *given, *p = &own;  // which no store can change
    const float a = p->curve[0], b = p->curve[1], c = p->curve[2];
    long rows = least(BAND, p->tokens - band * BAND);
    for (long k = 0; k < size; k += SIDE)
        for (long r = 0; r < rows; r++) UNROLLED(v, VECTORS) {
            long token = band * BAND + r, column = from + k + v * LANES;
            long at = token * p->inputs + column, index = slope_index(p, token, column);
            __builtin_prefetch(p->x + at + 8 * SIDE, 0, 2);
            floats x = *(floats *)(p->x + at), square = fewest(all(49), x * x);
            floats exponent = x * ((c * square + b) * square + a) * -LOG2_E;
            floats gate = 1 / (1 + power_of_two(fewest(all(60), exponent))), y = x * gate;
            floats slope = gate + y * (1 - gate) * ((5 * c * square + 3 * b) * square + a);
            if (p->factor) {
                __builtin_prefetch(p->factor + at + 8 * SIDE, 0, 2);
                if (p->slopes[1]) keep_slope(p, 1, index, y);
                y *= *(floats *)(p->factor + at), slope *= *(floats *)(p->factor + at);
            }
            if (p->slopes[0]) keep_slope(p, 0, index, slope);
            ((floats *)(to[r] + k))[v] = y;
        }
}

#ifdef PAIR_IN_BYTES
#include "wide_pair.h"
#else
#include "wide_pair_floats.h"
#endif

// Fills in the band's strips, scales and `low`. Zeros stand in for tokens past the last.
static void prepare_band(const Product *p, long band) {
    static const float nothing[CHUNK];
    long depth = p->inputs / DEEP, chunks = parts(p->inputs, CHUNK);
    for (long chunk = 0; chunk < chunks; chunk++) {
        long from = chunk * CHUNK, size = least(CHUNK, p->inputs - from);
        const float *x[BAND];
        _Alignas(LINE) float activated[BAND][CHUNK];
        Strip *strips = p->strips + band * depth + from / DEEP;
        for (long i = 0; i < size / DEEP * sizeof(Strip) && !p->is_counted; i += LINE)
            __builtin_prefetch((char *)strips + i, 1, 2);
        if (*p->curve) activate(p, band, from, size, activated);
        for (long r = 0, token = band * BAND; r < BAND; r++, token++) {
            x[r] = *p->curve ? activated[r] : p->x + token * p->inputs + from;
            if (token >= p->tokens) x[r] = nothing;
        }
#ifndef PAIR_IN_BYTES
        lower_chunk(p, band, from, size, x);
#endif
        for (int r = 0; r < BAND && !p->is_counted; r++)
            count(p, from, strips, p->scales + band * chunks + chunk, r, (floats *)x[r], size / DEEP);
    }
#ifdef PAIR_IN_BYTES
    if (p->rank) lower_band(p, band);
#endif
}

// SIDE outputs of the weight, one chunk deep and facing the right way, and their sums so far.
typedef struct {
    const Tile *tiles;
    Tile turned[DEEPEST];
    words excess[VECTORS];
    words starts[DEEPEST * CELLS / GROUP][VECTORS];  // if GROUPED: each group's excess, negated
    floats sums[BANDS][BAND][VECTORS];
} Panel;

// SIDE inputs by SIDE outputs, which is a tile or half of one.
enum { SQUARES = DEEP / SIDE, SQUARE = sizeof(Tile) / SQUARES };

static const char *square(const Product *p, long panel, long k) {
    long index = p->backward ? k * (p->outputs / SIDE) + panel : panel * (p->inputs / SIDE) + k;
    return (char *)p->weight + index * SQUARE;
}

static void prepare_panel(const Product *p, Panel *panel, long index, long from, long depth) {
    panel->tiles = p->backward ? panel->turned : (Tile *)square(p, index, from * SQUARES);
    words excess[VECTORS] = {0}, zeros = (words){0} + ZERO * 0x01010101u;
    for (long k = 0; k < depth; k++) {
        if (p->backward) UNROLLED(i, SQUARES)
            transpose((char *)(panel->turned + k) + i * SQUARE,
                      square(p, index, (from + k) * SQUARES + i));
        const Tile *b = panel->tiles + k;
        UNROLLED(i, PAIRED) UNROLLED(v, VECTORS)
            excess[v] = multiply_add(excess[v], b->at[3 * i][v], b->at[3 * i + 1][v]);
#ifdef GROUPED
        UNROLLED(group, SQUARES) UNROLLED(v, VECTORS) {
            words sum = {0};
            UNROLLED(i, GROUP) sum = multiply_add(sum, zeros, b->at[group * GROUP + i][v]);
            panel->starts[SQUARES * k + group][v] = (words)WIDE(sub_epi16)((bits){0}, (bits)sum);
        }
#else
        if (ZERO) UNROLLED(i, CELLS) UNROLLED(v, VECTORS)
            excess[v] = multiply_add(excess[v], zeros, b->at[i][v]);
#endif
    }
    UNROLLED(v, VECTORS) panel->excess[v] = excess[v];
}

// What to fetch meanwhile: two lines of each of the next chunk's tiles, part of the next band,
// and the rows of y that these sums go to.
typedef struct { const char *tiles, *strips; long square_step; const float *y; long y_step; } Ahead;

// Neither inlined nor unrolled, or gcc shuffles the sums between registers.
__attribute__((noinline)) static void multiply_chunk(words whole[ROWS][2], const Strip *a, int row,
                                                     const Panel *panel, int vector, long depth,
                                                     const Ahead *ahead) {
    words sums[ROWS][2] = {0};
    const Tile *b = panel->tiles;
#ifdef GROUPED
    EACH whole[r][v] = sums[r][v];
#endif
    const char *tiles = ahead->tiles, *strips = ahead->strips;
    long step = ahead->square_step, half = SQUARES == 2 ? step : SQUARE / 2;
    for (long k = 0; k < depth; k++, tiles += SQUARES * step, strips += sizeof(Strip)) {
        UNROLLED(i, 2) __builtin_prefetch(tiles + i * half, 0, 2);
        __builtin_prefetch(ahead->y + k / 2 % ROWS * ahead->y_step + k % 2 * LANES, 1, 2);
        UNROLLED(i, sizeof(Strip) / PANELS / LINE) __builtin_prefetch(strips + i * LINE, 0, 2);
#ifdef GROUPED
        ROLLED for (long group = 0; group < SQUARES; group++) {
            EACH sums[r][v] = panel->starts[SQUARES * k + group][vector + v];
            const Strip *cells = (Strip *)&a[k].at[row][group * GROUP];
            const Tile *half = (Tile *)&b[k].at[group * GROUP][vector];
            UNROLLED(i, GROUP) multiply(sums, cells, 0, half, 0, i, 0);
            EACH ((volatile words *)whole[r])[v] +=
                (words)WIDE(madd_epi16)((bits)sums[r][v], WIDE(set1_epi16)(1));
        }
    }
#else
        ROLLED for (long i = 0; i < 3 * PAIRED; i += 3) {
            multiply(sums, a + k, row, b + k, vector, i, 1);
            multiply(sums, a + k, row, b + k, vector, i + 2, 0);
        }
        ROLLED for (long i = 3 * PAIRED; i < CELLS; i++)
            multiply(sums, a + k, row, b + k, vector, i, 0);
    }
    EACH whole[r][v] = sums[r][v];
#endif
}

INLINE void multiply_band(const Product *p, Panel *panel, long index, long band, long chunk,
                          Ahead *ahead, int row, int vector) {
    long chunks = parts(p->inputs, CHUNK), depth = p->inputs / DEEP, from = chunk * DEEPEST;
    long token = band * BAND + row, column = index * SIDE + vector * LANES;
    long last = chunk == chunks - 1;
    const Scale *scale = p->scales + band * chunks + chunk;
    __builtin_prefetch(scale);
    ahead->y = last ? p->y + token * p->outputs + column : scale->unit;
    ahead->y_step = last ? p->outputs : 0;
    if (last && p->d_factor)
        EACH __builtin_prefetch(p->d_factor + (token + r) * p->outputs + column + v * LANES, 1, 2);
    if (last && p->backward && !row && !vector) UNROLLED(which, 2) if (p->slopes[which]) {
        long size = ZERO && !p->slopes[1] ? 1 : 2, at = slope_index(p, token, column) * LANES;
        for (long i = 0; i < BAND * SIDE * size; i += LINE)
            __builtin_prefetch((char *)p->slopes[which] + at * size + i, 0, 2);
    }

    words whole[ROWS][2];
    multiply_chunk(whole, p->strips + band * depth + from, row, panel, vector,
                   least(DEEPEST, depth - from), ahead);
    floats(*kept)[VECTORS] = panel->sums[band % BANDS] + row;
    EACH {
        ints exact = (ints)(whole[r][v] - panel->excess[vector + v] - scale->excess[row + r]);
        floats sum = __builtin_convertvector(exact, floats) * scale->unit[row + r];
        kept[r][vector + v] = chunk ? kept[r][vector + v] + sum : sum;
    }
}

typedef struct { long top, bottom, first, panels; } Task;  // in bands and panels

INLINE void put(const Product *p, long token, long column, floats sum) {
    long at = token * p->outputs + column, index = slope_index(p, token, column);
    if (p->d_factor) *(floats *)(p->d_factor + at) = sum * kept_slope(p, 1, index);
    *(floats *)(p->y + at) = p->backward && p->slopes[0] ? sum * kept_slope(p, 0, index) : sum;
}

// Turns a band's sums into outputs, with the bias and the LoRA pair.
static void finish_band(const Product *given, Panel *panels, Task task, long band) {
    const Product own = *given, *p = &own;  // which no store can change
#ifdef PAIR_IN_BYTES
    UNROLLED(i, PANELS) add_pair(p, panels[i].sums[band % BANDS], task.first + i, band);
#endif
#ifdef BYTES
    const floats *units = (floats *)p->units + VECTORS * task.first;
    const floats *lengths = (floats *)p->lengths + VECTORS * task.first;
    const float unit = 1;
    for (int r = 0; r < BAND; r++) {
        floats each[MIXED];
        UNROLLED(v, MIXED) each[v] = panels[v / VECTORS].sums[band % BANDS][r][v % VECTORS];
        if (!p->backward) UNROLLED(v, MIXED) each[v] *= units[v];
        mix(each);
        if (!p->backward) UNROLLED(v, MIXED) each[v] *= lengths[v];
        UNROLLED(v, MIXED) panels[v / VECTORS].sums[band % BANDS][r][v % VECTORS] = each[v];
    }
#else
    const float unit = *p->units;
#endif
    for (long i = 0; i < task.panels; i++)
        for (int row = 0; row < BAND; row += ROWS)
            for (int vector = 0; vector < VECTORS; vector += 2) {
                long token = band * BAND + row, index = task.first + i;
                long column = index * SIDE + vector * LANES;
                floats sums[ROWS][2];
                EACH sums[r][v] = panels[i].sums[band % BANDS][row + r][vector + v] * unit;
                if (p->bias) EACH sums[r][v] += ((floats *)(p->bias + column))[v];
#ifndef PAIR_IN_BYTES
                const floats *second = (floats *)(p->second + index * p->rank * SIDE) + vector;
                for (long j = 0; j < p->rank; j++)
                    EACH sums[r][v] += p->low[(token + r) * p->room + j] * second[j * VECTORS + v];
#endif
                EACH if (token + r < p->tokens) put(p, token + r, column + v * LANES, sums[r][v]);
            }
}

// The work is counted in FEWEST_BANDS: down BANDS, then across the outputs, and then on to the next.
static long count_work(const Product *p) {
    return p->y ? parts(p->outputs, SIDE * PANELS) * parts(p->tokens, BAND * FEWEST_BANDS) : 0;
}

// Takes a task off the work from `at` to `end`.
static Task take_task(const Product *p, long *at, long end) {
    enum { HIGH = BANDS / FEWEST_BANDS };
    if (*at >= end) return (Task){0};
    long panels = p->outputs / SIDE, across = parts(panels, PANELS), bands = parts(p->tokens, BAND);
    long top = *at / (across * HIGH) * HIGH, high = least(HIGH, parts(bands, FEWEST_BANDS) - top);
    long first = (*at - top * across) / high * PANELS, done = (*at - top * across) % high;
    long taken = least(high - done, end - *at), bottom = (top + done + taken) * FEWEST_BANDS;
    *at += taken;
    return (Task){(top + done) * FEWEST_BANDS, least(bands, bottom), first,
                  least(PANELS, panels - first)};
}

// Fetches the start of the next task meanwhile.
static void run_task(const Product *p, Task task, const Task *next) {
    enum { FETCHING = sizeof(Tile) / (2 * LINE) };  // bands that it takes to fetch a chunk
    Panel panels[PANELS];
    long depth = p->inputs / DEEP, chunks = parts(p->inputs, CHUNK);
    for (long chunk = 0; chunk < chunks; chunk++) {
        long from = chunk * DEEPEST, soon = (chunk + 1) % chunks * DEEPEST;
        for (long i = 0; i < task.panels; i++)
            prepare_panel(p, panels + i, task.first + i, from, least(DEEPEST, depth - from));
        for (long band = task.top, left = task.bottom - band; left; band++, left--) {
            long below = left > 1 ? (band + 1) * depth + from : next->top * depth + soon;
            for (long i = 0; i < task.panels; i++) {
                Ahead ahead = {(char *)panels[i].tiles, (char *)(p->strips + below)};
                ahead.strips += i * sizeof(Strip) / PANELS;
                if (left <= FETCHING) {
                    ahead.tiles = square(p, next->first + i, soon * SQUARES) + (left - 1) * LINE;
                    ahead.square_step = square(p, 0, 1) - (char *)p->weight;
                }
                for (int row = 0; row < BAND; row += ROWS)
                    for (int v = 0; v < VECTORS; v += 2)
                        multiply_band(p, panels + i, task.first + i, band, chunk, &ahead, row, v);
            }
            if (!soon) finish_band(p, panels, task, band);
        }
    }
}

static void prepare_bands(const void *p, long from, long to) {
    for (long band = from; band < to; band++) prepare_band(p, band);
}

// The product, and after it the pair's gradients, whose small pieces even out the threads' ends.
static void multiply_and_learn(const void *problem, long from, long to) {
    const Product *p = problem;
    long work = count_work(p), end = least(to, work), ups = p->inputs / DEEP;
    for (Task task = take_task(p, &from, end), next; task.panels; task = next) {
        next = take_task(p, &from, end);
        run_task(p, task, &next);
    }
    for (long k = from - work; k < to - work; k++) learn(p, k < ups, k < ups ? k : k - ups);
}

// Shares out the scratch from `at` on, and returns its end.
static char *place(Product *p, char *at) {
    at = place_pair(p, at);
    if (!p->backward) return at;
    long bands = parts(p->tokens, BAND);
    p->low = (float *)at, p->strips = (Strip *)(p->low + bands * BAND * p->room);
    p->scales = (Scale *)(p->strips + bands * (p->inputs / DEEP));
    return (char *)(p->scales + bands * parts(p->inputs, CHUNK));
}

// Returns whether it had the memory.
int project(Product *p) {
    char *start = (char *)LINE;  // only to measure from
    char *scratch = (char *)own_scratch((place(p, start) - start + LINE) / sizeof(float));
    if (!scratch) return 0;
    place(p, scratch);
    long learnt = (p->d_up ? p->inputs / DEEP : 0) + (p->d_down ? p->outputs / DEEP : 0);
    if (p->rank) p->each(arrange_pair, p, (p->inputs + p->outputs) / DEEP);
    p->each(prepare_bands, p, parts(p->tokens, BAND));
#ifdef PAIR_IN_BYTES
    if (p->rank && learnt) p->each(round_thin, p, thin_blocks(p));
#endif
    p->each(multiply_and_learn, p, count_work(p) + learnt);
    return 1;
}

#ifdef BYTES
#include "wide_layout.h"
#endif
