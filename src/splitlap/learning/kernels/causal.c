// Causal attention in fp32, forward and backward, for AVX2 and AVX-512. A thread takes a head, and
// BLOCK of its queries at a time. They lie along the lanes, so a softmax never sums across lanes.
// The backward pass works the scores out again, which costs less than fetching them from memory.
//
// With -DHALVED the products are of bf16, and the backward pass reads q, k and v from `kept`.

#include <string.h>

#include "floats.h"
#include "scratch.h"

enum { ROWS = LANES / 2 };
enum { BLOCK = 32, VECTORS = BLOCK / LANES };

// [sequences, heads, length, width], with a step for each of the first three.
typedef struct { float *at; long sequence, head, position; } Heads;

// `group` heads of queries share their keys and values. `room` is the width in whole BLOCKs.
typedef struct {
    Heads q, k, v, y, d_q, d_k, d_v;  // going backward, y is the outputs' gradient
    half_bits *kept[3];  // each [sequences, its heads, length in whole BLOCKs, room], or NULL
    long sequences, heads, group, length, width, room;
    Each *each;
    float scale;
    _Atomic int lacks_memory;
} Attention;

// A cell is the 32 bits that one lane multiplies: PACKED neighbours along the summed axis.
// `along` makes cells of neighbours in a row, and `across` of those in a column.
#ifdef HALVED
enum { PACKED = 2 };

INLINE floats multiply_add(floats sum, float a, floats b) {
    __asm__("vdpbf16ps %2, %1, %0" : "+v"(sum) : "v"(all(a)), "v"(b));
    return sum;
}
INLINE const float *along(float *to, const float *from, long values) {
    for (long i = 0; i < values / LANES; i += 2)
        ((floats *)to)[i / 2] =
            (floats)_mm512_cvtne2ps_pbh(((floats *)from)[i + 1], ((floats *)from)[i]);
    return to;
}
INLINE const float *across(float *to, const float *from, long rows, long n) {
    bits zip = (bits)(lane_numbers() * 0x10001 + (LANES << 16));
    for (long i = 0; i < rows; i += 2)
        for (long j = 0; j < n; j += LANES) {
            const float *upper = from + i * n + j;
            bits both = (bits)_mm512_cvtne2ps_pbh(*(floats *)(upper + n), *(floats *)upper);
            *(floats *)(to + i / 2 * n + j) = (floats)_mm512_permutexvar_epi16(zip, both);
        }
    return to;
}
#else
enum { PACKED = 1 };

INLINE floats multiply_add(floats sum, float a, floats b) { return sum + a * b; }
INLINE const float *along(float *to, const float *from, long values) { return from; }
INLINE const float *across(float *to, const float *from, long rows, long n) { return from; }
#endif

// c [m, n] = a [m, depth] b [depth, n], plus c itself if `add`. `row` and `column` are a's steps in
// cells.
INLINE void multiply(float *c, const float *a, long row, long column, const float *b, long m,
                     long depth, long n, int add) {
#define EACH UNROLLED(r, ROWS) UNROLLED(v, 2)
    for (long i = 0; i < m; i += ROWS)
        for (long j = 0; j < n; j += 2 * LANES) {
            floats sums[ROWS][2];
            EACH sums[r][v] = add ? ((floats *)(c + (i + r) * n + j))[v] : (floats){0};
            _Pragma("GCC unroll 1") for (long k = 0; k < depth / PACKED; k++)
                EACH sums[r][v] = multiply_add(sums[r][v], a[(i + r) * row + k * column],
                                               ((floats *)(b + k * n + j))[v]);
            EACH ((floats *)(c + (i + r) * n + j))[v] = sums[r][v];
        }
}

static float *position(Heads x, long sequence, long head, long index) {
    return x.at + sequence * x.sequence + head * x.head + index * x.position;
}

