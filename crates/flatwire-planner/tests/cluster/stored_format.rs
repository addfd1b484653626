//! Files that were written with format version 1 stay readable. If one of these tests fails, an
//! encoding has changed: that needs a new format version and a migration, not a new fixture.

use std::path::PathBuf;

use flatwire_control::operator::{compress_network as compress, decompress_network as decompress};
use flatwire_model::{FlowId, PlannerId, RelayId};
use flatwire_planner::{Backup, PlannerError, Storage};

use crate::disk::Disk;
use crate::workload::*;

const DATABASE_FIXTURE: &str = "version-1.redb.deflate";
const BACKUP_FIXTURE: &str = "version-1.backup";

fn get_fixture_path(name: &str) -> PathBuf {
    [env!("CARGO_MANIFEST_DIR"), "tests", "fixtures", name].iter().collect()
}

fn read_fixture(name: &str) -> Vec<u8> {
    std::fs::read(get_fixture_path(name)).unwrap()
}

#[tokio::test(start_paused = true)]
#[ignore = "writes the fixtures of a new format version"]
async fn write_fixtures() {
    let mut cluster = start_cluster(1).await;
    for name in ["a", "b", "c"] {
        cluster.open_flow(name).await;
    }
    cluster.run_operation(INGRESS, create_close("b")).await;
    cluster.crash_relay(RelayId(3));
    cluster.assert_converged([FlowId(1), FlowId(3)]).await;
    let backup = cluster.planners[&PlannerId(0)].handle.create_backup().unwrap();
    std::fs::write(get_fixture_path(BACKUP_FIXTURE), backup.to_bytes()).unwrap();
    let database = compress(&cluster.disks[&PlannerId(0)].to_bytes());
    std::fs::write(get_fixture_path(DATABASE_FIXTURE), database).unwrap();
}

#[tokio::test(start_paused = true)]
async fn planners_start_from_a_version_1_database() {
    let database = decompress(&read_fixture(DATABASE_FIXTURE)).unwrap();
    let mut cluster = start_cluster(2).await;
    cluster.planners.clear();
    (0..cluster.network.relays.len())
        .for_each(|index| cluster.start_relay(RelayId::from_index(index)));
    for id in cluster.list_planners() {
        cluster.disks.insert(id, Disk::from_bytes(&database));
        cluster.start_planner(id);
    }
    cluster.assert_converged([FlowId(1), FlowId(3)]).await;
    assert!(cluster.read_leader_records().iter().any(|record| record.grant.version > 1));
    assert_eq!(cluster.open_flow("c").await, FlowId(3));
}

#[test]
fn backup_is_read_only_if_intact_and_of_a_known_version() {
    let bytes = read_fixture(BACKUP_FIXTURE);
    assert_eq!(Backup::from_bytes(&bytes).unwrap().count_open_flows(), 2);
    for index in 0..bytes.len() {
        let mut damaged = bytes.clone();
        damaged[index] ^= 3;
        assert!(
            Backup::from_bytes(&damaged).is_err() && Backup::from_bytes(&bytes[..index]).is_err()
        );
    }
    let later_version = b"flatwire ledger backup\n\0\0\0\x02";
    assert!(matches!(Backup::from_bytes(later_version), Err(PlannerError::UnsupportedFormat(2))));
}

#[test]
fn database_of_an_unknown_version_is_refused() {
    let disk = Disk::default();
    let storage = Storage::open_backend(disk.clone()).unwrap();
    storage.initialize(&create_network(3, 1)).unwrap();
    assert!(matches!(
        storage.initialize(&create_network(3, 1)),
        Err(PlannerError::AlreadyInitialized)
    ));
    drop(storage);

    let database = redb::Builder::new().create_with_backend(disk.clone()).unwrap();
    let transaction = database.begin_write().unwrap();
    let metadata = redb::TableDefinition::<&str, &[u8]>::new("metadata");
    transaction.open_table(metadata).unwrap().insert("format_version", [2].as_slice()).unwrap();
    transaction.commit().unwrap();
    drop(database);
    assert!(matches!(Storage::open_backend(disk), Err(PlannerError::UnsupportedFormat(2))));
}
