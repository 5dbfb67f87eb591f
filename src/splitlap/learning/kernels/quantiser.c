// One payload of quantiser.py, which defines the format, without torch's cost for each operation.

#include <math.h>
#include <stdint.h>
#include <stdlib.h>
#include <string.h>

#define LANES 16
#define ROWS 8  // rotated at once
#define TINY 1e-30f
#define SCALE_RANGE 0x1p-20f
#define CELLS 8192
#define REACH 6.0f
#define EACH(index, count) for (long index = 0; index < (count); index++)

typedef float lanes __attribute__((vector_size(4 * LANES), aligned(4)));

typedef struct {
    long rows, width, bits, centred, outer;
    const float *outer_matrix, *inner_matrix, *row_signs, *levels;
    const uint8_t *code_of_cell;
} Plan;

// Pointers into one zeroed allocation, which starts at `block`.
typedef struct {
    void *block;
    float *tile, *spare, *mean, *factor, *scales, *lengths;
    uint8_t *codes;
} Scratch;

static long word_count(const Plan *plan) { return (plan->rows * plan->width + 7) / 8; }
static long range_count(const Plan *plan) { return plan->centred ? 5 : 2; }
static long fewer(long a, long b) { return a < b ? a : b; }
static float larger(float a, float b) { return a > b ? a : b; }
static float smaller(float a, float b) { return a < b ? a : b; }
static float sign_at(const uint8_t *bits, long i) { return (bits[i / 8] >> (7 - i % 8) & 1) * 2 - 1; }

static int allocate(const Plan *plan, Scratch *s) {
    long width = plan->width, floats = (2 * ROWS + 2) * width + 2 * plan->rows;
    if (!(s->block = calloc(4 * floats + 8 * word_count(plan) + 64, 1))) return 0;
    s->tile = (float *)(((uintptr_t)s->block + 63) / 64 * 64);
    s->spare = s->tile + ROWS * width;
    s->mean = s->spare + ROWS * width;
    s->factor = s->mean + width;
    s->scales = s->factor + width;
    s->lengths = s->scales + plan->rows;
    s->codes = (uint8_t *)(s->lengths + plan->rows);
    return 1;
}

// c [m, n] = a [m, depth] b [depth, n]. A last block that would stick out overlaps the one before.
static void multiply(float *restrict c, const float *a, const float *b, long m, long depth, long n) {
    if (m < ROWS || n < LANES) {
        memset(c, 0, m * n * sizeof(float));
        EACH(i, m) EACH(k, depth) EACH(j, n) c[i * n + j] += a[i * depth + k] * b[k * n + j];
        return;
    }
    for (long down = 0; down < m; down += ROWS)
        for (long across = 0; across < n; across += LANES) {
            long i = fewer(down, m - ROWS), j = fewer(across, n - LANES);
            lanes sums[ROWS] = {0};
            EACH(k, depth) EACH(r, ROWS) sums[r] += a[(i + r) * depth + k] * *(lanes *)(b + k * n + j);
            EACH(r, ROWS) *(lanes *)(c + (i + r) * n + j) = sums[r];
        }
}

// Each row is a matrix of [outer, inner], and is multiplied from both sides.
static void rotate(const Plan *plan, const Scratch *s, long count) {
    long width = plan->width, outer = plan->outer, inner = width / outer;
    multiply(s->spare, s->tile, plan->inner_matrix, count * outer, inner, inner);
    EACH(r, count)
        multiply(s->tile + r * width, plan->outer_matrix, s->spare + r * width, outer, outer, inner);
}

static float dot(const float *a, const float *b, long count) {
    float sum = 0;
#pragma omp simd reduction(+ : sum)
    EACH(i, count) sum += a[i] * b[i];
    return sum;
}

// A value is live where `live` is not zero.
static void to_log_bytes(const float *values, const float *live, long count, float *range,
                         uint8_t *codes) {
    float high = TINY, low = INFINITY;
    EACH(i, count) if (live[i]) high = larger(high, values[i]), low = smaller(low, values[i]);
    range[0] = low = larger(smaller(low, high), high * SCALE_RANGE);
    range[1] = high;
    float span = larger(logf(high / low), 1e-6f);
    EACH(i, count) {
        float position = smaller(logf(larger(values[i] / low, 1)) / span, 1);
        codes[i] = live[i] ? position * 254 + 1.5f : 0;
    }
}

