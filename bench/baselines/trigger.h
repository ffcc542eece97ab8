/* The storm's trigger: interpolate, weigh, and add 125 rounded values to the totals. */
#pragma once
#include "job.h"

/* The last bit of this number is worth 2^-24, so adding it rounds a value as the job requires. */
#define ROUNDER 0x1.8p28

/* All that one observation emits: each weight times the value. */
typedef struct {
    vec weight[5][FACE], value;
} Spread;

INLINE __m256d lerp(__m256d a, __m256d b, double f) { return a + f * (b - a); }
INLINE __m256d widen(const Cell *cell) { return _mm256_cvtps_pd(*cell); }

/* What an observation emits at a weight of 1. */
INLINE vec innovation(const Job *job, const Cell *state, const Obs *o) {
    const Cell *a = state + o->corner, *b = a + job->nz, *c = a + job->nz * job->nx,
               *d = c + job->nz;
    __m256d level[2];
    UNROLLED (int k = 0; k < 2; k++)
        level[k] = lerp(lerp(widen(a + k), widen(b + k), o->fx),
                        lerp(widen(c + k), widen(d + k), o->fx), o->fy);
    __m256d here = lerp(level[0], level[1], o->fz), along = here * o->beam;
    double miss = o->offset[3] - ((along[0] + along[1]) + along[2]);
    return EACH_FIELD(_mm256_blend_pd(miss * o->beam, o->beam - here, 8));
}

/* It is exactly 0 from a distance of 2.5 on, so a reach can be padded to whole vectors. */
INLINE vec window(vec distance) {
    vec t = V(min)(V(andnot)(V(set1)(-0.0), distance) * 0.4, V(set1)(1)), s = 1 - t;
    return ((s * s) * s) * (1 + 3 * t);
}

/* The 125 weights, as (gz * gy) * gx. The 15 windows that they need are packed into vectors. */
INLINE void weigh(const Obs *o, Spread *s) {
    union {
        vec v[4];
        double at[16];
    } g;
    vec face[FACE];
#ifdef __AVX512DQ__
    vec p = _mm512_castpd256_pd512(o->offset);
    g.v[0] = window((vec){-2, -1, 0, 1, 2, 3, -2, -1} -
                    __builtin_shuffle(p, (bits){0, 0, 0, 0, 0, 0, 2, 2}));
    g.v[1] = window((vec){0, 1, 2, -2, -1, 0, 1, 2} -
                    __builtin_shuffle(p, (bits){2, 2, 2, 1, 1, 1, 1, 1}));
    asm("" : "+m"(g)); /* a broadcast from memory needs no arithmetic port */
    const double *gx[] = {g.at + 6, g.at + 7, g.at + 8, g.at + 9, g.at + 10};
    UNROLLED (int dy = 0; dy < 5; dy++) face[dy] = g.v[0] * g.at[11 + dy];
#else
    UNROLLED (int axis = 0; axis < 3; axis++)
        g.v[axis] = window((vec){-2, -1, 0, 1} - o->offset[axis]);
    g.v[3] = window(2 - o->offset);
    asm("" : "+m"(g));
    const double *gx[] = {g.at + 8, g.at + 9, g.at + 10, g.at + 11, g.at + 14};
    UNROLLED (int dy = 0; dy < 4; dy++) face[dy] = g.v[0] * g.at[4 + dy];
    face[4] = g.v[0] * g.at[13];
    face[5] = g.v[1] * g.at[12];
    face[6] = g.v[3] * g.at[13];
#endif
    UNROLLED (int dx = 0; dx < 5; dx++)
        UNROLLED (int i = 0; i < FACE; i++) s->weight[dx][i] = face[i] * *gx[dx];
}

#define WEIGHT(s, dx, dy, dz) EACH_CELL((const double *)(s)->weight[dx] + LANE(dy, dz))

/* Adds one plane of x, of n spreads, to the totals. ROUNDER is never subtracted: its bits add up
 * above bit 50, and take_total ignores those. */
INLINE void fold(const Spread *s, int n, int dx, bits *const row[5], long at) {
    vec value[3];
    UNROLLED (int k = 0; k < n; k++) value[k] = s[k].value;
    UNROLLED (int dy = 0; dy < 5; dy++) {
        bits *total = row[dy] + at;
        UNROLLED (int dz = 0; dz < SPAN; dz++) {
            bits sum = total[dz];
            UNROLLED (int k = 0; k < n; k++)
                sum += (bits)(WEIGHT(s + k, dx, dy, dz) * value[k] + ROUNDER);
            total[dz] = sum;
        }
    }
}

#ifdef __AVX512DQ__
/* The same in two operations, not three. fma(w, v, ROUNDER + sum) rounds once where the job rounds
 * twice, and may be wrong at a tie. But w * below < round(w * v) < w * above, and rounding keeps
 * order: so if the low and the high sums agree, every term is right. If not, nothing is added. */
INLINE int fold_bracketed(const Spread *s, int n, int dx, bits *const row[5], long at) {
    vec low[5][SPAN], high[5];
    UNROLLED (int dy = 0; dy < 5; dy++) {
        high[dy] = V(set1)(ROUNDER);
        UNROLLED (int dz = 0; dz < SPAN; dz++) low[dy][dz] = V(set1)(ROUNDER);
    }
    for (const Spread *end = s + n; s < end; s++) {
        vec size = V(andnot)(V(set1)(-0.0), s->value), margin = V(set1)(0x1p-51);
        vec below = V(fnmadd)(size, margin, s->value), above = V(fmadd)(size, margin, s->value);
        UNROLLED (int dz = 0; dz < SPAN; dz++)
            UNROLLED (int dy = 0; dy < 5; dy++) {
                vec w = WEIGHT(s, dx, dy, dz);
                low[dy][dz] = V(fmadd)(w, below, low[dy][dz]);
                high[dy] = V(fmadd)(w, above, high[dy]);
            }
    }
    bits gap = {0};
    UNROLLED (int dy = 0; dy < 5; dy++) {
        gap += (bits)high[dy];
        UNROLLED (int dz = 0; dz < SPAN; dz++) gap -= (bits)low[dy][dz];
    }
    if (_mm512_test_epi64_mask((__m512i)gap, _mm512_set1_epi64((1L << 51) - 1))) return 0;
    UNROLLED (int dy = 0; dy < 5; dy++)
        UNROLLED (int dz = 0; dz < SPAN; dz++) row[dy][at + dz] += (bits)low[dy][dz];
    return 1;
}
#endif

INLINE void fold_all(const Spread *spreads, int n, int dx, bits *const row[5], long at) {
#ifdef __AVX512DQ__
    if (n > 2 && fold_bracketed(spreads, n, dx, row, at)) return;
#endif
    int k = 0;
    for (; k + 3 <= n; k += 3) fold(spreads + k, 3, dx, row, at);
    for (; k < n; k++) fold(spreads + k, 1, dx, row, at);
}

/* Clears a total, and returns its low 51 bits, signed, times 2^-24. */
INLINE vec take_total(bits *total) {
    bits low = (*total & ((1L << 51) - 1)) ^ (bits)V(set1)(0x1.4p28);
    *total = (bits){0};
    return (vec)low - 0x1.4p28;
}
