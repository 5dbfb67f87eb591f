// Rotary positions and norms, forward and backward, each in one sweep through memory.
// torch takes from five to nine.

#include "team.h"

// x is [sequences, heads, length, width] with the given steps, and y lies by position. Of each
// head's first `turned` values, number i turns with number i + turned / 2.
typedef struct {
    const float *x, *cosines, *sines;
    float *y;
    long sequences, heads, length, width, sequence_step, head_step, position_step, turned, backward;
    Each *each;
} Rotation;

static void rotate_positions(const void *problem, long first, long last) {
    const Rotation r = *(Rotation *)problem;
    long turned = r.turned, half = turned / 2, swap = r.backward ? half : 0, length = r.length;
    float sign = r.backward ? -1 : 1;
    for (long n = first; n < last; n++) {
        const float *cos = r.cosines + n % length * turned, *sin = r.sines + n % length * turned;
        const float *from = r.x + n / length * r.sequence_step + n % length * r.position_step;
        for (long head = 0; head < r.heads; head++, from += r.head_step) {
            float *to = r.y + (n * r.heads + head) * r.width;
#pragma omp simd simdlen(8)
            for (long i = 0; i < half; i++) {
                float a = from[i], b = from[half + i];
                to[i] = a * cos[i] - sign * b * sin[swap + i];
                to[half + i] = b * cos[half + i] + sign * a * sin[half - swap + i];
            }
#pragma omp simd simdlen(8)
            for (long i = turned; i < r.width; i++) to[i] = from[i];
        }
    }
}

int rotate(const Rotation *r) {
    r->each(rotate_positions, r, r->sequences * r->length);
    return 1;
}

// y = gain x / rms(x). With a bias, x is first centred, and the bias is added.
// With d_y, y is instead the gradient of x.
typedef struct {
    const float *x, *gain, *bias, *d_y;
    float *y;
    long rows, width;
    Each *each;
    float epsilon;
} Norm;

static void normalise_rows(const void *problem, long first, long last) {
    const Norm *n = problem;
    const float *x = n->x, *gain = n->gain, *bias = n->bias, *d_y = n->d_y, epsilon = n->epsilon;
    float *y = n->y;
    for (long width = n->width, at = first * width; at < last * width; at += width) {
        float mean = 0, squares = 0, along = 0, total = 0;
        if (bias) {
#pragma omp simd reduction(+ : mean)
            for (long i = 0; i < width; i++) mean += x[at + i];
            mean /= width;
        }
#pragma omp simd reduction(+ : squares)
        for (long i = 0; i < width; i++) squares += (x[at + i] - mean) * (x[at + i] - mean);
        float scale = 1 / __builtin_sqrtf(squares / width + epsilon);
        if (!d_y) {
            for (long i = 0; i < width; i++)
                y[at + i] = (x[at + i] - mean) * scale * gain[i] + (bias ? bias[i] : 0);
            continue;
        }
#pragma omp simd reduction(+ : along, total)
        for (long i = 0; i < width; i++)
            along += (x[at + i] - mean) * gain[i] * d_y[at + i], total += gain[i] * d_y[at + i];
        along *= scale * scale / width, total = bias ? total / width : 0;
        for (long i = 0; i < width; i++)
            y[at + i] = (gain[i] * d_y[at + i] - total - along * (x[at + i] - mean)) * scale;
    }
}

int normalise(const Norm *n) {
    n->each(normalise_rows, n, n->rows);
    return 1;
}
