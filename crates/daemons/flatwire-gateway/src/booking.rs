//! Keeps a circuit that is too small for its rows for those that it was booked for.
//!
//! `configure` lists a flow's earlier rows first. The longest prefix that fits is booked. The other rows
//! get only the tokens above the bursts of that prefix, among them the one of the probes, which pause.

use std::collections::HashSet;

use flatwire_model::{FlowOverhead, TokenBucket};

use crate::config::ServiceGroup;
use crate::message::ServiceId;

/// The burst of a circuit, and the time in which it refills one token.
pub(crate) type CircuitContract = (u32, u64);

#[derive(Default)]
pub(crate) struct Booking {
    /// That for which the other fields hold. `None` after a change of the rows.
    contract: Option<CircuitContract>,
    unbooked_ids: HashSet<ServiceId>,
    booked_burst: u64,
    /// Mirrors the client library's policer.
    tokens: TokenBucket,
}

impl Booking {
    pub(crate) fn invalidate_rows(&mut self) {
        self.contract = None;
    }

    fn update_rows(&mut self, time_ns: u64, group: &ServiceGroup, contract: CircuitContract) {
        let ((burst_messages, interval_ns), Some(flow)) = (contract, &group.flow) else { return };
        let overhead = FlowOverhead::new(group.protocol, flow.class);
        let (mut burst, mut rate) = (0, f64::from(overhead.messages_per_second));
        (self.contract, self.booked_burst) = (Some(contract), 0);
        self.unbooked_ids.clear();
        for service in &group.services {
            let Some(own) = &service.flow else { continue };
            (burst, rate) =
                (burst + u64::from(own.burst_messages), rate + own.peak_messages_per_second);
            let total_burst = burst + u64::from(overhead.burst_messages);
            if total_burst <= burst_messages.into() && (1e9 / rate) as u64 >= interval_ns {
                self.booked_burst = burst;
            } else {
                self.unbooked_ids.insert(service.id);
            }
        }
        self.tokens.set_parameters(time_ns, &TokenBucket::new(burst_messages, interval_ns, 0));
    }

    /// Returns whether the service `id` of `group` may use a token at `time_ns`.
    pub(crate) fn has_token(
        &mut self,
        time_ns: u64,
        group: &ServiceGroup,
        contract: CircuitContract,
        id: ServiceId,
    ) -> bool {
        if self.contract != Some(contract) {
            self.update_rows(time_ns, group, contract);
        }
        self.booked_burst == 0
            || !self.unbooked_ids.contains(&id)
            || self.tokens.has_tokens(time_ns, self.booked_burst + 1)
    }

    pub(crate) fn record_message(&mut self, time_ns: u64) {
        self.tokens.take_token(time_ns);
    }
}
