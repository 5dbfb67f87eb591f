// Causal attention in fp32, forward and backward, for AVX2 and AVX-512. A thread takes a head, and
// BLOCK of its queries at a time. They lie along the lanes, so a softmax never sums across lanes.
// The backward pass works the scores out again, which costs less than fetching them from memory.

#include <omp.h>
#include <string.h>

#include "floats.h"

enum { ROWS = LANES / 2 };
enum { BLOCK = 32, VECTORS = BLOCK / LANES };

// [sequences, heads, length, width], with a step for each of the first three.
typedef struct { float *at; long sequence, head, position; } Heads;

// `group` heads of queries share their keys and values. `room` is the width in whole BLOCKs.
typedef struct {
    Heads q, k, v, y, d_q, d_k, d_v;  // going backward, y is the outputs' gradient
    float *scratch;
    long scratch_a_thread, sequences, heads, group, length, width, room, threads;
    float scale;
} Attention;

INLINE ints lane_numbers(void) {
    ints numbers;
    UNROLLED(lane, LANES) numbers[lane] = lane;
    return numbers;
}

// c [m, n] = a [m, depth] b [depth, n], plus c itself if `add`. `row` and `column` are a's steps.
INLINE void multiply(float *c, const float *a, long row, long column, const float *b, long m,
                     long depth, long n, int add) {
#define EACH UNROLLED(r, ROWS) UNROLLED(v, 2)
    for (long j = 0; j < n; j += 2 * LANES)
        for (long i = 0; i < m; i += ROWS) {
            floats sums[ROWS][2];
            EACH sums[r][v] = add ? ((floats *)(c + (i + r) * n + j))[v] : (floats){0};
            for (long k = 0; k < depth; k++)
                EACH sums[r][v] += a[(i + r) * row + k * column] * ((floats *)(b + k * n + j))[v];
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
        for (long j = 0; j < a->width; j += LANES)
            *(floats *)(position(x, sequence, head, i) + j) = *(floats *)(from + j);
}

// [BLOCK, room] to [room, BLOCK]. Interleaving a square's halves log2(LANES) times transposes it.
static void transpose(float *to, const float *from, long room) {
    ints zip = lane_numbers() / 2 + lane_numbers() % 2 * LANES;
    for (long i = 0; i < BLOCK; i += LANES)
        for (long j = 0; j < room; j += LANES) {
            floats x[LANES], y[LANES];
            UNROLLED(r, LANES) x[r] = *(floats *)(from + (i + r) * room + j);
            UNROLLED(round, __builtin_ctz(LANES)) {
                UNROLLED(r, LANES)
                    y[r] = __builtin_shuffle(x[r / 2], x[(r + LANES) / 2], zip + r % 2 * LANES / 2);
                UNROLLED(r, LANES) x[r] = y[r];
            }
            UNROLLED(r, LANES) *(floats *)(to + (j + r) * BLOCK + i) = x[r];
        }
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

static void attend_head(const Attention *a, long sequence, long head, float *scratch) {
    long room = a->room, length = (a->length + BLOCK - 1) / BLOCK * BLOCK;
    float *q = scratch, *d_y = q + BLOCK * room, *spare = d_y + BLOCK * room;
    float *odds = spare + BLOCK * room, *d_scores = odds + length * BLOCK;
    float *k = d_scores + length * BLOCK, *v = k + length * room;
    float *d_k = v + length * room, *d_v = d_k + length * room;
    if (a->d_q.at) memset(d_k, 0, 2 * length * room * sizeof(float));

    for (long first = 0; first < length; first += BLOCK) {
        long keys = first + BLOCK;
        load(a, q, a->q, sequence, head, first, BLOCK);
        load(a, k + first * room, a->k, sequence, head / a->group, first, BLOCK);
        load(a, v + first * room, a->v, sequence, head / a->group, first, BLOCK);
        transpose(spare, q, room);
        multiply(odds, k, room, 1, spare, keys, room, BLOCK, 0);
        softmax((void *)odds, keys, a->scale);
        if (!a->d_q.at) {
            multiply(spare, odds, 1, BLOCK, v, BLOCK, keys, room, 0);
            store(a, spare, a->y, sequence, head, first, BLOCK);
            continue;
        }
        load(a, d_y, a->y, sequence, head, first, BLOCK);
        multiply(d_v, odds, BLOCK, 1, d_y, keys, BLOCK, room, 1);
        transpose(spare, d_y, room);
        multiply(d_scores, v, room, 1, spare, keys, room, BLOCK, 0);
        softmax_back((void *)d_scores, (void *)odds, keys, a->scale);
        multiply(d_k, d_scores, BLOCK, 1, q, keys, BLOCK, room, 1);
        multiply(spare, d_scores, 1, BLOCK, k, BLOCK, keys, room, 0);
        store(a, spare, a->d_q, sequence, head, first, BLOCK);
    }
    if (!a->d_q.at) return;
    store(a, d_k, a->d_k, sequence, head, 0, length);
    store(a, d_v, a->d_v, sequence, head, 0, length);
}

// Goes backward if there is a d_q. d_k and d_v have a head for each of the queries' heads.
void attend(const Attention *a) {
#pragma omp parallel for num_threads(a->threads) schedule(dynamic)
    for (long n = 0; n < a->sequences * a->heads; n++)
        attend_head(a, n / a->heads, n % a->heads,
                    a->scratch + omp_get_thread_num() * a->scratch_a_thread);
}
