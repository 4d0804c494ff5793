/* Preloaded into every process of a cluster: adds the seconds in the file HASTEN_FILE to the monotonic clock that they share. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <pthread.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>

static int (*read_clock)(clockid_t, struct timespec *);
static int (*timed_wait)(pthread_cond_t *, pthread_mutex_t *, const struct timespec *);
static volatile long *seconds;

__attribute__((constructor)) static void start(void) {
    int file = open(getenv("HASTEN_FILE"), O_RDONLY);
    seconds = mmap(0, sizeof *seconds, PROT_READ, MAP_SHARED, file, 0);
    close(file);
    timed_wait = dlsym(RTLD_NEXT, "pthread_cond_timedwait");
    read_clock = dlsym(RTLD_NEXT, "clock_gettime");
}

int clock_gettime(clockid_t clock, struct timespec *time) {
    if (!read_clock) start();
    int result = read_clock(clock, time);
    if (result == 0 && clock == CLOCK_MONOTONIC) time->tv_sec += *seconds;
    return result;
}

/* A deadline by the wall clock is far greater than any by the monotonic one. */
int pthread_cond_timedwait(pthread_cond_t *condition, pthread_mutex_t *mutex, const struct timespec *deadline) {
    struct timespec real = *deadline;
    if (real.tv_sec < 1000000000) real.tv_sec -= *seconds;
    return timed_wait(condition, mutex, &real);
}