// Positions from `first` on, as [count, room] with zeros past the tensor's ends.
static void load(const Attention *a, float *to, Heads x, long sequence, long head, long first,
                 long count) {
    for (long i = first; i < first + count; i++, to += a->room)
        for (long j = 0; j < a->room; j += LANES) {
            const floats *from = (floats *)(position(x, sequence, head, i) + j);
            __builtin_prefetch((float *)from + BLOCK * x.position, 0, 2);
            *(floats *)(to + j) = i < a->length && j < a->width ? *from : (floats){0};
        }
}

static void store(const Attention *a, const float *from, Heads x, long sequence, long head,
                  long first, long count) {
    for (long i = first; i < first + count && i < a->length; i++, from += a->room)
        for (long j = 0; j < a->width; j += LANES) {
            float *to = position(x, sequence, head, i) + j;
            __builtin_prefetch(to + BLOCK * x.position, 1, 2);
            *(floats *)to = *(floats *)(from + j);
        }
}

// [BLOCK, room] to [room, BLOCK].
static void transpose(float *to, const float *from, long room) {
    for (long i = 0; i < BLOCK; i += LANES)
        for (long j = 0; j < room; j += LANES)
            transpose_square((floats *)(to + j * BLOCK + i), VECTORS,
                             (floats *)(from + i * room + j), room / LANES);
}

// Turns scores [keys, BLOCK] into attention weights. The queries are the last BLOCK of the keys.
static void softmax(floats (*scores)[VECTORS], long keys, float scale) {
    floats never = (floats){0} - __builtin_inff(), top[VECTORS], total[VECTORS] = {0};
    for (int i = 0; i < BLOCK; i++) UNROLLED(v, VECTORS) {
        floats *score = &scores[keys - BLOCK + i][v];
        *score = choose(lane_numbers() + v * LANES < i, never, *score);
    }
    UNROLLED(v, VECTORS) top[v] = never;
    for (long k = 0; k < keys; k += 4) UNROLLED(v, VECTORS) {
        floats two = most(scores[k][v], scores[k + 1][v]);
        top[v] = most(top[v], most(two, most(scores[k + 2][v], scores[k + 3][v])));
    }
    for (long k = 0; k < keys; k++) UNROLLED(v, VECTORS)
        total[v] += scores[k][v] = power_of_two((scores[k][v] - top[v]) * (scale * LOG2_E));
    UNROLLED(v, VECTORS) total[v] = 1 / total[v];
    for (long k = 0; k < keys; k++) UNROLLED(v, VECTORS) scores[k][v] *= total[v];
}

// Turns the gradient of the weights into that of the scores.
static void softmax_back(floats (*d)[VECTORS], floats (*odds)[VECTORS], long keys, float scale) {
    floats mean[VECTORS] = {0};
    for (long k = 0; k < keys; k++) UNROLLED(v, VECTORS) mean[v] += odds[k][v] * d[k][v];
    for (long k = 0; k < keys; k++) UNROLLED(v, VECTORS)
        d[k][v] = (d[k][v] - mean[v]) * odds[k][v] * scale;
}

// BLOCK positions of q, k or v, which are numbered from 0. `centre` is taken off each.
static void fetch(const Attention *a, float *to, int which, long sequence, long head, long first,
                  const float *centre) {
    long group = which ? a->group : 1, room = a->room, count = BLOCK * room / LANES;
    int is_kept = PACKED == 2 && a->d_q.at;
    if (!is_kept) load(a, to, (&a->q)[which], sequence, head / group, first, BLOCK);
#ifdef HALVED
    long blocks = (a->length + BLOCK - 1) / BLOCK, own = (sequence * a->heads + head) / group;
    half_bits *kept = a->kept[which] + (own * blocks + first / BLOCK) * count;
    if (is_kept) {
        for (long i = 0; i < count; i++)
            ((floats *)to)[i] = (floats)((words)_mm512_cvtepu16_epi32(kept[i]) << 16);
        return;
    }
    for (long i = 0; centre && i < BLOCK; i++)
        for (long j = 0; j < a->width; j += LANES)
            *(floats *)(to + i * room + j) -= *(floats *)(centre + j);
    if (a->kept[which] && head % group == 0) along((float *)kept, to, BLOCK * room);
#endif
}

