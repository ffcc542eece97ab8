/* The job's input: its files, and its observations sorted by column. */
#pragma once
#include "vectors.h"
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>

#define CHECK(condition) ((condition) ? (void)0 : (perror(#condition), exit(1)))

enum { ITERATIONS = 50, REACH = 2, HUGE_PAGE_BYTES = 2 << 20 };

/* u, v, w and dbz. A state is an array of cells in the order y, x, z. */
typedef __m128 Cell;

typedef struct {
    float z, y, x, ez, ey, ex, vr, dbz;
} Row;

/* An observation, with everything that no iteration changes worked out. */
typedef struct {
    __m256d beam;      /* ex, ey, ez, dbz */
    __m256d offset;    /* z, y and x from its bin; vr */
    double fz, fy, fx; /* its position between the eight cells that it is interpolated from */
    uint32_t corner;   /* the first of those cells */
    uint32_t bin;      /* its height, in vectors */
} Obs;

typedef struct {
    long nz, ny, nx;
    Obs *obs;        /* by column, then height */
    uint32_t *start; /* each column's first observation */
    double *divisor; /* each cell's total weight + 32, which does not depend on the state */
} Job;

/* The command line NZ NY NX STATE ROWS, where the last two are files of raw float32. */
typedef struct {
    long nz, ny, nx, row_count;
    Cell *state; /* writing to it changes the file */
    const Row *rows;
} Input;

static void *map_file(const char *path, long *bytes) {
    int file = open(path, O_RDWR);
    CHECK(file >= 0);
    *bytes = lseek(file, 0, SEEK_END);
    void *data = mmap(NULL, *bytes, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
    CHECK(data != MAP_FAILED);
    return data;
}

static Input open_input(char **argv) {
    Input input = {atol(argv[1]), atol(argv[2]), atol(argv[3])};
    CHECK(input.nz % 2 == 0);
    long bytes;
    input.state = map_file(argv[4], &bytes);
    input.rows = map_file(argv[5], &bytes);
    input.row_count = bytes / sizeof(Row);
    return input;
}

/* Memory in huge pages. At least one byte is spare at the end. */
static void *allocate(size_t bytes) {
    bytes = (bytes / HUGE_PAGE_BYTES + 1) * HUGE_PAGE_BYTES;
    void *memory = aligned_alloc(HUGE_PAGE_BYTES, bytes);
    CHECK(memory);
    madvise(memory, bytes, MADV_HUGEPAGE);
    return memory;
}

static void *allocate_zeros(size_t bytes) { return memset(allocate(bytes), 0, bytes); }

/* The last vector that is loaded may reach beyond the last cell. */
static size_t divisor_bytes(long cells) { return cells * sizeof(double) + sizeof(vec); }

INLINE long nearest(double position) { return position + 0.5; }

INLINE Obs prepare(const Job *job, const Row *row) {
    double z = row->z, y = row->y, x = row->x;
    long k = MIN((long)z, job->nz - 2), j = MIN((long)y, job->ny - 2),
         i = MIN((long)x, job->nx - 2);
    long bin = nearest(z) / CELLS;
    return (Obs){
        .beam = {row->ex, row->ey, row->ez, row->dbz},
        .offset = {z - bin * CELLS, y - nearest(y), x - nearest(x), row->vr},
        .fz = z - k,
        .fy = y - j,
        .fx = x - i,
        .corner = (j * job->nx + i) * job->nz + k,
        .bin = bin,
    };
}

/* Fills job->obs and job->start with two counting sorts: by height, then by column. */
static void sort_observations(Job *job, const Row *rows, long count) {
    long nx = job->nx, columns = job->ny * nx;
    uint32_t *level = calloc(job->nz + 1, sizeof *level);
    uint32_t *start = calloc(columns + 2, sizeof *start);
    for (const Row *row = rows; row < rows + count; row++) {
        level[nearest(row->z) + 1]++;
        start[nearest(row->y) * nx + nearest(row->x) + 2]++;
    }
    for (long k = 0; k < job->nz; k++) level[k + 1] += level[k];
    for (long column = 0; column <= columns; column++) start[column + 1] += start[column];

    Row *by_height = allocate(count * sizeof(Row));
    for (const Row *row = rows; row < rows + count; row++)
        by_height[level[nearest(row->z)]++] = *row;
    job->start = start;
    job->obs = allocate(count * sizeof(Obs));
    for (const Row *row = by_height; row < by_height + count; row++)
        job->obs[start[nearest(row->y) * nx + nearest(row->x) + 1]++] = prepare(job, row);
    free(level);
    free(by_height);
}
