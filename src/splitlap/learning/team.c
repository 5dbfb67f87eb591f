// Lends OpenMP's threads, which torch already has, to whole tasks. A second pool of threads would
// compete with these while they spin between torch's parallel regions.

#include <omp.h>

void run_tasks(void (*task)(long), long count, long threads) {
#pragma omp parallel num_threads(threads)
    {
        omp_set_num_threads(1);  // for this region only: each task stays on its own core
#pragma omp for schedule(dynamic)
        for (long index = 0; index < count; index++) task(index);
    }
}
