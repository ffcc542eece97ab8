/* Lets a test cut the power of real processes. Load it with LD_PRELOAD; see supply.py.
 *
 * Every write goes to the real file, direct or not. First, the bytes that it replaces are appended
 * to a journal of that file, which a flush of the file empties. Changes to the folder's names have
 * a journal too, which a flush of the folder empties. After the process is killed, the journals say
 * exactly what a disk would have been free to lose.
 *
 *   POWER_CUT_FOLDER   the folder whose files are followed
 *   POWER_CUT_JOURNAL  a folder for the journals, on the same file system
 *   POWER_CUT_SHARED   a file of four int64, shared by all processes:
 *                      operations until the cut; the longest flush in microseconds; writes seen;
 *                      flushes of a file whose new name was not yet flushed
 */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <pthread.h>
#include <stdarg.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <time.h>
#include <unistd.h>

enum { LOCKS = 61, MAX_RENAMED = 64 };
enum { COUNTDOWN, FLUSH_US, WRITES, EARLY_FLUSHES };

static const char *folder, *journal;
static int64_t *shared;
static pthread_mutex_t names = PTHREAD_MUTEX_INITIALIZER, locks[LOCKS];
/* The files that were renamed since the folder's last flush. `names` guards them. */
static ino_t renamed[MAX_RENAMED];
static int renamed_count;

static int raw_open(const char *path, int flags, int mode) {
    return syscall(SYS_openat, AT_FDCWD, path, flags, mode);
}

static void check(int condition, const char *what) {
    if (!condition) {
        perror(what);
        abort();
    }
}

__attribute__((constructor)) static void initialise(void) {
    const char *path = getenv("POWER_CUT_SHARED");
    if (!path) return;
    int fd = raw_open(path, O_RDWR, 0);
    shared = mmap(0, 4 * sizeof *shared, PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0);
    check(shared != MAP_FAILED, "POWER_CUT_SHARED");
    close(fd);
    journal = getenv("POWER_CUT_JOURNAL");
    folder = getenv("POWER_CUT_FOLDER");
}

/* Once the countdown has run out, every write and flush of every process blocks for good. */
static void count_operation(void) {
    if (__atomic_sub_fetch(&shared[COUNTDOWN], 1, __ATOMIC_SEQ_CST) < 0)
        for (;;) pause();
}

static int is_inside(const char *path) {
    return folder && !strncmp(path, folder, strlen(folder)) && path[strlen(folder)] == '/';
}

static int is_followed(int fd, struct stat *it) {
    char link[64], path[PATH_MAX] = "";
    if (!folder || fstat(fd, it) || !(S_ISREG(it->st_mode) || S_ISDIR(it->st_mode))) return 0;
    snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    if (readlink(link, path, sizeof path - 1) < 0) return 0;
    return S_ISDIR(it->st_mode) ? !strcmp(path, folder) : is_inside(path);
}

static char *journal_of(ino_t inode, char *path) {
    snprintf(path, PATH_MAX, "%s/%lu.undo", journal, (unsigned long)inode);
    return path;
}

static void append(const char *path, const void *bytes, size_t count) {
    int fd = raw_open(path, O_WRONLY | O_APPEND | O_CREAT | O_CLOEXEC, 0600);
    check(syscall(SYS_write, fd, bytes, count) == (ssize_t)count, path);
    close(fd);
}

/* Takes the file's lock, and journals {offset, count, old length, kept} and the old bytes. */
static void before_change(int fd, struct stat *it, int64_t offset, int64_t count) {
    char path[PATH_MAX];
    pthread_mutex_lock(&locks[it->st_ino % LOCKS]);
    count_operation();
    __atomic_add_fetch(&shared[WRITES], 1, __ATOMIC_SEQ_CST);
    if (fcntl(fd, F_GETFL) & O_DSYNC) return;
    fstat(fd, it);
    if (count < 0) count = it->st_size > offset ? it->st_size - offset : 0;
    int64_t *record = malloc(32 + count);
    snprintf(path, sizeof path, "/proc/self/fd/%d", fd);
    int cached = raw_open(path, O_RDONLY | O_CLOEXEC, 0);
    int64_t kept = pread(cached, record + 4, count, offset);
    check(kept >= 0, "reading what a write replaces");
    close(cached);
    record[0] = offset, record[1] = count, record[2] = it->st_size, record[3] = kept;
    append(journal_of(it->st_ino, path), record, 32 + kept);
    free(record);
}

static long after_change(struct stat *it, long result) {
    pthread_mutex_unlock(&locks[it->st_ino % LOCKS]);
    return result;
}

