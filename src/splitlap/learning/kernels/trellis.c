// The rows of wire/trellis.py, which defines their format and is this file's twin.

#include <math.h>
#include <stdint.h>
#include <stdlib.h>
#include <string.h>

#include "floats.h"

#define WINDOW 9
#define LEVELS (1 << WINDOW)
#define ONE_BIT 16
#define STAGE_RATE 72
#define ROW_BITS 9
#define WEIGHT_UNIT 48.0f
#define PEAK 2.6f
#define REACH 64.0f
#define FOR(index, count) for (long index = 0; index < (count); index++)

typedef struct {
    long width;
    const float *levels;
    const uint8_t *rates, *counts;
    uint8_t *stream;
    float *decoded;
} Rows;

static long stage_count(long rate) { return (rate + STAGE_RATE - 1) / STAGE_RATE; }
static long stage_bytes(long width, long rate) { return (width * rate / ONE_BIT + 7) / 8; }
static long new_bits(size_t i, size_t rate) { return (i + 1) * rate / ONE_BIT - i * rate / ONE_BIT; }
static long table(long i, long rate) { return (i + 1) * rate % ONE_BIT / rate * LEVELS; }
static float gain_at(const uint8_t *at) { return exp2f(8 - (at[0] | at[1] << 8) / 1024.0f); }

static void add(float *restrict to, const float *restrict from, float weight, long count) {
    FOR(i, count) to[i] += weight * from[i];
}

static float dot(const float *a, const float *b, long count) {
    float sum = 0;
#pragma omp simd reduction(+ : sum)
    FOR(i, count) sum += a[i] * b[i];
    return sum;
}

// Sets a row to its prediction, and returns where its first stage begins.
static uint8_t *predict(const Rows *rows, long r, uint8_t *at) {
    float *row = memset(rows->decoded + r * rows->width, 0, 4 * rows->width);
    FOR(n, rows->counts[r]) {
        int16_t word = at[2 * n] | at[2 * n + 1] << 8;
        long from = word & ((1 << ROW_BITS) - 1);
        if (from < r)
            add(row, rows->decoded + from * rows->width, (word >> ROW_BITS) / WEIGHT_UNIT, rows->width);
    }
    return at + 2 * rows->counts[r];
}

// Adds `gain` times a stage's levels. The windows of four values lie in one word.
static void add_stage(const Rows *rows, const uint8_t *at, long rate, float gain, float *restrict row) {
    const float *tables[ONE_BIT];
    FOR(i, ONE_BIT) tables[i] = rows->levels + table(i, rate);
    for (unsigned long first = 0, width = rows->width; first < width; first += 4) {
        uint64_t word, byte = first * rate / ONE_BIT / 8;
        memcpy(&word, at + byte - 2, 8);
        word = __builtin_bswap64(word);
#pragma GCC unroll 4
        for (unsigned long i = first; i < first + 4; i++)
            if (i < width)
                row[i] += gain * tables[i % ONE_BIT][(word >> (48 + 8 * byte - (i + 1) * rate / ONE_BIT)) % LEVELS];
    }
}

static void clamp(float *row, long width) {
    FOR(i, width) row[i] = row[i] < REACH ? row[i] : REACH;
    FOR(i, width) row[i] = row[i] > -REACH ? row[i] : -REACH;
}

// One step of Viterbi's search: the least cost of each state that the next `later` bits leave.
INLINE void step(const float *levels, const float *costs, float *restrict next, float value,
                 long bits, const long later) {
    ints spread;
    FOR(lane, LANES) spread[lane] = lane;
    spread >>= (int)bits;
    for (long state = 0; state < LEVELS >> later; state += LANES) {
        floats least = all(INFINITY);
#pragma GCC unroll 32
        FOR(oldest, 1 << later) {
            long window = oldest << (WINDOW - later) | state;
            floats miss = *(floats *)(levels + window) - value;
            floats before = __builtin_shuffle(*(floats *)(costs + (window >> bits)), spread);
            least = fewest(least, miss * miss + before);
        }
        *(floats *)(next + state) = least;
    }
}

