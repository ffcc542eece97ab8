/* The column step: one iteration of the storm, bit for bit. It needs -ffp-contract=off.
 *
 * It sweeps strips of x, one row of y at a time. The totals are in a ring of five rows, and a
 * column is aggregated as soon as no more observations can reach it. Totals must stay under 2^26,
 * and nothing here checks that. */
#pragma once
#include "trigger.h"

enum {
    STRIP = 40, /* columns: the ring and five rows of state should fit the second-level cache */
    GROUP = 16, /* observations of one bin that are folded together */
};

/* Five rows of totals, and a sixth for what falls off the grid. A sweep leaves the five zeroed. */
typedef struct {
    bits *totals;
    long height, stride; /* vectors in a column and in a row; odd, to avoid cache conflicts */
} Ring;

static Ring new_ring(long nz) {
    long height = (nz + 2 * REACH) / CELLS | 1, stride = STRIP * height + 3;
    return (Ring){allocate_zeros(6 * stride * sizeof(vec)), height, stride};
}

/* One division a cell serves four fields. The divisor has at most 50 bits, so a quotient is at
 * least 2^-51 ulp from a tie, and one correction with the exact remainder rounds it correctly. */
INLINE void aggregate(const Job *job, long first, bits *total, const Cell *old, Cell *new) {
    long nz = job->nz, ahead = 4 * job->nx * nz;
    const double *divisor = job->divisor + first;
    old += first;
    new += first;
    double inverse[nz + 8] __attribute__((aligned(64)));
    for (long z = 0; z < nz; z += 4 * CELLS) V(store)(inverse + z, 1 / V(loadu)(divisor + z));
    for (long z = 0; z < nz; z += CELLS) {
        __builtin_prefetch(old + z + ahead, 0, 2);
        __builtin_prefetch(divisor + z + 2 * nz, 0, 2);
        vec t = take_total(total++), r = EACH_CELL(inverse + z), q = t * r;
        q = V(fmadd)(V(fnmadd)(q, EACH_CELL(divisor + z), t), r, q);
#ifdef __AVX512DQ__
        q = __builtin_shuffle(q, (bits){0, 2, 4, 6, 1, 3, 5, 7});
        _mm256_stream_ps((float *)(new + z),
                         _mm512_cvtpd_ps(_mm512_cvtps_pd(*(__m256 *)(old + z)) + q));
#else
        _mm_stream_ps((float *)(new + z), _mm256_cvtpd_ps(widen(old + z) + q));
#endif
    }
}

INLINE void store_divisors(const Job *job, long first, bits *total) {
    for (long z = 0; z < job->nz; z += CELLS) {
        vec weight = take_total(total++) + 32;
        memcpy(job->divisor + first + z, &weight, CELLS * sizeof(double));
    }
}

/* Triggers the observations of column (y, x), for the cells with x0 <= x < x1. */
INLINE void trigger_column(const Job *job, long y, long x, long x0, long x1, const Cell *old,
                           bits *const row[5], long height) {
    const Obs *o = job->obs + job->start[y * job->nx + x];
    const Obs *end = job->obs + job->start[y * job->nx + x + 1];
    int first = MAX(x0 - x + REACH, 0), last = MIN(x1 - x + REACH, 5);
    Spread spreads[GROUP];
    while (o < end) {
        long bin = o->bin, n = 0;
        for (; o < end && o->bin == bin && n < GROUP; o++, n++) {
            __builtin_prefetch(o + 12);
            __builtin_prefetch((char *)(o + 12) + 64);
            spreads[n].value = old ? innovation(job, old, o) : V(set1)(1);
            weigh(o, spreads + n);
        }
        asm("" : "+m"(spreads)); /* the folds must load their weights, not keep them in registers */
        for (int dx = first; dx < last; dx++)
            fold_all(spreads, n, dx, row, (x - REACH + dx - x0) * height + bin);
    }
}

/* One iteration of one strip; or with no `old`, the strip's divisors. */
INLINE void sweep(const Job *job, Ring ring, long x0, long x1, const Cell *old, Cell *new) {
    long ny = job->ny, nx = job->nx;
    for (long y = 0; y < ny + REACH; y++) {
        bits *row[5];
        for (long dy = 0, to = y - REACH; dy < 5; dy++, to++)
            row[dy] = ring.totals + (to < 0 || to >= ny ? 5 : to % 5) * ring.stride;
        for (long x = MAX(x0 - REACH, 0); x < x1 + REACH; x++) {
            if (y < ny && x < nx) trigger_column(job, y, x, x0, x1, old, row, ring.height);
            if (y < REACH || x - REACH < x0) continue;
            long first = ((y - REACH) * nx + x - REACH) * job->nz;
            bits *total = row[0] + (x - REACH - x0) * ring.height + REACH / CELLS;
            if (old)
                aggregate(job, first, total, old, new);
            else
                store_divisors(job, first, total);
        }
    }
    _mm_sfence();
}

/* Once a cycle, for the columns x0 <= x < x1. */
static void find_divisors(const Job *job, Ring ring, long x0, long x1) {
    for (long x = x0; x < x1; x += STRIP) sweep(job, ring, x, MIN(x + STRIP, x1), NULL, NULL);
}

__attribute__((nonnull, noinline)) static void step(const Job *job, Ring ring, long x0, long x1,
                                                    const Cell *old, Cell *new) {
    for (long x = x0; x < x1; x += STRIP) sweep(job, ring, x, MIN(x + STRIP, x1), old, new);
}
