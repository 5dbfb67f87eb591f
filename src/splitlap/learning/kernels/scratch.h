// A kernel's scratch memory, which is freed when its thread ends.

#include <pthread.h>
#include <stdlib.h>

#ifdef _WIN32
#define aligned_alloc(alignment, size) _aligned_malloc(size, alignment)
#define aligned_free _aligned_free
#else
#define aligned_free free
#endif

static pthread_key_t scratch_key;
__attribute__((constructor)) static void make_key(void) { pthread_key_create(&scratch_key, aligned_free); }

// Each thread keeps its own, which then stays in its cache.
static float *own_scratch(long floats) {
    static _Thread_local long size;
    float *scratch = pthread_getspecific(scratch_key);
    if (scratch && size >= floats) return scratch;
    aligned_free(scratch);
    pthread_setspecific(scratch_key, scratch = aligned_alloc(64, (size = floats) * sizeof(float)));
    return scratch;
}
