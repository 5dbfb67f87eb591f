// Comes before each kernel in a build for Windows, and gives it what Linux has.

#include <immintrin.h>
#include <limits.h>
#include <math.h>
#include <omp.h>
#include <pthread.h>
#include <stdatomic.h>
#include <stddef.h>
#include <stdint.h>
#include <stdlib.h>
#include <string.h>

// Windows' long has 32 bits. The system's headers are all above, where it still does.
#define long long long
#define atomic_long atomic_llong
#define __builtin_clzl __builtin_clzll
#undef isfinite  // whose macro names long double
#define isfinite __builtin_isfinite

// These builds have no -fopenmp, so one thread lays a weight out. See team.c for the other loops.
#define omp_get_thread_num() 0
