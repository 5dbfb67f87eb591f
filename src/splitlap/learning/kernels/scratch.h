// A kernel's scratch memory, which is freed when its thread ends.

#include <pthread.h>
#include <stdlib.h>

static pthread_key_t scratch_key;
__attribute__((constructor)) static void make_key(void) { pthread_key_create(&scratch_key, free); }

// Each thread keeps its own, which then stays in its cache.
static float *own_scratch(long floats) {
    static _Thread_local long size;
    float *scratch = pthread_getspecific(scratch_key);
    if (scratch && size >= floats) return scratch;
    free(scratch);
    pthread_setspecific(scratch_key, scratch = aligned_alloc(64, (size = floats) * sizeof(float)));
    return scratch;
}
