//! The circuits of one network version.
//!
//! A relay needs only its own circuits, so the table keeps each one encoded, in about a tenth of the
//! memory, and decodes it on demand. Clones share the entries.

use std::collections::HashMap;
use std::ops::RangeInclusive;
use std::sync::Arc;

use serde::de::Error as _;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::circuit::Circuit;
use crate::ids::{EndpointId, FlowId};

/// Most circuits in a network.
pub const MAX_CIRCUIT_COUNT: usize = 100_000;
/// Lies above every identifier that a ledger assigns, and below 2^53, so JSON represents it exactly.
/// The low bits keep the first circuits' flow hints apart from those of a ledger's first flows.
const FIRST_CIRCUIT_FLOW: FlowId = FlowId(1 << 52 | 1 << 19);

impl FlowId {
    /// The least identifier of a circuit.
    pub const FIRST_CIRCUIT: Self = FIRST_CIRCUIT_FLOW;

    /// Returns whether a network version assigned this identifier, as opposed to the ledger.
    pub fn is_circuit(self) -> bool {
        self >= FIRST_CIRCUIT_FLOW
    }
}

/// One circuit with its identifier.
#[derive(Clone, Debug, PartialEq)]
pub struct CircuitEntry {
    /// Stays the same while the name, the specification and the bound do.
    pub flow: FlowId,
    /// The revision of the table that last changed this circuit.
    pub revision: u64,
    /// The sender of the circuit's flow.
    pub source: EndpointId,
    destinations: Box<[EndpointId]>,
    encoding: Box<[u8]>,
}

impl CircuitEntry {
    fn new(flow: FlowId, revision: u64, circuit: &Circuit) -> Self {
        let encoding = postcard::to_vec(&(flow.0 - FIRST_CIRCUIT_FLOW.0, revision, circuit));
        Self {
            flow,
            revision,
            source: circuit.spec.source,
            destinations: circuit.spec.destinations.clone().into(),
            encoding: encoding.expect("a circuit is serializable").into(),
        }
    }

    /// Decodes the circuit.
    pub fn to_circuit(&self) -> Circuit {
        let (_, _, circuit): (u64, u64, _) =
            postcard::from_bytes(&self.encoding).expect("an entry holds an encoded circuit");
        circuit
    }

    /// Returns the receivers of the circuit's flow.
    pub fn get_destinations(&self) -> &[EndpointId] {
        &self.destinations
    }
}

impl Serialize for CircuitEntry {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if serializer.is_human_readable() {
            hex::serialize(&self.encoding, serializer)
        } else {
            serializer.serialize_bytes(&self.encoding)
        }
    }
}

impl<'de> Deserialize<'de> for CircuitEntry {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let encoding: Vec<u8> = if deserializer.is_human_readable() {
            hex::deserialize(deserializer)?
        } else {
            Vec::deserialize(deserializer)?
        };
        let (number, revision, circuit): (u32, u64, Circuit) =
            postcard::from_bytes_exact(&encoding)
                .map_err(|error| D::Error::custom(format!("malformed circuit: {error}")))?;
        Ok(Self::new(FlowId(FIRST_CIRCUIT_FLOW.0 + u64::from(number)), revision, &circuit))
    }
}

/// Identifies the content of a [`CircuitTable`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CircuitRevision {
    /// Increases with each change of the table.
    pub number: u64,
    /// Distinguishes a table that was signed but never committed from the one that took its number.
    pub checksum: u32,
}

impl CircuitRevision {
    /// Returns whether a relay with this revision confirms a circuit of `circuit_revision` in the
    /// table `own`. An earlier table lacks the circuit's capacity, and a later one may have revoked it.
    pub fn confirms_circuit(self, circuit_revision: u64, own: Self) -> bool {
        self == own || (circuit_revision..own.number).contains(&self.number)
    }
}

/// The circuits of a network, in increasing order of identifier.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CircuitTable {
    revision: CircuitRevision,
    /// Counts the identifiers that this table and its predecessors have assigned.
    assigned_count: u32,
    entries: Arc<[CircuitEntry]>,
}

impl CircuitTable {
    /// Replaces the content by `circuits`. A circuit keeps its identifier if its name, specification
    /// and bound are unchanged, and its revision if everything is.
    pub fn set_circuits(&mut self, circuits: impl IntoIterator<Item = Circuit>) {
        let previous = self.entries.iter().map(|entry| (entry, entry.to_circuit()));
        let mut previous: HashMap<_, _> = previous
            .map(|(entry, circuit)| ((entry.source, circuit.name.clone()), (entry, circuit)))
            .collect();
        let (number, mut assigned_count) = (self.revision.number + 1, self.assigned_count);
        let create_entry = |circuit: Circuit| {
            let flow = match previous.remove(&(circuit.spec.source, circuit.name.clone())) {
                Some((entry, old)) if old == circuit => return entry.clone(),
                Some((entry, old)) if old.has_same_contract(&circuit) => entry.flow,
                _ => {
                    assigned_count += 1;
                    FlowId(FIRST_CIRCUIT_FLOW.0 + u64::from(assigned_count - 1))
                }
            };
            CircuitEntry::new(flow, number, &circuit)
        };
        let mut entries: Vec<_> = circuits.into_iter().map(create_entry).collect();
        entries.sort_by_key(|entry| entry.flow);
        if entries[..] != self.entries[..] {
            let mut hasher = crc32fast::Hasher::new();
            entries.iter().for_each(|entry| hasher.update(&entry.encoding));
            let revision = CircuitRevision { number, checksum: hasher.finalize() };
            *self = Self { revision, assigned_count, entries: entries.into() };
        }
    }

