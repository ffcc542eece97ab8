/* How the rival divides the grid and steps a strip of it, with the sliding step: in strips of y,
 * so that rows stay long. ../strips.h explains each name. */
#pragma once
#include "step.h"

typedef struct {
    long lines, length, depth;
} Shape;

typedef Sweeper Stepper;

#define POSITION(row) (row).y

static long pitch_of(const Input *in) { return (in->nx + LANES - 1) & -LANES; }

static Shape shape_of(const Input *in) { return (Shape){1, in->ny, in->nz * pitch_of(in)}; }

static void move_slices(const Input *in, long first, long count, Cell *cells, long length,
                        int is_back) {
    for (long y = first; y < first + count; y++)
        for (long z = 0; z < in->nz; z++, cells += pitch_of(in)) {
            Cell *theirs = in->state + y * in->nx * in->nz + z;
            for (long x = 0; x < in->nx && is_back; x++) theirs[x * in->nz] = cells[x];
            for (long x = 0; x < pitch_of(in) && !is_back; x++)
                cells[x] = x < in->nx ? theirs[x * in->nz] : (Cell){0};
        }
}

static Stepper new_stepper(Input strip, long length, long first, long end) {
    strip.ny = length;
    long cells = strip.nz * length * (pitch_of(&strip) + STRIP);
    return new_sweeper(&strip, allocate(cells * sizeof(uint32_t)), first, end);
}

static void step_strip(Stepper *s, const Cell *old, Cell *new) { step(s, old, new); }
