//! Backups of a running planner's ledger, and restoring them.
//!
//! A backup file is [`MAGIC`], the format version (4 bytes, big-endian), the SHA-256 of the version
//! and the rest, and the term and ledger image in postcard encoding.

use std::fs::{self, File};
use std::io::{self, Read};
use std::os::fd::AsRawFd;
use std::os::unix::fs::MetadataExt;
use std::os::unix::net::UnixStream;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use aws_lc_rs::digest::{Context, Digest, SHA256, SHA256_OUTPUT_LEN};
use flatwire_config::SignedNetwork;
use flatwire_control::messages::{decode, encode};
use flatwire_control::operator::compress_network;
use flatwire_model::Network;
use tokio::io::AsyncWriteExt;
use tokio::net::UnixListener;

use crate::clock::Clock;
use crate::ledger::{Batch, Command, LedgerImage, Rejection, version_1, version_6, version_7};
use crate::raft::SharedReplica;
use crate::storage::format::{
    FIRST_GATED_FORMAT, LATEST_FORMAT, to_cluster_version, to_format_version,
};
use crate::{LedgerState, PlannerError, PlannerHandle, Storage, epoch};

const MAGIC: &[u8] = b"flatwire ledger backup\n";
const SOCKET_FILE_NAME: &str = "backup.sock";
const TRANSFER_TIMEOUT: Duration = Duration::from_secs(60);

/// A consistent copy of a ledger.
pub struct Backup {
    pub(crate) term: u64,
    pub(crate) image: LedgerImage,
}

impl Backup {
    /// Creates a backup with only the circuits, for a deployment that has lost every ledger and backup.
    pub fn create_empty(network: Arc<Network>) -> Result<Self, PlannerError> {
        let state = LedgerState::with_circuits(network).map_err(PlannerError::InvalidCircuit)?;
        Ok(Self { term: 0, image: state.to_image() })
    }

    /// Copies `replica`, unless it has no ledger.
    pub(crate) fn from_replica(replica: &SharedReplica) -> Option<Self> {
        let replica = replica.lock();
        let (term, build_image) =
            (replica.last_applied?.leader_id.term, replica.state.capture_image());
        drop(replica);
        Some(Self { term, image: build_image() })
    }

    /// Obtains a backup from the running planner that owns `state_directory`. Also returns the contents
    /// of its file in the format of that planner's release, which may be an earlier one.
    pub fn fetch_from_planner(state_directory: &Path) -> Result<(Self, Vec<u8>), PlannerError> {
        let directory = File::open(state_directory)?;
        let mut stream = UnixStream::connect(format_socket_path(&directory))
            .map_err(PlannerError::NotRunning)?;
        stream.set_read_timeout(Some(TRANSFER_TIMEOUT))?;
        let mut bytes = Vec::new();
        if stream.read_to_end(&mut bytes)? == 0 {
            return Err(PlannerError::BackupRefused);
        }
        Ok((Self::from_bytes(&bytes)?, bytes))
    }

    /// Parses a backup file.
    pub fn from_bytes(bytes: &[u8]) -> Result<Self, PlannerError> {
        let header = bytes.strip_prefix(MAGIC).and_then(<[u8]>::split_first_chunk);
        let (version, rest) = header.ok_or(PlannerError::InvalidBackup)?;
        let version = u32::from_be_bytes(*version);
        if !(1..=LATEST_FORMAT).contains(&version) {
            return Err(PlannerError::UnsupportedFormat(version));
        }
        let parts = rest.split_at_checked(SHA256_OUTPUT_LEN);
        let verified =
            parts.filter(|(checksum, body)| compute_checksum(version, body).as_ref() == *checksum);
        let (term, image) = verified
            .and_then(|(_, body)| {
                to_cluster_version(version).with_encoding(|| decode_body(version, body))
            })
            .ok_or(PlannerError::InvalidBackup)?;
        Ok(Self { term, image })
    }

    /// Returns the contents of a backup file, in the format of the ledger's cluster version.
    pub fn to_bytes(&self) -> Vec<u8> {
        let cluster_version = self.get_network().cluster_version;
        let body = cluster_version.with_encoding(|| encode(&(self.term, &self.image)));
        let version = to_format_version(cluster_version);
        [MAGIC, &version.to_be_bytes(), compute_checksum(version, &body).as_ref(), &body].concat()
    }

    pub(crate) fn into_state(self) -> Result<LedgerState, PlannerError> {
        let mut state = LedgerState::from_image(self.image)?;
        state.adoption.has_published = false;
        // The restored log has other indices.
        state.unverified_relays.clear();
        Ok(state)
    }

    pub(crate) fn get_network(&self) -> &Arc<Network> {
        self.image.get_committed_network()
    }

    /// Counts the flows that are booked or active.
    pub fn count_open_flows(&self) -> usize {
        self.image.count_open_flows()
    }
}

