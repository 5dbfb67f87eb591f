// Shares a kernel's loop among OpenMP's threads, or among a server's crew.
//
// A crew has a helper for each core on which no pass runs. A helper works on the loop of any pass,
// and so does a pass that waits for the end of its own. So while one pass is in a serial part, or
// one thread has lost its core to another program, no other core waits for it.
//
// Between two kernels a pass makes many short calls to torch, and each lets go of the GIL. Two that
// did so together would put each other to sleep at every call. So they take turns, and one that
// waits for its turn helps with the others' loops. See journal/idle-cores.md.

#include <immintrin.h>
#include <limits.h>
#include <linux/futex.h>
#include <omp.h>
#include <sched.h>
#include <stdatomic.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "loop.h"

enum { MOST_PASSES = 64, PAUSES = 32, SLEEPS = 1 << 30 };
#define SPIN_SECONDS 3e-4  // before a thread sleeps. It yields its core meanwhile
#define TURN_SECONDS 1e-3  // at most. A pass that takes longer is in a long call, without the GIL

typedef struct {
    Loop loops[MOST_PASSES];  // one for each pass under way
    atomic_int passes, most_passes, opened, sleepers;
    int cores;
    _Alignas(64) _Atomic double turn;  // when a pass last went back to Python, or 0 if it has left
} Crew;

static _Thread_local Crew *crew;
static _Thread_local Loop *own;
static _Thread_local double own_turn;

static void sleep_while(atomic_int *word, int value) {
    syscall(SYS_futex, word, FUTEX_WAIT_PRIVATE, value, NULL);
}
static void wake(atomic_int *word) { syscall(SYS_futex, word, FUTEX_WAKE_PRIVATE, INT_MAX); }

static int spins(double since) {
    for (int i = 0; i < PAUSES; i++) _mm_pause();
    sched_yield();
    return omp_get_wtime() - since < SPIN_SECONDS;
}

// Does a range of any pass's loop, and at most that `part` of it. It looks at `home` first.
static int assist(Crew *c, int home, int part) {
    for (int i = 0, count = c->most_passes; i < count; i++) {
        Loop *loop = c->loops + (home + i) % count;
        if (!loop->is_open) continue;
        loop->guests++;
        int has_worked = loop->is_open && advance(loop, loop->count / part);
        if (--loop->guests == SLEEPS) wake(&loop->guests);
        if (has_worked) return 1;
    }
    return 0;
}

static void await_guests(void) {
    double since = omp_get_wtime();
    while (own->guests)
        if (assist(crew, own - crew->loops, 32)) since = omp_get_wtime();
        else if (!spins(since)) {  // a guest has lost its core, and can have this one
            for (int seen = own->guests += SLEEPS; seen != SLEEPS; seen = own->guests)
                sleep_while(&own->guests, seen);
            own->guests -= SLEEPS;
        }
}

void each(Work *work, const void *problem, long count) {
    if (!own) {
        Loop loop = {.work = work, problem, count, omp_get_max_threads()};
#pragma omp parallel
        while (advance(&loop, count)) continue;
        return;
    }
    own->work = work, own->problem = problem, own->count = count, own->next = 0;
    own->threads = (crew->cores - 1) / crew->passes + 1;
    own->is_open = 1, crew->opened++;
    if (crew->sleepers) wake(&crew->opened);
    while (advance(own, count)) continue;
    own->is_open = 0;
    await_guests();
}

static void end_turn(void) {
    double own_or_none = own_turn;
    atomic_compare_exchange_strong(&crew->turn, &own_or_none, 0);
}

static void await_turn(void) {
    for (;;) {
        double other = crew->turn, now = omp_get_wtime();
        if (now - other >= TURN_SECONDS) {
            if (atomic_compare_exchange_strong(&crew->turn, &other, own_turn = now)) return;
        } else if (!assist(crew, own ? own - crew->loops : 0, 32)) spins(now);
    }
}

// For a thread that has joined a crew.
int between_turns(int kernel(void *), void *problem) {
    end_turn();
    int result = kernel(problem);
    await_turn();
    return result;
}

Crew *new_crew(int cores) {
    Crew *c = aligned_alloc(_Alignof(Crew), sizeof(Crew));
    *c = (Crew){.cores = cores};
    return c;
}

// Never returns. Helpers are numbered from 0, and the last give their cores to passes.
void help(Crew *c, int number) {
    for (double since = 0;;) {
        int passes = c->passes, opened = c->opened;
        if (number + passes >= c->cores) sleep_while(&c->passes, passes);
        else if (assist(c, number, 1)) since = omp_get_wtime();
        else if (!spins(since)) c->sleepers++, sleep_while(&c->opened, opened), c->sleepers--;
    }
}

// Until `leave`, this thread's loops go to the crew, unless that has MOST_PASSES already.
void join(Crew *c) {
    crew = c, c->passes++;
    for (int i = 0; i < MOST_PASSES && !own; i++)
        if (!atomic_exchange(&c->loops[i].is_taken, 1)) {
            own = c->loops + i;
            int most = c->most_passes;
            while (most <= i && !atomic_compare_exchange_weak(&c->most_passes, &most, i + 1)) continue;
        }
}

void leave(void) {
    if (own) own->is_taken = 0;
    end_turn();
    own = NULL, crew->passes--;
    wake(&crew->passes);
}
