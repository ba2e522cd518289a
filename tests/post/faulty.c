/* Preloaded into a command, this kills it or fails a call at its Nth change to a disk, or has a sector fail.
 *
 * KILL_AT=N, INTERRUPT_AT=N, HANG_UP_AT=N and FAIL_AT=N choose the change.
 * A read of the first sector of a file whose path has BAD_SECTOR_IN fails. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <signal.h>
#include <stdarg.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>

#define REAL(name) ((__typeof__(&name))dlsym(RTLD_NEXT, #name))

static int is_at(const char *variable, int count) { return getenv(variable) && atoi(getenv(variable)) == count; }

static int fails(void) {
    static _Atomic int changes;
    int count = ++changes;
    if (is_at("KILL_AT", count)) raise(SIGKILL);
    if (is_at("INTERRUPT_AT", count) && raise(SIGINT) == 0)
        for (;;) pause();
    /* The pause gives a handler time to act. */
    if (is_at("HANG_UP_AT", count) && raise(SIGHUP) == 0) sleep(2);
    return is_at("FAIL_AT", count) && (errno = EIO);
}

static int is_a_file(int fd) {
    struct stat facts;
    return fd > 2 && fstat(fd, &facts) == 0 && S_ISREG(facts.st_mode);
}

int mkdir(const char *path, mode_t mode) { return fails() ? -1 : REAL(mkdir)(path, mode); }
int rmdir(const char *path) { return fails() ? -1 : REAL(rmdir)(path); }
int unlink(const char *path) { return fails() ? -1 : REAL(unlink)(path); }
int unlinkat(int folder, const char *path, int flags) { return fails() ? -1 : REAL(unlinkat)(folder, path, flags); }
int rename(const char *from, const char *to) { return fails() ? -1 : REAL(rename)(from, to); }
int chown(const char *path, uid_t user, gid_t group) { return fails() ? -1 : REAL(chown)(path, user, group); }
ssize_t write(int fd, const void *bytes, size_t size) { return is_a_file(fd) && fails() ? -1 : REAL(write)(fd, bytes, size); }

/* No power is cut, so a real sync would only take time. */
int fsync(int fd) { return fails() ? -1 : 0; }

int open64(const char *path, int flags, ...) {
    va_list rest;
    va_start(rest, flags);
    mode_t mode = va_arg(rest, mode_t);
    va_end(rest);
    return (flags & O_CREAT) && fails() ? -1 : REAL(open64)(path, flags, mode);
}

ssize_t pread64(int fd, void *bytes, size_t size, off64_t at) {
    char link[32], path[4096] = "";
    snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    const char *bad = getenv("BAD_SECTOR_IN");
    if (bad && at < 4096 && readlink(link, path, sizeof path - 1) > 0 && strstr(path, bad)) return errno = EIO, -1;
    return REAL(pread64)(fd, bytes, size, at);
}