/// From version 2 on the checksum covers the version, so that a damaged one selects no other decoder.
fn compute_checksum(version: u32, body: &[u8]) -> Digest {
    let mut context = Context::new(&SHA256);
    if version > 1 {
        context.update(&version.to_be_bytes());
    }
    context.update(body);
    context.finish()
}

/// Returns the term and the image in a `body` of format `version`.
fn decode_body(version: u32, body: &[u8]) -> Option<(u64, LedgerImage)> {
    match version {
        1 => {
            let (term, image): (u64, version_1::LedgerImage) = decode(body)?;
            Some((term, image.try_into().ok()?))
        }
        7 => decode(body).map(|(term, image): (_, version_7::LedgerImage)| (term, image.into())),
        FIRST_GATED_FORMAT.. => decode(body),
        _ => {
            let (term, image): (u64, version_6::LedgerImage) =
                version_6::decode_with_image(version, body)?;
            Some((term, image.into()))
        }
    }
}

impl Storage {
    /// Stores `backup` as the ledger of a new epoch. If the relays' `network` is later than the
    /// backup's, the ledger adopts it. Returns the flows that it forbids, which are closed, as
    /// `source/name`. Fails if the database already holds a ledger.
    pub fn restore_backup(
        &self,
        backup: Backup,
        network: &SignedNetwork,
    ) -> Result<Vec<String>, PlannerError> {
        self.restore_backup_at(backup, network, Clock::new(None).read_unix_time_ms())
    }

    /// Like [`Self::restore_backup`], with `unix_time_ms` in place of the wall clock.
    pub fn restore_backup_at(
        &self,
        backup: Backup,
        network: &SignedNetwork,
        unix_time_ms: u64,
    ) -> Result<Vec<String>, PlannerError> {
        let term = epoch::select_next_term(backup.term, unix_time_ms);
        let mut state = backup.into_state()?;
        let closed_flows = state.adopt_later_network(network)?;
        self.write_initial_state(&state, term)?;
        Ok(closed_flows)
    }
}

impl LedgerState {
    /// Adopts `network` unless the ledger's is later. Returns the flows that it closes.
    pub(crate) fn adopt_later_network(
        &mut self,
        network: &SignedNetwork,
    ) -> Result<Vec<String>, PlannerError> {
        let (version, ledger_rank) = (network.get_network().version, self.adoption.network_rank);
        let rank = network.get_commit_proof().map_or(ledger_rank, |proof| proof.get_rank());
        if network.get_network() == self.get_committed_network() {
            self.adoption.raise_rank(rank);
            return Ok(Vec::new());
        }
        if (rank, version) < (ledger_rank, self.get_network().version) {
            return Ok(Vec::new());
        }
        let commands = vec![
            Command::UploadNetwork { offset: 0, bytes: compress_network(&network.to_bytes()) },
            Command::AdoptCommittedNetwork { rank },
        ];
        let applied = self.apply_batch(Arc::new(Batch { commands, ..Batch::default() }), 0);
        if let Some(Err(Rejection::Refused(refusal))) = applied.results.into_iter().last() {
            return Err(PlannerError::IncompatibleBackup { version, refusal });
        }
        Ok(self.get_network_update().closed_flows.clone())
    }
}

/// Addresses the socket through the directory's descriptor, since a socket path has at most 107 bytes.
fn format_socket_path(state_directory: &File) -> String {
    format!("/proc/self/fd/{}/{SOCKET_FILE_NAME}", state_directory.as_raw_fd())
}

/// Sends a backup to each connection from root or from the owner of the state directory.
pub(crate) struct BackupServer {
    listener: UnixListener,
    owner_uid: u32,
}

impl BackupServer {
    /// The caller holds the database's lock, so an existing socket file is stale.
    pub(crate) fn bind(state_directory: &Path) -> io::Result<Self> {
        let directory = File::open(state_directory)?;
        let path = format_socket_path(&directory);
        fs::remove_file(&path).ok();
        Ok(Self { listener: UnixListener::bind(path)?, owner_uid: directory.metadata()?.uid() })
    }

    /// Waits for an authorized connection.
    pub(crate) async fn accept_client(&self) -> io::Result<tokio::net::UnixStream> {
        loop {
            let (stream, _) = self.listener.accept().await?;
            let uid = stream.peer_cred()?.uid();
            let is_authorized = [0, self.owner_uid].contains(&uid);
            tracing::info!(uid, is_authorized, "ledger backup requested");
            if is_authorized {
                return Ok(stream);
            }
        }
    }
}

/// Writes a backup of `planner` to `stream` in the background, or closes `stream` if there is none.
pub(crate) fn send_backup(planner: &PlannerHandle, mut stream: tokio::net::UnixStream) {
    let backup = planner.create_current_backup();
    tokio::spawn(tokio::time::timeout(TRANSFER_TIMEOUT, async move {
        let Some(backup) = backup.await else { return Ok(()) };
        stream.write_all(&tokio::task::spawn_blocking(move || backup.to_bytes()).await?).await
    }));
}
