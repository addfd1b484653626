//! The replacement of the ledger's network by a later signed version.

use std::sync::Arc;

use flatwire_admission::{
    Ledger, Outages, Purpose, check_bound, check_changed_bound, check_idle_bound, version_1,
    version_2,
};
use flatwire_config::SignedNetwork;
use flatwire_control::operator::{
    build_partial_network, build_transitional_network, decompress_network,
};
use flatwire_model::{
    AdminState, CircuitEntry, ClusterVersion, FlowId, Grant, Leg, Network, Refusal, RelayId, Route,
    is_route_intact, iter_home_relays,
};
use serde::{Deserialize, Serialize};

use super::circuits::{CircuitChange, admit_circuits, check_protection, overbook_circuits};
use super::{Command, FlowPhase, FlowRecord, LedgerState, QuotaScope, Rejection, Reservation};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct NetworkUpdate {
    /// The chunks of the archive that the next `StageNetwork` commits.
    pub(super) upload: Vec<u8>,
    /// The latest committed version, or 0 while the ledger has its initial network.
    pub version: u64,
    /// The compressed signed form of `version`, which may omit its unchanged circuits.
    pub archive: Option<Arc<[u8]>>,
    /// The committed network, while the ledger uses its transitional form.
    pub target: Option<Arc<Network>>,
    /// The version that the transition started from. A snapshot omits it.
    #[serde(skip)]
    pub(super) completed_version: Option<u64>,
    /// The flows that `version` closed, as `source/name`. An image stores them separately.
    #[serde(skip)]
    pub closed_flows: Vec<String>,
    /// The relays that `version` made stubs. An image stores them separately.
    #[serde(skip)]
    pub(super) new_stub_relays: Vec<RelayId>,
}

/// The effect of a version on the ledger.
pub(crate) struct StagedNetwork {
    pub network: Arc<Network>,
    pub links: Ledger,
    denied_flows: Vec<FlowId>,
    circuits: Vec<CircuitChange>,
}

/// Parses a compressed signed network and verifies its signature. `known` supplies the circuits that
/// the archive omits.
pub(crate) fn extract_network(archive: &[u8], known: &Network) -> Result<SignedNetwork, String> {
    SignedNetwork::from_changes(&decompress_network(archive)?, &known.circuits)
        .map_err(|error| error.to_string())
}

impl LedgerState {
    pub(crate) fn get_network_update(&self) -> &NetworkUpdate {
        &self.network_update
    }

    /// Returns the latest committed network, in which only the operator's choices are draining.
    pub(crate) fn get_committed_network(&self) -> &Arc<Network> {
        self.network_update.target.as_ref().unwrap_or(self.get_network())
    }

    /// Returns the version that a relay must run before it applies a grant.
    pub(crate) fn get_required_network_version(&self) -> u64 {
        let update = &self.network_update;
        match update.target {
            Some(_) => update.completed_version.unwrap_or(update.version - 1),
            None => self.get_network().version,
        }
    }

    pub(super) fn append_upload(&mut self, offset: usize, bytes: &[u8]) -> Result<(), Rejection> {
        self.network_update.upload.truncate(offset);
        self.network_update.upload.extend(bytes);
        Ok(())
    }

    pub(super) fn stage_network(
        &mut self,
        is_forced: bool,
        released: &mut Vec<Reservation>,
    ) -> Result<(), Rejection> {
        let archive = std::mem::take(&mut self.network_update.upload);
        let staged = self.check_archive(&archive, is_forced)?;
        self.switch_network(archive, staged, released)
    }

    /// Stages the uploaded version without the admission test, and closes the flows that it forbids.
    pub(super) fn stage_accepted_network(
        &mut self,
        released: &mut Vec<Reservation>,
    ) -> Result<(), Rejection> {
        let (archive, network) = self.take_uploaded_network()?;
        let open = self.iter_flows().filter(|record| record.phase != FlowPhase::Stopping);
        let denied = open.filter(|record| !is_permitted(&network, &record.grant));
        let denied_flows = denied.map(|record| record.grant.flow).collect();
        self.switch_network(archive, self.stage_untested(network, denied_flows)?, released)
    }

    /// Tests the uploaded version, and returns the command that commits it if it directly follows this state.
    pub(crate) fn review_upload(
        &self,
        operator: String,
        is_forced: bool,
    ) -> Result<Command, Refusal> {
        let StagedNetwork { network, denied_flows: mut closed_flows, .. } =
            self.check_archive(&self.network_update.upload, is_forced)?;
        let excess_flows = self.check_flow_counts(&network, QuotaScope::LoweredLimit, is_forced)?;
        closed_flows.extend(excess_flows.into_iter().map(|(flow, _)| flow));
        Ok(Command::CommitNetwork {
            cluster_version: network.cluster_version,
            operator,
            closed_flows,
        })
    }

