// The part of wide.c that multiplies the LoRA pair in bytes too, where the processor has VNNI.
//
// All six products are of unsigned cells and `Slab`s. The pair is rounded anew for each call, and
// mixed as the weight is. So it meets the tokens' counts, and joins the weight's sums.
// See journal/pair-in-bytes.md.

// DEEP rows of LANES values, with a unit for each lane. `start` cancels the other side's ZERO.
struct Slab { words at[CELLS], start; floats unit; };

static long rank_vectors(const Product *p) { return p->room / LANES; }
static long rank_strips(const Product *p) { return parts(p->room, DEEP); }
static long token_blocks(const Product *p) { return parts(p->tokens, DEEP); }

// Its unit is NaN in a lane where any value is not finite.
static void round_slab(Slab *slab, const floats *rows, long cells) {
    floats top = {0};
    for (long i = 0; i < 4 * cells; i++) top = larger(top, rows[i]);
    floats gain = (float)LARGEST / (top + 1e-30f) + 0 * top;
    words excess = {0}, zeros = (words){0} + ZERO * 0x01010101u;
    for (long i = 0; i < cells; i++) {
        words cell = {0};
        UNROLLED(b, 4) cell |= ((words)_mm512_cvtps_epi32(rows[4 * i + b] * gain) & 0xFF) << 8 * b;
        excess = multiply_add(excess, zeros, slab->at[i] = cell);
    }
    slab->start = -excess, slab->unit = 1 / gain;
}

// BAND rows of unsigned cells. If there are `units`, each row has one.
typedef struct { const uint32_t *at; long row_step, cell_step, cells; const float *units; } Rows;

// Memory that is needed soon, of which `step` bytes are fetched with each cell. A burst of fetches
// would stall the core.
typedef struct { const char *at; long step; } Soon;

// to[r * step + v] += row r times slab v, for `n` slabs. With `soon`, it fetches later slabs too.
INLINE void add_slabs(floats *to, long step, Rows a, const Slab *slabs, int n, Soon *soon) {
    words sums[BAND][2];
    UNROLLED(r, BAND) UNROLLED(v, n) sums[r][v] = slabs[v].start;
    ROLLED for (long i = 0; i < a.cells; i++) {
        words b[2];
        UNROLLED(v, n) b[v] = LOAD(slabs[v].at[i]);
        if (soon) {
            __builtin_prefetch(soon->at += soon->step, 0, 2);
            UNROLLED(v, n) __builtin_prefetch(slabs[v + 4].at + i);
        }
        UNROLLED(r, BAND) {
            words cell = SPREAD(a.at[r * a.row_step + i * a.cell_step]);
            UNROLLED(v, n) sums[r][v] = multiply_add(sums[r][v], cell, b[v]);
        }
    }
    UNROLLED(r, BAND) UNROLLED(v, n) {
        floats sum = __builtin_convertvector((ints)sums[r][v], floats);
        if (a.units) to[r * step + v] += sum * slabs[v].unit * a.units[r];
        else to[r * step + v] += sum * slabs[v].unit;
    }
}

INLINE void add_all_slabs(floats *to, long step, Rows a, const Slab *slabs, long count, Soon *soon) {
    for (long v = 0; v + 1 < count; v += 2) add_slabs(to + v, step, a, slabs + v, 2, soon);
    if (count % 2) add_slabs(to + count - 1, step, a, slabs + count - 1, 1, soon);
}

// `mix` in each lane, down the rows, which are first multiplied by `before` and then by `after`.
static void mix_rows(floats rows[DEEP], const float *before, const float *after) {
    UNROLLED(half, 2) for (long group = 0, gap = half ? 8 : 1; group < 8; group++) {
        long first = half ? group : 8 * group;
        floats x[8];
        UNROLLED(i, 8) x[i] = half ? rows[first + i * gap] : rows[first + i] * before[first + i];
        UNROLLED(round, 3) UNROLLED(i, 8) if (i >> round & 1) {
            floats a = x[i ^ 1 << round], b = x[i];
            x[i ^ 1 << round] = a + b, x[i] = a - b;
        }
        UNROLLED(i, 8) rows[first + i * gap] = half ? x[i] * after[first + i * gap] : x[i];
    }
}

