//! Transfers a network archive to a neighbor in pages.
//!
//! No timeout thus depends on the archive's size or the link's rate, an interrupted transfer resumes,
//! and other requests on the link wait for at most one page.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use flatwire_model::NodeId;
use serde::{Deserialize, Serialize};
use tonic::Status;

use super::{NetworkArchive, NetworkId};

const MIN_PAGE_BYTES: usize = 512;
const FIRST_PAGE_BYTES: usize = 4 << 10;
const MAX_PAGE_BYTES: usize = 256 << 10;
const MAX_GROWTH_FACTOR: f64 = 4.0;
/// Pages are sized for this transfer time, a quarter of the timeout of a relay's other queries.
const PAGE_DURATION: Duration = Duration::from_millis(500);

/// Selects a range of the archive that omits the circuits of `known_revision`.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct PageRequest {
    known_revision: u64,
    offset: usize,
    max_bytes: usize,
}

/// Identifies the bytes of an archive.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
struct ArchiveHeader {
    id: NetworkId,
    total_bytes: usize,
}

/// The reply to a [`PageRequest`].
#[derive(Serialize, Deserialize)]
pub(crate) struct ArchivePage {
    header: ArchiveHeader,
    bytes: Vec<u8>,
}

/// The archive that each peer is reading, and its `known_revision`. It outlives its version, so that
/// frequent versions cannot starve a slow link.
#[derive(Default)]
pub(crate) struct Uploads(BTreeMap<NodeId, (u64, Arc<NetworkArchive>)>);

impl Uploads {
    /// Answers `request`. `create_archive` supplies the archive for a `known_revision`, if there is one.
    pub(crate) fn read_page(
        &mut self,
        peer: NodeId,
        PageRequest { known_revision, offset, max_bytes }: PageRequest,
        create_archive: impl FnOnce(u64) -> Option<Arc<NetworkArchive>>,
    ) -> Option<ArchivePage> {
        let archive = match self.0.remove(&peer) {
            Some((revision, archive)) if revision == known_revision && offset > 0 => archive,
            _ => create_archive(known_revision)?,
        };
        let header = ArchiveHeader { id: archive.id, total_bytes: archive.compressed.len() };
        let remaining = archive.compressed.get(offset..).unwrap_or_default();
        let bytes = remaining[..remaining.len().min(max_bytes).min(MAX_PAGE_BYTES)].to_vec();
        if bytes.len() < remaining.len() {
            self.0.insert(peer, (known_revision, archive));
        }
        Some(ArchivePage { header, bytes })
    }
}

/// The received prefix of an archive.
pub(crate) struct Download {
    known_revision: u64,
    header: Option<ArchiveHeader>,
    bytes: Vec<u8>,
    page_bytes: usize,
    /// The shortest time that a page took, as an estimate of the round trip.
    min_elapsed: Duration,
}

impl Download {
    pub(crate) fn new(known_revision: u64) -> Self {
        Self {
            known_revision,
            header: None,
            bytes: Vec::new(),
            page_bytes: FIRST_PAGE_BYTES,
            min_elapsed: Duration::MAX,
        }
    }

    /// Returns the request for the next page. Another `known_revision` restarts the download.
    pub(crate) fn create_request(&mut self, known_revision: u64) -> PageRequest {
        if known_revision != self.known_revision {
            *self = Self::new(known_revision);
        }
        let request =
            PageRequest { known_revision, offset: self.bytes.len(), max_bytes: self.page_bytes };
        // This size applies if the request times out.
        self.page_bytes = MIN_PAGE_BYTES;
        request
    }

    /// Appends `page`, which arrived `elapsed` after its request, and returns the archive once it is
    /// complete. A page of another archive restarts the download.
    pub(crate) fn handle_page(
        &mut self,
        ArchivePage { header, bytes }: ArchivePage,
        elapsed: Duration,
    ) -> Result<Option<NetworkArchive>, Status> {
        if *self.header.get_or_insert(header) != header {
            *self = Self::new(self.known_revision);
            return Err(Status::aborted("the archive changed during its download, which restarts"));
        }
        self.min_elapsed = self.min_elapsed.min(elapsed);
        let target = PAGE_DURATION + self.min_elapsed.min(PAGE_DURATION);
        let factor = target.div_duration_f64(elapsed).min(MAX_GROWTH_FACTOR);
        let page_bytes = (bytes.len() as f64 * factor) as usize;
        self.page_bytes = page_bytes.clamp(MIN_PAGE_BYTES, MAX_PAGE_BYTES);
        self.bytes.extend_from_slice(&bytes);
        // An empty page or an oversized archive ends the download, whose verification then fails.
        let end = header.total_bytes.min(flatwire_control::MAX_MESSAGE_BYTES);
        Ok((bytes.is_empty() || self.bytes.len() >= end).then(|| {
            let compressed = std::mem::replace(self, Self::new(self.known_revision)).bytes;
            NetworkArchive { id: header.id, compressed }
        }))
    }
}

#[cfg(test)]
mod tests;
