/* The observations, in the order in which the sliding step takes them.
 *
 * The grid is cut into strips of x. A slab is one y of a strip. A slab's first run has its sparse
 * observations, and each further run has the dense ones at one height, in the order of x. */
#pragma once
#include "../job.h"

enum { LANES = 8, STRIP = 112 };

/* Eight observations: each field of a Row, the first cell to interpolate from, and the first
 * height and x of the totals that they reach. */
typedef struct {
    __m256 field[8];
    uint32_t corner[LANES];
    uint16_t z[LANES], x[LANES];
} Pack;

typedef struct {
    uint32_t first_pack, count;
} Run;

/* A state is in the order y, z, x, and a row has `pitch` cells. */
typedef struct {
    long nz, ny, nx, pitch;
    Run *runs;
    Pack *packs;
    long longest_run;
} Layout;

INLINE long cell_number(const Layout *l, long y, long z, long x) {
    return (y * l->nz + z) * l->pitch + x;
}

INLINE Run *slab_runs(const Layout *l, long strip, long y) {
    return l->runs + (strip * l->ny + y) * (l->nz + 1);
}

/* A stable counting sort, by the index nearest to one field. */
static Row *sorted_by(int field, long length, const Row *rows, long count, Row *out) {
    uint32_t *next = calloc(length + 1, sizeof *next);
    for (long n = 0; n < count; n++) next[nearest(((const float *)(rows + n))[field]) + 1]++;
    for (long i = 0; i < length; i++) next[i + 1] += next[i];
    for (long n = 0; n < count; n++)
        out[next[nearest(((const float *)(rows + n))[field])]++] = rows[n];
    free(next);
    return out;
}

/* The last observation of a run also fills the rest of its pack. */
INLINE void append(const Layout *l, const Run *run, const Row *row, long x0) {
    Pack *pack = l->packs + run->first_pack + run->count / LANES;
    long corner = cell_number(l, MIN((long)row->y, l->ny - 2), MIN((long)row->z, l->nz - 2),
                              MIN((long)row->x, l->nx - 2));
    int lane = run->count % LANES, later = 0xff << lane;
    UNROLLED (int f = 0; f < 8; f++)
        _mm256_mask_store_ps(pack->field + f, later, _mm256_set1_ps(((const float *)row)[f]));
    _mm256_mask_store_epi32(pack->corner, later, _mm256_set1_epi32(corner));
    pack->z[lane] = nearest(row->z);
    pack->x[lane] = nearest(row->x) - x0 + REACH;
}

/* Counts each row in the run of every strip that it reaches. If there are packs, it fills them. */
static void distribute(const Layout *l, const Row *rows, long count, const uint32_t *in_column) {
    for (const Row *row = rows; row < rows + count; row++) {
        long y = nearest(row->y), x = nearest(row->x), last = MIN(x + REACH, l->nx - 1) / STRIP;
        int is_dense = in_column[y * l->nx + x] > l->nz / 2;
        for (long strip = MAX(x - REACH, 0) / STRIP; strip <= last; strip++) {
            Run *run = slab_runs(l, strip, y) + (is_dense ? 1 + nearest(row->z) : 0);
            if (l->packs) append(l, run, row, strip * STRIP);
            run->count++;
        }
    }
}

static Layout lay_out(const Input *in) {
    Layout l = {in->nz, in->ny, in->nx, (in->nx + LANES - 1) & -LANES};
    long count = in->row_count, runs = (l.nx + STRIP - 1) / STRIP * l.ny * (l.nz + 1), packs = 0;
    Row *rows = sorted_by(2, l.nx, in->rows, count, allocate(2 * count * sizeof(Row)));
    sorted_by(1, l.ny, sorted_by(0, l.nz, rows, count, rows + count), count, rows);
    uint32_t *in_column = calloc(l.ny * l.nx, sizeof *in_column);
    for (long n = 0; n < count; n++) in_column[nearest(rows[n].y) * l.nx + nearest(rows[n].x)]++;

    l.runs = calloc(runs, sizeof(Run));
    distribute(&l, rows, count, in_column);
    for (Run *run = l.runs; run < l.runs + runs; run++) {
        long first = packs;
        packs += (run->count + LANES - 1) / LANES;
        l.longest_run = MAX(l.longest_run, run->count);
        *run = (Run){first, 0};
    }
    l.packs = allocate(packs * sizeof(Pack));
    distribute(&l, rows, count, in_column);
    free(rows);
    free(in_column);
    return l;
}
