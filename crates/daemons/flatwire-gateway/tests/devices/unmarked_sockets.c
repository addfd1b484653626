/* For LD_PRELOAD: refuses SO_MARK, as Linux 5.16 does without CAP_NET_ADMIN. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <sys/socket.h>

int setsockopt(int socket, int level, int name, const void *value, socklen_t length) {
    int (*set_real_option)(int, int, int, const void *, socklen_t) = dlsym(RTLD_NEXT, "setsockopt");
    if (level == SOL_SOCKET && name == SO_MARK) {
        errno = EPERM;
        return -1;
    }
    return set_real_option(socket, level, name, value, length);
}