#define CHANGE(fd, offset, count, call)                          \
    struct stat it;                                              \
    if (!is_followed(fd, &it)) return call;                      \
    before_change(fd, &it, offset, count);                       \
    return after_change(&it, call)

static int64_t position(int fd, const struct stat *it) {
    return fcntl(fd, F_GETFL) & O_APPEND ? it->st_size : lseek(fd, 0, SEEK_CUR);
}

ssize_t pwrite64(int fd, const void *bytes, size_t count, off64_t offset) {
    CHANGE(fd, offset, count, syscall(SYS_pwrite64, fd, bytes, count, offset));
}

ssize_t write(int fd, const void *bytes, size_t count) {
    CHANGE(fd, position(fd, &it), count, syscall(SYS_write, fd, bytes, count));
}

int ftruncate64(int fd, off64_t length) {
    CHANGE(fd, length, -1, syscall(SYS_ftruncate, fd, length));
}

/* A flush makes nothing durable while a cut can still take the file's name away. */
static void count_if_early(ino_t inode) {
    pthread_mutex_lock(&names);
    for (int n = 0; n < renamed_count; n++)
        if (renamed[n] == inode) __atomic_add_fetch(&shared[EARLY_FLUSHES], 1, __ATOMIC_SEQ_CST);
    pthread_mutex_unlock(&names);
}

/* The real flush is left out: the journal is what decides what lasts. */
static int flush(int fd, long call) {
    struct stat it;
    char path[PATH_MAX];
    if (!is_followed(fd, &it)) return syscall(call, fd);
    if (!S_ISDIR(it.st_mode)) count_if_early(it.st_ino);
    pthread_mutex_t *lock = S_ISDIR(it.st_mode) ? &names : &locks[it.st_ino % LOCKS];
    pthread_mutex_lock(lock);
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    usleep(now.tv_nsec % (shared[FLUSH_US] + 1));
    count_operation();
    if (S_ISDIR(it.st_mode)) snprintf(path, sizeof path, "%s/names", journal);
    else journal_of(it.st_ino, path);
    syscall(SYS_unlinkat, AT_FDCWD, path, 0);
    if (S_ISDIR(it.st_mode)) renamed_count = 0;
    pthread_mutex_unlock(lock);
    return 0;
}

int fsync(int fd) { return flush(fd, SYS_fsync); }
int fdatasync(int fd) { return flush(fd, SYS_fdatasync); }

/* Journals what each of these names leads to now, as one line, and keeps those files by links. */
static void before_renaming(const char *first, const char *second) {
    char line[4 * PATH_MAX] = "", path[PATH_MAX];
    const char *both[] = {first, second};
    pthread_mutex_lock(&names);
    count_operation();
    for (int n = 0; n < 2 && both[n]; n++) {
        struct stat it = {0};
        stat(both[n], &it);
        snprintf(path, sizeof path, "%s/%lu.kept", journal, (unsigned long)it.st_ino);
        check(!it.st_ino || !link(both[n], path) || errno == EEXIST, path);
        sprintf(line + strlen(line), "%s\t%lu\t", both[n], (unsigned long)it.st_ino);
    }
    strcat(line, "\n");
    snprintf(path, sizeof path, "%s/names", journal);
    append(path, line, strlen(line));
}

static long after_renaming(long result) {
    pthread_mutex_unlock(&names);
    return result;
}

int rename(const char *from, const char *to) {
    if (!is_inside(to)) return syscall(SYS_renameat, AT_FDCWD, from, AT_FDCWD, to);
    before_renaming(from, to);
    struct stat it;
    if (!stat(from, &it) && renamed_count < MAX_RENAMED) renamed[renamed_count++] = it.st_ino;
    return after_renaming(syscall(SYS_renameat, AT_FDCWD, from, AT_FDCWD, to));
}

int unlink(const char *path) {
    if (!is_inside(path) || access(path, F_OK)) return syscall(SYS_unlinkat, AT_FDCWD, path, 0);
    before_renaming(path, 0);
    return after_renaming(syscall(SYS_unlinkat, AT_FDCWD, path, 0));
}

int open64(const char *path, int flags, ...) {
    va_list rest;
    va_start(rest, flags);
    int mode = va_arg(rest, int);
    va_end(rest);
    if (!is_inside(path) || !(flags & (O_CREAT | O_TRUNC))) return raw_open(path, flags, mode);
    if (!access(path, F_OK)) {
        int fd = raw_open(path, flags & ~O_TRUNC, mode);
        if (fd >= 0 && flags & O_TRUNC) check(!ftruncate64(fd, 0), path);
        return fd;
    }
    before_renaming(path, 0);
    return after_renaming(raw_open(path, flags, mode));
}
