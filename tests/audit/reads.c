/* Makes a node's reads fail or hang while a flag file exists. tests/audit preloads it.

   The file that STRATUS_READ_FAULT names holds two letters: `f` to fail or `h` to hang, and then
   `r` for the store's records alone or `a` for all files. */

#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

static int holds_records(int fd) {
    char link[64], path[4096] = "";
    snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    ssize_t length = readlink(link, path, sizeof path - 1);
    return length > 8 && !strcmp(path + length - 8, "/records");
}

static char fault_of(int fd) {
    char letters[2] = {0, 0};
    const char *name = getenv("STRATUS_READ_FAULT");
    int flag = name ? open(name, O_RDONLY | O_CLOEXEC) : -1;
    if (flag < 0) return 0;
    ssize_t length = read(flag, letters, sizeof letters);
    close(flag);
    return length == 2 && (letters[1] == 'a' || holds_records(fd)) ? letters[0] : 0;
}

ssize_t pread64(int fd, void *buffer, size_t size, off64_t at) {
    char fault;
    while ((fault = fault_of(fd)) == 'h') usleep(50000);
    if (fault == 'f') {
        errno = EIO;
        return -1;
    }
    return syscall(SYS_pread64, fd, buffer, size, at);
}
