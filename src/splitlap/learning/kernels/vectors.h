// Vectors as wide as the build allows: AVX-512, or else AVX2.

#include <immintrin.h>
#include <stdint.h>

#include "team.h"

#ifdef __AVX512BW__
enum { LANES = 16 };
#define WIDE(operation) _mm512_##operation
typedef __m512i bits;
typedef __m256i half_bits;
#else
enum { LANES = 8 };
#define WIDE(operation) _mm256_##operation
typedef __m256i bits;
typedef __m128i half_bits;
#endif

typedef int32_t ints __attribute__((vector_size(4 * LANES)));
typedef uint32_t words __attribute__((vector_size(4 * LANES)));
typedef int16_t halves __attribute__((vector_size(2 * LANES)));

#define UNROLLED(i, n) _Pragma("GCC unroll 16") for (int i = 0; i < (n); i++)
#define INLINE static inline __attribute__((always_inline))
