/* How the rival divides the grid and steps a strip of it, with the column step: in strips of x.
 * sliding/strips.h has the same for the sliding step. */
#pragma once
#include "step.h"

/* A state is `lines` lines, each with `length` slices of `depth` cells. A strip is some slices. */
typedef struct {
    long lines, length, depth;
} Shape;

typedef struct {
    Job job;
    Ring ring;
    long first, end;
} Stepper;

#define POSITION(row) (row).x

static Shape shape_of(const Input *in) { return (Shape){in->ny, in->nx, in->nz}; }

/* Copies `count` slices from the input's slice `first` on, or back. A line of `cells` has `length`.
 */
static void move_slices(const Input *in, long first, long count, Cell *cells, long length,
                        int is_back) {
    for (long y = 0; y < in->ny; y++, cells += length * in->nz) {
        Cell *theirs = in->state + (y * in->nx + first) * in->nz;
        memcpy(is_back ? theirs : cells, is_back ? cells : theirs, count * in->nz * sizeof(Cell));
    }
}

/* Prepares to compute the slices from `first` to `end` of a strip of `length`, halos included. */
static Stepper new_stepper(Input strip, long length, long first, long end) {
    long nz = strip.nz, ny = strip.ny;
    Job job = {nz, ny, length, .divisor = allocate(divisor_bytes(nz * ny * length))};
    sort_observations(&job, strip.rows, strip.row_count);
    Ring ring = new_ring(nz);
    find_divisors(&job, ring, first, end);
    return (Stepper){job, ring, first, end};
}

static void step_strip(Stepper *s, const Cell *old, Cell *new) {
    step(&s->job, s->ring, s->first, s->end, old, new);
}