// The factors on either side of `mix_rows` for block k of the weight's outputs, or of its inputs.
typedef struct { float plain[DEEP], counted[DEEP]; } Factors;

static Factors factors_of(const Product *p, int is_up, long k) {
    floats plain[MIXED], counted[MIXED];
    UNROLLED(v, MIXED) {
        plain[v] = is_up ? 1 / ((floats *)p->lengths)[MIXED * k + v] : all(1);
        counted[v] = (is_up ? 1 / ((floats *)p->units)[MIXED * k + v] : all(1)) * (1.0f / DEEP);
    }
    flip_all(plain), flip_all(counted);
    Factors factors;
    memcpy(factors.plain, plain, sizeof(plain)), memcpy(factors.counted, counted, sizeof(counted));
    return factors;
}

static long down_width(const Product *p) { return p->backward ? p->outputs : p->inputs; }
static __mmask16 ranks_from(const Product *p, long j) { return (1 << least(LANES, p->rank - j)) - 1; }

// Fetches `count` ranks' worth of block k of `up` or `down`, or of its gradient, from the `first` on.
INLINE void fetch_ranks(const Product *p, int is_up, const float *matrix, long k, long first, long count) {
    const float *block = matrix + k * DEEP * (is_up ? p->rank : 1);
    for (long j = first; j < least(first + count, p->rank); j++) UNROLLED(v, MIXED)
        __builtin_prefetch(block + j * (is_up ? DEEP : down_width(p)) + v * LANES, 0, 2);
}

// Block k of `up` or `down`, with LANES of its ranks from j on along the lanes.
static void load_rows(const Product *p, int is_up, long k, long j, floats rows[DEEP]) {
    if (is_up) {
        for (long i = 0; i < DEEP; i++)
            rows[i] = _mm512_maskz_loadu_ps(ranks_from(p, j), p->up + (k * DEEP + i) * p->rank + j);
        return;
    }
    for (long i = 0; i < LANES; i++) UNROLLED(v, MIXED) {
        const floats *from = (floats *)(p->down + (j + i) * down_width(p) + k * DEEP) + v;
        rows[v * LANES + i] = j + i < p->rank ? *from : all(0);
    }
    UNROLLED(v, MIXED) transpose_square(rows + v * LANES, 1, rows + v * LANES, 1);
}

static void store_rows(const Product *p, int is_up, long k, long j, floats rows[DEEP]) {
    if (is_up) {
        for (long i = 0; i < DEEP; i++)
            _mm512_mask_storeu_ps(p->d_up + (k * DEEP + i) * p->rank + j, ranks_from(p, j), rows[i]);
        return;
    }
    UNROLLED(v, MIXED) transpose_square(rows + v * LANES, 1, rows + v * LANES, 1);
    for (long i = 0; i < least(LANES, p->rank - j); i++) UNROLLED(v, MIXED)
        ((floats *)(p->d_down + (j + i) * down_width(p) + k * DEEP))[v] = rows[v * LANES + i];
}

// Rounds the pair, DEEP inputs and then DEEP outputs at a time. `first` is [inputs / DEEP,
// rank_vectors], and `second` is [outputs / DEEP, rank_strips, MIXED].
static void arrange_pair(const void *problem, long from, long to) {
    const Product *p = problem;
    for (long n = from, depth = p->inputs / DEEP; n < to; n++) {
        long is_first = n < depth, k = is_first ? n : n - depth, is_up = is_first == p->backward;
        Factors factors = factors_of(p, is_up, k);
        const float *matrix = is_up ? p->up : p->down;
        floats rows[DEEP], turned[MIXED][DEEP];
        for (long j = 0; j < p->room; j += LANES) {
            load_rows(p, is_up, k, j, rows);
            fetch_ranks(p, is_up, matrix, k + 1, j, LANES / 2);
            mix_rows(rows, factors.plain, factors.counted);
            fetch_ranks(p, is_up, matrix, k + 1, j + LANES / 2, LANES / 2);
            if (is_first) {
                round_slab(p->first + k * rank_vectors(p) + j / LANES, rows, CELLS);
                continue;
            }
            UNROLLED(v, MIXED) transpose_square(turned[v] + j % DEEP, 1, rows + v * LANES, 1);
            if ((j + LANES) % DEEP && j + LANES < p->room) continue;
            Slab *slabs = p->second + (k * rank_strips(p) + j / DEEP) * MIXED;
            UNROLLED(v, MIXED) round_slab(slabs + v, turned[v], (j % DEEP + LANES) / 4);
        }
    }
}

