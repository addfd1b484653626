/* An LD_PRELOAD library for measure_latency.py. For each test message, it records when an
 * unmodified process woke up and when it began to write the message to a socket. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <err.h>
#include <fcntl.h>
#include <stdint.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/uio.h>
#include <time.h>

#define CALL_NEXT(name, ...) ({ \
    static __typeof__(name) *next; \
    if (!next) next = dlsym(RTLD_NEXT, #name); \
    next(__VA_ARGS__); })

/* The bytes of a test message that precede the low 16 bits of its index. */
static const uint8_t MARKER[] = {2, 0, 0, 0, 0, 1, 0x88, 0xb8, 0, 0};

static struct { uint64_t wake_ns, write_ns; } *records;
static __thread uint64_t wake_ns;

__attribute__((constructor)) static void map_records(void) {
    int descriptor = open(getenv("TIMESTAMP_FILE") ?: "", O_RDWR | O_CLOEXEC);
    records = mmap(NULL, sizeof *records << 16, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_POPULATE,
                   descriptor, 0);
    if (records == MAP_FAILED) err(2, "cannot map TIMESTAMP_FILE");
}

static uint64_t read_clock_ns(void) {
    struct timespec time;
    clock_gettime(CLOCK_REALTIME, &time);
    return time.tv_sec * UINT64_C(1000000000) + time.tv_nsec;
}

/* Of the writes of one message by the processes that share the file, the first is recorded. */
static void record_write(const void *buffer, size_t length) {
    const uint8_t *match = buffer, *end = match + length;
    while (end - match > 2 && (match = memmem(match, end - match - 2, MARKER, sizeof MARKER))) {
        match += sizeof MARKER;
        int index = match[0] << 8 | match[1];
        if (__sync_bool_compare_and_swap(&records[index].write_ns, 0, read_clock_ns()))
            records[index].wake_ns = wake_ns;
    }
}

/* A call with a zero timeout does not sleep, so its return is no wake-up. */
int epoll_wait(int descriptor, struct epoll_event *events, int capacity, int timeout_ms) {
    int event_count = CALL_NEXT(epoll_wait, descriptor, events, capacity, timeout_ms);
    if (timeout_ms != 0) wake_ns = read_clock_ns();
    return event_count;
}

ssize_t sendmsg(int descriptor, const struct msghdr *message, int flags) {
    for (size_t index = 0; index < message->msg_iovlen; index++)
        record_write(message->msg_iov[index].iov_base, message->msg_iov[index].iov_len);
    return CALL_NEXT(sendmsg, descriptor, message, flags);
}

ssize_t send(int descriptor, const void *buffer, size_t length, int flags) {
    record_write(buffer, length);
    return CALL_NEXT(send, descriptor, buffer, length, flags);
}

ssize_t sendto(int descriptor, const void *buffer, size_t length, int flags,
               __CONST_SOCKADDR_ARG address, socklen_t address_length) {
    record_write(buffer, length);
    return CALL_NEXT(sendto, descriptor, buffer, length, flags, address, address_length);
}
