//! Deterministic application of log entries.

use std::mem;
use std::sync::Arc;

use flatwire_model::{FlowId, Grant, Leg, Refusal, RelayId, Route};

use super::divergence::compute_route_digest;
use super::names::NameWrite;
use super::record::{collect_relays, subtract_multiset};
use super::{
    Batch, Command, FlowPhase, FlowRecord, LedgerState, Registration, Reservation, Standing,
    create_flow_key, iter_egresses, iter_source_relays,
};

/// The reason why a command changed nothing.
#[derive(Clone, Debug, PartialEq)]
pub(crate) enum Rejection {
    Refused(Refusal),
    /// The flow is no longer in the state for which the command was proposed.
    Obsolete,
}

impl From<Refusal> for Rejection {
    fn from(refusal: Refusal) -> Self {
        Self::Refused(refusal)
    }
}

/// The effects of one log entry.
#[derive(Debug)]
pub(crate) struct AppliedBatch {
    pub batch: Arc<Batch>,
    /// One result for each command.
    pub results: Vec<Result<(), Rejection>>,
    pub released: Vec<Reservation>,
}

impl LedgerState {
    /// Applies `batch`, which a leader of `epoch` proposed.
    pub(crate) fn apply_batch(&mut self, batch: Arc<Batch>, epoch: u32) -> AppliedBatch {
        self.clock_ms = self.clock_ms.max(batch.clock_ms);
        self.names.remove_expired(self.clock_ms);
        let (mut released, network) = (Vec::new(), self.get_network().clone());
        let apply_command = |command: &Command| match command {
            Command::Book(_) | Command::BookRequest { .. } | Command::Reroute { .. }
                if batch.network_version < self.network_update.version =>
            {
                Err(Rejection::Obsolete)
            }
            Command::PutFlow(write)
                if write.grant.is_some() && batch.network_version < self.network_update.version =>
            {
                Err(Rejection::Obsolete)
            }
            Command::PutFlow(write) => self.apply_write(write, epoch, &mut released),
            Command::TouchName { key, revision } => {
                self.touch_name(key.clone(), *revision);
                Ok(())
            }
            Command::CancelPuts { source, expected_revision, revision } => {
                if self.get_revision_floor(*source, epoch) <= *expected_revision {
                    self.names.raise_floor(*source, *revision);
                }
                Ok(())
            }
            Command::UploadNetwork { offset, bytes } => self.append_upload(*offset, bytes),
            Command::StageNetwork { is_forced, .. }
            | Command::StageNetworkWithQuotas { is_forced, .. }
            | Command::PublishNetwork { is_forced, .. } => {
                let quota_scope = command.to_quota_scope();
                self.publish_network(quota_scope, Some(*is_forced), epoch, &mut released)
            }
            Command::CommitNetwork { closed_flows, .. } => {
                self.commit_network(closed_flows, &mut released)?;
                self.adoption.record_publication(epoch);
                Ok(())
            }
            Command::ReplayPublication { quota_scope } => {
                self.publish_network(*quota_scope, None, epoch, &mut released)
            }
            Command::AdvanceRequestEpoch { .. } | Command::CountFlow(_) => Ok(()),
            Command::AdoptCommittedNetwork { rank } | Command::AdoptNetworkWithQuotas { rank } => {
                self.adopt_committed_network(*rank, &mut released)
            }
            Command::RaiseNetworkRank(rank) => {
                self.adoption.raise_rank(*rank);
                Ok(())
            }
            Command::RecoverFlow { flow, version, legs } => {
                self.recover_flow(*flow, *version, legs, &mut released)
            }
            Command::StageAcceptedNetwork { .. } => self.stage_accepted_network(&mut released),
            Command::AdoptNetwork { keeps_bookings, .. } => {
                self.adopt_network(*keeps_bookings, &mut released)
            }
            Command::OpenLinks { version, waiting_relays } => {
                self.open_links(*version, waiting_relays, &mut released)
            }
            Command::CompleteNetwork { version } => {
                self.complete_network(*version, &mut released)?;
                if !batch.is_migrated {
                    self.add_new_homes(|flow| !flow.is_circuit());
                }
                Ok(())
            }
            Command::CompleteTransition { version } => {
                self.complete_network(*version, &mut released)?;
                self.add_new_homes(|_| true);
                Ok(())
            }
            Command::HoldCircuits(flows) => self.hold_circuits(flows),
            Command::ReleaseRoutes { flow, revision, routes } => {
                self.release_retired_routes(*flow, *revision, routes, &mut released)
            }
            Command::Book(grant) => self.book_flow(grant, None),
            Command::BookRequest { grant, open_id } => {
                self.book_flow(grant, None)?;
                open_id.iter().for_each(|&id| self.names.insert_open_id(grant.flow, id));
                Ok(())
            }
            Command::Activate(flow) => self.activate_flow(*flow, false),
            Command::Abort { flow, .. } => self.abort_flow(*flow, &mut released),
            Command::Close { flow, close_id } => self.close_flow(*flow, *close_id, &mut released),
            Command::Reroute { flow, version, legs } => {
                self.reroute_flow(*flow, *version, legs, None, batch.is_migrated, &mut released)
            }
            Command::Confirm { flow, revision, relays } => {
                self.confirm_revision(*flow, *revision, relays, &mut released)
            }
            Command::SkipRemoval { flow, revision, relays } => {
                self.confirm_revision(*flow, *revision, relays, &mut released)?;
                for &relay in relays {
                    let sequence = self.reread_sequences.entry(relay).or_default();
                    *sequence = crate::epoch::to_first_value(epoch).max(*sequence) + 1;
                }
                Ok(())
            }
            Command::MarkUnverified { relays, log_index } => {
                for &relay in relays {
                    self.unverified_relays.entry(relay).or_insert(*log_index);
                }
                Ok(())
            }
            Command::MarkVerified(relay) => {
                self.unverified_relays.remove(relay);
                Ok(())
            }
            Command::Register { relay, boot_id } => self.register_boot(*relay, *boot_id, epoch),
        };
        let results = batch.commands.iter().map(apply_command).collect();
        if batch.is_migrated {
            self.stop_older_predecessors(&mut released);
        }
        if !Arc::ptr_eq(&network, self.get_network()) {
            self.revise_claims();
        }
        AppliedBatch { batch, results, released }
    }

