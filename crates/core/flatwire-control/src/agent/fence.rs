//! Rejects instructions that were derived from an older ledger state than those already applied.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Bound;
use std::sync::Arc;

use flatwire_model::{FlowId, Grant};

use crate::messages::{
    EPOCH_SHIFT, FlowPage, Instruction, InstructionBatch, LedgerVersion, VersionProof,
};

/// Most removed flows whose version is retained. Evicting one raises the minimum version instead.
const MAX_TOMBSTONE_COUNT: usize = 8_192;

/// A flow's state, ordered as it advances within one ledger version.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Stage {
    Installed { grant_version: u32, is_ingress_enabled: bool },
    Removed,
}

impl From<&Instruction> for Stage {
    fn from(instruction: &Instruction) -> Self {
        match *instruction {
            Instruction::Install { ref grant, is_ingress_enabled } => {
                Self::Installed { grant_version: grant.version, is_ingress_enabled }
            }
            Instruction::Remove(_) => Self::Removed,
        }
    }
}

#[derive(Default)]
pub(crate) struct Fence {
    minimum: LedgerVersion,
    /// The latest version of an applied batch.
    pub applied_version: LedgerVersion,
    pub applied_version_proof: VersionProof,
    flows: BTreeMap<FlowId, (LedgerVersion, Stage)>,
    tombstones: VecDeque<FlowId>,
    grants: BTreeMap<FlowId, Arc<Grant>>,
}

impl Fence {
    pub(crate) fn get_minimum(&self) -> LedgerVersion {
        self.minimum
    }

    /// Returns the latest instruction for `flow`, if that installed it.
    pub(crate) fn find_installation(&self, flow: FlowId) -> Option<Instruction> {
        let (_, Stage::Installed { is_ingress_enabled, .. }) = *self.flows.get(&flow)? else {
            return None;
        };
        Some(Instruction::Install { grant: self.grants.get(&flow)?.clone(), is_ingress_enabled })
    }

    /// Lists the online flows whose latest instruction installed their first grant with the ingress disabled.
    pub(crate) fn list_disabled_flows(&self) -> Vec<FlowId> {
        let disabled = Stage::Installed { grant_version: 1, is_ingress_enabled: false };
        let flows =
            self.flows.iter().filter(|(flow, (_, stage))| *stage == disabled && !flow.is_circuit());
        flows.map(|(&flow, _)| flow).collect()
    }

    /// Iterates over the grants from before the epoch of `term`.
    pub(crate) fn iter_earlier_grants(&self, term: u64) -> impl Iterator<Item = &Arc<Grant>> {
        self.grants.values().filter(move |grant| {
            matches!(self.flows.get(&grant.flow), Some((version, _))
                if version.term >> EPOCH_SHIFT < term >> EPOCH_SHIFT)
        })
    }

    /// Rejects all terms below `term` from now on.
    pub(crate) fn observe_term(&mut self, term: u64) {
        self.minimum = self.minimum.max(LedgerVersion { term, log_index: 0 });
    }

    /// Returns the instructions of `batch` that change a flow, or `None` if the batch is stale.
    pub(crate) fn apply_batch(&mut self, batch: InstructionBatch) -> Option<Vec<Instruction>> {
        let InstructionBatch { version, version_proof, mut instructions, .. } = batch;
        if version < self.minimum {
            return None;
        }
        self.observe_term(version.term);
        if version > self.applied_version {
            (self.applied_version, self.applied_version_proof) = (version, version_proof);
        }
        instructions.retain(|instruction| {
            self.advance_flow(instruction.get_flow(), version, instruction.into())
        });
        while self.tombstones.len() > MAX_TOMBSTONE_COUNT
            && let Some(flow) = self.tombstones.pop_front()
        {
            if let Some(&(removed_version, Stage::Removed)) = self.flows.get(&flow) {
                self.flows.remove(&flow);
                self.minimum = self.minimum.max(removed_version);
            }
        }
        Some(self.remove_replaced_flows(instructions))
    }

    /// Precedes an installation by a removal if another flow has its identifier. A ledger that was
    /// initialized while this relay was cut off can have assigned the identifier again.
    fn remove_replaced_flows(&mut self, instructions: Vec<Instruction>) -> Vec<Instruction> {
        let mut expanded = Vec::with_capacity(instructions.len());
        for instruction in instructions {
            match &instruction {
                Instruction::Install { grant, .. } => {
                    // A restored ledger can give one version other routes, and the flow lives on.
                    let is_other_flow =
                        |old: Arc<Grant>| (&old.name, &old.spec) != (&grant.name, &grant.spec);
                    if self.grants.insert(grant.flow, grant.clone()).is_some_and(is_other_flow) {
                        expanded.push(Instruction::Remove(grant.flow));
                    }
                }
                Instruction::Remove(flow) => drop(self.grants.remove(flow)),
            }
            expanded.push(instruction);
        }
        expanded
    }

    /// Like [`Self::apply_batch`] for the page that starts past `after`, with a removal for each
    /// flow in its range that it omits.
    pub(crate) fn apply_page(
        &mut self,
        after: Option<FlowId>,
        page: FlowPage,
    ) -> Option<Vec<Instruction>> {
        let FlowPage { mut batch, has_more, .. } = page;
        let listed: BTreeSet<FlowId> =
            batch.instructions.iter().map(Instruction::get_flow).collect();
        let start = after.map_or(Bound::Unbounded, Bound::Excluded);
        let known = self.flows.range((start, Bound::Unbounded)).map(|(&flow, _)| flow);
        let omitted = known
            .take_while(|flow| !has_more || Some(flow) <= listed.last())
            .filter(|flow| !listed.contains(flow));
        batch.instructions.extend(omitted.map(Instruction::Remove));
        let version = batch.version;
        let instructions = self.apply_batch(batch)?;
        // A delayed batch from before the read may install a flow that was released since.
        self.minimum = self.minimum.max(version);
        Some(instructions)
    }

    /// Records the new state of `flow` unless a later one is known. Returns whether it differs.
    fn advance_flow(&mut self, flow: FlowId, version: LedgerVersion, stage: Stage) -> bool {
        let previous = self.flows.get(&flow).copied();
        if previous >= Some((version, stage)) {
            return false;
        }
        self.flows.insert(flow, (version, stage));
        let is_changed = previous.is_none_or(|(_, previous_stage)| previous_stage != stage);
        if is_changed && stage == Stage::Removed {
            self.tombstones.push_back(flow);
        }
        // A leader may change the routes that an ingress uses without a new grant version.
        is_changed || matches!(stage, Stage::Installed { .. })
    }
}
