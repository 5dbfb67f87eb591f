// A LoRA projection in fp32 on one core with AVX-512, forward and backward.
// In a narrow model the general libraries spend more on setting a product up than on computing it.
// narrow.py checks the sizes: each is a multiple of LANES.

#include <immintrin.h>
#include <stddef.h>

enum { LANES = 16, ROWS = 8, PANEL = 2 * LANES, DEEPEST = 256 };

#define AVX512 __attribute__((target("avx512f")))
#define UNROLLED(i, n) _Pragma("GCC unroll 8") for (int i = 0; i < (n); i++)

typedef struct {
    float *at;
    long row, column;  // steps; a row step of 0 repeats one row
} Matrix;

static const Matrix NONE;
static Matrix rows(float *at, long step) { return (Matrix){at, step, 1}; }
static Matrix flip(Matrix m) { return (Matrix){m.at, m.column, m.row}; }
static long least(long a, long b) { return a < b ? a : b; }

AVX512 static inline __attribute__((always_inline)) void multiply_panel(
    Matrix c, Matrix a, Matrix b, Matrix start, long m, long j, long from, long to,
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
    for (long i = 0; i < m; i += ROWS) {
        __m512 sums[ROWS][2];
        UNROLLED(r, ROWS) UNROLLED(v, vectors)
            sums[r][v] = start.at ? _mm512_loadu_ps(start.at + (i + r) * start.row + j + v * LANES)
                                  : _mm512_setzero_ps();
        for (long k = from; k < to; k++)
            UNROLLED(r, ROWS) UNROLLED(v, vectors)
                sums[r][v] += a.at[(i + r) * a.row + k * a.column] * panel[k - from][v];
        UNROLLED(r, ROWS) UNROLLED(v, vectors)
            _mm512_storeu_ps(c.at + (i + r) * c.row + j + v * LANES, sums[r][v]);
    }
}

// c [m, n] = start + a [m, depth] b [depth, n].
AVX512 void multiply(Matrix c, Matrix a, Matrix b, Matrix start, long m, long depth, long n) {
    for (long from = 0; from < depth; from += DEEPEST, start = c) {
        long to = least(depth, from + DEEPEST), j = 0;
        for (; j + PANEL <= n; j += PANEL) multiply_panel(c, a, b, start, m, j, from, to, 2);
        if (j < n) multiply_panel(c, a, b, start, m, j, from, to, 1);
    }
}

// low = x down', y = bias + x weight + low up'. weight is [in, out]; bias may be NULL.
AVX512 void project(float *x, float *weight, float *bias, float *down, float *up, float *low,
                    float *y, long m, long in, long out, long rank) {
    multiply(rows(low, rank), rows(x, in), flip(rows(down, in)), NONE, m, in, rank);
    multiply(rows(y, out), rows(x, in), rows(weight, out), rows(bias, 0), m, in, out);
    multiply(rows(y, out), rows(low, rank), flip(rows(up, rank)), rows(y, out), m, rank, out);
}

// Here weight is [out, in]. d_low is scratch. d_x may be NULL.
AVX512 void project_back(float *d_y, float *x, float *low, float *weight, float *down, float *up,
                         float *d_low, float *d_x, float *d_down, float *d_up, long m, long in,
                         long out, long rank) {
    Matrix g = rows(d_y, out), u = rows(d_low, rank);
    multiply(u, g, rows(up, rank), NONE, m, out, rank);
    multiply(rows(d_up, rank), flip(g), rows(low, rank), NONE, out, m, rank);
    multiply(rows(d_down, in), flip(u), rows(x, in), NONE, rank, m, in);
    if (!d_x) return;
    multiply(rows(d_x, in), g, rows(weight, in), NONE, m, out, in);
    multiply(rows(d_x, in), u, rows(down, in), rows(d_x, in), m, rank, in);
}
