// A loop whose ranges several threads take, until none is left.

#include <stdatomic.h>

#include "team.h"

typedef struct {
    _Alignas(64) atomic_int is_taken, is_open;
    atomic_int guests;  // threads that may be inside it, plus SLEEPS if its pass waits for them
    _Alignas(64) atomic_long next;
    Work *work;
    const void *problem;
    long count, threads;
} Loop;

// Does one range, if any is left. Ranges shrink by halves, so that the threads end together.
static int advance(Loop *loop, long most) {
    for (long at = loop->next; at < loop->count;) {
        long share = (loop->count - at) / (2 * loop->threads - 1);
        long size = 1L << (63 - __builtin_clzl((share < most ? share : most) | 1));
        if (atomic_compare_exchange_weak(&loop->next, &at, at + size)) {
            loop->work(loop->problem, at, at + size);
            return 1;
        }
    }
    return 0;
}