    /// Books `grant`. Its name must have no open flow, unless the caller then closes `replaced_flow`.
    pub(super) fn book_flow(
        &mut self,
        grant: &Arc<Grant>,
        replaced_flow: Option<FlowId>,
    ) -> Result<(), Rejection> {
        let is_open = self.find_open_flow(&create_flow_key(grant)).is_some();
        if grant.flow < self.next_flow || is_open && replaced_flow.is_none() {
            return Err(Rejection::Obsolete);
        }
        self.next_flow = FlowId(grant.flow.0 + 1);
        self.check_policy(&grant.spec, replaced_flow)?;
        self.book_committed_routes(grant, grant.iter_routes().collect())?;
        self.insert_record(FlowRecord {
            grant: grant.clone(),
            phase: FlowPhase::Booked,
            revision: 0,
            relays: self.list_holders(grant),
            unconfirmed_relays: collect_relays(iter_egresses(grant)),
            retired_routes: Vec::new(),
            standing: Standing::default(),
        });
        Ok(())
    }

    /// Books routes that a leader has admitted. Relays may be using them, so they are booked even if
    /// this release's admission test is stricter than that leader's.
    pub(super) fn book_committed_routes(
        &mut self,
        grant: &Grant,
        routes: Vec<&Route>,
    ) -> Result<(), Refusal> {
        self.links.overbook_routes(&grant.spec, routes.iter().copied())?;
        if let Err(refusal) = self.links.check_supply(routes) {
            tracing::error!(
                flow = grant.name,
                %refusal,
                "a committed flow fails this release's admission test; it stays booked, but bounds on the link may not hold until flows close or its schedule grows"
            );
        }
        Ok(())
    }

    /// Returns the relays that must hold `grant`.
    pub(super) fn list_holders(&self, grant: &Grant) -> Vec<RelayId> {
        collect_relays(iter_source_relays(self.get_network(), grant).chain(iter_egresses(grant)))
    }

    /// Makes each home that a version has given a source hold that source's flows that are `is_included`.
    fn add_new_homes(&mut self, is_included: impl Fn(FlowId) -> bool) {
        let mut additions = Vec::new();
        for &(source, flow) in self.source_flows.iter().filter(|(_, flow)| is_included(*flow)) {
            let homes = self.get_network().get_endpoint(source).home_relays.iter();
            additions.extend(
                homes.map(|&home| (home, flow)).filter(|key| !self.relay_flows.contains(key)),
            );
        }
        for (home, flow) in additions {
            let record = self.flows.get_mut(flow.0).expect("an open flow has a record");
            for relays in [&mut record.relays, &mut record.unconfirmed_relays] {
                *relays = collect_relays(relays.drain(..).chain([home]));
            }
            self.relay_flows.insert((home, flow));
        }
    }

