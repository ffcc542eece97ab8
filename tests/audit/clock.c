/* Shifts a node's wall clock by the seconds in the file that STRATUS_CLOCK_FAULT names. */

#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static int (*real_clock)(clockid_t, struct timespec *);

/* The allocator reads a clock, so this cannot wait for the first call: dlsym allocates. */
__attribute__((constructor)) static void find_the_real_clock(void) {
    real_clock = dlsym(RTLD_NEXT, "clock_gettime");
}

static long shift_s(void) {
    char text[32] = "";
    int before = errno;
    const char *name = getenv("STRATUS_CLOCK_FAULT");
    int file = name ? open(name, O_RDONLY | O_CLOEXEC) : -1;
    ssize_t length = file < 0 ? 0 : read(file, text, sizeof text - 1);
    if (file >= 0) close(file);
    errno = before;
    return length > 0 ? atol(text) : 0;
}

int clock_gettime(clockid_t clock, struct timespec *time) {
    int result = real_clock ? real_clock(clock, time) : syscall(SYS_clock_gettime, clock, time);
    if (result == 0 && clock == CLOCK_REALTIME) time->tv_sec += shift_s();
    return result;
}
