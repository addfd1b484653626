//! The commands and the ledger image of stored format version 1, and their conversions.
//!
//! Never change a type here. A new field of a current type gets its initial value in the conversion.

use std::collections::BTreeMap;
use std::sync::Arc;

use flatwire_model::NetworkError;
use flatwire_model::version_1::{
    EndpointId, FlowId, Grant, Leg, Network, RelayId, Route, convert_all,
};
use serde::Deserialize;

use super::version_6;

#[derive(Deserialize)]
enum Command {
    Book(Grant),
    Activate(FlowId),
    Abort { flow: FlowId, relay: RelayId },
    Close(FlowId),
    Reroute { flow: FlowId, version: u32, legs: Vec<Leg> },
    Confirm { flow: FlowId, revision: u32, relays: Vec<RelayId> },
    Register { relay: RelayId, boot_id: u64 },
    UploadNetwork { offset: usize, bytes: Vec<u8> },
    StageNetwork { version: u64, operator: String, is_forced: bool },
    CompleteNetwork { version: u64 },
    AdvanceRequestEpoch { source: EndpointId, epoch: u64 },
}

impl From<Command> for super::Command {
    fn from(old: Command) -> Self {
        match old {
            Command::Book(grant) => Self::Book(Arc::new(grant.into())),
            Command::Activate(flow) => Self::Activate(flow),
            Command::Abort { flow, relay } => Self::Abort { flow, relay },
            Command::Close(flow) => Self::Close { flow, close_id: None },
            Command::Reroute { flow, version, legs } => {
                Self::Reroute { flow, version, legs: convert_all(legs) }
            }
            Command::Confirm { flow, revision, relays } => Self::Confirm { flow, revision, relays },
            Command::Register { relay, boot_id } => Self::Register { relay, boot_id },
            Command::UploadNetwork { offset, bytes } => Self::UploadNetwork { offset, bytes },
            Command::StageNetwork { version, operator, is_forced } => {
                Self::StageNetwork { version, operator, is_forced }
            }
            Command::CompleteNetwork { version } => Self::CompleteNetwork { version },
            Command::AdvanceRequestEpoch { source, epoch } => {
                Self::AdvanceRequestEpoch { source, epoch }
            }
        }
    }
}

#[derive(Deserialize)]
pub(crate) struct Batch {
    sequence: u64,
    clock_ms: u64,
    unix_time_ms: u64,
    network_version: u64,
    commands: Vec<Command>,
}

impl From<Batch> for super::Batch {
    fn from(Batch { sequence, clock_ms, unix_time_ms, network_version, commands }: Batch) -> Self {
        let commands = convert_all(commands);
        super::version_2::Batch { sequence, clock_ms, unix_time_ms, network_version, commands }
            .into()
    }
}

#[derive(Deserialize)]
enum FlowPhase {
    Booked,
    Active,
    Stopping,
}

#[derive(Deserialize)]
struct FlowRecord {
    grant: Grant,
    phase: FlowPhase,
    revision: u32,
    relays: Vec<RelayId>,
    unconfirmed_relays: Vec<RelayId>,
    retired_routes: Vec<Route>,
}

impl From<FlowRecord> for super::FlowRecord {
    fn from(old: FlowRecord) -> Self {
        Self {
            grant: Arc::new(old.grant.into()),
            phase: match old.phase {
                FlowPhase::Booked => super::FlowPhase::Booked,
                FlowPhase::Active => super::FlowPhase::Active,
                FlowPhase::Stopping => super::FlowPhase::Stopping,
            },
            revision: old.revision,
            relays: old.relays,
            unconfirmed_relays: old.unconfirmed_relays,
            retired_routes: convert_all(old.retired_routes),
            standing: super::Standing::default(),
        }
    }
}

#[derive(Deserialize)]
struct Registration {
    boot_id: u64,
    incarnation: u64,
}

impl From<Registration> for super::Registration {
    fn from(Registration { boot_id, incarnation }: Registration) -> Self {
        Self { boot_id, incarnation }
    }
}

#[derive(Deserialize)]
struct Tombstone {
    key: (EndpointId, String),
    flow: FlowId,
    clock_ms: u64,
}

impl From<Tombstone> for version_6::Tombstone {
    fn from(Tombstone { key, flow, clock_ms }: Tombstone) -> Self {
        Self { key, flow, clock_ms, close_id: None }
    }
}

#[derive(Deserialize)]
struct NetworkUpdate {
    upload: Vec<u8>,
    version: u64,
    /// Stays in format version 1, which its signature covers.
    archive: Option<Arc<[u8]>>,
    target: Option<Network>,
}

impl TryFrom<NetworkUpdate> for super::NetworkUpdate {
    type Error = NetworkError;

    fn try_from(old: NetworkUpdate) -> Result<Self, NetworkError> {
        Ok(Self {
            upload: old.upload,
            version: old.version,
            archive: old.archive,
            target: old.target.map(TryInto::try_into).transpose()?.map(Arc::new),
            ..Self::default()
        })
    }
}

#[derive(Deserialize)]
pub(crate) struct LedgerImage {
    network: Network,
    next_flow: FlowId,
    clock_ms: u64,
    registrations: BTreeMap<RelayId, Registration>,
    tombstones: Vec<Tombstone>,
    flows: Vec<FlowRecord>,
    network_update: NetworkUpdate,
}

impl TryFrom<LedgerImage> for super::LedgerImage {
    type Error = NetworkError;

    fn try_from(old: LedgerImage) -> Result<Self, NetworkError> {
        let registrations = old.registrations.into_iter();
        Ok(Self {
            network: Arc::new(old.network.try_into()?),
            next_flow: old.next_flow,
            version_effects: Default::default(),
            claims: BTreeMap::new(),
            unverified_relays: BTreeMap::new(),
            clock_ms: old.clock_ms,
            registrations: registrations.map(|(relay, old)| (relay, old.into())).collect(),
            names: version_6::convert_names(convert_all(old.tombstones), Vec::new()),
            flows: convert_all(old.flows),
            network_update: old.network_update.try_into()?,
            adoption: Default::default(),
            reread_sequences: BTreeMap::new(),
        })
    }
}