    /// A leader may abort a flow in its first revision, so one that `is_replacement` starts with the second.
    pub(super) fn activate_flow(
        &mut self,
        flow: FlowId,
        is_replacement: bool,
    ) -> Result<(), Rejection> {
        let record = self.flows.get_mut(flow.0).filter(|record| record.phase == FlowPhase::Booked);
        let record = record.ok_or(Rejection::Obsolete)?;
        let grant = record.grant.clone();
        record.phase = FlowPhase::Active;
        record.unconfirmed_relays.clear();
        record.start_revision(iter_source_relays(self.links.network(), &grant));
        if is_replacement {
            record.start_revision(iter_egresses(&grant));
        }
        Ok(())
    }

    fn abort_flow(
        &mut self,
        flow: FlowId,
        released: &mut Vec<Reservation>,
    ) -> Result<(), Rejection> {
        let record =
            self.flows.get_mut(flow.0).filter(|record| record.phase != FlowPhase::Stopping);
        let record = record.ok_or(Rejection::Obsolete)?;
        record.phase = FlowPhase::Booked;
        let key = create_flow_key(&record.grant);
        self.touch_name(key, flow.0);
        self.names.remove_open_id(flow);
        self.stop_flow(flow, released)
    }

    /// Closes `flow` without a put, so its name keeps its revision.
    pub(super) fn close_flow(
        &mut self,
        flow: FlowId,
        close_id: Option<u64>,
        released: &mut Vec<Reservation>,
    ) -> Result<(), Rejection> {
        let revision = if flow.is_circuit() { 0 } else { flow.0 };
        self.close_at_revision(flow, revision, close_id, released)
    }

    pub(super) fn close_at_revision(
        &mut self,
        flow: FlowId,
        revision: u64,
        close_id: Option<u64>,
        released: &mut Vec<Reservation>,
    ) -> Result<(), Rejection> {
        self.stop_flow(flow, released)?;
        let key =
            create_flow_key(&self.get_flow(flow).expect("a stopping flow has a record").grant);
        let (clock_ms, closed_flow) = (self.clock_ms, Some(flow));
        self.names.insert_write(NameWrite { key, revision, clock_ms, closed_flow, close_id });
        Ok(())
    }

    pub(super) fn stop_flow(
        &mut self,
        flow: FlowId,
        released: &mut Vec<Reservation>,
    ) -> Result<(), Rejection> {
        let record =
            self.flows.get_mut(flow.0).filter(|record| record.phase != FlowPhase::Stopping);
        let record = record.ok_or(Rejection::Obsolete)?;
        let grant = record.grant.clone();
        let routes: Vec<_> = record.list_extra_routes().into_iter().cloned().collect();
        if mem::replace(&mut record.phase, FlowPhase::Stopping) == FlowPhase::Booked {
            // No ingress was ever enabled, so no record of the flow can be queued on a link.
            self.links.release_routes(&grant.spec, &routes);
            released.push(Reservation { grant: grant.clone(), routes });
        } else {
            record.retired_routes.extend(routes);
        }
        let relays = mem::take(&mut record.relays);
        for &relay in &relays {
            self.relay_flows.remove(&(relay, flow));
        }
        record.start_revision(relays);
        self.unindex_open_flow(&grant);
        self.claims.remove(&flow);
        Ok(())
    }

