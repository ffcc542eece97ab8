/* Vectors of float64, for AVX2 or AVX-512. The compiler's -march option chooses which. */
#pragma once
#include <immintrin.h>
#include <stdint.h>

#define INLINE static inline __attribute__((always_inline))
#define UNROLLED _Pragma("GCC unroll 25") for
#define MIN(a, b) ((a) < (b) ? (a) : (b))
#define MAX(a, b) ((a) > (b) ? (a) : (b))

/* A vector holds the four fields of CELLS cells, one above the other. An observation reaches SPAN
 * vectors in height, and its weights in one plane of x take FACE vectors. LANE(dy, dz) is where one
 * of those weights lies. */
#ifdef __AVX512DQ__
enum { CELLS = 2, SPAN = 3, FACE = 5 }; /* u0 u1 v0 v1 w0 w1 dbz0 dbz1 */
typedef __m512d vec;
#define V(op) _mm512_##op##_pd
#define EACH_CELL(p) _mm512_broadcast_f64x2(_mm_load_pd(p))
#define EACH_FIELD(v) __builtin_shuffle(_mm512_castpd256_pd512(v), (bits){0, 0, 1, 1, 2, 2, 3, 3})
#define LANE(dy, dz) ((dy)*8 + (dz)*2)
#else
enum { CELLS = 1, SPAN = 5, FACE = 7 };
typedef __m256d vec;
#define V(op) _mm256_##op##_pd
#define EACH_CELL(p) _mm256_broadcast_sd(p)
#define EACH_FIELD(v) (v)
#define LANE(dy, dz) ((dz) < 4 ? (dy)*4 + (dz) : 20 + (dy))
#endif
typedef uint64_t bits __attribute__((vector_size(sizeof(vec))));