static void attend_head(const Attention *a, long sequence, long head, float *scratch) {
    long room = a->room, length = (a->length + BLOCK - 1) / BLOCK * BLOCK, block = BLOCK * room;
    long wide = room / PACKED, narrow = BLOCK / PACKED;  // rows, in cells
    float *q = scratch, *d_y = q + block, *spare = d_y + block, *cells = spare + block;
    float *odds = cells + block, *d_scores = odds + length * BLOCK;
    float *packed = d_scores + length * BLOCK, *k = packed + length * BLOCK, *v = k + length * room;
    float *d_k = v + length * room, *d_v = d_k + length * room;
    // Keys and values are held in cells along their rows, and after those in cells across them.
    long turned = length * (room - wide);
    // Taking one vector off every key changes no weight, and spares bf16 what the keys share.
    const float *centre = a->d_q.at ? 0 : position(a->k, sequence, head / a->group, a->length > 1);
    if (a->d_q.at) memset(d_k, 0, 2 * length * room * sizeof(float));

    for (long first = 0; first < length; first += BLOCK) {
        long keys = first + BLOCK;
        fetch(a, q, 0, sequence, head, first, 0);
        for (int which = 1; which < 3; which++) {
            float *to = (which == 1 ? k : v) + first * wide, *rows = PACKED == 1 ? to : spare;
            fetch(a, rows, which, sequence, head, first, which == 1 ? centre : 0);
            along(to, rows, block), across(to + turned, rows, BLOCK, room);
        }
        transpose(spare, q, room);
        multiply(odds, k, wide, 1, across(cells, spare, room, BLOCK), keys, room, BLOCK, 0);
        softmax((void *)odds, keys, a->scale);
        if (!a->d_q.at) {
            const float *weights = across(packed, odds, keys, BLOCK);
            multiply(spare, weights, 1, BLOCK, v + turned, BLOCK, keys, room, 0);
            store(a, spare, a->y, sequence, head, first, BLOCK);
            continue;
        }
        load(a, d_y, a->y, sequence, head, first, BLOCK);
        const float *rows = along(packed, odds, keys * BLOCK);
        multiply(d_v, rows, narrow, 1, across(cells, d_y, BLOCK, room), keys, BLOCK, room, 1);
        transpose(spare, d_y, room);
        multiply(d_scores, v, wide, 1, across(cells, spare, room, BLOCK), keys, room, BLOCK, 0);
        softmax_back((void *)d_scores, (void *)odds, keys, a->scale);
        rows = along(packed, d_scores, keys * BLOCK);
        multiply(d_k, rows, narrow, 1, across(cells, q, BLOCK, room), keys, BLOCK, room, 1);
        rows = across(packed, d_scores, keys, BLOCK);
        multiply(spare, rows, 1, BLOCK, k + turned, BLOCK, keys, room, 0);
        store(a, spare, a->d_q, sequence, head, first, BLOCK);
    }
    if (!a->d_q.at) return;
    store(a, d_k, a->d_k, sequence, head, 0, length);
    store(a, d_v, a->d_v, sequence, head, 0, length);
}

static void attend_heads(const void *problem, long from, long to) {
    Attention *a = (Attention *)problem;
    long length = (a->length + BLOCK - 1) / BLOCK * BLOCK;
    float *scratch = own_scratch(4 * BLOCK * a->room + length * (3 * BLOCK + 4 * a->room));
    if (!scratch) a->lacks_memory = 1;
    for (long n = from; n < to && scratch; n++) attend_head(a, n / a->heads, n % a->heads, scratch);
}

// Goes backward if there is a d_q. d_k and d_v have a head for each of the queries' heads.
int attend(Attention *a) {
    a->each(attend_heads, a, a->sequences * a->heads);
    return 1;
}