    /// The new grant has `recovered_version`, or else the one after `version`.
    ///
    /// A home of a destination keeps the flow until it stops, since an ingress that misses the new
    /// grant still sends there. With `is_migrated`, it loses the flow with its last route.
    pub(super) fn reroute_flow(
        &mut self,
        flow: FlowId,
        version: u32,
        legs: &[Leg],
        recovered_version: Option<u32>,
        is_migrated: bool,
        released: &mut Vec<Reservation>,
    ) -> Result<(), Rejection> {
        let is_current = |record: &&FlowRecord| {
            record.phase == FlowPhase::Active && record.grant.version == version
        };
        let record = self.flows.get(flow.0).filter(is_current).ok_or(Rejection::Obsolete)?;
        let (old, standing) = (record.grant.clone(), record.standing.clone());
        let version = recovered_version.unwrap_or(version + 1);
        let grant = Arc::new(Grant { version, legs: legs.to_vec(), ..(*old).clone() });
        let [old_routes, new_routes] =
            [&old.legs[..], legs].map(|legs| standing.list_extra_routes(legs));
        let added = subtract_multiset(new_routes.clone(), old_routes.clone());
        if recovered_version.is_some() {
            // The recovery has tested these routes without the retired ones, which carry nothing.
            self.links.overbook_routes(&grant.spec, added.clone())?;
        } else {
            self.book_committed_routes(&grant, added.clone())?;
        }
        if standing.has_routes() {
            // The leader has also booked the added routes that equal a revoked one.
            let proposed = standing.list_added_routes(&old, legs);
            let routes: Vec<_> = subtract_multiset(&proposed, added).into_iter().cloned().collect();
            released
                .extend((!routes.is_empty()).then(|| Reservation { grant: grant.clone(), routes }));
        }
        // The routes of a circuit stay booked.
        if !standing.has_routes() {
            self.update_claim(&old, legs);
        }

        let mut relays = self.list_holders(&grant);
        if !is_migrated {
            let get_homes =
                |leg: &Leg| &self.get_network().get_endpoint(leg.destination).home_relays;
            let homes = legs.iter().flat_map(get_homes).copied();
            let holders = homes.filter(|&home| self.relay_flows.contains(&(home, flow)));
            relays = collect_relays(holders.chain(relays));
        }
        let record = self.flows.get_mut(flow.0).ok_or(Rejection::Obsolete)?;
        let old_relays = mem::replace(&mut record.relays, relays.clone());
        for &relay in &old_relays {
            self.relay_flows.remove(&(relay, flow));
        }
        self.relay_flows.extend(relays.iter().map(|&relay| (relay, flow)));
        record
            .retired_routes
            .extend(subtract_multiset(old_routes, new_routes).into_iter().cloned());
        self.route_digest ^= compute_route_digest(&old) ^ compute_route_digest(&grant);
        record.grant = grant;
        record.start_revision(old_relays.into_iter().chain(relays));
        Ok(())
    }

    fn confirm_revision(
        &mut self,
        flow: FlowId,
        revision: u32,
        relays: &[RelayId],
        released: &mut Vec<Reservation>,
    ) -> Result<(), Rejection> {
        let record = self.flows.get_mut(flow.0).filter(|record| record.revision == revision);
        let record = record.ok_or(Rejection::Obsolete)?;
        record.unconfirmed_relays.retain(|relay| !relays.contains(relay));
        record.unconfirmed_relays.shrink_to_fit();
        let is_stopped = |route: &mut Route| relays.contains(&route.ingress);
        let routes: Vec<_> = record.retired_routes.extract_if(.., is_stopped).collect();
        record.retired_routes.shrink_to_fit();
        if !routes.is_empty() {
            self.links.release_routes(&record.grant.spec, &routes);
            released.push(Reservation { grant: record.grant.clone(), routes });
        }
        record.retire_revoked_routes(relays);
        if record.phase == FlowPhase::Stopping
            && record.unconfirmed_relays.is_empty()
            && !record.standing.has_routes()
        {
            self.flows.remove(flow.0);
            self.trip_flows.remove(&flow);
        }
        Ok(())
    }

    fn release_retired_routes(
        &mut self,
        flow: FlowId,
        revision: u32,
        routes: &[Route],
        released: &mut Vec<Reservation>,
    ) -> Result<(), Rejection> {
        let record = self.flows.get_mut(flow.0).filter(|record| {
            record.revision == revision
                && subtract_multiset(routes, &record.retired_routes).is_empty()
        });
        let record = record.ok_or(Rejection::Obsolete)?;
        record.retired_routes =
            subtract_multiset(&record.retired_routes, routes).into_iter().cloned().collect();
        self.links.release_routes(&record.grant.spec, routes);
        released.push(Reservation { grant: record.grant.clone(), routes: routes.to_vec() });
        Ok(())
    }

    fn register_boot(&mut self, relay: RelayId, boot_id: u64, epoch: u32) -> Result<(), Rejection> {
        let previous = self.registrations.get(&relay);
        if self.is_boot_registered(relay, boot_id, epoch) {
            return Err(Rejection::Obsolete);
        }
        let previous_incarnation = previous.map_or(0, |registration| registration.incarnation);
        let incarnation = previous_incarnation.max(crate::epoch::to_first_value(epoch)) + 1;
        self.registrations.insert(relay, Registration { boot_id, incarnation });
        Ok(())
    }
}
