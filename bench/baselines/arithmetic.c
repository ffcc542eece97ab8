/* One cycle's arithmetic on one core, with no disk and no network, by the column step.
 *
 *     arithmetic NZ NY NX STATE ROWS
 *
 * It replaces STATE with the answer, and prints the processor seconds that the cycle took. */
#include "step.h"
#include <time.h>

int main(int argc, char **argv) {
    CHECK(argc == 6);
    Input input = open_input(argv);
    long cells = input.nz * input.ny * input.nx, bytes = cells * sizeof(Cell);
    Cell *state[2] = {memcpy(allocate(bytes), input.state, bytes), allocate_zeros(bytes)};
    Job job = {input.nz, input.ny, input.nx, .divisor = allocate_zeros(divisor_bytes(cells))};
    Ring ring = new_ring(job.nz);

    clock_t start = clock();
    sort_observations(&job, input.rows, input.row_count);
    find_divisors(&job, ring, 0, job.nx);
    for (int k = 1; k <= ITERATIONS; k++)
        step(&job, ring, 0, job.nx, state[(k - 1) % 2], state[k % 2]);
    printf("%.4f\n", (double)(clock() - start) / CLOCKS_PER_SEC);

    memcpy(input.state, state[ITERATIONS % 2], bytes);
}
