//! Two network namespaces joined by veth pairs that carry separate packets.

use std::net::SocketAddr;
use std::process::Command;

use anyhow::{Context, ensure};
use flatwire_lab::Namespace;

/// Returns the address of `side` (0 is the system under test) on the veth pair `link_index`.
pub(crate) fn get_address(link_index: usize, side: usize) -> SocketAddr {
    SocketAddr::from(([10, 0, link_index as u8, 1 + side as u8], 4_790))
}

/// Creates the namespace of the system under test and that of its peers.
///
/// `gso_max_segs 1` makes the sender's kernel split each GSO batch in software, as for a network
/// card without UDP segmentation. With `has_gro` the receiver's kernel may merge the packets again,
/// as it does behind any network card.
pub(crate) fn create_namespaces(
    link_count: usize,
    has_gro: bool,
) -> anyhow::Result<[Namespace; 2]> {
    let namespaces = [Namespace::create()?, Namespace::create()?];
    let peer_path = namespaces[1].format_path();
    for link_index in 0..link_count {
        let name = format!("cell{link_index}");
        let settings = "numtxqueues 1 numrxqueues 1";
        let script = format!(
            "link add {name} {settings} type veth peer name {name} {settings} netns {peer_path}"
        );
        namespaces[0].run_batch("ip", &script)?;
        for (side, namespace) in namespaces.iter().enumerate() {
            let address = get_address(link_index, side).ip();
            let script = format!(
                "link set lo up\naddress add {address}/24 dev {name}\nlink set {name} gso_max_segs 1 up"
            );
            namespace.run_batch("ip", &script)?;
            if has_gro {
                namespace.run_inside(|| enable_gro(&name))?;
            }
        }
    }
    Ok(namespaces)
}

fn enable_gro(interface: &str) -> anyhow::Result<()> {
    // veth passes a packet to GRO only if the sending end has no segmentation offload.
    let output =
        Command::new("ethtool").args(["-K", interface, "gro", "on", "tso", "off"]).output();
    let output = output.context("cannot run `ethtool`: install it, or pass --no-gro")?;
    ensure!(
        output.status.success(),
        "`ethtool -K` failed: {}",
        String::from_utf8_lossy(&output.stderr)
    );
    Ok(())
}
