/* Lossless coding of a run of cells, given up to ORDER + 1 earlier iterations. AVX2 and BMI2.
 *
 * The iteration is linear, so a value's change is a sum of a few decaying modes, and a linear
 * recurrence predicts it. Each run fits its own, for each field, by least squares on a sample.
 * Residuals go in groups of 64: low bits plain, then each length in unary, a bit plane at a time.
 */
#pragma once
#include "job.h"

#define ORDER 4

typedef int32_t words __attribute__((vector_size(32)));
typedef uint32_t uwords __attribute__((vector_size(32)));
typedef const Cell *const *Past; /* newest first; the oldest is repeated if there are too few */
typedef struct {
    uint8_t *at;
    uint64_t held, count;
} Bits;

static inline void put(Bits *b, uint64_t value, uint64_t count) { /* count <= 56 */
    b->held |= value << b->count;
    b->count += count;
    memcpy(b->at, &b->held, 8);
    b->at += b->count / 8;
    b->held >>= b->count & 56;
    b->count %= 8;
}

static inline uint64_t get(Bits *b, uint64_t count) {
    uint64_t word;
    memcpy(&word, b->at + b->count / 8, 8);
    word = _bzhi_u64(word >> b->count % 8, count);
    b->count += count;
    return word;
}

/* Writes the bits of `plane` that `where` selects. */
static inline void put_where(Bits *b, uint64_t plane, uint64_t where) {
    uint64_t value = _pext_u64(plane, where), count = __builtin_popcountl(where);
    if (count > 56) {
        put(b, (uint32_t)value, 32);
        value >>= 32;
        count -= 32;
    }
    put(b, value, count);
}

static inline uint64_t get_where(Bits *b, uint64_t where) {
    uint64_t count = __builtin_popcountl(where), value = get(b, count > 56 ? 32 : count);
    return _pdep_u64(count > 56 ? value | get(b, count - 32) << 32 : value, where);
}

/* The first, second, ... differences in time of two cells. Returns their last values. */
static inline __m256 differences(Past past, long at, __m256 d[ORDER + 1]) {
    UNROLLED (int i = 0; i <= ORDER; i++) d[i] = _mm256_loadu_ps((const float *)(past[i] + at));
    __m256 last = d[0];
    UNROLLED (int order = 0; order < ORDER; order++)
        UNROLLED (int i = ORDER; i > order; i--) d[i] = d[i - 1] - d[i];
    return last;
}

/* The predicted bits of two cells. */
static inline words guess(Past past, long at, const __m128 c[ORDER]) {
    __m256 d[ORDER + 1], last = differences(past, at, d), change = {0};
    UNROLLED (int i = 0; i < ORDER; i++)
        change = _mm256_fmadd_ps(_mm256_broadcast_ps(c + i), d[i + 1], change);
    return (words)(last + change) & ((last + change) == (last + change)); /* never a NaN */
}

/* Fits the coefficients `c` to every 37th cell, by Gaussian elimination. */
static void fit(const Cell *now, Past past, int order, long n, __m128 c[ORDER]) {
    __m256d a[ORDER][ORDER + 1] = {0}; /* the normal equations of the four fields */
    for (long at = 0; at + 1 < n; at += 37) {
        __m256 d[ORDER + 1], last = differences(past, at, d);
        __m256d x[ORDER + 1], old = _mm256_cvtps_pd(_mm256_castps256_ps128(last)),
                              w = 1 / (old * old + 0.1);
        UNROLLED (int i = 0; i < ORDER; i++)
            x[i] = _mm256_cvtps_pd(_mm256_castps256_ps128(d[i + 1]));
        x[ORDER] = _mm256_cvtps_pd(now[at]) - old;
        UNROLLED (int i = 0; i < ORDER; i++)
            UNROLLED (int k = i; k <= ORDER; k++) a[i][k] += w * x[i] * x[k];
    }
    for (int i = 0; i < order; i++) {
        a[i][i] += 1e-30;
        for (int r = i + 1; r < order; r++)
            for (int k = r; k <= ORDER; k++) a[r][k] -= a[i][r] / a[i][i] * a[i][k];
    }
    memset(c, 0, ORDER * sizeof *c);
    for (int i = order; i--;) {
        for (int k = i + 1; k < order; k++) a[i][ORDER] -= a[i][k] * _mm256_cvtps_pd(c[k]);
        c[i] = _mm256_cvtpd_ps(a[i][ORDER] / a[i][i]);
    }
}

