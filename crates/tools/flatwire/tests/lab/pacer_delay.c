// A library for LD_PRELOAD that delays one send call of each pacer by 1.5 ms, about once a second.
//
// With PACER_DELAY=spin the pacer computes for that long, and otherwise it sleeps. Each delay is
// appended to the file PACER_DELAY_LOG, as the Unix time of its end in nanoseconds.
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static const long long DELAY_NS = 1500000, INTERVAL_NS = 1000000000;

static long long read_clock_ns(clockid_t clock) {
    struct timespec time;
    clock_gettime(clock, &time);
    return time.tv_sec * 1000000000LL + time.tv_nsec;
}

static void delay_pacer(void) {
    static __thread long long next_ns;
    long long now_ns = read_clock_ns(CLOCK_MONOTONIC);
    if (now_ns < next_ns) return;
    next_ns = now_ns + INTERVAL_NS;
    char name[16];
    prctl(PR_GET_NAME, name);
    if (strcmp(name, "pacer") != 0) return;
    int log = open(getenv("PACER_DELAY_LOG"), O_WRONLY | O_APPEND | O_CREAT, 0666);
    if (strcmp(getenv("PACER_DELAY"), "spin") == 0) {
        long long end_ns = read_clock_ns(CLOCK_THREAD_CPUTIME_ID) + DELAY_NS;
        while (read_clock_ns(CLOCK_THREAD_CPUTIME_ID) < end_ns) {}
    } else {
        nanosleep(&(struct timespec){.tv_nsec = DELAY_NS}, NULL);
    }
    dprintf(log, "%lld\n", read_clock_ns(CLOCK_REALTIME));
    close(log);
}

ssize_t sendto(int socket, const void *data, size_t length, int flags,
               const struct sockaddr *address, socklen_t address_length) {
    delay_pacer();
    return syscall(SYS_sendto, socket, data, length, flags, address, address_length);
}

ssize_t sendmsg(int socket, const struct msghdr *header, int flags) {
    delay_pacer();
    return syscall(SYS_sendmsg, socket, header, flags);
}
