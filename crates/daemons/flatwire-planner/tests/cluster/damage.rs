//! A bit that flips in the database is harmless or detected.

use std::collections::BTreeSet;

use flatwire_planner::{PlannerError, Storage};
use redb::{ReadableDatabase, ReadableTable, TableDefinition};

use crate::disk::Disk;
use crate::workload::*;

/// The start of redb's header, with the flags that select the current transaction.
const HEADER_BYTES: usize = 16;
const FLOW_NAME: &str = "feeder-7-trip";

/// Returns the disk of a planner that has crashed after one open.
async fn create_disk() -> Disk {
    let mut cluster = start_cluster(1).await;
    let flow = cluster.open_flow(FLOW_NAME).await;
    cluster.assert_converged([flow]).await;
    let planner = cluster.find_leader().unwrap();
    cluster.crash_planner(planner);
    cluster.disks[&planner].clone()
}

fn read_rows(disk: Disk) -> Vec<Vec<u8>> {
    fn read_table<K: redb::Key + 'static>(database: &redb::Database, name: &str) -> Vec<Vec<u8>> {
        let table = database
            .begin_read()
            .unwrap()
            .open_table(TableDefinition::<K, &[u8]>::new(name))
            .unwrap();
        table.iter().unwrap().map(|row| row.unwrap().1.value().to_vec()).collect()
    }
    let database = redb::Builder::new().create_with_backend(disk).unwrap();
    [
        read_table::<&str>(&database, "metadata"),
        read_table::<u64>(&database, "log"),
        read_table::<(u64, u64)>(&database, "snapshot_chunks"),
    ]
    .concat()
}

#[tokio::test(start_paused = true)]
async fn flipped_bit_is_detected_or_changes_no_row() {
    let crashed = create_disk().await;
    let closed = crashed.copy_contents();
    drop(Storage::open_backend(closed.clone()).unwrap());
    let expected = read_rows(closed.copy_contents());
    for disk in [crashed, closed] {
        let bytes = disk.to_bytes();
        let is_used = |index: &usize| {
            ![[0; 16], [255; 16]].iter().any(|fill| bytes[index / 16 * 16..][..16] == *fill)
        };
        let (mut other_states, mut detection_count) = (BTreeSet::new(), 0);
        let header_bits = (0..8 * HEADER_BYTES).map(|bit| (bit / 8, bit % 8));
        let used_bits = (0..bytes.len()).filter(is_used).map(|index| (index, index % 8));
        for (index, bit) in header_bits.chain(used_bits) {
            let mut damaged = bytes.clone();
            damaged[index] ^= 1 << bit;
            let disk = Disk::from_bytes(&damaged);
            match Storage::open_backend(disk.clone()).map(drop) {
                Ok(()) => {
                    other_states.extend(Some(read_rows(disk)).filter(|rows| *rows != expected))
                }
                Err(PlannerError::DamagedLedger(_)) => detection_count += 1,
                Err(error) => panic!("index {index}: {error:?}"),
            }
        }
        assert!(detection_count > 1_000 && other_states.is_empty());
    }
}

/// redb gives a damaged row a valid page checksum when it rewrites the page for another row.
#[tokio::test(start_paused = true)]
async fn damage_under_a_valid_page_checksum_is_detected() {
    let disk = create_disk().await;
    let database = redb::Builder::new().create_with_backend(disk.clone()).unwrap();
    let transaction = database.begin_write().unwrap();
    let mut log = transaction.open_table(TableDefinition::<u64, &[u8]>::new("log")).unwrap();
    let rows = log
        .iter()
        .unwrap()
        .map(Result::unwrap)
        .map(|(index, row)| (index.value(), row.value().to_vec()));
    let mut matches = Vec::from_iter(rows).into_iter().filter_map(|(index, row)| {
        let offset =
            row.windows(FLOW_NAME.len()).position(|window| window == FLOW_NAME.as_bytes())?;
        Some((index, row, offset))
    });
    let (index, mut row, offset) = matches.next().unwrap();
    row[offset] ^= 1;
    log.insert(index, row.as_slice()).unwrap();
    drop(log);
    transaction.commit().unwrap();
    drop(database);
    assert!(matches!(Storage::open_backend(disk), Err(PlannerError::DamagedLedger(_))));
}