/* Turns 32 cells of 16 bytes into 16 vectors of 32 bytes, or back. */
static inline void transpose_bytes(__m256i v[16]) {
    UNROLLED (int round = 0; round < 4; round++) {
        __m256i t[16];
        UNROLLED (int i = 0; i < 8; i++) {
            t[2 * i] = _mm256_unpacklo_epi8(v[i], v[i + 8]);
            t[2 * i + 1] = _mm256_unpackhi_epi8(v[i], v[i + 8]);
        }
        UNROLLED (int i = 0; i < 16; i++) v[i] = t[i];
    }
}

/* Writes one field of 64 transposed residuals, whose union is `all`. */
INLINE void put_field(Bits *b, const __m256i *v, uint32_t all) {
    uint64_t plane[32], above[33];
    int top = 32 - _lzcnt_u32(all), plain = 0;
    above[top] = 0;
    for (int p = top; p--;) {
        const __m256i *bytes = v + p / 8;
        plane[p] = (uint32_t)_mm256_movemask_epi8(bytes[0] << (7 - p % 8)) |
                   (uint64_t)_mm256_movemask_epi8(bytes[16] << (7 - p % 8)) << 32;
        above[p] = above[p + 1] | plane[p];
        plain += __builtin_popcountl(above[p + 1]) + __builtin_popcountl(above[p]) > 64;
    }
    put(b, plain, 6);
    for (int p = 0; p < plain; p++) put_where(b, plane[p], -1);
    put_where(b, above[plain], -1);
    for (int p = plain; p < top; p++) {
        put_where(b, above[p + 1], above[p]);
        put_where(b, plane[p], above[p + 1]);
    }
}

/* n is even; `order` + 1 iterations are known. `out` needs room for 33 bytes a cell, and 1 KB. */
static uint8_t *encode(const Cell *now, Past past, int order, long first, long n, uint8_t *out) {
    const Cell *run[ORDER + 1];
    __m128 c[ORDER];
    for (int i = 0; i <= ORDER; i++) run[i] = past[i] + first;
    fit(now += first, run, order, n, c);
    Bits b = {(uint8_t *)memcpy(out, c, sizeof c) + sizeof c};
    for (long at = 0; at < n; at += 64) {
        __m256i v[32];
        words all = {0};
        for (int i = 0; i < 32; i++) {
            words miss = {0};
            long cell = at + 2 * i;
            if (i % 2)
                UNROLLED (int k = 0; k <= ORDER; k++) __builtin_prefetch(run[k] + cell + 128, 0, 2);
            if (cell < n)
                miss = (words)((uwords)_mm256_loadu_ps((const float *)(now + cell)) -
                               (uwords)guess(run, cell, c));
            miss = (words)((uwords)miss << 1) ^ miss >> 31;
            all |= miss;
            v[i] = (__m256i)miss;
        }
        transpose_bytes(v);
        transpose_bytes(v + 16);
        for (int field = 0; field < 4; field++)
            put_field(&b, v + 4 * field, all[field] | all[field + 4]);
    }
    return b.at + (b.count > 0);
}

/* Trusts its input, and reads up to 8 bytes beyond it. */
static uint8_t *decode(Cell *now, Past past, long first, long n, uint8_t *in) {
    __m128 c[ORDER];
    memcpy(c, in, sizeof c);
    Bits b = {in + sizeof c};
    const __m256i spread = {0, 0x0101010101010101, 0x0202020202020202, 0x0303030303030303};
    const __m256i bit = _mm256_set1_epi64x(0x8040201008040201);
    for (long at = first; at < first + n; at += 64) {
        __m256i v[32] = {0};
        for (int field = 0; field < 4; field++) {
            int plain = get(&b, 6);
            for (uint64_t p = 0, alive = -1, plane; p < 32; p++) {
                if (p == (uint64_t)plain) alive = get_where(&b, -1);
                if (!alive) break;
                uint64_t more = p < plain ? alive : get_where(&b, alive);
                plane = get_where(&b, more) | (alive & ~more);
                alive = more;
                UNROLLED (int half = 0; half < 2; half++) {
                    __m256i bytes =
                        _mm256_shuffle_epi8(_mm256_set1_epi32(plane >> 32 * half), spread);
                    v[16 * half + 4 * field + p / 8] |=
                        _mm256_cmpeq_epi8(bytes & bit, bit) & _mm256_set1_epi8(1 << p % 8);
                }
            }
        }
        transpose_bytes(v);
        transpose_bytes(v + 16);
        for (int i = 0; i < 32 && at + 2 * i < first + n; i++) {
            uwords miss = (uwords)v[i];
            _mm256_storeu_si256(
                (void *)(now + at + 2 * i),
                (__m256i)((uwords)guess(past, at + 2 * i, c) + (miss >> 1 ^ -(miss & 1))));
        }
    }
    return b.at + (b.count + 7) / 8;
}
