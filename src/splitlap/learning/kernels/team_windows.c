// team.c's `each` for an office on Windows, where torch's threads are those of Intel's OpenMP.
//
// gcc would bring a second set of threads, which would spin beside them. So this makes the call
// that Intel's own compiler makes for a parallel region.

#include "loop.h"

typedef void Region(int *global_thread, int *bound_thread, Loop *loop);
typedef void Fork(const void *source, int arguments, Region *region, ...);

void *GetModuleHandleA(const char *name), *GetProcAddress(void *module, const char *name);

static void take_ranges(int *global_thread, int *bound_thread, Loop *loop) {
    while (advance(loop, loop->count)) continue;
}

void each(Work *work, const void *problem, long count) {
    static const struct { int flags[4]; const char *place; } source = {{0, 2}, ";;;0;0;;"};
    void *openmp = GetModuleHandleA("libiomp5md.dll");
    int (*threads)(void) = GetProcAddress(openmp, "omp_get_max_threads");
    Fork *fork = GetProcAddress(openmp, "__kmpc_fork_call");
    Loop loop = {.work = work, problem, count, threads()};
    fork(&source, 1, take_ranges, &loop);
}