static void from_log_bytes(const float *range, const uint8_t *codes, long count, float *values) {
    float low = logf(larger(range[0], TINY * SCALE_RANGE));
    float step = (logf(larger(range[1], TINY * SCALE_RANGE)) - low) / 254;
    EACH(i, count) values[i] = expf(low + step * (codes[i] - 1));
}

static void from_root_bytes(float peak, const uint8_t *codes, long count, float *values) {
    EACH(i, count) values[i] = abs(codes[i] - 128) * (codes[i] - 128) * (peak / (127 * 127));
}

static int ascending(const void *a, const void *b) {
    return (*(const float *)a > *(const float *)b) - (*(const float *)a < *(const float *)b);
}

// Leaves each column's mean and spread, as the decoder will see them, in `mean` and `factor`.
static void centre(const Plan *plan, const Scratch *s, const float *matrix, float *ranges,
                   uint8_t *spread_codes) {
    long rows = plan->rows, width = plan->width, live = 0;
    float *weights = s->scales, total = TINY, peak = TINY;
    EACH(r, rows) if (s->lengths[r]) weights[live++] = s->lengths[r];
    qsort(weights, live, sizeof(float), ascending);
    float typical = weights[live ? (live - 1) / 2 : 0];
    EACH(r, rows) {
        float share = s->lengths[r] ? smaller(typical / s->lengths[r], 1) : 0;
        total += weights[r] = share * share;
    }
    EACH(r, rows) weights[r] /= total;

    uint8_t *mean_codes = spread_codes + width;
    EACH(r, rows) EACH(c, width) s->mean[c] += weights[r] * matrix[r * width + c];
    EACH(c, width) peak = larger(peak, fabsf(s->mean[c]));
    EACH(c, width)
        mean_codes[c] = copysignf(sqrtf(fabsf(s->mean[c]) / peak), s->mean[c]) * 127 + 128.5f;
    from_root_bytes(ranges[4] = peak, mean_codes, width, s->mean);

    EACH(r, rows) EACH(c, width) {
        float offset = matrix[r * width + c] - s->mean[c];
        s->factor[c] += weights[r] * offset * offset;
    }
    EACH(c, width) s->factor[c] = sqrtf(sqrtf(s->factor[c] + TINY));
    to_log_bytes(s->factor, s->factor, width, ranges + 2, spread_codes);
    from_log_bytes(ranges + 2, spread_codes, width, s->factor);
}

// Finds the codes of one rotated row, and returns its scale. `spare` has room for two rows.
static float quantise(const Plan *plan, const float *row, float *spare, uint8_t *restrict codes) {
    long width = plan->width;
    const uint8_t *code_of_cell = plan->code_of_cell;
    const float *levels = plan->levels;
    int32_t *restrict cells = (int32_t *)(spare + width);
    float power = dot(row, row, width);
    float per_cell = CELLS / (2 * REACH) * sqrtf(width) / larger(sqrtf(power), TINY);
    EACH(c, width) {
        int32_t cell = row[c] * per_cell + CELLS / 2;
        cells[c] = cell < 0 ? 0 : cell < CELLS ? cell : CELLS - 1;
    }
#pragma GCC unroll 8
    EACH(c, width) spare[c] = levels[codes[c] = code_of_cell[cells[c]]];
    return power / larger(dot(spare, row, width), TINY);
}

// The low `group` codes of every `2 * group` bytes.
static uint64_t kept(long group, long bits) {
    uint64_t mask = 0;
    for (long start = 0; start < 64; start += 16 * group)
        mask |= ((1ull << group * bits) - 1) << start;
    return mask;
}

