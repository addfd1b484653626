// Measures the CPU time to send and receive one 512-byte cell across a veth pair, on one core.
// Usage: io_paths sendmmsg|gso|zerocopy|io_uring|af_xdp no_gro|gro|gro_list|af_xdp CELLS_PER_SLOT
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <err.h>
#include <fcntl.h>
#include <liburing.h>
#include <net/ethernet.h>
#include <netinet/ip.h>
#include <netinet/udp.h>
#include <sched.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <unistd.h>
#include <xdp/xsk.h>

#define CHECK(condition) if (!(condition)) err(1, "%s", #condition)
enum { CELL_BYTES = 512, MAX_CELLS = 127, FRAME_BYTES = 2048, FRAME_COUNT = 256, SLOT_COUNT = 4000 };

struct xdp_port {
    struct xsk_socket *socket;
    struct xsk_ring_prod fill, tx;
    struct xsk_ring_cons completion, rx;
};

static struct __attribute__((packed)) {
    struct ethhdr ethernet;
    struct iphdr ip;
    struct udphdr udp;
    char cell[CELL_BYTES];
} frame;
static int sockets[2], cell_count;
static struct xdp_port ports[2];
static struct io_uring ring;
static struct sockaddr_in address;
static char cells[MAX_CELLS * CELL_BYTES], buffers[MAX_CELLS][sizeof cells + 576];
static struct iovec send_vector = {cells, CELL_BYTES}, receive_vectors[MAX_CELLS];
static struct mmsghdr send_headers[MAX_CELLS], receive_headers[MAX_CELLS];

static void send_with_sendmmsg(void) { CHECK(sendmmsg(sockets[0], send_headers, cell_count, 0) == cell_count); }
static void send_with_gso(void) { CHECK(sendmmsg(sockets[0], send_headers, 1, 0) == 1); }

static void send_with_zerocopy(void) {
    CHECK(sendmmsg(sockets[0], send_headers, 1, MSG_ZEROCOPY) == 1);
    recvmsg(sockets[0], &(struct msghdr){0}, MSG_ERRQUEUE);
}

// The best case for io_uring: the GSO send and the GRO receive share one system call.
static void send_with_io_uring(void) {
    io_uring_prep_sendmsg(io_uring_get_sqe(&ring), sockets[0], &send_headers[0].msg_hdr, 0);
}

// The best case for AF_XDP: every frame is the same, so no headers or checksums are computed.
static void send_with_af_xdp(void) {
    struct xdp_port *sender = &ports[0];
    __u32 start;
    CHECK(xsk_ring_prod__reserve(&sender->tx, cell_count, &start));
    for (int index = 0; index < cell_count; index++)
        *xsk_ring_prod__tx_desc(&sender->tx, start + index) = (struct xdp_desc){.len = sizeof frame};
    xsk_ring_prod__submit(&sender->tx, cell_count);
    while (send(xsk_socket__fd(sender->socket), NULL, 0, MSG_DONTWAIT) < 0) CHECK(errno == EAGAIN);
    xsk_ring_cons__release(&sender->completion, xsk_ring_cons__peek(&sender->completion, FRAME_COUNT, &start));
}

static int receive_with_recvmmsg(void) {
    int bytes = 0, count = recvmmsg(sockets[1], receive_headers, MAX_CELLS, MSG_DONTWAIT, NULL);
    for (int index = 0; index < count; index++) bytes += receive_headers[index].msg_len;
    return bytes / CELL_BYTES;
}

static int receive_with_io_uring(void) {
    io_uring_prep_recvmsg(io_uring_get_sqe(&ring), sockets[1], &receive_headers[0].msg_hdr, MSG_DONTWAIT);
    struct io_uring_cqe *completions[2];
    CHECK(io_uring_submit_and_wait(&ring, 2) == 2 && io_uring_peek_batch_cqe(&ring, completions, 2) == 2);
    int received_count = completions[1]->res / CELL_BYTES;
    io_uring_cq_advance(&ring, 2);
    return received_count;
}

static int receive_with_af_xdp(void) {
    struct xdp_port *receiver = &ports[1];
    __u32 start = 0, fill_start = 0;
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
    size_t size = (FRAME_COUNT + 2) * FRAME_BYTES; // The first page holds the transmitted frame.
    __u32 start;
    CHECK(!xsk_umem__create(&umem, memcpy(aligned_alloc(4096, size), &frame, sizeof frame), size, &port->fill, &port->completion, NULL));
    CHECK(!xsk_socket__create(&port->socket, "cell", 0, umem, &port->rx, &port->tx, NULL));
    CHECK(xsk_ring_prod__reserve(&port->fill, FRAME_COUNT, &start));
    for (int index = 0; index < FRAME_COUNT; index++)
        *xsk_ring_prod__fill_addr(&port->fill, start + index) = (index + 2) * FRAME_BYTES;
    xsk_ring_prod__submit(&port->fill, FRAME_COUNT);
}

