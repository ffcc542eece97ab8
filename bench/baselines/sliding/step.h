/* The sliding step: one iteration of the storm, bit for bit, as fast as we know how. It needs
 * AVX-512 and -ffp-contract=off.
 *
 * It sweeps each strip along y, and aggregates a slab as soon as no more observations can reach it.
 */
#pragma once
#include "fold.h"

typedef struct {
    Layout layout;
    /* The slabs that it computes. */
    long y0, y1;
    /* Five slabs, and a sixth for what falls outside those. */
    Totals totals[6];
    Spread *spreads;
    __m512 *waiting;
    /* Each cell's total weight + 32, in quanta and in the order of the sweep. */
    uint32_t *divisors;
    /* The most weight that sparse observations give one cell, in quanta. */
    uint32_t sparse_weight;
} Sweeper;

/* Folds observations of one height, which are in the order of x. */
INLINE void fold_line(const Sweeper *s, const Cell *old, const Pack *pack, long count,
                      Totals *const slab[5]) {
    Line line = {s->spreads, .z = pack->z[0], .first = pack->x[0]};
    for (long done = 0; done < count; done += LANES, pack++) {
        Factors factors;
        find_factors(&s->layout, old, pack, &factors);
        to_spreads(&factors, s->spreads + done);
        int used = MIN(LANES, count - done);
        for (int i = 0; i < used; i++) line.ends[pack->x[i]] = done + i + 1;
        line.end = pack->x[used - 1] + 5;
    }
    fold_dense(&line, slab, s->totals + 5);
}

/* Whether narrow totals hold any sum of such values. The margin is for their rounding. */
INLINE int are_small(const Sweeper *s, const vec value[4]) {
    vec most = V(max)(V(range)(value[0], value[1], 11), V(range)(value[2], value[3], 11));
    return !_mm512_cmp_pd_mask(most * (double)s->sparse_weight, V(set1)(0x1.fp54), _CMP_GE_OQ);
}

INLINE void fold_pack(const Sweeper *s, const Cell *old, const Pack *pack, int count,
                      Totals *const slab[5], Ahead *ahead) {
    Factors factors;
    find_factors(&s->layout, old, pack, &factors);
    if (are_small(s, factors.value)) return fold_sparse(&factors, pack, count, slab, ahead);
    to_spreads(&factors, s->spreads);
    for (int i = 0; i < count; i++) {
        Line line = {s->spreads + i, .z = pack->z[i], .first = pack->x[i], .end = pack->x[i] + 5};
        line.ends[line.first] = 1;
        fold_dense(&line, slab, s->totals + 5);
    }
}

/* Clears the totals of eight cells from x on, and gives them as floats. */
INLINE void take_totals(Totals t, long x, vec out[4]) {
    UNROLLED (int n = 0; n < 4; n++) out[n] = _mm512_cvtepi32_pd(((__m256i *)(t.narrow + x))[n]);
    UNROLLED (int n = 0; n < 2; n++) ((__m512i *)(t.narrow + x))[n] = (__m512i){0};
    if (x >= t.end || x + LANES <= t.first) return;
    UNROLLED (int n = 0; n < 4; n++) {
        out[n] += _mm512_cvtepi64_pd(((__m512i *)(t.wide + x))[n]);
        ((__m512i *)(t.wide + x))[n] = (__m512i){0};
    }
}

/* One division a cell serves four fields. The divisor has at most 32 bits, so a quotient is far
 * from a tie, and one correction with the exact remainder rounds it correctly. */
INLINE void aggregate(Totals t, long width, const uint32_t *divisors, const Cell *row, Cell *new,
                      long ahead) {
    for (long x = 0; x < width; x += LANES) {
        vec total[4], by = _mm512_cvtepu32_pd(*(__m256i *)(divisors + x)), inverse = 1 / by;
        take_totals(t, MARGIN + x, total);
        __builtin_prefetch(divisors + x + 512);
        UNROLLED (int n = 0; n < 2; n++) __builtin_prefetch(row + ahead + x + 4 * n);
        UNROLLED (int n = 0; n < 4; n++) {
            vec r = for_each_field(inverse, n), q = total[n] * r;
            q = V(fmadd)(V(fnmadd)(q, for_each_field(by, n), total[n]), r, q);
            __m256 cells = _mm512_cvtpd_ps(_mm512_cvtps_pd(((__m256 *)(row + x))[n]) + q);
            if (new == row) ((__m256 *)(new + x))[n] = cells;
            else _mm256_stream_ps((float *)(new + x) + 8 * n, cells);
        }
    }
}

