/* For LD_PRELOAD: marks every interface as a bond member, so that a bridge and its ports can
   represent a bond on a kernel without the bonding driver. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <ifaddrs.h>
#include <net/if.h>
#include <stddef.h>

int getifaddrs(struct ifaddrs **list) {
    int (*get_real_addresses)(struct ifaddrs **) = dlsym(RTLD_NEXT, "getifaddrs");
    int result = get_real_addresses(list);
    for (struct ifaddrs *entry = result == 0 ? *list : NULL; entry; entry = entry->ifa_next) {
        entry->ifa_flags |= IFF_SLAVE;
    }
    return result;
}
