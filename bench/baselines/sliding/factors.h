/* The storm's trigger for eight observations at a time, up to the factors of what they emit. */
#pragma once
#include "runs.h"

/* A lane for each observation. Face 5 * dy + dz is gz * gy, and the values are in quanta. */
typedef struct {
    vec face[25], gx[5], value[4];
} Factors;

#define EVENS(a, b) __builtin_shuffle(a, b, (bits){0, 2, 4, 6, 8, 10, 12, 14})
#define ODDS(a, b) __builtin_shuffle(a, b, (bits){1, 3, 5, 7, 9, 11, 13, 15})

/* Turns eight items of `count` lanes each into a vector for each lane. The count is 4 or 8. */
INLINE void transpose(vec *v, int count) {
    UNROLLED (int left = count; left > 1; left /= 2) {
        vec before[LANES];
        UNROLLED (int n = 0; n < count; n++) before[n] = v[n];
        UNROLLED (int n = 0; n < count / 2; n++) {
            v[n] = EVENS(before[2 * n], before[2 * n + 1]);
            v[n + count / 2] = ODDS(before[2 * n], before[2 * n + 1]);
        }
    }
}

/* Lanes 2n and 2n + 1, each repeated for four fields. */
INLINE vec for_each_field(vec v, int n) {
    return __builtin_shuffle(v, (bits){0, 0, 0, 0, 1, 1, 1, 1} + 2 * n);
}

INLINE void interpolate(const Layout *l, const Cell *old, const Pack *pack, vec here[4]) {
    long length[3] = {l->nz, l->ny, l->nx}, next_z = l->pitch, next_y = l->pitch * l->nz;
    vec fraction[3];
    UNROLLED (int axis = 0; axis < 3; axis++) {
        vec p = _mm512_cvtps_pd(pack->field[axis]);
        fraction[axis] = p - V(min)(V(floor)(p), V(set1)(length[axis] - 2));
    }
    UNROLLED (int n = 0; n < 4; n++) {
        const Cell *a = old + pack->corner[2 * n], *b = old + pack->corner[2 * n + 1];
        vec cube[8];
        UNROLLED (int c = 0; c < 8; c++) {
            long at = c / 4 * next_z + c / 2 % 2 * next_y + c % 2;
            cube[c] = _mm512_cvtps_pd(_mm256_set_m128(b[at], a[at]));
        }
        UNROLLED (int axis = 2; axis >= 0; axis--) {
            vec f = for_each_field(fraction[axis], n);
            UNROLLED (int c = 0; c < 4; c++)
                if (c < 1 << axis) cube[c] = cube[2 * c] + f * (cube[2 * c + 1] - cube[2 * c]);
        }
        here[n] = cube[0];
    }
    transpose(here, 4);
}

/* With no `old` state, every value is 1, so that the totals are the weights. */
INLINE void find_factors(const Layout *l, const Cell *old, const Pack *pack, Factors *out) {
    UNROLLED (int at = 0; at < sizeof(Pack); at += 64) __builtin_prefetch((char *)(pack + 8) + at);
    vec g[3][5], here[4], obs[8];
    UNROLLED (int f = 0; f < 8; f++) obs[f] = _mm512_cvtps_pd(pack->field[f]);
    if (old) {
        interpolate(l, old, pack, here);
        vec miss = obs[6] - ((obs[5] * here[0] + obs[4] * here[1]) + obs[3] * here[2]);
        UNROLLED (int f = 0; f < 3; f++) out->value[f] = (miss * obs[5 - f]) * 0x1p24;
        out->value[3] = (obs[7] - here[3]) * 0x1p24;
    } else {
        UNROLLED (int f = 0; f < 4; f++) out->value[f] = V(set1)(0x1p24);
    }
    UNROLLED (int axis = 0; axis < 3; axis++)
        UNROLLED (int m = 0; m < 5; m++) {
            vec offset = obs[axis] - V(floor)(obs[axis] + 0.5); /* exact */
            vec distance = V(abs)(offset);
            if (m < REACH) distance = (double)(REACH - m) + offset;
            if (m > REACH) distance = (double)(m - REACH) - offset;
            vec t = distance * 0.4, s = 1 - t;
            g[axis][m] = ((s * s) * s) * (1 + 3 * t);
        }
    UNROLLED (int n = 0; n < 25; n++) out->face[n] = g[0][n % 5] * g[1][n / 5];
    UNROLLED (int dx = 0; dx < 5; dx++) out->gx[dx] = g[2][dx];
}
