// Measures the CPU time to send and receive one 512-byte cell across a veth pair, on one core.
// Usage: io_paths sendmmsg|gso|io_uring|af_xdp CELLS_PER_SLOT gro|no_gro
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <err.h>
#include <fcntl.h>
#include <liburing.h>
#include <netinet/udp.h>
#include <sched.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <unistd.h>
#include <xdp/xsk.h>

#define CHECK(condition) if (!(condition)) err(1, "%s", #condition)
enum { CELL_BYTES = 512, HEADER_BYTES = 42, MAX_CELLS = 64, FRAME_BYTES = 2048, FRAME_COUNT = 256 };

struct xdp_port {
    struct xsk_socket *socket;
    struct xsk_ring_prod fill, tx;
    struct xsk_ring_cons completion, rx;
};

static int sockets[2], cell_count;
static struct xdp_port ports[2];
static struct io_uring ring;
static struct sockaddr_in address;
static char cells[MAX_CELLS * CELL_BYTES], buffers[MAX_CELLS][sizeof cells + 576];
static struct iovec send_vector = {cells, CELL_BYTES}, receive_vectors[MAX_CELLS];
static struct mmsghdr send_headers[MAX_CELLS], receive_headers[MAX_CELLS];

static int transfer_messages(int message_count) {
    CHECK(sendmmsg(sockets[0], send_headers, message_count, 0) == message_count);
    int bytes = 0, count = recvmmsg(sockets[1], receive_headers, MAX_CELLS, MSG_DONTWAIT, NULL);
    for (int index = 0; index < count; index++) bytes += receive_headers[index].msg_len;
    return bytes / CELL_BYTES;
}

static int transfer_with_sendmmsg(void) { return transfer_messages(cell_count); }
static int transfer_with_gso(void) { return transfer_messages(1); }

// The best case for io_uring: the GSO send and the GRO receive share one system call.
static int transfer_with_io_uring(void) {
    io_uring_prep_sendmsg(io_uring_get_sqe(&ring), sockets[0], &send_headers[0].msg_hdr, 0);
    io_uring_prep_recvmsg(io_uring_get_sqe(&ring), sockets[1], &receive_headers[0].msg_hdr, MSG_DONTWAIT);
    struct io_uring_cqe *completions[2];
    CHECK(io_uring_submit_and_wait(&ring, 2) == 2 && io_uring_peek_batch_cqe(&ring, completions, 2) == 2);
    int received_count = completions[1]->res / CELL_BYTES;
    io_uring_cq_advance(&ring, 2);
    return received_count;
}

// The best case for AF_XDP: no headers or checksums are computed.
static int transfer_with_af_xdp(void) {
    struct xdp_port *sender = &ports[0], *receiver = &ports[1];
    __u32 start, fill_start = 0;
    CHECK(xsk_ring_prod__reserve(&sender->tx, cell_count, &start));
    for (int index = 0; index < cell_count; index++)
        *xsk_ring_prod__tx_desc(&sender->tx, start + index) =
            (struct xdp_desc){.addr = index * FRAME_BYTES, .len = HEADER_BYTES + CELL_BYTES};
    xsk_ring_prod__submit(&sender->tx, cell_count);
    while (send(xsk_socket__fd(sender->socket), NULL, 0, MSG_DONTWAIT) < 0) CHECK(errno == EAGAIN);
    xsk_ring_cons__release(&sender->completion, xsk_ring_cons__peek(&sender->completion, FRAME_COUNT, &start));
    int count = xsk_ring_cons__peek(&receiver->rx, FRAME_COUNT, &start);
    xsk_ring_prod__reserve(&receiver->fill, count, &fill_start);
    for (int index = 0; index < count; index++)
        *xsk_ring_prod__fill_addr(&receiver->fill, fill_start + index) =
            xsk_ring_cons__rx_desc(&receiver->rx, start + index)->addr;
    xsk_ring_prod__submit(&receiver->fill, count);
    xsk_ring_cons__release(&receiver->rx, count);
    return count;
}

