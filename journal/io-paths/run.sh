#!/usr/bin/env bash
# Needs root and the Debian packages ethtool, iproute2, libbpf-dev, liburing-dev and libxdp-dev.
set -euo pipefail

program=$(mktemp)
trap 'rm -f "$program"' EXIT
cc -O2 -Wall -o "$program" "$(dirname "$0")/io_paths.c" -luring -lxdp
for cell_count in 27 64; do
    for variant in sendmmsg:no_gro gso:no_gro sendmmsg:gro gso:gro gso:gro_list zerocopy:gro \
        io_uring:gro af_xdp:af_xdp af_xdp:gro gso:af_xdp; do
        LIBXDP_SKIP_DISPATCHER=1 "$program" "${variant%:*}" "${variant#*:}" "$cell_count" 2>&1 |
            grep -v ^libbpf
    done
done
