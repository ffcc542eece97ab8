/* The rival: one cycle on MPI, with two flushed copies of every iteration on different ranks.
 *
 *     mpiexec -n RANKS mpi NZ NY NX STATE ROWS FOLDER
 *
 * Each rank has a strip of equal cost. Halos travel raw, records are compressed, and an
 * iteration is flushed while the next is computed. It has no encryption, checksums, ingest, readers
 * or recovery. It replaces STATE with the answer, and prints the seconds that the cycle took.
 *
 * It takes the column step, or the sliding step if SLIDING is defined. */
#define _GNU_SOURCE
#include "codec.h"
#ifdef SLIDING
#include "sliding/strips.h"
#else
#include "strips.h"
#endif
#include <mpi.h>
#include <pthread.h>

#define WORLD MPI_COMM_WORLD

enum {
    HALO = REACH + 1,
    STATES = ORDER + 2,   /* the new one, and those that the codec predicts it from */
    RUN_CELLS = 6400,     /* the codec fits its predictor to this many at a time */
    OBSERVATION_COST = 5, /* in cells, counting the time to compress and copy a cell */
    MAX_CODED_CELL_BYTES = 34,
    PAGE_BYTES = 4096,
};
enum { RECORD_TAG, HALO_TAG };

/* This rank's part of the grid. Its shape includes the halo, from whose edge slices are counted. */
typedef struct {
    int rank, ranks;
    long left;   /* where the halo begins in the whole grid */
    long x0, x1; /* the slices that this rank computes */
    Shape shape;
    Stepper stepper;
    Row *rows;
    long row_count;
    Cell *state[STATES];
    MPI_Datatype edge;
} Part;

typedef struct {
    int file;
    uint8_t *record;
    long bytes;
} Flush;

static void *flush(void *argument) {
    const Flush *f = argument;
    long padded = (f->bytes + PAGE_BYTES - 1) & -PAGE_BYTES;
    CHECK(write(f->file, f->record, padded) == padded && !fdatasync(f->file));
    return NULL;
}

static int create_file(const char *folder, int rank) {
    char path[4096];
    snprintf(path, sizeof path, "%s/%d", folder, rank);
    int file = open(path, O_WRONLY | O_CREAT | O_TRUNC, 0600);
    CHECK(file >= 0);
    fcntl(file, F_SETFL, O_DIRECT); /* where the file system supports it */
    return file;
}

/* Cuts the grid into one strip for each rank, of equal cost and at least a halo wide. */
static void divide(const Input *input, int rank, int ranks, long *cut) {
    Shape whole = shape_of(input);
    long nx = whole.length, n = input->row_count;
    long *cost = calloc(nx, sizeof *cost);
    for (long i = n * rank / ranks; i < n * (rank + 1) / ranks; i++)
        cost[nearest(POSITION(input->rows[i]))] += OBSERVATION_COST;
    MPI_Allreduce(MPI_IN_PLACE, cost, nx, MPI_LONG, MPI_SUM, WORLD);
    long total = 0, before = 0, x = 0;
    for (long i = 0; i < nx; i++) total += cost[i] += whole.lines * whole.depth;
    cut[0] = 0;
    for (int part = 1; part <= ranks; part++) {
        long earliest = cut[part - 1] + HALO, latest = nx - HALO * (ranks - part);
        while (x < latest && (x < earliest || before + cost[x] / 2 < total * part / ranks))
            before += cost[x++];
        cut[part] = x;
    }
    free(cost);
}

static Part take_part(const Input *input, int rank, int ranks) {
    Shape whole = shape_of(input);
    long cut[ranks + 1], nz = whole.depth, ny = whole.lines;
    divide(input, rank, ranks, cut);
    long left = MAX(cut[rank] - HALO, 0), width = MIN(cut[rank + 1] + HALO, whole.length) - left;
    Part part = {rank, ranks, left, cut[rank] - left, cut[rank + 1] - left, {ny, width, nz}};
    part.rows = allocate(input->row_count * sizeof(Row));
    for (const Row *row = input->rows; row < input->rows + input->row_count; row++) {
        long x = nearest(POSITION(*row));
        if (x < cut[rank] - REACH || x >= cut[rank + 1] + REACH) continue;
        part.rows[part.row_count] = *row;
        POSITION(part.rows[part.row_count++]) -= left;
    }
    Input strip = *input;
    strip.rows = part.rows, strip.row_count = part.row_count;
    part.stepper = new_stepper(strip, width, part.x0, part.x1);
    for (int k = 0; k < STATES; k++) part.state[k] = allocate(nz * ny * width * sizeof(Cell));
    move_slices(input, left, width, part.state[0], width, 0);
    MPI_Type_vector(ny, HALO * nz * 4, width * nz * 4, MPI_FLOAT, &part.edge);
    MPI_Type_commit(&part.edge);
    return part;
}

/* The states before iteration k, newest first. No record refers to the initial state. */
static void find_past(const Part *part, int k, const Cell *past[ORDER + 1]) {
    for (int i = 0; i <= ORDER; i++) past[i] = part->state[MAX(k - 1 - i, 1) % STATES];
}