INLINE void store_divisors(Sweeper *s, Totals t, long width, uint32_t *divisors) {
    for (long x = 0; x < width; x++)
        s->sparse_weight = MAX(s->sparse_weight, (uint32_t)_mm_cvtsi128_si32(t.narrow[MARGIN + x]));
    for (long x = 0; x < width; x += LANES) {
        vec total[4];
        take_totals(t, MARGIN + x, total);
        transpose(total, 4);
        CHECK(_mm512_reduce_max_pd(total[0]) + 0x1p29 < 0x1p32);
        *(__m256i *)(divisors + x) = _mm512_cvtpd_epu32(total[0] + 0x1p29);
    }
}

/* Completes the row at y and z of a strip. */
INLINE void complete(Sweeper *s, long strip, long y, long z, const Cell *old, Cell *state) {
    const Layout *l = &s->layout;
    long first = cell_number(l, y, z, strip * STRIP), width = MIN(STRIP, l->pitch - strip * STRIP);
    uint32_t *divisors = s->divisors + ((strip * l->ny + y) * l->nz + z) * STRIP;
    Totals t = s->totals[y % 5];
    t.narrow += (z + REACH) * ROW_CELLS;
    t.wide += (z + REACH) * ROW_CELLS;
    if (!state) return store_divisors(s, t, width, divisors);
    if (old != state)
        return aggregate(t, width, divisors, old + first, state + first, 2 * l->pitch);
    /* The next strip still reads this one's last four cells, so their new values wait for it. */
    __m512 *row = (__m512 *)(state + first), *waiting = s->waiting + y * l->nz + z;
    __m512 last = row[width / 4 - 1];
    __builtin_prefetch(waiting + 8);
    if (strip > 0) row[-1] = *waiting;
    aggregate(t, width, divisors, state + first, state + first, 2 * l->pitch);
    if ((strip + 1) * STRIP >= l->nx) return;
    *waiting = row[width / 4 - 1];
    row[width / 4 - 1] = last;
}

/* Triggers one slab from the bottom up, and completes the slab that is then out of reach. */
INLINE void sweep_slab(Sweeper *s, long strip, long y, const Cell *old, Cell *state) {
    const Layout *l = &s->layout;
    const Run *runs = slab_runs(l, strip, MIN(y, l->ny - 1));
    const Pack *sparse = l->packs + runs->first_pack;
    long left = y < l->ny ? runs->count : 0;
    Ahead ahead = {old ? old + cell_number(l, y + 2, 0, strip * STRIP) : NULL, 0, l->pitch};
    Totals *slab[5];
    for (long dy = 0, to = y - REACH; dy < 5; dy++, to++)
        slab[dy] = s->totals + (to < s->y0 || to >= s->y1 ? 5 : to % 5);
    for (long z = 0; z < l->nz + REACH; z++) {
        for (; left > 0 && sparse->z[0] <= z; left -= LANES)
            fold_pack(s, old, sparse++, MIN(left, LANES), slab, &ahead);
        if (y < l->ny && z < l->nz && runs[1 + z].count)
            fold_line(s, old, l->packs + runs[1 + z].first_pack, runs[1 + z].count, slab);
        if (y >= s->y0 + REACH && z >= REACH) complete(s, strip, y - REACH, z - REACH, old, state);
    }
    slab[0]->first = ROW_CELLS;
    slab[0]->end = 0;
}

/* One iteration, in place if `old` is the `state`; or with neither, the divisors. */
static void step(Sweeper *s, const Cell *old, Cell *state) {
    /* The last strip may be narrow, and its margin is then within the first. */
    long cells = s->totals[5].narrow - s->totals[0].narrow;
    memset(s->totals[0].narrow, 0, cells * sizeof(__m128i));
    memset(s->totals[0].wide, 0, cells * sizeof(__m256i));
    for (long strip = 0; strip * STRIP < s->layout.nx; strip++)
        for (long y = MAX(s->y0 - REACH, 0); y < s->y1 + REACH; y++)
            sweep_slab(s, strip, y, old, state);
    _mm_sfence();
}

/* Does all that is needed once a cycle. */
static Sweeper new_sweeper(const Input *in, uint32_t *divisors, long y0, long y1) {
    Sweeper s = {lay_out(in), y0, y1, .divisors = divisors};
    long cells = (in->nz + 2 * REACH + 1) * ROW_CELLS;
    __m128i *narrow = allocate_zeros(6 * cells * sizeof *narrow);
    __m256i *wide = allocate_zeros(6 * cells * sizeof *wide);
    for (int n = 0; n < 6; n++)
        s.totals[n] = (Totals){narrow + n * cells, wide + n * cells, ROW_CELLS, 0};
    s.spreads = allocate((s.layout.longest_run + LANES) * sizeof(Spread));
    s.waiting = allocate(in->ny * in->nz * sizeof *s.waiting);
    step(&s, NULL, NULL);
    return s;
}