// Works out a band's `low` from its counts, and rounds that too. It fetches the next band's x.
static void lower_band(const Product *p, long band) {
    long depth = p->inputs / DEEP, vectors = rank_vectors(p);
    floats *low = memset(p->low + band * BAND * p->room, 0, BAND * p->room * sizeof(float));
    long step = least(LINE, BAND * DEEP * sizeof(float) / (CELLS * parts(vectors, 2)));
    Soon soon = {(char *)(p->x + (band + 1) * BAND * p->inputs), p->is_counted ? 0 : step};
    for (long k = 0; k < depth; k++) {
        const Scale *scale = p->scales + band * parts(p->inputs, CHUNK) + k / DEEPEST;
        Rows a = {p->strips[band * depth + k].at[0], CELLS, 1, CELLS, scale->unit};
        add_all_slabs(low, vectors, a, p->first + k * vectors, vectors, &soon);
    }
    for (long s = 0; s < rank_strips(p); s++)
        for (long r = 0, at = band * rank_strips(p) + s; r < BAND; r++) {
            const floats *own = low + r * vectors + s * MIXED;
            long count = least(MIXED, vectors - s * MIXED);
            floats top = {0};
            for (long v = 0; v < count; v++) top = larger(top, own[v]);
            float peak = peak_of(top), gain = LARGEST / (peak + 1e-30f) + 0 * peak;
            for (long v = 0; v < count; v++)
                ((bytes *)p->low_strips[at].at[r])[v] = to_bytes(own[v] * gain) ^ (int8_t)ZERO;
            p->low_scales[at].unit[r] = 1 / gain;
        }
}

// Adds `low` times `second` to a band's sums for SIDE outputs.
INLINE void add_pair(const Product *p, floats sums[BAND][VECTORS], long panel, long band) {
    for (long s = 0, strips = rank_strips(p); s < strips; s++) {
        long at = band * strips + s, cells = least(DEEP, p->room - s * DEEP) / 4;
        Rows a = {p->low_strips[at].at[0], CELLS, 1, cells, p->low_scales[at].unit};
        const Slab *slabs = p->second + (panel / PANELS * strips + s) * MIXED;
        add_slabs(sums[0], VECTORS, a, slabs + panel % PANELS * VECTORS, VECTORS, NULL);
    }
}

// Going backward. `thin` is [the inputs' chunks and then the outputs', token_blocks, rank_vectors]:
// a `low` times the units of the counts that it will meet.
static long thin_blocks(const Product *p) {
    long chunks = parts(p->inputs, CHUNK) + (p->d_down ? parts(p->outputs, CHUNK) : 0);
    return p->d_up ? chunks * token_blocks(p) : 0;
}

static void round_thin(const void *problem, long from, long to) {
    const Product *p = problem;
    for (long n = from, ups = parts(p->inputs, CHUNK); n < to; n++) {
        long chunk = n / token_blocks(p), first = n % token_blocks(p) * DEEP, is_up = chunk < ups;
        long chunks = is_up ? ups : parts(p->outputs, CHUNK);
        const Scale *scales = is_up ? p->scales + chunk : p->kept_scales + chunk - ups;
        const floats *low = (floats *)(is_up ? p->kept_low : p->low);
        for (long v = 0; v < rank_vectors(p); v++) {
            floats rows[DEEP] = {0};
            for (long t = first; t < least(first + DEEP, p->tokens); t++)
                rows[t - first] = low[t * rank_vectors(p) + v] * scales[t / BAND * chunks].unit[t % BAND];
            round_slab(p->thin + n * rank_vectors(p) + v, rows, CELLS);
        }
    }
}

