// Estimates m(h) = softmax(hW' + b) W from a few rows of W for each token.
//
// Rough logits give each row a chance of being drawn, which is 1 for the likely ones. A row that is
// drawn counts by its exact odds over that chance. So rough logits add noise, and no bias.

#include <math.h>
#include <string.h>

#include "floats.h"

enum { CHUNK = 128 };  // as in head.c
#define LIKELY 0.0625f  // such a row is rounded as a label's is, so that the two cancel

typedef struct {
    const int16_t *weight;               // these four as in head.c
    const float *units, *steps, *bias;
    const float *hidden;  // [tokens, width]
    float *rough;         // [tokens, rows] logits, which are overwritten
    float *mean;          // [tokens, width]
    long tokens, rows, width, draws;
    Each *each;
} Draw;

INLINE floats counts(const Draw *d, long row, long vector) {
    half_bits narrow = ((half_bits *)(d->weight + row * d->width))[vector];
    return WIDE(cvtepi32_ps)(WIDE(cvtepi16_epi32)(narrow));
}

// Turns logits into odds, and returns their sum.
static float exponentiate(floats *logits, long vectors) {
    floats top = logits[0], total = {0};
    for (long k = 0; k < vectors; k++) top = most(top, logits[k]);
    UNROLLED(lane, LANES) top = most(top, all(top[lane]));
    for (long k = 0; k < vectors; k++) total += logits[k] = power_of_two((logits[k] - top) * LOG2_E);
    return sum_of(total);
}

// Draws a row wherever the running total of the chances passes a whole number.
static long draw_rows(const Draw *d, const float *odds, float gain, float running, long *drawn) {
    long count = 0;
    for (long row = 0; row < d->rows; row += LANES) {
        floats chances = fewest(all(1), *(floats *)(odds + row) * gain);
        if (!(running + sum_of(chances) >= 1)) {
            running += sum_of(chances);
            continue;
        }
        for (int lane = 0; lane < LANES && count <= d->draws; lane++)
            if ((running += chances[lane]) >= 1) drawn[count++] = row + lane, running -= 1;
    }
    return count;
}

static void estimate_token(const Draw *d, long token) {
    long vectors = d->width / LANES, drawn[d->draws + 2];
    const floats *hidden = (floats *)d->hidden + token * vectors;
    floats *mean = memset((floats *)d->mean + token * vectors, 0, vectors * sizeof(floats));
    float *odds = d->rough + token * d->rows, total = exponentiate((floats *)odds, d->rows / LANES);
    uint32_t seed = 0;  // the token's own bits are as good as random
    UNROLLED(lane, 8) seed = (seed ^ seed >> 15 ^ ((words)*hidden)[lane]) * 0x9E3779B1u;
    long count = draw_rows(d, odds, d->draws / total, (seed >> 8) * 0x1p-24f, drawn);

    float peak = -INFINITY, sum = 0;
    drawn[count] = 0;
    for (long i = 0; i < count; i++) {
        long row = drawn[i], chunk = row / CHUNK;
        floats product[2] = {0};
        for (long k = 0; k < vectors; k += 2) {
            __builtin_prefetch(d->weight + drawn[i + 1] * d->width + k * LANES, 0, 2);
            UNROLLED(v, 2) product[v] += hidden[k + v] * counts(d, row, k + v);
        }
        float logit = sum_of(product[0] + product[1]) * d->units[chunk] + d->bias[row];
        float share = odds[row] / total, shrink = logit > peak ? expf(peak - logit) : 1;
        peak = logit > peak ? logit : peak;
        float weight = expf(logit - peak) / fminf(1, share * d->draws);
        sum = sum * shrink + weight;
        const floats *steps = (floats *)d->steps + chunk * vectors;
        for (long k = 0; k < vectors; k++) {
            floats values = counts(d, row, k);
            if (share > LIKELY)
                values = WIDE(cvtepi32_ps)(WIDE(cvtps_epi32)(values * (1 / steps[k]))) * steps[k];
            mean[k] = mean[k] * shrink + values * (weight * d->units[chunk]);
        }
    }
    for (long k = 0; k < vectors; k++) mean[k] /= sum;  // NaN if the logits were
}

static void estimate_tokens(const void *d, long from, long to) {
    for (long token = from; token < to; token++) estimate_token(d, token);
}

void estimate(const Draw *d) { d->each(estimate_tokens, d, d->tokens); }
