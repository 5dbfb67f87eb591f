// The part of wide.c that rounds a weight to int8 and lays it out in tiles.

#include <omp.h>

enum { FP32, FP16, BF16 };

INLINE floats stored(const void *weight, long kind, long at) {
    if (kind == FP32) return *(floats *)((float *)weight + at);
    half_bits narrow;
    __builtin_memcpy(&narrow, (int16_t *)weight + at, sizeof(narrow));
    if (kind == FP16) return WIDE(cvtph_ps)(narrow);
    return (floats)((words)WIDE(cvtepu16_epi32)(narrow) << 16);
}

// Returns the square of what it took off.
INLINE floats shorten(floats *counts, floats length, float longest) {
    floats before = *counts, shorter = before * fewest(all(1), longest / length);
    *counts = WIDE(cvtepi32_ps)(WIDE(cvttps_epi32)(shorter));
    return (before - shorter) * (before - shorter);
}

// Rounds SIDE rows of some columns. A row's gain keeps its own pairs and groups within their
// limits. Going backward they lie across rows, so those are shortened. Returns that squared error.
static float round_rows(floats counts[SIDE], const floats rows[SIDE], const float gains[SIDE]) {
    floats lost = {0};
    for (int r = 0; r < SIDE; r++) counts[r] = WIDE(cvtepi32_ps)(WIDE(cvtps_epi32)(rows[r] * gains[r]));
#ifdef GROUPED
    for (int r = 0; r < SIDE; r += 2) {
        floats sum = larger(all(0), counts[r] + counts[r + 1]);
        if (!any(sum > (float)LARGEST_PAIR)) continue;
        UNROLLED(i, 2) lost += shorten(counts + r + i, sum, LARGEST_PAIR);
    }
    for (floats *half = counts; half <= counts + 2; half += 2) {
        floats squares = {0};
        UNROLLED(cell, GROUP) UNROLLED(i, 2) squares += half[4 * cell + i] * half[4 * cell + i];
        if (!any(squares > (float)LONGEST_OF_WEIGHT * LONGEST_OF_WEIGHT)) continue;
        UNROLLED(cell, GROUP) UNROLLED(i, 2)
            lost += shorten(half + 4 * cell + i, WIDE(sqrt_ps)(squares), LONGEST_OF_WEIGHT);
    }
#endif
    return sum_of(lost);
}

// Lays out the DEEP outputs from `top` on. Their rows are first made about equally long, or mixing
// would spread the rounding of a long one over the others.
static void lay_out_rows(const void *weight, long kind, Tile *tiles, float *units, float *lengths,
                         long top, long inputs, floats (*rows)[DEEP]) {
    long across = inputs / LANES;
    float total = 1e-30f;
    for (long r = 0; r < DEEP; r++) {
        floats squares = {0}, each[MIXED];
        for (long k = 0; k < across; k += MIXED) {
            UNROLLED(v, MIXED) each[v] = stored(weight, kind, (top + r) * inputs + (k + v) * LANES);
            mix(each);
            UNROLLED(v, MIXED) rows[k + v][r] = each[v], squares += each[v] * each[v];
        }
        total += lengths[top + r] = sum_of(squares);
    }
    float gains[DEEP];
    floats peaks[DEEP] = {0};
    for (long r = 0; r < DEEP; r++) {
        float length = root(DEEP * lengths[top + r] / total);
        lengths[top + r] = length > 0.5f ? length : 0.5f;
        gains[r] = flip(r) / (lengths[top + r] * DEEP * DEEP);
    }
    for (long k = 0; k < across; k++) {
        floats *column = rows[k];
        for (long r = 0; r < DEEP; r++) column[r] *= gains[r];
        for (long gap = 1; gap < DEEP; gap *= 2)
            for (long r = 0; r < DEEP; r = (r + gap + 1) & ~gap) {
                floats a = column[r], b = column[r + gap];
                column[r] = a + b, column[r + gap] = a - b;
            }
        for (long r = 0; r < DEEP; r++) peaks[r] = larger(peaks[r], column[r]);
    }
    for (long r = 0; r < DEEP; r++) {
#ifdef GROUPED
        floats pairs = {0}, groups = {0}, each[VECTORS];
        for (long k = 0; k < across; k += VECTORS) {
            UNROLLED(v, VECTORS) each[v] = rows[k + v][r];
            UNROLLED(v, VECTORS) pairs = larger(pairs, each[v] + swapped(each[v], 1));
            groups = larger(groups, peak_for_groups(each, LONGEST_OF_WEIGHT));
        }
        peaks[r] = larger(larger(peaks[r], pairs), WIDE(sqrt_ps)(groups));
#endif
        units[top + r] = (peak_of(peaks[r]) + 1e-15f) / LARGEST, gains[r] = flip(r) / units[top + r];
    }
    // Where shortening loses more than half of what rounding does, it tries larger units.
    for (long first = 0; first < DEEP;) {
        uint32_t(*to)[SIDE] = (void *)(tiles + (top + first) / SIDE * (inputs / DEEP));
        float lost = 0;
        for (long k = 0; k < across; k++) {
            floats counts[SIDE];
            lost += round_rows(counts, rows[k] + first, gains + first);
            for (long r = 0; r < SIDE; r++) {
                union { bytes all; uint32_t at[LANES / 4]; } cells = {to_bytes(counts[r])};
                UNROLLED(i, LANES / 4) to[LANES / 4 * k + i][r] = cells.at[i];
            }
        }
        if (!(lost > SIDE * inputs / 24.0f)) first += SIDE;
        else for (long r = first; r < first + SIDE; r++) units[top + r] *= 1.1f, gains[r] /= 1.1f;
    }
}

// Rounds a weight [outputs, inputs] of that `kind`. Each thread has DEEP rows of scratch.
void lay_out(const void *weight, Tile *tiles, float *units, float *lengths, float *scratch,
             long kind, long outputs, long inputs, long threads) {
#pragma omp parallel for num_threads(threads) schedule(dynamic)
    for (long top = 0; top < outputs; top += DEEP)
        lay_out_rows(weight, kind, tiles, units, lengths, top, inputs,
                     (void *)(scratch + omp_get_thread_num() * DEEP * inputs));
}
