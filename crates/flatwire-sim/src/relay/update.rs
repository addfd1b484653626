//! Applies a later network version to a running relay.

use std::sync::Arc;

use flatwire_crypto::PrivateKey;
use flatwire_model::Network;
use flatwire_proto::ForwarderCommand;

use super::RelayHost;
use crate::checks::schedule::ScheduleMonitor;

impl RelayHost {
    pub fn apply_network(&mut self, now_ns: u64, network: Arc<Network>, private_key: PrivateKey) {
        let Some(process) = &mut self.process else { return };
        let local_ns = self.clock.to_local_ns(now_ns);
        for (monitor, &direction) in
            process.monitors.iter_mut().zip(&network.get_relay(self.id).ports)
        {
            *monitor = ScheduleMonitor::new(network.get_schedule(direction));
        }
        process.forwarder.handle_command(local_ns, ForwarderCommand::SetNetwork(network.clone()));
        process.core.set_private_key(private_key);
        process.core.handle_network(local_ns, network);
        process.timeout_ns = local_ns;
        self.request_wake(now_ns);
    }
}
