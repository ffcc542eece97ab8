/* Adds what observations emit to the totals of five slabs. */
#pragma once
#include "factors.h"

/* A row of totals has a margin on each side, which is never read. */
enum { MARGIN = 2 * REACH, ROW_CELLS = STRIP + MARGIN };

/* A cell's total is the sum of its two parts. The wide part is zero outside first <= x < end. */
typedef struct {
    __m128i *narrow;
    __m256i *wide;
    long first, end;
} Totals;

/* Two fields of four cells, rounded, in the low half of each lane. */
INLINE __m512 rounded(vec weights, vec values) { return (__m512)(weights * values + 0x1.8p52); }

/* The rows of a slab that will soon be read. The aggregate is too short to hide that wait. */
typedef struct {
    const Cell *row;
    long x, pitch;
} Ahead;

enum { AHEAD_CELLS = 40 };

/* The next AHEAD_CELLS, which one observation prefetches. */
INLINE const Cell *advance(Ahead *a) {
    const Cell *cells = a->row + a->x - MARGIN;
    int is_last = a->x + AHEAD_CELLS >= STRIP + 2 * MARGIN;
    a->row += is_last * a->pitch;
    a->x = !is_last * (a->x + AHEAD_CELLS);
    return cells;
}

/* Adds a pack to the narrow totals. A row takes one vector for four cells, and a fifth cell. */
INLINE void fold_sparse(const Factors *f, const Pack *pack, int count, Totals *const slab[5],
                        Ahead *ahead) {
    vec fifth[25], gx[LANES], value[LANES];
    UNROLLED (int n = 0; n < 25; n++) fifth[n] = f->face[n] * f->gx[4];
    UNROLLED (int n = 0; n < LANES; n++) gx[n] = f->gx[n / 2], value[n] = f->value[n % 4];
    transpose(gx, LANES);
    transpose(value, LANES);
    for (int i = 0; i < count; i++) {
        const double *v = (const double *)(value + i);
        vec along = gx[i], uv = _mm512_broadcast_f64x2(_mm_load_pd(v)),
            wz = _mm512_broadcast_f64x2(_mm_load_pd(v + 2));
        __m256d all = _mm256_load_pd(v);
        const Cell *soon = advance(ahead);
        long first = pack->z[i] * ROW_CELLS + pack->x[i];
        UNROLLED (int dy = 0; dy < 5; dy++) {
            __m128i *row = slab[dy]->narrow + first;
            UNROLLED (int n = 0; n < 2; n++) __builtin_prefetch(soon + 8 * dy + 4 * n, 0, 2);
            UNROLLED (int dz = 0; dz < 5; dz++, row += ROW_CELLS) {
                vec w = f->face[5 * dy + dz][i] * along;
                __m512i four = (__m512i)_mm512_shuffle_ps(rounded(w, uv), rounded(w, wz), 0x88);
                _mm512_storeu_si512(row, _mm512_add_epi32(_mm512_loadu_si512(row), four));
                row[4] = _mm_add_epi32(row[4], _mm256_cvtpd_epi32(fifth[5 * dy + dz][i] * all));
            }
        }
    }
}

/* A dense observation: its first 24 faces, the five weights of the last, and its other factors. */
typedef struct {
    vec face[3];
    double last[LANES]; /* followed by gx[4] */
    double value[4], gx[4];
} Spread;

INLINE void to_spreads(const Factors *f, Spread out[LANES]) {
    UNROLLED (int line = 0; line < 5; line++) {
        vec v[LANES];
        UNROLLED (int n = 0; n < LANES; n++) {
            if (line < 3) v[n] = f->face[LANES * line + n];
            if (line == 3) v[n] = f->gx[MIN(n, 4)];
            if (line == 3 && n < 5) v[n] *= f->face[24];
            if (line == 4) v[n] = (n < 4 ? f->value : f->gx)[n % 4];
        }
        transpose(v, LANES);
        UNROLLED (int i = 0; i < LANES; i++) ((vec *)(out + i))[line] = v[i];
    }
}

