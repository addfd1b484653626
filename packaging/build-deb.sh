#!/usr/bin/env bash
# Builds the package and prints its path: $1, by default target/flatwire_VERSION_ARCHITECTURE.deb.
set -euo pipefail
cd "$(dirname "$0")/.."
umask 022

cargo build --locked --release
binary=target/release/flatwire
version=$($binary --version | cut -d' ' -f2)
architecture=$(dpkg --print-architecture)
root=$(mktemp -d)
trap 'rm -r "$root"' EXIT
chmod 755 "$root"

# Copies standard input to the path $1 in the package.
install_file() {
    install -D -m 644 /dev/stdin "$root/$1"
}

install -D -s -t "$root/usr/bin" $binary target/release/flatwired
for unit in packaging/systemd/*.service; do
    cat packaging/systemd/hardening.conf "$unit" | install_file "usr/lib/systemd/system/${unit##*/}"
done
install_file usr/lib/systemd/system/flatwire-gateway-block.path <packaging/systemd/flatwire-gateway-block.path
install_file usr/lib/sysusers.d/flatwire.conf <packaging/systemd/sysusers.conf
install_file usr/lib/sysctl.d/30-flatwire.conf <packaging/systemd/sysctl.conf
install -D -m 644 -t "$root/usr/share/snmp/mibs" packaging/snmp/FLATWIRE-MIB.txt
install -D -m 644 -t "$root/usr/share/flatwire/prometheus" packaging/prometheus/{alerts,prometheus}.yml
$binary completions bash | install_file usr/share/bash-completion/completions/flatwire
$binary completions zsh | install_file usr/share/zsh/vendor-completions/_flatwire
$binary completions fish | install_file usr/share/fish/vendor_completions.d/flatwire.fish
$binary man-pages --output-directory "$root/usr/share/man/man1"
gzip -9n "$root"/usr/share/man/man1/*
install_file usr/share/doc/flatwire/copyright <LICENSE
cp -r README.md CHANGELOG.md docs examples "$root/usr/share/doc/flatwire"
# The manual links to the module documentation.
find crates testbed -name "*.md" -print0 | xargs -0 cp --parents -t "$root/usr/share/doc/flatwire"

sed -e "s/@VERSION@/$version/" -e "s/@ARCHITECTURE@/$architecture/" \
    -e "s/@LIBC_VERSION@/$(getconf GNU_LIBC_VERSION | cut -d' ' -f2)/" \
    packaging/debian/control | install_file DEBIAN/control
install -m 755 packaging/debian/{postinst,prerm} "$root/DEBIAN"

package=${1:-target/flatwire_${version}_$architecture.deb}
dpkg-deb --root-owner-group --build "$root" "$package" >&2
echo "$package"
