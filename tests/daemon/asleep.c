// Preloaded, this holds CLOCK_MONOTONIC back by the seconds in the file $ASLEEP, as Linux does for time spent suspended.
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static volatile unsigned char *asleep_s;

__attribute__((constructor)) static void map(void) {
    asleep_s = mmap(NULL, 1, PROT_READ, MAP_SHARED, open(getenv("ASLEEP"), O_RDONLY), 0);
}

int clock_gettime(clockid_t clock, struct timespec *time) {
    int result = syscall(SYS_clock_gettime, clock, time);
    if (clock == CLOCK_MONOTONIC && asleep_s) time->tv_sec -= *asleep_s;
    return result;
}