/* The spreads of a run at height z. Those that start at x end before `spreads + ends[x]`. */
typedef struct {
    const Spread *spreads;
    uint32_t ends[ROW_CELLS + MARGIN];
    long z, first, end;
} Line;

/* Adds eight of a run's 25 rows to the wide totals. A lane is a row, and the totals of the five
 * cells within reach stay in registers. The third pass also adds the 25th row, where a lane is
 * a cell. */
INLINE void slide(const Line *line, int pass, Totals *const slab[5]) {
    __m256i *row[LANES];
    UNROLLED (int i = 0; i < LANES; i++) {
        int n = LANES * pass + i;
        row[i] = slab[n / 5]->wide + (line->z + n % 5) * ROW_CELLS;
    }
    bits sum[5][4] = {0};
    __m512i last[4] = {0};
    __m256i *last_row = slab[4]->wide + (line->z + 4) * ROW_CELLS;
    const Spread *s = line->spreads;
    for (long x = line->first; x < line->end; x++) {
        for (const Spread *end = line->spreads + line->ends[x]; s < end; s++) {
            vec w[5];
            UNROLLED (int dx = 0; dx < 5; dx++) {
                w[dx] = s->face[pass] * (dx < 4 ? s->gx[dx % 4] : s->last[5]);
                asm volatile("" : "+v"(w[dx])); /* all the weights come first */
            }
            UNROLLED (int f = 0; f < 4; f++) {
                UNROLLED (int dx = 0; dx < 5; dx++)
                    sum[dx][f] += (bits)_mm512_cvtpd_epi64(w[dx] * s->value[f]);
                if (pass == 2)
                    last[f] += _mm512_maskz_cvtpd_epi64(0x1f, V(load)(s->last) * s->value[f]);
            }
        }
        if (pass == 2) last_row[x] += (__m256i){last[0][0], last[1][0], last[2][0], last[3][0]};
        UNROLLED (int f = 0; f < 4; f++) last[f] = _mm512_alignr_epi64((__m512i){0}, last[f], 1);
        bits uv[2], wz[2], pairs = {0, 8, 1, 9, 2, 10, 3, 11}, quads = {0, 1, 8, 9, 2, 3, 10, 11};
        UNROLLED (int n = 0; n < 2; n++) {
            uv[n] = __builtin_shuffle(sum[0][0], sum[0][1], pairs + 4 * n);
            wz[n] = __builtin_shuffle(sum[0][2], sum[0][3], pairs + 4 * n);
        }
        UNROLLED (int n = 0; n < 4; n++) {
            __m512i two = (__m512i)__builtin_shuffle(uv[n / 2], wz[n / 2], quads + n % 2 * 4);
            row[2 * n][x] += _mm512_castsi512_si256(two);
            row[2 * n + 1][x] += _mm512_extracti64x4_epi64(two, 1);
        }
        UNROLLED (int dx = 0; dx < 5; dx++)
            UNROLLED (int f = 0; f < 4; f++) sum[dx][f] = dx < 4 ? sum[(dx + 1) % 5][f] : (bits){0};
    }
}

/* A pass is skipped if all its rows are in the `spare` slab. */
static __attribute__((noinline)) void fold_dense(const Line *line, Totals *const slab[5],
                                                 const Totals *spare) {
    UNROLLED (int pass = 0; pass < 3; pass++) {
        int is_used = 0;
        UNROLLED (int n = 0; n <= LANES; n++) is_used |= slab[(LANES * pass + n) / 5] != spare;
        if (is_used) slide(line, pass, slab);
    }
    UNROLLED (int dy = 0; dy < 5; dy++) {
        slab[dy]->first = MIN(slab[dy]->first, line->first);
        slab[dy]->end = MAX(slab[dy]->end, line->end);
    }
}
