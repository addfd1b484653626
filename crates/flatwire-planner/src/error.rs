//! The errors that prevent a planner from starting or make it stop.

use std::io;

use flatwire_model::Refusal;

use crate::storage::FORMAT_VERSION;

/// The reason why a planner cannot run, or why an offline command failed.
#[derive(Debug, thiserror::Error)]
pub enum PlannerError {
    #[error(
        "the stored format has version {0}, but this program reads only versions 1 to {FORMAT_VERSION}"
    )]
    UnsupportedFormat(u32),
    #[error("the state directory already holds a ledger")]
    AlreadyInitialized,
    #[error(
        "planner {0:?} holds another ledger: the planners were initialized from different network files or backups"
    )]
    ForeignLedger(String),
    #[error("ledger.redb is damaged: {0}")]
    DamagedLedger(String),
    #[error("the stored {0} is malformed")]
    Malformed(&'static str),
    #[error("a stored flow is invalid")]
    InvalidFlow(#[from] Refusal),
    #[error("the network file cannot be used: {0}")]
    InvalidCircuit(Refusal),
    #[error("the file is not a ledger backup, or is truncated or damaged")]
    InvalidBackup,
    #[error("the backup does not fit network version {version}: {refusal}")]
    IncompatibleBackup { version: u64, refusal: Refusal },
    #[error(
        "the ledger, the stored network and the relay disagree on the committed version; restore the ledger while the relay runs"
    )]
    ConflictingNetwork(#[from] flatwire_config::UpdateError),
    #[error("cannot connect to the running planner")]
    NotRunning(#[source] io::Error),
    #[error(
        "the planner sent no backup: it has not caught up with a leader, or the caller is neither root nor the owner of the state directory"
    )]
    BackupRefused,
    #[error("database error")]
    Database(#[from] redb::Error),
    #[error("consensus stopped: {0}")]
    Consensus(String),
    #[error("the network file has no planner named {0:?}")]
    UnknownPlanner(String),
    #[error(transparent)]
    Config(#[from] flatwire_config::FileError),
    #[error(transparent)]
    Io(#[from] io::Error),
}

impl PlannerError {
    pub(crate) fn from_consensus(error: impl ToString) -> Self {
        Self::Consensus(error.to_string())
    }
}