static void open_xdp_port(int side) {
    struct xdp_port *port = &ports[side];
    struct xsk_umem *umem;
    size_t size = FRAME_COUNT * FRAME_BYTES;
    __u32 start;
    CHECK(!xsk_umem__create(&umem, memset(aligned_alloc(4096, size), 8, size), size, &port->fill, &port->completion, NULL));
    CHECK(!xsk_socket__create(&port->socket, "cell", 0, umem, &port->rx, &port->tx, NULL));
    CHECK(xsk_ring_prod__reserve(&port->fill, FRAME_COUNT, &start));
    for (int index = 0; index < FRAME_COUNT; index++)
        *xsk_ring_prod__fill_addr(&port->fill, start + index) = index * FRAME_BYTES;
    xsk_ring_prod__submit(&port->fill, FRAME_COUNT);
}

static void open_udp_socket(int side, int has_gro) {
    address = (struct sockaddr_in){AF_INET, htons(4790), {htonl(0x0a000001 + side)}};
    sockets[side] = socket(AF_INET, SOCK_DGRAM, 0);
    CHECK(!bind(sockets[side], (struct sockaddr *)&address, sizeof address));
    CHECK(!setsockopt(sockets[side], SOL_UDP, UDP_GRO, &has_gro, sizeof(int)));
    CHECK(!setsockopt(sockets[side], SOL_UDP, UDP_SEGMENT, &(int){CELL_BYTES}, sizeof(int)));
}

// Joins two anonymous namespaces by a veth pair that carries separate packets, and opens each end.
static void create_link(int is_xdp, int has_gro) {
    int namespaces[2];
    char command[256];
    for (int side = 0; side < 2; side++) {
        CHECK(!unshare(CLONE_NEWNET));
        namespaces[side] = open("/proc/self/ns/net", O_RDONLY);
    }
    sprintf(command, "ip link add cell type veth peer name cell netns /proc/%d/fd/%d", getpid(), namespaces[0]);
    CHECK(!system(command));
    for (int side = 0; side < 2; side++) {
        sprintf(command, "ip address add 10.0.0.%d/24 dev cell && ip link set cell gso_max_segs 1 up && "
                "ethtool -K cell tso off gro %s", 1 + side, has_gro ? "on" : "off");
        CHECK(!setns(namespaces[side], CLONE_NEWNET) && !system(command));
        is_xdp ? open_xdp_port(side) : open_udp_socket(side, has_gro);
    }
}

int main(int argument_count, char **arguments) {
    CHECK(argument_count == 4 && (cell_count = atoi(arguments[2])) > 0 && cell_count <= MAX_CELLS);
    int (*transfer_slot)(void) = !strcmp(arguments[1], "gso")        ? transfer_with_gso
                                 : !strcmp(arguments[1], "io_uring") ? transfer_with_io_uring
                                 : !strcmp(arguments[1], "af_xdp")   ? transfer_with_af_xdp
                                                                     : transfer_with_sendmmsg;
    create_link(transfer_slot == transfer_with_af_xdp, !strcmp(arguments[3], "gro"));
    if (transfer_slot == transfer_with_io_uring) CHECK(!io_uring_queue_init(8, &ring, 0));
    if (transfer_slot != transfer_with_sendmmsg) send_vector.iov_len *= cell_count;
    for (int index = 0; index < MAX_CELLS; index++) {
        receive_vectors[index] = (struct iovec){buffers[index], sizeof cells};
        receive_headers[index].msg_hdr = (struct msghdr){.msg_iov = &receive_vectors[index], .msg_iovlen = 1};
        send_headers[index].msg_hdr = (struct msghdr){&address, sizeof address, &send_vector, 1};
    }
    long received_count = 0;
    clock_t start = clock();
    for (int slot = 0; slot < 10000; slot++) received_count += transfer_slot();
    printf("%s %d %s: %.0f ns per cell, %.1f%% received\n", arguments[1], cell_count, arguments[3],
           (clock() - start) * 1e9 / CLOCKS_PER_SEC / received_count, received_count / 100.0 / cell_count);
}