    /// Stages the uploaded version if an authority has signed it, and closes `closed_flows`.
    pub(super) fn commit_network(
        &mut self,
        closed_flows: &[FlowId],
        released: &mut Vec<Reservation>,
    ) -> Result<(), Rejection> {
        let archive = std::mem::take(&mut self.network_update.upload);
        let signed = self.verify_archive(&archive).map_err(Refusal::InvalidRequest)?;
        let staged = self.stage_untested(signed.get_network().clone(), closed_flows.to_vec())?;
        self.switch_network(archive, staged, released)
    }

    fn stage_untested(
        &self,
        network: Arc<Network>,
        denied_flows: Vec<FlowId>,
    ) -> Result<StagedNetwork, Refusal> {
        let transitional = build_transitional_network(self.get_network(), &network);
        let mut links = self.book_all_flows(Ledger::new(Arc::new(transitional)))?;
        let circuits = self.list_circuit_changes(&self.get_network().circuits, &network);
        overbook_circuits(&mut links, &circuits)?;
        Ok(StagedNetwork { network, links, denied_flows, circuits })
    }

    /// Returns `links` with the routes of every flow, which pass no admission test.
    fn book_all_flows(&self, mut links: Ledger) -> Result<Ledger, Refusal> {
        for record in self.iter_flows() {
            links.overbook_routes(&record.grant.spec, record.iter_booked_routes())?;
        }
        Ok(links)
    }

    /// Returns the uploaded archive and its network, if that continues the ledger's identifiers.
    fn take_uploaded_network(&mut self) -> Result<(Vec<u8>, Arc<Network>), Refusal> {
        let archive = std::mem::take(&mut self.network_update.upload);
        let signed =
            extract_network(&archive, self.get_network()).map_err(Refusal::InvalidRequest)?;
        let continuity = signed.check_continuity(self.get_network());
        continuity.map_err(|error| Refusal::InvalidRequest(error.to_string()))?;
        Ok((archive, signed.get_network().clone()))
    }

    /// Decides whether the version in `archive` may follow the committed one.
    pub(crate) fn check_archive(
        &self,
        archive: &[u8],
        is_forced: bool,
    ) -> Result<StagedNetwork, Refusal> {
        let signed = self.verify_archive(archive).map_err(Refusal::InvalidRequest)?;
        let network = signed.get_network().clone();
        let transitional = build_transitional_network(self.get_network(), &network);
        let mut links = self.links.with_network(Arc::new(transitional))?;
        let denied_flows =
            self.check_flows(&network, is_forced).map_err(Refusal::InvalidRequest)?;
        if signed.has_format_version_1() {
            let open = self.iter_flows().filter(|record| record.phase != FlowPhase::Stopping);
            let kept =
                open.map(|record| &*record.grant).filter(|grant| is_permitted(&network, grant));
            let former = self.book_all_flows(version_1::create_ledger(links.network().clone()))?;
            version_1::check_network(&self.links, &former, &network, kept)?;
        }
        let circuits = self.list_circuit_changes(&self.get_network().circuits, &network);
        // An entry of an earlier release keeps its outcome when it is replayed.
        check_protection(signed.get_network_as_signed(), &circuits)?;
        admit_circuits(&mut links, &circuits)
            .map_err(|refusal| self.append_replaced_circuits(refusal))?;
        Ok(StagedNetwork { network, links, denied_flows, circuits })
    }

    /// Switches to a version that was committed in entries which this ledger has lost. The proposer
    /// has verified its signer, since the authorities may have changed in those entries too.
    pub(super) fn adopt_network(
        &mut self,
        keeps_bookings: bool,
        released: &mut Vec<Reservation>,
    ) -> Result<(), Rejection> {
        let (archive, network) = self.take_uploaded_network()?;
        let transitional = Arc::new(build_transitional_network(self.get_network(), &network));
        let mut links = version_2::create_adoption_ledger(transitional.clone(), &network);
        let circuits = self.list_circuit_changes(&self.get_network().circuits, &network);
        overbook_circuits(&mut links, &circuits)?;
        let is_listed =
            |record: &FlowRecord| network.circuits.find_entry(record.grant.flow).is_some();
        let mut records: Vec<&FlowRecord> = self.iter_flows().collect();
        // The version's circuits go first, and those that it has removed last.
        records.sort_by_key(|record| {
            (!is_listed(record), record.standing.is_circuit, record.grant.spec.class)
        });
        records.retain(|record| {
            let (grant, routes) = (&record.grant, record.iter_booked_routes());
            let is_kept = record.phase != FlowPhase::Stopping
                && is_permitted(&network, grant)
                && check_bound(&network, grant).is_ok()
                && links.book_routes(&grant.spec, routes, Purpose::Restoration).is_ok();
            !is_kept
        });
        records.retain(|record| {
            let is_exempt =
                is_listed(record) || keeps_bookings && is_permitted(&network, &record.grant);
            record.phase != FlowPhase::Stopping && !is_exempt
        });
        let denied_flows = records.iter().map(|record| record.grant.flow).collect();
        // The routes of the denied flows stay booked until their ingresses have stopped.
        let mut links = self.book_all_flows(Ledger::new(transitional))?;
        overbook_circuits(&mut links, &circuits)?;
        self.switch_network(
            archive,
            StagedNetwork { network, links, denied_flows, circuits },
            released,
        )?;
        self.apply_circuits(&[], released);
        Ok(())
    }