    /// Returns the table's revision.
    pub fn get_revision(&self) -> CircuitRevision {
        self.revision
    }

    /// Returns the entries.
    pub fn get_entries(&self) -> &[CircuitEntry] {
        &self.entries
    }

    /// Decodes every circuit.
    pub fn iter_circuits(&self) -> impl Iterator<Item = Circuit> {
        self.entries.iter().map(CircuitEntry::to_circuit)
    }

    /// Finds the entry of `flow`.
    pub fn find_entry(&self, flow: FlowId) -> Option<&CircuitEntry> {
        let index = self.entries.binary_search_by_key(&flow, |entry| entry.flow).ok()?;
        Some(&self.entries[index])
    }

    /// Iterates over the entries that were added or changed after `previous`, which is a predecessor.
    pub fn iter_changed_entries(&self, previous: &Self) -> impl Iterator<Item = &CircuitEntry> {
        let number = previous.revision.number;
        self.entries.iter().filter(move |entry| entry.revision > number)
    }

    /// Returns whether [`Self::set_circuits`] can have derived this table from `previous`, in any
    /// number of steps. Identifiers and revisions then have the same meaning in both.
    pub fn is_successor_of(&self, previous: &Self) -> bool {
        let first_new_flow = FlowId(FIRST_CIRCUIT_FLOW.0 + u64::from(previous.assigned_count));
        let is_derived = |entry: &CircuitEntry| {
            let is_changed = entry.revision > previous.revision.number;
            match previous.find_entry(entry.flow) {
                Some(old) if is_changed => old.to_circuit().has_same_contract(&entry.to_circuit()),
                Some(old) => old == entry,
                None => is_changed && entry.flow >= first_new_flow,
            }
        };
        self == previous
            || self.revision.number > previous.revision.number
                && self.assigned_count >= previous.assigned_count
                && self.entries.iter().all(is_derived)
    }

    /// Splits the table into the entries that changed after `known_revision`, and the identifiers of
    /// the others. A node with a predecessor of at least that revision has those.
    pub fn split_changes(&self, known_revision: u64) -> (Self, Vec<RangeInclusive<FlowId>>) {
        let (mut changed, mut omitted) = (Vec::new(), Vec::<RangeInclusive<FlowId>>::new());
        for entry in self.entries.iter() {
            match omitted.last_mut() {
                _ if entry.revision > known_revision => changed.push(entry.clone()),
                Some(range) if range.end().0 + 1 == entry.flow.0 => {
                    *range = *range.start()..=entry.flow
                }
                _ => omitted.push(entry.flow..=entry.flow),
            }
        }
        (Self { entries: changed.into(), ..self.clone() }, omitted)
    }

    /// Reverses [`Self::split_changes`] with the entries of `known`. The result is unverified, and
    /// incomplete if `known` is no predecessor.
    pub fn restore_omitted(&mut self, omitted: &[RangeInclusive<FlowId>], known: &Self) {
        let is_omitted = |entry: &&CircuitEntry| {
            let index = omitted.partition_point(|range| *range.end() < entry.flow);
            omitted.get(index).is_some_and(|range| range.contains(&entry.flow))
        };
        let restored = known.entries.iter().filter(is_omitted);
        let mut entries: Vec<_> = restored.chain(self.entries.iter()).cloned().collect();
        entries.sort_by_key(|entry| entry.flow);
        self.entries = entries.into();
    }

    /// Checks the invariants of a table that was deserialized.
    pub(crate) fn check_entries(&self) -> Result<(), String> {
        if self.entries.len() > MAX_CIRCUIT_COUNT {
            return Err(format!("circuit count exceeds the limit of {MAX_CIRCUIT_COUNT}"));
        }
        let is_in_range = |entry: &CircuitEntry| {
            (1..=self.revision.number).contains(&entry.revision)
                && entry.flow.0 - FIRST_CIRCUIT_FLOW.0 < self.assigned_count.into()
        };
        let is_valid = self.entries.is_sorted_by(|first, second| first.flow < second.flow)
            && self.entries.iter().all(is_in_range);
        if is_valid { Ok(()) } else { Err("circuit identifiers or revisions are invalid".into()) }
    }
}
