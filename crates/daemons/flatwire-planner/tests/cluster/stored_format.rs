//! Files that were written with an earlier format version stay readable. If one of these tests fails, an
//! encoding has changed: that needs a new format version and a migration, not a new fixture.

use std::path::PathBuf;

use flatwire_control::messages::OperationResult;
use flatwire_control::operator::{OperatorReply, decompress_network as decompress};
use flatwire_model::{ClusterVersion, FlowId, RelayId};
use flatwire_planner::{Backup, PlannerError, Storage};
use redb::{ReadableDatabase, ReadableTable, TableDefinition};

use crate::disk::Disk;
use crate::harness::Cluster;
use crate::network::*;
use crate::workload::*;

const DATABASE_FIXTURE: &str = "version-1.redb.deflate";
const BACKUP_FIXTURE: &str = "version-1.backup";
const METADATA: TableDefinition<&str, &[u8]> = TableDefinition::new("metadata");

pub(crate) fn read_metadata(disk: &Disk, key: &str) -> Vec<u8> {
    let database = redb::Builder::new().create_with_backend(disk.copy_contents()).unwrap();
    let table = database.begin_read().unwrap().open_table(METADATA).unwrap();
    table.get(key).unwrap().unwrap().value().to_vec()
}

pub(crate) fn write_metadata(disk: &Disk, key: &str, value: &[u8]) {
    let database = redb::Builder::new().create_with_backend(disk.clone()).unwrap();
    let transaction = database.begin_write().unwrap();
    transaction.open_table(METADATA).unwrap().insert(key, value).unwrap();
    transaction.commit().unwrap();
}

fn get_fixture_path(name: &str) -> PathBuf {
    [env!("CARGO_MANIFEST_DIR"), "tests", "fixtures", name].iter().collect()
}

fn read_fixture(name: &str) -> Vec<u8> {
    std::fs::read(get_fixture_path(name)).unwrap()
}

/// Restarts every relay, and every planner with a copy of the database `fixture`.
fn restart_from_fixture(cluster: &mut Cluster, fixture: &str) {
    let database = decompress(&read_fixture(fixture)).unwrap();
    cluster.planners.clear();
    (0..cluster.network.relays.len())
        .for_each(|index| cluster.start_relay(RelayId::from_index(index)));
    for id in cluster.list_planners() {
        cluster.disks.insert(id, Disk::from_bytes(&database));
        cluster.start_planner(id);
    }
}

#[tokio::test(start_paused = true)]
async fn planners_start_from_a_version_1_database() {
    let mut cluster = start_cluster(2).await;
    restart_from_fixture(&mut cluster, DATABASE_FIXTURE);
    cluster.assert_converged([FlowId(1), FlowId(3)]).await;
    assert!(cluster.read_leader_records().iter().any(|record| record.grant.version > 1));
    assert_eq!(cluster.open_flow("c").await, FlowId(3));

    for id in cluster.list_planners() {
        cluster.crash_planner(id);
        assert_eq!(read_metadata(&cluster.disks[&id], "format_version"), [8]);
        cluster.start_planner(id);
    }
    cluster.assert_converged([FlowId(1), FlowId(3)]).await;
}

/// Both fixtures hold one flow and a staged network version 2, which was signed in format version 1
/// and doubles the slots of direction 0.
#[tokio::test(start_paused = true)]
async fn staged_network_of_format_version_1_survives_the_migration() {
    let mut network = create_network(3, 16);
    network.version = 1;
    let mut cluster = Cluster::start(network, 2).await;
    restart_from_fixture(&mut cluster, "version-1-staged.redb.deflate");
    cluster.assert_converged([FlowId(1)]).await;
    let planner = &cluster.planners[&cluster.find_leader().unwrap()].handle;
    let network = planner.read_state(|state| state.get_network().clone());
    assert_eq!((network.version, network.links[0].schedules[0].cells_per_slot), (2, 32));

    let backup = Backup::from_bytes(&read_fixture("version-1-staged.backup")).unwrap();
    assert_eq!(Backup::from_bytes(&backup.to_bytes()).unwrap().count_open_flows(), 1);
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
    let later_version = b"flatwire ledger backup\n\0\0\0\x0d";
    assert!(matches!(Backup::from_bytes(later_version), Err(PlannerError::UnsupportedFormat(13))));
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

    write_metadata(&disk, "format_version", &[13]);
    assert!(matches!(Storage::open_backend(disk), Err(PlannerError::UnsupportedFormat(13))));
}

