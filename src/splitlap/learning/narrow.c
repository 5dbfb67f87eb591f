// A LoRA projection and causal attention in fp32 on one core with AVX-512, forward and backward.
// In a narrow model the general libraries spend more on setting a product up than on computing it.
// narrow.py checks the sizes: each is a multiple of LANES.

#include <immintrin.h>
#include <stddef.h>

enum { LANES = 16, ROWS = 8, PANEL = 2 * LANES, DEEPEST = 1024 };

#define AVX512 __attribute__((target("avx512f")))
#define UNROLLED(i, n) _Pragma("GCC unroll 8") for (int i = 0; i < (n); i++)

typedef struct {
    float *at;
    long row, column;  // steps; a row step of 0 repeats one row
} Matrix;

// The part of a product that causality leaves: all, the lower half of c or of a, or a's upper half.
typedef enum { ALL, LOWER_C, LOWER_A, UPPER_A } Part;

static const Matrix NONE;
static Matrix rows(float *at, long step) { return (Matrix){at, step, 1}; }
static Matrix flip(Matrix m) { return (Matrix){m.at, m.column, m.row}; }
static long least(long a, long b) { return a < b ? a : b; }

AVX512 static inline __attribute__((always_inline)) void multiply_panel(
    Matrix c, Matrix a, Matrix b, Matrix start, long m, long j, long from, long to, Part part,
    const int vectors) {
    __m512 panel[DEEPEST][2];
    __m512i steps = _mm512_mullo_epi32(_mm512_set1_epi32(b.column),
        _mm512_setr_epi32(0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15));
    for (long k = from; k < to; k++) {
        UNROLLED(v, vectors) {
            const float *source = b.at + k * b.row + (j + v * LANES) * b.column;
            panel[k - from][v] =
                b.column == 1 ? _mm512_loadu_ps(source) : _mm512_i32gather_ps(steps, source, 4);
        }
    }
    for (long i = part == LOWER_C ? j : 0; i < m; i += ROWS) {
        __m512 sums[ROWS][2];
        UNROLLED(r, ROWS) UNROLLED(v, vectors)
            sums[r][v] = start.at ? _mm512_loadu_ps(start.at + (i + r) * start.row + j + v * LANES)
                                  : _mm512_setzero_ps();
        long last = part == LOWER_A ? i + ROWS : to;
        for (long k = part == UPPER_A ? i : from; k < last; k++)
            UNROLLED(r, ROWS) UNROLLED(v, vectors)
                sums[r][v] += a.at[(i + r) * a.row + k * a.column] * panel[k - from][v];
        UNROLLED(r, ROWS) UNROLLED(v, vectors)
            _mm512_storeu_ps(c.at + (i + r) * c.row + j + v * LANES, sums[r][v]);
    }
}

// c [m, n] = start + a [m, depth] b [depth, n]. A causal part needs depth <= DEEPEST.
AVX512 static void multiply(Matrix c, Matrix a, Matrix b, Matrix start, long m, long depth, long n,
                            Part part) {
    for (long from = 0; from < depth; from += DEEPEST, start = c) {
        long to = least(depth, from + DEEPEST), j = 0;
        for (; j + PANEL <= n; j += PANEL) multiply_panel(c, a, b, start, m, j, from, to, part, 2);
        if (j < n) multiply_panel(c, a, b, start, m, j, from, to, part, 1);
    }
}

// low = x down', y = bias + x weight + low up'. weight is [in, out]; bias may be NULL.
AVX512 void project(float *x, float *weight, float *bias, float *down, float *up, float *low,
                    float *y, long m, long in, long out, long rank) {
    multiply(rows(low, rank), rows(x, in), flip(rows(down, in)), NONE, m, in, rank, ALL);
    multiply(rows(y, out), rows(x, in), rows(weight, out), rows(bias, 0), m, in, out, ALL);
    multiply(rows(y, out), rows(low, rank), flip(rows(up, rank)), rows(y, out), m, rank, out, ALL);
}

// Here weight is [out, in]. d_low is scratch. d_x may be NULL.
AVX512 void project_back(float *d_y, float *x, float *low, float *weight, float *down, float *up,
                         float *d_low, float *d_x, float *d_down, float *d_up, long m, long in,
                         long out, long rank) {
    Matrix g = rows(d_y, out), u = rows(d_low, rank);
    multiply(u, g, rows(up, rank), NONE, m, out, rank, ALL);
    multiply(rows(d_up, rank), flip(g), rows(low, rank), NONE, out, m, rank, ALL);
    multiply(rows(d_down, in), flip(u), rows(x, in), NONE, rank, m, in, ALL);
    if (!d_x) return;
    multiply(rows(d_x, in), g, rows(weight, in), NONE, m, out, in, ALL);
    multiply(rows(d_x, in), u, rows(down, in), rows(d_x, in), m, rank, in, ALL);
}

