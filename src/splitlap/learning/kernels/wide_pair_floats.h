// The part of wide.c that multiplies the LoRA pair in fp32.

// Adds one chunk of a band's x, times `first`, to its `low`.
INLINE void lower_chunk(const Product *p, long band, long from, long size, const float *x[BAND]) {
    for (long j = 0; j < p->room; j += LANES) {
        floats sums[BAND] = {0};
        for (long k = 0; k < size; k++) UNROLLED(r, BAND)
            sums[r] += x[r][k] * *(floats *)(p->first + (from + k) * p->room + j);
        UNROLLED(r, BAND) {
            floats *low = (floats *)(p->low + (band * BAND + r) * p->room + j);
            *low = from ? *low + sums[r] : sums[r];
        }
    }
}

// sums = thin' x, for thin [bands * BAND, room] and strip number k of x as it was counted.
static void correlate(const Product *p, const Strip *strips, const Scale *scales, const float *thin,
                      long width, long k, floats (*sums)[DEEP / LANES]) {
    long depth = width / DEEP, chunks = parts(width, CHUNK), bands = parts(p->tokens, BAND);
    for (long j = 0, room = p->room; j < p->rank; j += ROWS)
        for (int vector = 0; vector < DEEP / LANES; vector += 2) {
            floats sum[ROWS][2] = {0}, x[2];
            for (long band = 0; band < bands; band++)
                for (int token = 0; token < BAND; token++) {
                    const Strip *strip = strips + band * depth + k;
                    __builtin_prefetch(strip[1].at[token], 0, 2);
                    __builtin_prefetch(strip[4 * depth].at[token]);
                    float unit = scales[band * chunks + k / DEEPEST].unit[token];
                    UNROLLED(v, 2) x[v] = counts_of(strip->at[token], vector + v) * unit;
                    EACH sum[r][v] += thin[(band * BAND + token) * room + j + r] * x[v];
                }
            EACH sums[j + r][vector + v] = sum[r][v];
        }
}

// DEEP columns of d_down, or rows of d_up.
static void learn(const Product *p, int is_up, long k) {
    floats sums[p->room][DEEP / LANES];
    if (is_up) correlate(p, p->strips, p->scales, p->kept_low, p->inputs, k, sums);
    else correlate(p, p->kept_strips, p->kept_scales, p->low, p->outputs, k, sums);
    for (long j = 0; j < p->rank; j++) {
#ifdef BYTES
        if (is_up) UNROLLED(v, MIXED) sums[j][v] /= ((floats *)p->units)[MIXED * k + v];
        mix(sums[j]);
        UNROLLED(v, MIXED) sums[j][v] *= 1.0f / DEEP;
        if (is_up) UNROLLED(v, MIXED) sums[j][v] /= ((floats *)p->lengths)[MIXED * k + v];
#endif
        float *to = is_up ? p->d_up + k * DEEP * p->rank + j : p->d_down + j * p->outputs + k * DEEP;
        for (long i = 0; i < DEEP; i++) to[is_up ? i * p->rank : i] = ((float *)sums[j])[i];
    }
}

// Copies the LoRA pair to `first` and `second`, DEEP inputs or outputs at a time.
static void arrange_pair(const void *problem, long from, long to) {
    const Product own = *(Product *)problem, *p = &own;
    long inputs = p->inputs, outputs = p->outputs, rank = p->rank, room = p->room;
    for (long k = from * DEEP; k < least(to * DEEP, inputs); k++)
        for (long j = 0; j < room; j++)
            p->first[k * room + j] =
                j >= rank ? 0 : p->backward ? p->up[k * rank + j] : p->down[j * inputs + k];
    for (long n = from * DEEP - inputs; n < to * DEEP - inputs; n += SIDE)
        for (long j = 0; j < rank && n >= 0; j++)
            for (long i = 0; i < SIDE; i++)
                p->second[n * rank + j * SIDE + i] =
                    p->backward ? p->down[j * outputs + n + i] : p->up[(n + i) * rank + j];
}

// Shares out the pair's scratch from `at` on, and returns its end.
static char *place_pair(Product *p, char *at) {
    p->first = (float *)at, p->second = p->first + p->inputs * p->room;
    return (char *)(p->second + p->outputs * p->rank);
}