#[test]
fn state_directory_is_private() {
    use std::os::unix::fs::PermissionsExt;
    let directory = tempfile::tempdir().unwrap();
    let state_directory = directory.path().join("planner");
    flatwire_planner::Storage::open_directory(&state_directory).unwrap();
    assert_eq!(state_directory.metadata().unwrap().permissions().mode() & 0o777, 0o700);
}

#[tokio::test(start_paused = true)]
async fn planners_start_from_the_databases_of_formats_3_and_4_and_read_their_backups() {
    for release in ["0.6.0", "0.7.0"] {
        let mut cluster = start_cluster(2).await;
        restart_from_fixture(&mut cluster, &format!("release-{release}.redb.deflate"));
        cluster.assert_converged([FlowId(1), FlowId(3)]).await;
        assert!(cluster.disks.values().all(|disk| read_metadata(disk, "format_version") == [8]));
        let backup = Backup::from_bytes(&read_fixture(&format!("release-{release}.backup")));
        assert_eq!(backup.unwrap().count_open_flows(), 2);
    }
}

/// The fixture's snapshot is a restore of the flows `a`, `b` and `c` under a lowered `max_flows`. Its log closes
/// `a` and `b`, counts `c`, publishes network version 4 and opens `d`. The backup is the state after that log.
#[tokio::test(start_paused = true)]
async fn planners_start_from_a_database_of_format_5_and_read_its_backup() {
    let (mut cluster, _) = start_signed_cluster().await;
    restart_from_fixture(&mut cluster, "version-5.redb.deflate");
    cluster.advance_time(3_000).await;
    assert!(cluster.disks.values().all(|disk| read_metadata(disk, "format_version") == [8]));
    let planner = &cluster.planners[&cluster.find_leader().unwrap()].handle;
    assert_eq!(planner.read_state(|state| state.get_network().version), 4);
    let records = cluster.read_leader_records();
    assert_eq!(Vec::from_iter(records.iter().map(|record| &record.grant.name)), ["c", "d"]);
    let backup = Backup::from_bytes(&read_fixture("version-5.backup")).unwrap();
    assert_eq!(Backup::from_bytes(&backup.to_bytes()).unwrap().count_open_flows(), 2);
}

/// The fixture's snapshot has the open flow `a` and the closed flow `b`. Its log opens `c` and `d`, and closes `d`.
#[tokio::test(start_paused = true)]
async fn planners_start_from_a_database_of_format_6_and_read_its_backup() {
    let (mut cluster, _) = start_signed_cluster().await;
    restart_from_fixture(&mut cluster, "release-0.8.0.redb.deflate");
    cluster.assert_converged([FlowId(1), FlowId(7_160_758_154)]).await;
    assert!(cluster.disks.values().all(|disk| read_metadata(disk, "format_version") == [8]));
    // The requests that the earlier release has committed keep their outcomes.
    let closed = OperationResult::Closed { was_open: true };
    for (operation, request_id, expected) in [
        (create_open("a"), 11, OperationResult::Granted(FlowId(1))),
        (create_open("b"), 12, closed.clone()),
        (create_close("b"), 13, closed.clone()),
        (create_open("d"), 15, closed.clone()),
        (create_close("d"), 16, closed),
        (create_close("d"), 17, OperationResult::Closed { was_open: false }),
    ] {
        let retry = edit_put(operation, |put| put.request_id = Some(request_id));
        assert_eq!(
            cluster.run_operation(INGRESS, retry).await,
            expected,
            "request_id {request_id}"
        );
    }
    let backup = Backup::from_bytes(&read_fixture("release-0.8.0.backup")).unwrap();
    assert_eq!(Backup::from_bytes(&backup.to_bytes()).unwrap().count_open_flows(), 2);
}