// Writes the bits whose levels are nearest to `scale` times the values.
static void search(const Rows *rows, const float *values, float scale, long rate, uint8_t *at,
                   float *costs) {
    long width = rows->width, stride = LEVELS >> new_bits(0, rate), state = 0;
    const float *tables[ONE_BIT];
    FOR(i, ONE_BIT) tables[i] = rows->levels + table(i, rate);
    FOR(other, stride) costs[other] = ((at[-2] << 8) % stride ^ other) < 256 ? 0 : 1e30f;
    for (long i = 0; i < width; i++, costs += stride) switch (new_bits(i + 1, rate)) {
#define CASE(later) case later: \
    step(tables[i % ONE_BIT], costs, costs + stride, scale * values[i], new_bits(i, rate), later); break;
        CASE(0) CASE(1) CASE(2) CASE(3) CASE(4) CASE(5)
    }
    FOR(other, LEVELS >> new_bits(width, rate)) if (costs[other] < costs[state]) state = other;
    for (long i = width - 1; i >= 0; i--) {
        long bits = new_bits(i, rate), later = new_bits(i + 1, rate);
        uint64_t least = -1;  // a cost's bits, which sort as it does, and then its window
        costs -= stride;
        FOR(oldest, 1 << later) {
            long window = oldest << (WINDOW - later) | state;
            float miss = tables[i % ONE_BIT][window] - scale * values[i];
            float cost = miss * miss + costs[window >> bits];
            uint64_t key = (uint64_t) * (uint32_t *)&cost << WINDOW | window;
            least = key < least ? key : least;
        }
        long begins = i * rate / ONE_BIT, word = least % (1ul << bits) << (16 - begins % 8 - bits);
        at[begins / 8] |= word >> 8;
        at[begins / 8 + 1] |= word;
        state = least % LEVELS >> bits;
    }
    at[-1] = state;
}

// Codes `count` rows from `first` on, at `offset` of a zeroed stream. Each of `targets` becomes its
// row's error, of which `feeds` [count, count] adds some to the later ones.
void encode(const Rows *rows, long first, long count, long offset, float *targets,
            const float *feeds, float *scratch) {
    long width = rows->width;
    float *rest = scratch + (width + 2) * LEVELS, *found = rest + width;
    uint8_t *at = rows->stream + offset;
    FOR(n, count) {
        long r = first + n, stages = stage_count(rows->rates[r]);
        float *target = targets + n * width, *row = rows->decoded + r * width;
        FOR(m, n) if (feeds[n * count + m]) add(target, targets + m * width, feeds[n * count + m], width);
        at = predict(rows, r, at);
        FOR(stage, stages) {
            long rate = (rows->rates[r] + stage) / stages;
            FOR(i, width) rest[i] = target[i] - row[i], found[i] = 0;
            float power = dot(rest, rest, width) + 1e-30f;
            float spread = sqrtf(power / width) * (0.84f + 0.005f * rate);
            if (stages > 1) FOR(i, width) if (fabsf(rest[i]) > PEAK * spread) spread = fabsf(rest[i]) / PEAK;
            search(rows, rest, 1 / spread, rate, ++at, scratch);
            add_stage(rows, at, rate, 1, found);
            at += stage_bytes(width, rate);
            float gain = power / fmaxf(dot(found, rest, width), 1e-12f);
            long code = fminf(fmaxf((8 - log2f(gain)) * 1024 + 0.5f, 0), 65535);
            at[0] = code, at[1] = code >> 8;
            add(row, found, gain_at(at), width);
            at += 2;
        }
        clamp(row, width);
        FOR(i, width) target[i] = row[i] - target[i];
    }
}

void decode(const Rows *rows, long count, long offset) {
    uint8_t *at = rows->stream + offset;
    FOR(r, count) {
        long stages = stage_count(rows->rates[r]);
        float *row = rows->decoded + r * rows->width;
        at = predict(rows, r, at);
        FOR(stage, stages) {
            long rate = (rows->rates[r] + stage) / stages, bytes = stage_bytes(rows->width, rate);
            add_stage(rows, at + 1, rate, gain_at(at + 1 + bytes), row);
            at += bytes + 3;
        }
        clamp(row, rows->width);
    }
}