static void open_udp_socket(int side, int has_gro) {
    address = (struct sockaddr_in){AF_INET, htons(4790), {htonl(0x0a000001 + side)}};
    sockets[side] = socket(AF_INET, SOCK_DGRAM, 0);
    CHECK(!bind(sockets[side], (struct sockaddr *)&address, sizeof address));
    CHECK(!setsockopt(sockets[side], SOL_UDP, UDP_GRO, &has_gro, sizeof(int)));
    CHECK(!setsockopt(sockets[side], SOL_UDP, UDP_SEGMENT, &(int){CELL_BYTES}, sizeof(int)));
    CHECK(!setsockopt(sockets[side], SOL_SOCKET, SO_ZEROCOPY, &(int){1}, sizeof(int)));
}

// Builds the packet that the UDP socket sends for a cell of zeros.
static void build_frame(void) {
    int udp_bytes = sizeof frame.udp + CELL_BYTES, ip_bytes = sizeof frame.ip + udp_bytes;
    int shared_sum = 2 * 0x0a00 + 1 + 2 + IPPROTO_UDP;
    frame.ethernet = (struct ethhdr){{2, 0, 0, 0, 0, 2}, {2, 0, 0, 0, 0, 1}, htons(ETH_P_IP)};
    frame.ip = (struct iphdr){.version = 4, .ihl = 5, .tot_len = htons(ip_bytes), .ttl = 1, .protocol = IPPROTO_UDP,
                              .check = htons(0xffff - (0x4500 + ip_bytes + 0x100 + shared_sum)),
                              .saddr = htonl(0x0a000001), .daddr = htonl(0x0a000002)};
    frame.udp = (struct udphdr){.source = htons(4790), .dest = htons(4790), .len = htons(udp_bytes),
                                .check = htons(0xffff - (2 * 4790 + 2 * udp_bytes + shared_sum))};
}

// Joins two anonymous namespaces by a veth pair that carries separate packets, and opens each end.
static void create_link(char *const paths[2]) {
    int namespaces[2], has_gro = !strncmp(paths[1], "gro", 3);
    char command[256];
    for (int side = 0; side < 2; side++) {
        CHECK(!unshare(CLONE_NEWNET));
        namespaces[side] = open("/proc/self/ns/net", O_RDONLY);
    }
    sprintf(command, "ip link add cell type veth peer name cell netns /proc/%d/fd/%d", getpid(), namespaces[0]);
    CHECK(!system(command));
    for (int side = 0; side < 2; side++) {
        sprintf(command, "ip address add 10.0.0.%d/24 dev cell && "
                "ip link set cell address 2:0:0:0:0:%d gso_max_segs 1 up && "
                "ip neighbor add 10.0.0.%d lladdr 2:0:0:0:0:%d dev cell && ethtool -K cell tso off gro %s rx-gro-list %s",
                1 + side, 1 + side, 2 - side, 2 - side, has_gro ? "on" : "off", strcmp(paths[1], "gro_list") ? "off" : "on");
        CHECK(!setns(namespaces[side], CLONE_NEWNET) && !system(command));
        strcmp(paths[side], "af_xdp") ? open_udp_socket(side, has_gro) : open_xdp_port(side);
    }
}

int main(int argument_count, char **arguments) {
    CHECK(argument_count == 4 && (cell_count = atoi(arguments[3])) > 0 && cell_count <= MAX_CELLS);
    void (*send_slot)(void) = !strcmp(arguments[1], "gso")           ? send_with_gso
                              : !strcmp(arguments[1], "zerocopy")    ? send_with_zerocopy
                              : !strcmp(arguments[1], "io_uring")    ? send_with_io_uring
                              : !strcmp(arguments[1], "af_xdp")      ? send_with_af_xdp
                                                                     : send_with_sendmmsg;
    int (*receive_slot)(void) = send_slot == send_with_io_uring   ? receive_with_io_uring
                                : !strcmp(arguments[2], "af_xdp") ? receive_with_af_xdp
                                                                  : receive_with_recvmmsg;
    build_frame();
    create_link(arguments + 1);
    address.sin_addr.s_addr = frame.ip.daddr;
    if (send_slot == send_with_io_uring) CHECK(!io_uring_queue_init(8, &ring, 0));
    if (send_slot != send_with_sendmmsg) send_vector.iov_len *= cell_count;
    for (int index = 0; index < MAX_CELLS; index++) {
        receive_vectors[index] = (struct iovec){buffers[index], sizeof cells};
        receive_headers[index].msg_hdr = (struct msghdr){.msg_iov = &receive_vectors[index], .msg_iovlen = 1};
        send_headers[index].msg_hdr = (struct msghdr){&address, sizeof address, &send_vector, 1};
    }
    sleep(1); // The kernel reports a new carrier up to a second late.
    long received_count = 0;
    clock_t start = clock();
    for (int slot = 0; slot < SLOT_COUNT; slot++) {
        send_slot();
        received_count += receive_slot();
    }
    printf("%s to %s, %d cells: %.0f ns per cell, %.1f%% received\n", arguments[1], arguments[2], cell_count,
           (clock() - start) * 1e9 / CLOCKS_PER_SEC / received_count, received_count * 100.0 / SLOT_COUNT / cell_count);
}