// Makes cells of four tokens, for each of their DEEP values.
INLINE void cells_across(uint32_t to[DEEP], const uint32_t (*tokens)[CELLS]) {
    bits x[4], order = (bits)(lane_numbers() % 4 * 4 + lane_numbers() / 4);
    UNROLLED(t, 4) x[t] = _mm512_permutexvar_epi32(order, _mm512_loadu_si512(tokens[t]));
    bits low[] = {_mm512_unpacklo_epi8(x[0], x[1]), _mm512_unpacklo_epi8(x[2], x[3])};
    bits high[] = {_mm512_unpackhi_epi8(x[0], x[1]), _mm512_unpackhi_epi8(x[2], x[3])};
    ((bits *)to)[0] = _mm512_unpacklo_epi16(low[0], low[1]);
    ((bits *)to)[1] = _mm512_unpackhi_epi16(low[0], low[1]);
    ((bits *)to)[2] = _mm512_unpacklo_epi16(high[0], high[1]);
    ((bits *)to)[3] = _mm512_unpackhi_epi16(high[0], high[1]);
}

// DEEP columns of d_down, or rows of d_up.
static void learn(const Product *p, int is_up, long k) {
    long depth = (is_up ? p->inputs : p->outputs) / DEEP, vectors = rank_vectors(p);
    long chunk = k / DEEPEST + (is_up ? 0 : parts(p->inputs, CHUNK)), bands = parts(p->tokens, BAND);
    const Strip *strips = (is_up ? p->strips : p->kept_strips) + k;
    floats sums[DEEP][vectors], rows[DEEP];
    long share = parts(p->rank, token_blocks(p) * DEEP / BAND);
    memset(sums, 0, sizeof(sums));
    for (long block = 0; block < token_blocks(p); block++) {
        _Alignas(LINE) uint32_t cells[CELLS][DEEP];
        for (long i = 0; i < CELLS; i++) {  // `thin` is 0 past the last token, so any band will do
            const Strip *strip = strips + least(bands - 1, (block * DEEP + 4 * i) / BAND) * depth;
            UNROLLED(t, 4) __builtin_prefetch(strip[DEEP / BAND * depth].at[4 * i % BAND + t], 0, 2);
            cells_across(cells[i], strip->at + 4 * i % BAND);
        }
        const Slab *slabs = p->thin + (chunk * token_blocks(p) + block) * vectors;
        for (long d = 0; d < DEEP; d += BAND) {
            fetch_ranks(p, is_up, is_up ? p->d_up : p->d_down, k, (block * DEEP + d) / BAND * share, share);
            Rows a = {cells[0] + d, 1, DEEP, CELLS};
            add_all_slabs(sums[d], vectors, a, slabs, vectors, NULL);
        }
    }
    Factors factors = factors_of(p, is_up, k);
    for (long v = 0; v < vectors; v++) {
        for (long i = 0; i < DEEP; i++) rows[i] = sums[i][v];
        mix_rows(rows, factors.counted, factors.plain);
        store_rows(p, is_up, k, v * LANES, rows);
    }
}

// Shares out the pair's scratch from `at` on, and returns its end.
static char *place_pair(Product *p, char *at) {
    long lows = parts(p->tokens, BAND) * rank_strips(p);
    p->first = (Slab *)at;
    p->second = p->first + p->inputs / DEEP * rank_vectors(p);
    p->thin = p->second + p->outputs / DEEP * rank_strips(p) * MIXED;
    p->low_strips = (Strip *)(p->thin + thin_blocks(p) * rank_vectors(p));
    p->low_scales = (Scale *)(p->low_strips + lows);
    return (char *)(p->low_scales + lows);
}