/// The fixture's snapshot has the flows `a` and `b`. Its log opens `c` and `d`, publishes a version 2 that closes `d`,
/// closes `a`, opens `e`, and publishes a version 3 that is still in transition.
#[tokio::test(start_paused = true)]
async fn planners_start_from_a_database_of_format_7_and_read_its_backup() {
    let (mut cluster, _) = start_signed_cluster().await;
    restart_from_fixture(&mut cluster, "release-0.9.0.redb.deflate");
    cluster.advance_time(3_000).await;
    assert!(cluster.disks.values().all(|disk| read_metadata(disk, "format_version") == [8]));
    let planner = &cluster.planners[&cluster.find_leader().unwrap()].handle;
    let network = planner.read_state(|state| state.get_network().clone());
    assert_eq!((network.version, network.links[0].schedules[0].cells_per_slot), (3, 32));
    assert_eq!(network.links[3].mtu, Some(9_000));
    assert_eq!(network.unix_accounts.as_ref().unwrap()[0].principal.name, "scada");
    let records = cluster.read_leader_records();
    assert_eq!(Vec::from_iter(records.iter().map(|record| &record.grant.name)), ["b", "c", "e"]);
    assert!(cluster.list_followers().iter().all(|&id| cluster.read_records(id) == records));
    let backup = Backup::from_bytes(&read_fixture("release-0.9.0.backup")).unwrap();
    assert_eq!(Backup::from_bytes(&backup.to_bytes()).unwrap().count_open_flows(), 3);
}

#[tokio::test(start_paused = true)]
async fn ledger_keeps_its_format_until_it_applies_the_next_cluster_version() {
    let (mut cluster, key) = start_cluster_of_version(ClusterVersion::V1).await;
    let flow = cluster.open_flow("a").await;
    for (cluster_version, expected_format) in
        [(1, 8), (2, 9), (2, 9), (3, 10), (3, 10), (4, 11), (4, 11), (5, 12), (5, 12)]
    {
        let next = create_next_version(&cluster, &key, |network| {
            network.cluster_version = ClusterVersion(cluster_version)
        });
        assert_eq!(
            call_leader(&mut cluster, create_stage(&next, false)).await,
            OperatorReply::Done
        );
        update_relays(&mut cluster, &next);
        cluster.advance_time(1_000).await;
        for id in cluster.list_planners() {
            cluster.crash_planner(id);
            assert_eq!(read_metadata(&cluster.disks[&id], "format_version"), [expected_format]);
            cluster.start_planner(id);
        }
        cluster.assert_converged([flow]).await;
        let bytes = crate::restores::create_backup(&cluster);
        assert_eq!(bytes[b"flatwire ledger backup\n".len() + 3], expected_format);
        assert_eq!(Backup::from_bytes(&bytes).unwrap().to_bytes(), bytes);
    }
}

#[test]
fn backup_of_cluster_version_1_has_the_bytes_that_release_0_10_0_writes() {
    let bytes = read_fixture("release-0.10.0.backup");
    assert_eq!(Backup::from_bytes(&bytes).unwrap().to_bytes(), bytes);
}

#[test]
fn backup_of_cluster_version_2_has_the_bytes_that_release_0_11_0_writes() {
    let bytes = read_fixture("release-0.11.0.backup");
    assert_eq!(Backup::from_bytes(&bytes).unwrap().to_bytes(), bytes);
}

#[test]
fn backups_of_cluster_versions_3_to_5_have_the_bytes_that_their_releases_write() {
    for release in ["0.12.0", "0.13.0", "0.14.0"] {
        let bytes = read_fixture(&format!("release-{release}.backup"));
        assert_eq!(Backup::from_bytes(&bytes).unwrap().to_bytes(), bytes);
    }
}
