use flatwire_config::CommitOrder;
use flatwire_model::{PublicKey, RelayId};

use super::*;

const ARCHIVE_BYTES: usize = 400_000;

fn create_archive(version: u64) -> Arc<NetworkArchive> {
    let proof =
        serde_json::json!({ "planner_key": PublicKey([1; 32]), "signature": "00".repeat(64) });
    let order = CommitOrder { rank: 0, version, digest: [0; 32] };
    let id = NetworkId { order, proof: serde_json::from_str(&proof.to_string()).unwrap() };
    let compressed = (0..ARCHIVE_BYTES as u64).map(|index| (index * version % 251) as u8).collect();
    Arc::new(NetworkArchive { id, compressed })
}

/// Both ends of a transfer over a link with a round trip of 40 ms.
struct Transfer {
    committed: Arc<NetworkArchive>,
    uploads: Uploads,
    download: Download,
    bytes_per_second: f64,
    sent_bytes: usize,
    page_durations: Vec<Duration>,
}

impl Transfer {
    /// Creates a transfer of version 1 whose first page has arrived.
    fn new(bytes_per_second: f64) -> Self {
        let mut transfer = Self {
            committed: create_archive(1),
            uploads: Uploads::default(),
            download: Download::new(0),
            bytes_per_second,
            sent_bytes: 0,
            page_durations: Vec::new(),
        };
        assert!(transfer.transfer_page().unwrap().is_none());
        transfer
    }

    fn request_page(&mut self) -> ArchivePage {
        let (peer, request) = (NodeId::Relay(RelayId(1)), self.download.create_request(0));
        self.uploads.read_page(peer, request, |_| Some(self.committed.clone())).unwrap()
    }

    fn transfer_page(&mut self) -> Result<Option<NetworkArchive>, Status> {
        let page = self.request_page();
        let elapsed =
            Duration::from_secs_f64(0.04 + page.bytes.len() as f64 / self.bytes_per_second);
        self.sent_bytes += page.bytes.len();
        self.page_durations.push(elapsed);
        self.download.handle_page(page, elapsed)
    }

    fn assert_completion(&mut self, expected_version: u64) {
        let archive = (0..1_000).find_map(|_| self.transfer_page().unwrap()).unwrap();
        assert_eq!(archive.id.order.version, expected_version);
        assert!(archive.compressed == create_archive(expected_version).compressed);
    }
}

#[test]
fn the_page_size_follows_the_link_rate() {
    for (bytes_per_second, max_page_count) in [(2e3, 400), (2e4, 50), (1e7, 5)] {
        let mut transfer = Transfer::new(bytes_per_second);
        transfer.assert_completion(1);
        assert!(transfer.page_durations.len() <= max_page_count);
        assert!(transfer.page_durations[1..].iter().all(|elapsed| elapsed.as_millis() < 1_100));
    }
}

#[test]
fn a_download_resumes_after_a_lost_page_and_a_restart_of_the_neighbor() {
    let mut transfer = Transfer::new(2e4);
    transfer.request_page();
    transfer.uploads = Uploads::default();
    transfer.assert_completion(1);
    assert_eq!(transfer.sent_bytes, ARCHIVE_BYTES);
}

#[test]
fn a_later_version_does_not_interrupt_a_download() {
    let mut transfer = Transfer::new(2e4);
    transfer.committed = create_archive(2);
    transfer.assert_completion(1);
    transfer.assert_completion(2);
}

#[test]
fn a_page_of_another_version_restarts_the_download() {
    let mut transfer = Transfer::new(2e4);
    (transfer.committed, transfer.uploads) = (create_archive(2), Uploads::default());
    assert!(transfer.transfer_page().is_err());
    transfer.assert_completion(2);
}