static void pack(uint64_t *restrict words, long count, long bits, uint8_t *restrict planes) {
    for (long group = 1; group <= 4; group *= 2) {
        uint64_t keep = kept(group, bits), move = keep << group * bits;
        EACH(i, count) words[i] = (words[i] & keep) | (words[i] >> group * (8 - bits) & move);
    }
    EACH(plane, bits) EACH(i, count) planes[plane * count + i] = words[i] >> 8 * plane;
}

static void unpack(const uint8_t *restrict planes, long count, long bits, uint64_t *restrict words) {
    EACH(plane, bits) EACH(i, count) words[i] |= (uint64_t)planes[plane * count + i] << 8 * plane;
    for (long group = 4; group >= 1; group /= 2) {
        uint64_t keep = kept(group, bits), move = keep << group * bits;
        EACH(i, count) words[i] = (words[i] & keep) | (words[i] & move) << group * (8 - bits);
    }
}

// `body` is the payload after its seed, zeroed. Both functions return 0 if memory ran out.
int encode(const Plan *plan, const uint8_t *signs, const float *matrix, uint8_t *body) {
    Scratch s;
    if (!allocate(plan, &s)) return 0;
    long rows = plan->rows, width = plan->width;
    uint8_t *scale_codes = body + 4 * range_count(plan);
    float ranges[5] = {NAN}, total = 0;
    EACH(r, rows) total += s.lengths[r] = sqrtf(dot(matrix + r * width, matrix + r * width, width));
    if (isfinite(total)) {
        if (plan->centred) centre(plan, &s, matrix, ranges, scale_codes + rows);
        EACH(c, width) s.factor[c] = sign_at(signs, c) / (plan->centred ? s.factor[c] : 1);
        float *tile = s.tile;
        for (long first = 0; first < rows; first += ROWS) {
            long count = fewer(ROWS, rows - first);
            EACH(n, count) {
                long at = (first + n) * width;
#pragma omp simd
                EACH(c, width) tile[n * width + c] =
                    (matrix[at + c] - s.mean[c]) * s.factor[c] * plan->row_signs[at + c];
            }
            rotate(plan, &s, count);
            EACH(n, count) s.scales[first + n] =
                quantise(plan, s.tile + n * width, s.spare, s.codes + (first + n) * width);
        }
        to_log_bytes(s.scales, s.lengths, rows, ranges, scale_codes);
        uint8_t *planes = scale_codes + rows + 2 * width * plan->centred;
        pack((uint64_t *)s.codes, word_count(plan), plan->bits, planes);
    }
    memcpy(body, ranges, 4 * range_count(plan));
    free(s.block);
    return 1;
}

int decode(const Plan *plan, const uint8_t *signs, const uint8_t *body, float *restrict matrix) {
    Scratch s;
    if (!allocate(plan, &s)) return 0;
    long rows = plan->rows, width = plan->width;
    const uint8_t *scale_codes = body + 4 * range_count(plan), *sides = scale_codes + rows;
    float ranges[5], *tile = s.tile;
    const float *levels = plan->levels;
    memcpy(ranges, body, 4 * range_count(plan));
    from_log_bytes(ranges, scale_codes, rows, s.scales);
    if (plan->centred) {
        from_log_bytes(ranges + 2, sides, width, s.factor);
        from_root_bytes(ranges[4], sides + width, width, s.mean);
    }
    EACH(c, width) s.factor[c] = sign_at(signs, c) * (plan->centred ? s.factor[c] : 1);
    unpack(sides + 2 * width * plan->centred, word_count(plan), plan->bits, (uint64_t *)s.codes);
    for (long first = 0; first < rows; first += ROWS) {
        long count = fewer(ROWS, rows - first);
#pragma GCC unroll 8
        EACH(i, count * width) tile[i] = levels[s.codes[first * width + i]];
        rotate(plan, &s, count);
        EACH(n, count) {
            long at = (first + n) * width;
            float live = scale_codes[first + n] != 0, scale = s.scales[first + n] * live;
#pragma omp simd
            EACH(c, width) matrix[at + c] =
                tile[n * width + c] * plan->row_signs[at + c] * scale * s.factor[c] + live * s.mean[c];
        }
    }
    free(s.block);
    return 1;
}