static long next_run(long cells_left) {
    return cells_left < RUN_CELLS * 3 / 2 ? cells_left : RUN_CELLS;
}

/* Writes iteration k's record, and returns its end. The first is raw, and has the observations. */
static uint8_t *write_record(const Part *part, int k, uint8_t *out) {
    const Cell *now = part->state[k % STATES], *past[ORDER + 1];
    find_past(part, k, past);
    if (k == 1) out = mempcpy(out, part->rows, part->row_count * sizeof(Row));
    for (long y = 0; y < part->shape.lines; y++) {
        long at = (y * part->shape.length + part->x0) * part->shape.depth;
        for (long end = at + (part->x1 - part->x0) * part->shape.depth, run; at < end; at += run) {
            run = next_run(end - at);
            out = k == 1 ? mempcpy(out, now + at, run * sizeof(Cell))
                         : encode(now, past, MIN(k - 2, ORDER), at, run, out);
        }
    }
    return out;
}

/* Sends the record to the rank that keeps its copy, appends the one that this rank keeps, and
 * exchanges halos. Returns the bytes that were appended. */
static int exchange(const Part *part, Cell *now, uint8_t *record, uint8_t *end, int room) {
    int rank = part->rank, ranks = part->ranks;
    int west = rank > 0 ? rank - 1 : MPI_PROC_NULL;
    int east = rank + 1 < ranks ? rank + 1 : MPI_PROC_NULL;
    long nz = part->shape.depth;
    MPI_Request requests[6];
    MPI_Status statuses[6];
    MPI_Irecv(end, room, MPI_BYTE, (rank + ranks - ranks / 2) % ranks, RECORD_TAG, WORLD, requests);
    MPI_Isend(record, end - record, MPI_BYTE, (rank + ranks / 2) % ranks, RECORD_TAG, WORLD,
              requests + 1);
    MPI_Irecv(now, 1, part->edge, west, HALO_TAG, WORLD, requests + 2);
    MPI_Irecv(now + part->x1 * nz, 1, part->edge, east, HALO_TAG, WORLD, requests + 3);
    MPI_Isend(now + part->x0 * nz, 1, part->edge, west, HALO_TAG, WORLD, requests + 4);
    MPI_Isend(now + (part->x1 - HALO) * nz, 1, part->edge, east, HALO_TAG, WORLD, requests + 5);
    MPI_Waitall(6, requests, statuses);
    int received;
    MPI_Get_count(statuses, MPI_BYTE, &received);
    return received;
}

static void commit(pthread_t writer) {
    pthread_join(writer, NULL);
    MPI_Barrier(WORLD);
}

/* Runs the iterations, and returns the last record. */
static uint8_t *iterate(const Input *input, Part *part, int file) {
    long cells = input->nz * input->ny * input->nx;
    long room = MIN(cells * MAX_CODED_CELL_BYTES + input->row_count * sizeof(Row), INT32_MAX);
    uint8_t *records[2] = {allocate(2 * room), allocate(2 * room)};
    pthread_t writer;
    Flush pending;
    for (int k = 1; k <= ITERATIONS; k++) {
        Cell *now = part->state[k % STATES];
        step_strip(&part->stepper, part->state[(k - 1) % STATES], now);
        uint8_t *record = records[k % 2], *end = write_record(part, k, record);
        end += exchange(part, now, record, end, room);
        if (k > 1) commit(writer);
        pending = (Flush){file, record, end - record};
        pthread_create(&writer, NULL, flush, &pending);
    }
    commit(writer);
    return pending.record;
}

/* The answer is decoded from the last record, so that checking the answer checks the codec too. */
static void write_answer(const Input *input, const Part *part, uint8_t *record) {
    const Cell *past[ORDER + 1];
    find_past(part, ITERATIONS, past);
    long nz = part->shape.depth, lines = part->shape.lines, cells = (part->x1 - part->x0) * nz;
    Cell *now =
        memset(part->state[ITERATIONS % STATES], 0, lines * part->shape.length * nz * sizeof(Cell));
    for (long y = 0; y < lines; y++) {
        long first = (y * part->shape.length + part->x0) * nz;
        for (long done = 0, run; done < cells; done += run) {
            run = next_run(cells - done);
            record = decode(now, past, first + done, run, record);
        }
    }
    move_slices(input, part->left + part->x0, part->x1 - part->x0, now + part->x0 * nz,
                part->shape.length, 1);
}

int main(int argc, char **argv) {
    int rank, ranks, threading;
    MPI_Init_thread(&argc, &argv, MPI_THREAD_FUNNELED, &threading);
    MPI_Comm_rank(WORLD, &rank);
    MPI_Comm_size(WORLD, &ranks);
    CHECK(argc == 7);
    Input input = open_input(argv);
    int file = create_file(argv[6], rank);

    MPI_Barrier(WORLD);
    double start = MPI_Wtime();
    Part part = take_part(&input, rank, ranks);
    uint8_t *record = iterate(&input, &part, file);
    if (rank == 0) printf("%.4f\n", MPI_Wtime() - start);

    write_answer(&input, &part, record);
    MPI_Type_free(&part.edge);
    MPI_Finalize();
}
