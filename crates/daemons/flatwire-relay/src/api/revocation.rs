//! Closes the connections of callers that a network version has removed.

use std::sync::{Arc, Weak, mpsc};
use std::time::Duration;

use super::access::Identity;
use super::read_gate::ReadGate;
use crate::driver::SharedDriver;

const REVOCATION_INTERVAL: Duration = Duration::from_millis(500);

/// An authenticated connection.
pub(crate) type Connection = (Identity, Weak<ReadGate>);

/// Closes each of the `established` connections once its identity belongs to no principal.
pub(crate) async fn close_revoked_connections(
    driver: SharedDriver,
    established: mpsc::Receiver<Connection>,
) -> anyhow::Result<()> {
    let (mut connections, mut revoked) = (Vec::new(), Vec::new());
    loop {
        // The delay of one interval lets the streams of a revoked connection report the reason.
        tokio::time::sleep(REVOCATION_INTERVAL).await;
        let gates = revoked.drain(..).filter_map(|(_, gate)| Weak::upgrade(&gate));
        gates.for_each(|gate: Arc<ReadGate>| gate.close_connection());
        connections.extend(established.try_iter());
        connections.retain(|(_, gate)| gate.strong_count() > 0);
        let driver = driver.lock();
        revoked.extend(
            connections.extract_if(.., |(identity, _)| !driver.access.has_principal(*identity)),
        );
    }
}