    fn switch_network(
        &mut self,
        archive: Vec<u8>,
        StagedNetwork { network: next, links, denied_flows, circuits }: StagedNetwork,
        released: &mut Vec<Reservation>,
    ) -> Result<(), Rejection> {
        let completed_version = Some(self.get_required_network_version());
        let denied_records = denied_flows.iter().filter_map(|&flow| self.get_flow(flow));
        let closed_flows = denied_records.map(|record| format_flow(&next, &record.grant)).collect();
        let relays = self.get_network().relays.iter().zip(&next.relays).enumerate();
        let new_stubs = relays.filter(|(_, (old, new))| old.transit && !new.transit);
        let new_stub_relays = new_stubs.map(|(index, _)| RelayId::from_index(index)).collect();
        self.stage_circuits(&next, circuits);
        self.links = links;
        self.network_update = NetworkUpdate {
            upload: Vec::new(),
            version: next.version,
            archive: Some(archive.into()),
            target: Some(next),
            completed_version,
            closed_flows,
            new_stub_relays,
        };
        denied_flows.into_iter().try_for_each(|flow| self.close_flow(flow, None, released))
    }

    pub(super) fn complete_network(
        &mut self,
        version: u64,
        released: &mut Vec<Reservation>,
    ) -> Result<(), Rejection> {
        self.open_links(version, &[], released)?;
        self.network_update.target = None;
        Ok(())
    }

    pub(super) fn open_links(
        &mut self,
        version: u64,
        waiting_relays: &[RelayId],
        released: &mut Vec<Reservation>,
    ) -> Result<(), Rejection> {
        let network =
            self.build_opened_network(version, waiting_relays).ok_or(Rejection::Obsolete)?;
        self.links = self.links.with_network(Arc::new(network))?;
        self.apply_circuits(waiting_relays, released);
        Ok(())
    }

    /// Returns the network after [`Self::open_links`], or `None` unless `version` is in transition.
    pub(crate) fn build_opened_network(
        &self,
        version: u64,
        waiting_relays: &[RelayId],
    ) -> Option<Network> {
        let target =
            self.network_update.target.as_ref().filter(|target| target.version == version)?;
        Some(build_partial_network(self.get_network(), target, waiting_relays))
    }

    /// Returns the network in `archive` if it may follow the committed one.
    fn verify_archive(&self, archive: &[u8]) -> Result<SignedNetwork, String> {
        let next = extract_network(archive, self.get_network())?;
        next.check_successor(self.get_network()).map_err(|error| error.to_string())?;
        Ok(next)
    }

    /// Checks that every open flow keeps its bound and, unless `is_forced`, its routes and its
    /// permission. Returns the flows that `next` no longer permits.
    fn check_flows(&self, next: &Network, is_forced: bool) -> Result<Vec<FlowId>, String> {
        let mut denied_flows = Vec::new();
        let keeps_bound = |grant| match next.cluster_version >= ClusterVersion::V4 {
            true => check_changed_bound((self.get_network(), grant), (next, grant)).is_ok(),
            false => check_bound(next, grant).is_ok(),
        };
        // Ages include the reverse cells' serialization from cluster version 4 on.
        let raises_ages = self.get_network().cluster_version < ClusterVersion::V4
            && next.cluster_version >= ClusterVersion::V4;
        let exceeds_bound = |entry: &CircuitEntry| {
            check_bound(next, &entry.to_circuit().into_grant(entry.flow)).is_err()
        };
        for record in self.iter_flows().filter(|record| record.phase != FlowPhase::Stopping) {
            let grant = &record.grant;
            let create_error =
                |cause: &str| Err(format!("flow {} {cause}", format_flow(next, grant)));
            let entry = next.circuits.find_entry(grant.flow);
            let is_replaced = record.standing.is_circuit
                && entry != self.get_network().circuits.find_entry(grant.flow);
            if !is_permitted(next, grant) {
                if entry.is_some() {
                    return create_error("is a circuit of the version, which does not permit it");
                }
                // The version itself removes this circuit. At cluster version 1 each replica repeats
                // this test, so its result must stay that of earlier releases.
                let is_removed_circuit = record.standing.is_circuit
                    && self.get_network().cluster_version >= ClusterVersion::V2;
                if !is_forced && !is_removed_circuit {
                    return create_error(
                        "would lose an endpoint or its permission; close it, or use --force to close it",
                    );
                }
                denied_flows.push(grant.flow);
            } else if !keeps_bound(grant) && !self.has_outdated_routes(grant)
                || record.is_displaced() && entry.is_some_and(exceeds_bound)
            {
                if !is_replaced {
                    return create_error("would exceed its bound");
                } else if !is_forced {
                    return create_error(
                        "would exceed its bound until it has its new routes; use --force to accept that",
                    );
                }
            } else if !is_forced && loses_needed_route([self.get_network(), next], grant, |_| true)
            {
                return create_error(
                    "would lose a route; drain the relay or link first, or use --force",
                );
            } else if raises_ages
                && !is_forced
                && !self.has_outdated_routes(grant)
                && check_idle_bound(next, grant).is_err()
            {
                return create_error(
                    "would miss its bound at cluster version 4, where ages include each hop's reverse cell; \
                     publish smaller cells or a longer deadline, or close the flow, or use --force",
                );
            }
        }
        Ok(denied_flows)
    }

