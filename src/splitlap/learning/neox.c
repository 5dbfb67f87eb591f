// Whole GPT-NeoX layers with LoRA, forward and backward, on narrow.c's products and attention.
// Sequences go through one at a time, so that what lies between two products stays in the cache.
// neox.py checks the sizes, and every buffer is 64-byte aligned.

#include <math.h>
#include <string.h>

#include "narrow.c"

#define EACH(index, count) for (long index = 0; index < (count); index++)
#define BY_LANES(index, count) for (long index = 0; index < (count); index += LANES)
#define AT(address) (*(__m512_u *)(address))

enum { QKV, MIX, UP, DOWN, PROJECTIONS };

typedef struct {
    float *weight, *transposed, *bias;
    long down, up;  // where its LoRA pair lies in the flat weights
    long in, out;
} Projection;

typedef struct {
    float *weight, *bias;
} Norm;

typedef struct {
    Norm for_attention, for_mlp;
    Projection projections[PROJECTIONS];
} Layer;

typedef struct {
    Layer *layers;
    Norm last;  // its weight is NULL if there is none
    float *cos, *sin;  // [length, rotated]
    long depth, length, width, inner, heads, rotated, rank;
    float epsilon;
} Model;

// What one layer keeps of one sequence. The last norm keeps only the first two.
typedef struct {
    float *standard, *stretch, *qkv, *odds, *attended, *active, *slope, *low[PROJECTIONS], *end;
} Tape;

typedef struct {
    float *first, *second, *third, *wide, *d_mlp, *d_odds, *d_low, *d_pair, *end;
} Scratch;

static float *take(float **next, long count) { return (*next += count) - count; }

static Tape tape_at(const Model *m, float *next) {
    long rows = m->length, plane = rows * m->width;
    Tape t;
    t.standard = take(&next, plane), t.stretch = take(&next, rows);
    t.qkv = take(&next, 3 * plane), t.odds = take(&next, m->heads * rows * rows);
    t.attended = take(&next, plane);
    t.active = take(&next, rows * m->inner), t.slope = take(&next, rows * m->inner);
    EACH(p, PROJECTIONS) t.low[p] = take(&next, rows * m->rank);
    t.end = next;
    return t;
}

static Scratch scratch_at(const Model *m, float *next) {
    long rows = m->length, plane = rows * m->width;
    long widest = m->inner > 3 * m->width ? m->inner : 3 * m->width;
    Scratch s;
    s.first = take(&next, plane), s.second = take(&next, plane), s.third = take(&next, plane);
    s.wide = take(&next, rows * widest), s.d_mlp = take(&next, plane);
    s.d_odds = take(&next, rows * rows);
    s.d_low = take(&next, rows * m->rank), s.d_pair = take(&next, (widest + m->width) * m->rank);
    s.end = next;
    return s;
}

static long layer_floats(const Model *m) { return tape_at(m, NULL).end - (float *)NULL; }
long scratch_floats(const Model *m) { return scratch_at(m, NULL).end - (float *)NULL; }
long tape_floats(const Model *m) {
    return m->depth * layer_floats(m) + (m->last.weight ? m->length * (m->width + 1) : 0);
}

AVX512 static void add(float *sum, const float *more, long count) {
    BY_LANES(i, count) AT(sum + i) += AT(more + i);
}

// Each row less its mean, over its deviation. Both norms of a layer read the same rows.
AVX512 static void standardise(const Model *m, const float *x, Tape t) {
    long width = m->width;
    EACH(r, m->length) {
        const float *row = x + r * width;
        __m512 sum = {0}, squares = {0};
        BY_LANES(c, width) sum += AT(row + c);
        float mean = _mm512_reduce_add_ps(sum) / width;
        BY_LANES(c, width) squares += (AT(row + c) - mean) * (AT(row + c) - mean);
        float stretch = t.stretch[r] = 1 / sqrtf(_mm512_reduce_add_ps(squares) / width + m->epsilon);
        BY_LANES(c, width) AT(t.standard + r * width + c) = (AT(row + c) - mean) * stretch;
    }
}

// d_x += the gradient through `standardise`.
AVX512 static void standardise_back(const Model *m, const float *d_standard, Tape t, float *d_x) {
    long width = m->width;
    EACH(r, m->length) {
        const float *g = d_standard + r * width, *row = t.standard + r * width;
        __m512 sum = {0}, along = {0};
        BY_LANES(c, width) sum += AT(g + c), along += AT(g + c) * AT(row + c);
        float mean = _mm512_reduce_add_ps(sum) / width, share = _mm512_reduce_add_ps(along) / width;
        BY_LANES(c, width)
            AT(d_x + r * width + c) += (AT(g + c) - mean - AT(row + c) * share) * t.stretch[r];
    }
}

