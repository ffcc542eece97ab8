/* One cycle's arithmetic on one core, with no disk and no network, by the sliding step.
 *
 *     sliding NZ NY NX STATE ROWS
 *
 * It replaces STATE with the answer, and prints the processor seconds that the cycle took. */
#include "sliding/step.h"
#include <time.h>

/* Exchanges the input's cells with those of a state in the step's order. */
static void exchange(const Input *in, Cell *state, long pitch) {
    for (long y = 0; y < in->ny; y++)
        for (long z = 0; z < in->nz; z++)
            for (long x = 0; x < in->nx; x++) {
                Cell *ours = state + (y * in->nz + z) * pitch + x, cell = *ours;
                *ours = in->state[(y * in->nx + x) * in->nz + z];
                in->state[(y * in->nx + x) * in->nz + z] = cell;
            }
}

int main(int argc, char **argv) {
    CHECK(argc == 6);
    Input input = open_input(argv);
    long rows = input.nz * input.ny, pitch = (input.nx + LANES - 1) & -LANES;
    Cell *state = allocate_zeros(rows * pitch * sizeof(Cell));
    uint32_t *divisors = allocate_zeros(rows * (pitch + STRIP) * sizeof *divisors);
    exchange(&input, state, pitch);

    clock_t start = clock();
    Sweeper sweeper = new_sweeper(&input, divisors, 0, input.ny);
    for (int k = 1; k <= ITERATIONS; k++) step(&sweeper, state, state);
    printf("%.4f\n", (double)(clock() - start) / CLOCKS_PER_SEC);

    exchange(&input, state, pitch);
}