    /// Iterates over the flows that hold capacity on a draining link or through a draining relay or new stub, and
    /// those that depend on a draining home relay under `outages`.
    pub(crate) fn iter_flows_to_drain(&self, outages: &Outages) -> impl Iterator<Item = &Grant> {
        let network = self.get_committed_network();
        let is_draining = move |route: &Route| {
            route.iter_hops().any(|hop| {
                let relay = network.get_receiver(hop.direction);
                network.get_link(hop.direction).state == AdminState::Draining
                    || relay != route.egress
                        && (network.get_relay(relay).state == AdminState::Draining
                            || self.network_update.new_stub_relays.contains(&relay))
            })
        };
        self.iter_flows()
            .filter(move |record| {
                record.iter_used_routes().any(is_draining)
                    || record.phase == FlowPhase::Active
                        && depends_on_draining_home(network, outages, &record.grant, |_, _| true)
            })
            .map(|record| &*record.grant)
    }
}

/// Returns whether every working route to a destination of `grant` starts or ends at a draining relay
/// of an endpoint that has an active one too. Any other endpoint is reported as cut off. A route counts
/// only if it `is_usable` for the clients.
pub(crate) fn depends_on_draining_home(
    network: &Network,
    outages: &Outages,
    grant: &Grant,
    is_usable: impl Fn(&Leg, &Route) -> bool,
) -> bool {
    let is_active = |relay| network.get_relay(relay).state == AdminState::Active;
    let must_leave =
        |endpoint, relay| !is_active(relay) && iter_home_relays(network, endpoint).any(is_active);
    grant.legs.iter().any(|leg| {
        let live = leg.routes.iter().filter(|route| outages.is_route_live(network, route));
        let mut live = live.filter(|route| is_usable(leg, route)).peekable();
        live.peek().is_some()
            && live.all(|route| {
                must_leave(grant.spec.source, route.ingress)
                    || must_leave(leg.destination, route.egress)
            })
    })
}

/// Formats a flow as `source/name`.
pub(crate) fn format_flow(network: &Network, grant: &Grant) -> String {
    format!("{}/{}", network.get_endpoint(grant.spec.source).name, grant.name)
}

pub(super) fn is_permitted(network: &Network, grant: &Grant) -> bool {
    let mut endpoints = grant.spec.destinations.iter().chain([&grant.spec.source]);
    endpoints.all(|&endpoint| network.get_endpoint(endpoint).state != AdminState::Removed)
        && network.check_policy(&grant.spec, 0).is_ok()
}

/// Returns whether `next` breaks a route of `grant`. A drain leaves a route at a draining home, so that
/// one may break if its destination keeps another that `is_live`.
pub(crate) fn loses_needed_route(
    [current, next]: [&Network; 2],
    grant: &Grant,
    is_live: impl Fn(&Route) -> bool,
) -> bool {
    let is_draining = |relay| current.get_relay(relay).state == AdminState::Draining;
    grant.legs.iter().any(|leg| {
        let is_intact =
            |network, route| is_route_intact(network, [grant.spec.source, leg.destination], route);
        let has_survivor =
            || leg.routes.iter().any(|route| is_intact(next, route) && is_live(route));
        leg.routes.iter().any(|route| {
            is_intact(current, route)
                && !is_intact(next, route)
                && !((is_draining(route.ingress) || is_draining(route.egress)) && has_survivor())
        })
    })
}
