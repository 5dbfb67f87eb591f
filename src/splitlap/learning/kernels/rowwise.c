// Rotary positions and RMS norms, forward and backward, each in one sweep through memory.
// torch takes from five to nine.

// x is [sequences, heads, length, width] with the given steps, and y lies by position. Of each
// head's first `turned` values, number i turns with number i + turned / 2.
void rotate(const float *x, const float *cosines, const float *sines, float *y, long sequences,
            long heads, long length, long width, long sequence_step, long head_step,
            long position_step, long turned, long backward, long threads) {
    long half = turned / 2, swap = backward ? half : 0;
    float sign = backward ? -1 : 1;
#pragma omp parallel for num_threads(threads)
    for (long n = 0; n < sequences * length; n++) {
        const float *cos = cosines + n % length * turned, *sin = sines + n % length * turned;
        const float *from = x + n / length * sequence_step + n % length * position_step;
        for (long head = 0; head < heads; head++, from += head_step) {
            float *to = y + (n * heads + head) * width;
#pragma omp simd simdlen(8)
            for (long i = 0; i < half; i++) {
                float a = from[i], b = from[half + i];
                to[i] = a * cos[i] - sign * b * sin[swap + i];
                to[half + i] = b * cos[half + i] + sign * a * sin[half - swap + i];
            }
#pragma omp simd simdlen(8)
            for (long i = turned; i < width; i++) to[i] = from[i];
        }
    }
}

// y = gain x / rms(x). With d_y, it is instead the gradient of x.
void normalise(const float *x, const float *gain, const float *d_y, float *y, long rows, long width,
               long threads, float epsilon) {
#pragma omp parallel for num_threads(threads)
    for (long at = 0; at < rows * width; at += width) {
        float squares = 0, along = 0;
#pragma omp simd reduction(+ : squares)
        for (long i = 0; i < width; i++) squares += x[at + i] * x[at + i];
        float scale = 1 / __builtin_sqrtf(squares / width + epsilon);
        if (!d_y) {
            for (long i = 0; i < width; i++) y[at + i] = x[at + i] * scale * gain[i];
            continue;
        }
#pragma omp simd reduction(+ : along)
        for (long i = 0; i < width; i++) along += x[at + i] * gain[i] * d_y[at + i];
        along *= scale * scale / width;
        for (long i = 0; i < width; i++)
            y[at + i] = (gain[i] * d_y[at + i] - along * x[at + i]) * scale;
    }
}