// y = x weight + bias, by columns. Without `bias` it is its own gradient.
AVX512 static void scale(const Model *m, const float *x, float *weight, float *bias, float *y) {
    EACH(r, m->length) BY_LANES(c, m->width) {
        __m512 scaled = AT(x + r * m->width + c) * AT(weight + c);
        if (bias) scaled += AT(bias + c);
        AT(y + r * m->width + c) = scaled;
    }
}

// GELU in place, and its slope. The normal tail is Abramowitz and Stegun's 26.2.17, to 8e-8.
AVX512 static void activate(float *x, float *slope, long count) {
    BY_LANES(i, count) {
        __m512 v = AT(x + i), t = 1 / (1 + 0.2316419f * _mm512_abs_ps(v));
        __m512 density = 0.39894228f * exponential(-0.5f * v * v);
        __m512 high = (1.330274429f * t - 1.821255978f) * t + 1.781477937f;
        __m512 tail = density * ((high * t - 0.356563782f) * t + 0.319381530f) * t;
        __mmask16 negative = _mm512_cmp_ps_mask(v, _mm512_setzero_ps(), _CMP_LT_OQ);
        __m512 below = _mm512_mask_mov_ps(1 - tail, negative, tail);
        AT(x + i) = v * below;
        if (slope) AT(slope + i) = below + v * density;
    }
}

// Turns each head's q and k by their position, or back with a `direction` of -1.
AVX512 static void rotate(const Model *m, float *qkv, float direction) {
    long half = m->rotated / 2, size = m->width / m->heads;
    EACH(r, m->length) BY_LANES(i, half) {
        __mmask16 used = visible(half - 1, i);
        __m512 cos = _mm512_maskz_loadu_ps(used, m->cos + r * m->rotated + i);
        __m512 sin = _mm512_maskz_loadu_ps(used, m->sin + r * m->rotated + i) * direction;
        EACH(h, m->heads) EACH(part, 2) {
            float *at = qkv + ((r * m->heads + h) * 3 + part) * size + i;
            __m512 a = _mm512_maskz_loadu_ps(used, at), b = _mm512_maskz_loadu_ps(used, at + half);
            _mm512_mask_storeu_ps(at, used, a * cos - b * sin);
            _mm512_mask_storeu_ps(at + half, used, b * cos + a * sin);
        }
    }
}

// q, k, v and their steps, as `attend` takes them: each position holds them head by head.
#define HEADS(qkv, size, width) \
    qkv, qkv + size, qkv + 2 * size, \
    (long[]){0, 3 * size, 3 * width, 0, 3 * size, 3 * width, 0, 3 * size, 3 * width}

AVX512 static void apply(const Model *m, const Layer *layer, int which, float *weights, Tape t,
                         float *x, float *y) {
    Projection p = layer->projections[which];
    project(x, p.transposed, p.bias, weights + p.down, weights + p.up, t.low[which], y, m->length,
            p.in, p.out, m->rank);
}

AVX512 static void apply_back(const Model *m, const Layer *layer, int which, float *weights, Tape t,
                              Scratch s, float *x, float *d_y, float *d_x, float *d_weights) {
    Projection p = layer->projections[which];
    float *d_down = s.d_pair, *d_up = s.d_pair + p.in * m->rank;
    project_back(d_y, x, t.low[which], p.weight, weights + p.down, weights + p.up, s.d_low, d_x,
                 d_down, d_up, m->length, p.in, p.out, m->rank);
    add(d_weights + p.down, d_down, p.in * m->rank);
    add(d_weights + p.up, d_up, p.out * m->rank);
}

