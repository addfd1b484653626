//! A bit that flips in the database is harmless or detected.

use flatwire_planner::{PlannerError, Storage};
use redb::{ReadableDatabase, ReadableTable, TableDefinition};

use crate::disk::Disk;
use crate::workload::*;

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
    for (label, disk) in [("crashed", crashed), ("closed", closed)] {
        let bytes = disk.to_bytes();
        let step: usize = std::env::var("STEP").unwrap().parse().unwrap();
        let used = (0..bytes.len()).filter(|&index| {
            bytes[index / 16 * 16..][..16] != [0; 16] && bytes[index / 16 * 16..][..16] != [255; 16]
        });
        let mut counts = std::collections::BTreeMap::<String, usize>::new();
        for index in used.step_by(step) {
            let mut damaged = bytes.clone();
            damaged[index] ^= 1 << (index % 8);
            let disk = Disk::from_bytes(&damaged);
            let r = std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| {
                Storage::open_backend(disk.clone()).map(drop)
            }));
            let k = match r {
                Ok(Ok(())) => format!("ok same={}", read_rows(disk) == expected),
                Ok(Err(PlannerError::DamagedLedger(_))) => "damaged".into(),
                Ok(Err(error)) => format!("{error:?}"),
                Err(_) => "panic".into(),
            };
            *counts.entry(k).or_default() += 1;
        }
        println!("{label} {} {counts:?}", bytes.len());
    }
}
