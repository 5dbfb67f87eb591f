// Codes a step's gradients and changes in bytes, and adds them up, in one sweep each.
// server/crossing.py has the format. No product may be fused with a sum, or processors would differ.

#include <math.h>
#include <stdint.h>
#include <string.h>

enum { ROW = 128, BUCKETS = 1021 };  // as in crossing.py and checksums.py
#define LEAST_UNIT 1e-30f

static inline float decoded(uint8_t code, float unit) {
    float root = code - 128;
    return fabsf(root) * root * unit;
}

static inline float peak_of(const float *row, long count) {
    int32_t most = 0;
    for (long i = 0; i < count; i++) {  // by their bits, so that a NaN wins
        int32_t bits;
        memcpy(&bits, row + i, sizeof bits);
        bits &= INT32_MAX;
        most = bits > most ? bits : most;
    }
    float peak;
    memcpy(&peak, &most, sizeof peak);
    return peak;
}

// `sums` has two lists of BUCKETS + ROW: of the values, and of what is sent. Each one's end wraps.
void code(const float *restrict values, long size, uint8_t *restrict sent, double *restrict sums) {
    long rows = (size + ROW - 1) / ROW;
    uint8_t *codes = sent + rows * sizeof(float);
    for (long at = 0; at < size; at += ROW) {
        long count = size - at < ROW ? size - at : ROW;
        float unit = peak_of(values + at, count) / (127 * 127);
        unit = unit < LEAST_UNIT ? LEAST_UNIT : unit;
        memcpy(sent + at / ROW * sizeof(float), &unit, sizeof unit);
        float scale = 1 / unit;
        double *given = sums + at % BUCKETS, *rounded = given + BUCKETS + ROW;
#pragma omp simd
        for (long i = 0; i < count; i++) {
            float value = values[at + i];
            codes[at + i] = (int)(copysignf(sqrtf(fabsf(value) * scale), value) + 128.5f);
            given[i] += value;
            rounded[i] += decoded(codes[at + i], unit);
        }
        memset(codes + at + count, 128, ROW - count);
    }
}

// `result` may be `old`.
void add(const uint8_t *sent, long size, const float *old, float *result) {
    const uint8_t *codes = sent + (size + ROW - 1) / ROW * sizeof(float);
    for (long at = 0; at < size; at += ROW) {
        long end = size - at < ROW ? size : at + ROW;
        float unit;
        memcpy(&unit, sent + at / ROW * sizeof(float), sizeof unit);
#pragma omp simd
        for (long i = at; i < end; i++) result[i] = old[i] + decoded(codes[i], unit);
    }
}