// e^x for x <= 0, to a relative 2e-7.
AVX512 static inline __m512 exponential(__m512 x) {
    x = _mm512_max_ps(_mm512_set1_ps(-60), x);  // subnormal results would be slow
    __m512 whole = _mm512_roundscale_ps(x * 1.44269504f, _MM_FROUND_TO_NEAREST_INT);
    __m512 f = x - whole * 0.693359375f + whole * 2.12194440e-4f;
    __m512 p = (((f * (1.f / 720) + 1.f / 120) * f + 1.f / 24) * f + 1.f / 6) * f + 0.5f;
    return _mm512_scalef_ps((p * f + 1) * f + 1, whole);
}

// Which of the lanes from j on are at or before position i.
static __mmask16 visible(long i, long j) { return (1 << least(LANES, i + 1 - j)) - 1; }

// Head h of sequence b, in a tensor with these steps for sequence, head and position.
static Matrix head(float *at, const long *steps, long b, long h) {
    return rows(at + b * steps[0] + h * steps[1], steps[2]);
}

// steps has three for each of q, k and v. odds is [batch, heads, length, length], of which only
// the lower half is ever touched, and y is [batch, length, heads, width].
AVX512 void attend(float *q, float *k, float *v, long *steps, float *odds, float *y, long batch,
                   long heads, long length, long width, float scale) {
    long packed[] = {length * heads * width, width, heads * width};
    for (long n = 0; n < batch * heads; n++) {
        long b = n / heads, h = n % heads;
        Matrix p = rows(odds + n * length * length, length);
        multiply(p, head(q, steps, b, h), flip(head(k, steps + 3, b, h)), NONE, length, width,
                 length, LOWER_C);
        for (long i = 0; i < length; i++) {
            __m512 *row = (__m512 *)(p.at + i * length);
            __m512 top = _mm512_set1_ps(-__builtin_inff()), total = _mm512_setzero_ps();
            for (long j = 0; j <= i; j += LANES)
                top = _mm512_mask_max_ps(top, visible(i, j), top, row[j / LANES]);
            float peak = _mm512_reduce_max_ps(top);
            for (long j = 0; j <= i; j += LANES) {
                __m512 each = exponential((row[j / LANES] - peak) * scale);
                total += row[j / LANES] = _mm512_maskz_mov_ps(visible(i, j), each);
            }
            float share = 1 / _mm512_reduce_add_ps(total);
            for (long j = 0; j <= i; j += LANES) row[j / LANES] *= share;
        }
        multiply(head(y, packed, b, h), p, head(v, steps + 6, b, h), NONE, length, length, width,
                 LOWER_A);
    }
}

// The four gradients are laid out like y. scratch is [length, length].
AVX512 void attend_back(float *q, float *k, float *v, long *steps, float *odds, float *d_y,
                        float *scratch, float *d_q, float *d_k, float *d_v, long batch, long heads,
                        long length, long width, float scale) {
    long packed[] = {length * heads * width, width, heads * width};
    Matrix d_s = rows(scratch, length);
    for (long n = 0; n < batch * heads; n++) {
        long b = n / heads, h = n % heads;
        Matrix p = rows(odds + n * length * length, length), g = head(d_y, packed, b, h);
        multiply(head(d_v, packed, b, h), flip(p), g, NONE, length, length, width, UPPER_A);
        multiply(d_s, g, flip(head(v, steps + 6, b, h)), NONE, length, width, length, LOWER_C);
        for (long i = 0; i < length; i++) {
            __m512 *share = (__m512 *)(p.at + i * length), *row = (__m512 *)(d_s.at + i * length);
            __m512 sum = _mm512_setzero_ps();
            for (long j = 0; j <= i / LANES; j++) sum += share[j] * row[j];
            float mean = _mm512_reduce_add_ps(sum);
            for (long j = 0; j <= i / LANES; j++) row[j] = (row[j] - mean) * share[j] * scale;
        }
        multiply(head(d_q, packed, b, h), d_s, head(k, steps + 3, b, h), NONE, length, length,
                 width, LOWER_A);
        multiply(head(d_k, packed, b, h), flip(d_s), head(q, steps, b, h), NONE, length, length,
                 width, UPPER_A);
    }
}
