// Preloaded, this holds up each write under the folder $HUNG_FOLDER for as long as the file $HUNG_WHILE exists.
#define _GNU_SOURCE
#include <limits.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

ssize_t pwrite64(int file, const void *bytes, size_t length, off64_t offset) {
    char link[64], path[PATH_MAX] = "", *folder = getenv("HUNG_FOLDER");
    snprintf(link, sizeof link, "/proc/self/fd/%d", file);
    int is_in_it = readlink(link, path, sizeof path - 1) > 0 && !strncmp(path, folder, strlen(folder));
    while (is_in_it && !access(getenv("HUNG_WHILE"), F_OK)) usleep(10000);
    return syscall(SYS_pwrite64, file, bytes, length, offset);
}