// x += attention(norm(x)) + mlp(norm(x))
AVX512 static void layer_forward(const Model *m, const Layer *layer, float *weights, Tape t,
                                 Scratch s, float *x) {
    long plane = m->length * m->width, size = m->width / m->heads;
    standardise(m, x, t);
    scale(m, t.standard, layer->for_attention.weight, layer->for_attention.bias, s.first);
    apply(m, layer, QKV, weights, t, s.first, t.qkv);
    rotate(m, t.qkv, 1);
    attend(HEADS(t.qkv, size, m->width), t.odds, t.attended, 1, m->heads, m->length, size,
           1 / sqrtf(size));
    apply(m, layer, MIX, weights, t, t.attended, s.second);
    scale(m, t.standard, layer->for_mlp.weight, layer->for_mlp.bias, s.first);
    apply(m, layer, UP, weights, t, s.first, t.active);
    activate(t.active, t.slope, m->length * m->inner);
    apply(m, layer, DOWN, weights, t, t.active, s.first);
    add(s.first, s.second, plane);
    add(x, s.first, plane);
}

// `g` is the gradient of the layer's output. If `further`, it becomes that of its input.
AVX512 static void layer_backward(const Model *m, const Layer *layer, float *weights, Tape t,
                                  Scratch s, float *g, float *d_weights, int further) {
    long width = m->width, plane = m->length * width, size = width / m->heads;

    apply_back(m, layer, DOWN, weights, t, s, t.active, g, s.wide, d_weights);
    BY_LANES(i, m->length * m->inner) AT(s.wide + i) *= AT(t.slope + i);
    scale(m, t.standard, layer->for_mlp.weight, layer->for_mlp.bias, s.first);
    apply_back(m, layer, UP, weights, t, s, s.first, s.wide, further ? s.d_mlp : NULL, d_weights);

    apply_back(m, layer, MIX, weights, t, s, t.attended, g, s.wide, d_weights);
    float *d_parts[] = {s.first, s.second, s.third};
    attend_back(HEADS(t.qkv, size, width), t.odds, s.wide, s.d_odds, s.first, s.second, s.third, 1,
                m->heads, m->length, size, 1 / sqrtf(size));
    EACH(head, m->length * m->heads) EACH(part, 3) BY_LANES(c, size)
        AT(s.wide + (3 * head + part) * size + c) = AT(d_parts[part] + head * size + c);
    rotate(m, s.wide, -1);
    scale(m, t.standard, layer->for_attention.weight, layer->for_attention.bias, s.first);
    apply_back(m, layer, QKV, weights, t, s, s.first, s.wide, further ? s.second : NULL, d_weights);

    if (!further) return;
    scale(m, s.second, layer->for_attention.weight, NULL, s.second);
    scale(m, s.d_mlp, layer->for_mlp.weight, NULL, s.d_mlp);
    add(s.second, s.d_mlp, plane);
    standardise_back(m, s.second, t, g);
}

// x and y are [sequences, length, width], and each sequence has its own tape. Without `keeps`,
// all use the first.
AVX512 void forward(const Model *m, float *weights, const float *x, float *y, float *scratch,
                    float **tapes, long sequences, long keeps) {
    long plane = m->length * m->width;
    Scratch s = scratch_at(m, scratch);
    EACH(n, sequences) {
        float *hidden = memcpy(y + n * plane, x + n * plane, plane * sizeof(float));
        Tape t = tape_at(m, tapes[keeps ? n : 0]);
        EACH(l, m->depth) {
            if (!keeps) t.slope = NULL;
            layer_forward(m, m->layers + l, weights, t, s, hidden);
            if (keeps) t = tape_at(m, t.end);
        }
        if (!m->last.weight) continue;
        standardise(m, hidden, t);
        scale(m, t.standard, m->last.weight, m->last.bias, hidden);
    }
}

// Adds to d_weights. d_x is the inputs' gradient if `to_inputs`, and else only scratch.
AVX512 void backward(const Model *m, float *weights, const float *d_y, float *d_x, float *scratch,
                     float *d_weights, float **tapes, long sequences, long to_inputs) {
    long plane = m->length * m->width;
    Scratch s = scratch_at(m, scratch);
    for (long n = sequences; n--;) {  // the last tape is the likeliest to be in the cache
        float *g = d_x + n * plane, *tape = tapes[n];
        if (m->last.weight) {
            scale(m, d_y + n * plane, m->last.weight, NULL, s.first);
            memset(g, 0, plane * sizeof(float));
            standardise_back(m, s.first, tape_at(m, tape + m->depth * layer_floats(m)), g);
        } else {
            memcpy(g, d_y + n * plane, plane * sizeof(float));
        }
        for (long l = m->depth; l--;) {
            Tape t = tape_at(m, tape + l * layer_floats(m));
            layer_backward(m, m->layers + l, weights, t, s, g, d_weights, l || to_inputs);
        }
    }
}
