//! The errors that prevent a planner from starting or make it stop.

use std::io;

use flatwire_model::Refusal;

use crate::storage::format::LATEST_FORMAT;

/// The reason why a planner cannot run, or why an offline command failed.
#[derive(Debug, thiserror::Error)]
#[expect(missing_docs, reason = "the comment of a variant covers its fields")]
pub enum PlannerError {
    /// The ledger or backup has a format version that this release does not read.
    #[error(
        "the stored format has version {0}, but this program reads only versions 1 to {LATEST_FORMAT}; install the release that wrote it"
    )]
    UnsupportedFormat(u32),
    /// The database library does not read the file format of the ledger, which may be intact.
    #[error(
        "ledger.redb has redb file format {0}, which this program does not read; run the release that wrote it, or move the file away to copy the ledger from the other planners"
    )]
    UnsupportedDatabaseFormat(u8),
    /// A command that creates a ledger found one.
    #[error("the state directory already holds a ledger")]
    AlreadyInitialized,
    /// `init` found a commit proof of this network version.
    #[error(
        "planners have already committed network version {0}, and a new ledger would close every online flow; start the planner without `init` to join the others, or run `flatwire planner restore`, with `--empty` if there is no backup"
    )]
    ExistingDeployment(u64),
    /// `restore` would commit this version, which no leader has checked, at the expense of flows.
    #[error(
        "network_file has the unpublished version {0}, which flows of the backup do not fit; install a version that changes only the planners"
    )]
    UnpublishedNetwork(u64),
    /// The named planner's ledger has another origin.
    #[error(
        "planner {0:?} holds another ledger: the planners were initialized from different network files or backups"
    )]
    ForeignLedger(String),
    /// The ledger's file fails a check.
    #[error("ledger.redb is damaged: {0}")]
    DamagedLedger(String),
    /// The replica has derived another ledger from the log than the leader has.
    #[error("this planner's ledger differs from the leader's: {0}")]
    DivergedLedger(String),
    /// The named stored value cannot be decoded.
    #[error("the stored {0} is malformed")]
    Malformed(&'static str),
    /// A stored flow cannot be booked.
    #[error("a stored flow is invalid")]
    InvalidFlow(#[from] Refusal),
    /// A circuit of the network file cannot be booked.
    #[error("the network file cannot be used: {0}")]
    InvalidCircuit(Refusal),
    /// The file is not an intact backup.
    #[error("the file is not a ledger backup, or is truncated or damaged")]
    InvalidBackup,
    /// The backup cannot be restored on the given network version.
    #[error("the backup does not fit network version {version}: {refusal}")]
    IncompatibleBackup { version: u64, refusal: Refusal },
    /// The host's version neither follows nor precedes the committed one.
    #[error(
        "network_file does not fit the committed version; `flatwire fetch` that version, and continue from it"
    )]
    ConflictingNetwork(#[from] flatwire_config::UpdateError),
    /// No planner listens in the state directory.
    #[error("cannot connect to the running planner")]
    NotRunning(#[source] io::Error),
    /// The running planner declined to send a backup.
    #[error(
        "the planner sent no backup: no majority of the planners confirmed that its ledger is current, or the caller is neither root nor the owner of the state directory"
    )]
    BackupRefused,
    /// The database failed.
    #[error("database error")]
    Database(#[from] redb::Error),
    /// Raft has stopped on a fatal error.
    #[error("consensus stopped: {0}")]
    Consensus(String),
    /// The configured name is not in the network.
    #[error("the network file has no planner named {0:?}")]
    UnknownPlanner(String),
    /// A configuration, key or network file cannot be used.
    #[error(transparent)]
    Config(#[from] flatwire_config::FileError),
    /// The planner may have forgotten votes and entries, and must pass the boot rule again.
    #[error(transparent)]
    VmRestored(#[from] flatwire_sys::vm_generation::VmRestored),
    /// A system call failed.
    #[error(transparent)]
    Io(#[from] io::Error),
}

impl PlannerError {
    pub(crate) fn from_consensus(error: impl ToString) -> Self {
        Self::Consensus(error.to_string())
    }
}
