//! Serves the console for a synthetic grid of 1,000 relays and 100,000 flows, with one site down.

mod overlay;

use anyhow::Context;
use flatwire_console::{ConsoleOptions, Overlay, run_console};
use flatwire_management::HostFault;
use flatwire_model::{RelayId, Route};

#[tokio::main]
async fn main() -> anyhow::Result<()> {
    let overlay = overlay::SyntheticOverlay::generate(1_000, 100_000)?;
    let get_site = |relay| overlay.network.get_relay(relay).site;
    let mut sites =
        overlay.grants[1..].iter().map(|grant| get_site(grant.legs[0].routes[0].egress));
    // The browser test displays both routes of the first flow, so they must stay in service.
    let hops = overlay.grants[0].iter_routes().flat_map(Route::iter_hops);
    let live_relays = hops.flat_map(|hop| overlay.network.get_link(hop.direction).relays);
    let live_sites: Vec<_> = live_relays.chain([RelayId(0)]).map(get_site).collect();
    let site =
        sites.find(|site| !live_sites.contains(site)).context("no flow ends at a remote site")?;
    let relays = (0..overlay.network.relays.len()).map(RelayId::from_index);
    let site_relays = relays.filter(|&relay| get_site(relay) == site);
    overlay.state.lock().crashed_relays.extend(site_relays);
    let fault = HostFault { resource: "event log".into(), cause: "the disk is full".into() };
    overlay.state.lock().host_faults.insert(RelayId(0), vec![fault]);
    let options = ConsoleOptions {
        listen_address: ([127, 0, 0, 1], 0).into(),
        allowed_hosts: Vec::new(),
        tls: None,
        password_file: None,
        alarm_file: None,
        // Ten times the default, which shortens the first polling cycle to a few seconds.
        max_rate_kbps: 960.try_into()?,
    };
    run_console(overlay, options, |url| println!("{url}")).await
}
