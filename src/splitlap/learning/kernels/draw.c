// Estimates m(h) = softmax(hW' + b) W from a few rows of W for each token.
//
// Rough logits give each row a chance of being drawn, which is 1 for the likely ones. A row that is
// drawn counts by its exact odds over that chance. So rough logits add noise, and no bias.
//
// A token may have two `sides`, a pupil's and its teacher's. They draw the same rows, by their mean
// odds, so the noise in their difference shrinks with that difference.

#include <math.h>
#include <string.h>

#include "floats.h"

enum { CHUNK = 128 };  // as in head.c
#define LIKELY 0.0625f  // such a row is rounded as a label's is, so that the two cancel

typedef struct {
    const int16_t *weight;               // these four as in head.c
    const float *units, *steps, *bias;
    const float *hidden;  // [tokens, sides, width]
    float *rough;         // [tokens, sides, rows] logits, which are overwritten
    float *mean;          // [tokens, sides, width]
    long tokens, sides, rows, width, draws;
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

// A running softmax of one side, over the rows drawn so far.
typedef struct { const floats *hidden; floats *mean; float peak, sum; } Side;

// Adds a row that had that `share` of the rough odds, and fetches the `next` meanwhile.
INLINE void add_row(const Draw *d, Side *side, long row, long next, float share) {
    long vectors = d->width / LANES, chunk = row / CHUNK;
    const floats *hidden = side->hidden, *steps = (floats *)d->steps + chunk * vectors;
    floats product[2] = {0}, *mean = side->mean;
    for (long k = 0; k < vectors; k += 2) {
        __builtin_prefetch(d->weight + next * d->width + k * LANES, 0, 2);
        UNROLLED(v, 2) product[v] += hidden[k + v] * counts(d, row, k + v);
    }
    float logit = sum_of(product[0] + product[1]) * d->units[chunk] + d->bias[row];
    float shrink = logit > side->peak ? expf(side->peak - logit) : 1;
    side->peak = logit > side->peak ? logit : side->peak;
    float weight = expf(logit - side->peak) / fminf(1, share * d->draws);
    side->sum = side->sum * shrink + weight;
    weight *= d->units[chunk];
    for (long k = 0; k < vectors; k++) {
        floats values = counts(d, row, k);
        if (share > LIKELY)
            values = WIDE(cvtepi32_ps)(WIDE(cvtps_epi32)(values * (1 / steps[k]))) * steps[k];
        mean[k] = mean[k] * shrink + values * weight;
    }
}

static void estimate_token(const Draw *d, long token) {
    long vectors = d->width / LANES, across = d->rows / LANES, drawn[d->draws + 2];
    Side sides[d->sides];
    for (long s = 0, at = token * d->sides * vectors; s < d->sides; s++, at += vectors) {
        floats *mean = memset((floats *)d->mean + at, 0, vectors * sizeof(floats));
        sides[s] = (Side){(floats *)d->hidden + at, mean, -INFINITY};
    }
    floats *odds = (floats *)d->rough + token * d->sides * across;
    float total = exponentiate(odds, across);
    if (d->sides == 2) {
        float gain = total / exponentiate(odds + across, across);
        for (long k = 0; k < across; k++) odds[k] += odds[across + k] * gain;
        total *= 2;
    }
    uint32_t seed = 0;  // the token's own bits are as good as random
    UNROLLED(lane, 8) seed = (seed ^ seed >> 15 ^ ((words)*sides->hidden)[lane]) * 0x9E3779B1u;
    long count = draw_rows(d, (float *)odds, d->draws / total, (seed >> 8) * 0x1p-24f, drawn);
    drawn[count] = 0;
    for (long i = 0; i < count; i++)
        for (long s = 0; s < d->sides; s++)
            add_row(d, sides + s, drawn[i], drawn[i + 1], ((float *)odds)[drawn[i]] / total);
    for (long s = 0; s < d->sides; s++)
        for (long k = 0; k < vectors; k++) sides[s].mean[k] /= sides[s].sum;  // NaN if the logits were
}

static void estimate_tokens(const void *d, long from, long to) {
    for (long token = from; token < to; token++) estimate_token(d, token);
}

void estimate(const Draw *d) { d->each(estimate_tokens, d, d->tokens); }
