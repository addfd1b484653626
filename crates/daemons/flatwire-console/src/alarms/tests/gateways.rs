//! The whole path of an alarm: the real lists of gateways, the real tables of two home relays, and the console.

use std::collections::HashMap;

use flatwire_gateway::AlarmKind::{self, *};
use flatwire_gateway::{AlarmList, AlarmSubject, GatewayRun};
use flatwire_relay::AlarmTable;
use tokio::time::Instant;

use super::*;

const BLOCK: &str = "02:00:00:00:00:01 (group 01:0c:cd:01:00:01, APPID 0x0010)";
const GROUP: &str = "01:0c:cd:01:00:01";

struct Gateway {
    endpoint: EndpointId,
    run: GatewayRun,
    list: AlarmList,
    is_running: bool,
}

struct Driver {
    harness: Harness,
    start: Instant,
    gateways: Vec<Gateway>,
    tables: [AlarmTable; 2],
    /// Whether the harness's endpoint has a gateway of release 0.13.0 without alarms.
    has_earlier_gateway: bool,
}

/// The services `trip-N` carry trips, and the services `rtu-N` do not.
fn create_subjects() -> HashMap<String, AlarmSubject> {
    let subjects = (0..200)
        .flat_map(|index| [(format!("trip-{index}"), true), (format!("rtu-{index}"), false)]);
    let detection_duration = Duration::from_secs(14);
    subjects
        .map(|(name, carries_trips)| (name, AlarmSubject { carries_trips, detection_duration }))
        .collect()
}

impl Driver {
    /// Starts with one gateway, or with a pair.
    async fn start(partner_ports: &[Option<u16>]) -> Self {
        let harness = Harness::start().await;
        let mut driver = Self {
            harness,
            start: Instant::now(),
            gateways: Vec::new(),
            tables: Default::default(),
            has_earlier_gateway: false,
        };
        for &port in partner_ports {
            driver.start_gateway(driver.harness.endpoint, port);
        }
        assert_eq!(driver.run_seconds(20).await, "");
        driver
    }

    /// Returns the index of the new run.
    fn start_gateway(&mut self, endpoint: EndpointId, partner_port: Option<u16>) -> usize {
        let (index, start, mut list) =
            (self.gateways.len(), Instant::now().into_std(), AlarmList::default());
        list.replace_subjects(start, create_subjects());
        let run = GatewayRun {
            endpoint: self.harness.context.overlay.network.get_endpoint(endpoint).name.clone(),
            id: !(index as u64),
            partner: partner_port.map(|port| ([192, 0, 2, 1], port).into()),
            start,
        };
        self.gateways.push(Gateway { endpoint, run, list, is_running: true });
        index
    }

    fn add_alarm(&mut self, index: usize, service: &str, kind: AlarmKind, device: &str) {
        self.gateways[index].list.add_alarm(Instant::now().into_std(), service, kind, device, "");
    }

    fn add_alarms(
        &mut self,
        index: usize,
        prefix: &str,
        numbers: std::ops::Range<u32>,
        kind: AlarmKind,
    ) {
        numbers.for_each(|number| self.add_alarm(index, &format!("{prefix}-{number}"), kind, ""));
    }

    fn set_homes_silent(&self, is_silent: bool) {
        let homes = self.harness.list_homes().into_iter().filter(|_| is_silent);
        self.harness.context.overlay.state.lock().silent_nodes = homes.collect();
    }

    /// Returns the notifications, with a count for consecutive equal ones.
    async fn run_seconds(&mut self, duration_s: u32) -> String {
        let mut texts = Vec::new();
        for _ in 0..duration_s {
            let now_ns = self.start.elapsed().as_nanos() as u64;
            for gateway in self.gateways.iter_mut().filter(|gateway| gateway.is_running) {
                let list = gateway.list.list_alarms(Instant::now().into_std(), &gateway.run);
                self.tables
                    .iter_mut()
                    .for_each(|table| table.store_list(now_ns, gateway.endpoint, list.clone()));
            }
            for table in self.tables.iter_mut().filter(|_| self.has_earlier_gateway) {
                let (endpoint, name) = (self.harness.endpoint, &self.gateways[0].run.endpoint);
                table.record_poll_without_summary(now_ns, endpoint, name);
            }
            let replies = self
                .tables
                .iter()
                .map(|table| (table.compute_digest(now_ns), table.list_alarms(now_ns)));
            self.harness.context.overlay.state.lock().gateway_alarms =
                self.harness.list_homes().into_iter().zip(replies).collect();
            let text = self.harness.run_seconds(1).await;
            texts.extend(text.split_terminator(", ").map(str::to_owned));
        }
        let runs = texts.chunk_by(PartialEq::eq).map(|run| match run.len() {
            1 => run[0].clone(),
            count => format!("{count} {}", run[0]),
        });
        Vec::from_iter(runs).join(", ")
    }
}

#[tokio::test(start_paused = true)]
async fn alarm_outlasts_a_stopped_gateway_and_restarted_relays() {
    let mut driver = Driver::start(&[None]).await;
    driver.add_alarm(0, "trip-0", DeviceSilent, BLOCK);
    assert_eq!(driver.run_seconds(10).await, "raised device_silent");
    driver.gateways[0].is_running = false;
    assert_eq!(driver.run_seconds(1_600).await, "");
    driver.tables = Default::default();
    assert_eq!(driver.run_seconds(20).await, "");
    driver.gateways[0].is_running = true;
    assert_eq!(driver.run_seconds(20).await, "");
    driver.add_alarm(0, "trip-0", DeviceFound, BLOCK);
    assert_eq!(driver.run_seconds(10).await, "cleared device_silent");
}

#[tokio::test(start_paused = true)]
async fn restarted_gateway_continues_the_faults_that_it_finds_again_and_ends_the_others() {
    let mut driver = Driver::start(&[None]).await;
    driver.add_alarm(0, "trip-0", DeviceSilent, BLOCK);
    driver.add_alarm(0, "rtu-0", LanDown, "");
    assert_eq!(driver.run_seconds(10).await, "raised device_silent, raised lan_down");
    driver.gateways[0].is_running = false;
    let index = driver.start_gateway(driver.harness.endpoint, None);
    assert_eq!(driver.run_seconds(11).await, "");
    driver.add_alarm(index, "trip-0", DeviceSilent, GROUP);
    assert_eq!(driver.run_seconds(400).await, "cleared lan_down");
    driver.add_alarm(index, "trip-0", DeviceFound, GROUP);
    assert_eq!(driver.run_seconds(10).await, "cleared device_silent");
}

#[tokio::test(start_paused = true)]
async fn gateways_of_a_pair_share_a_silent_device_but_not_a_lan() {
    let mut driver = Driver::start(&[Some(1), Some(2)]).await;
    driver.add_alarm(0, "trip-0", DeviceSilent, BLOCK);
    (0..2).for_each(|index| driver.add_alarm(index, "rtu-0", LanDown, ""));
    assert_eq!(
        driver.run_seconds(10).await,
        "raised lan_down, raised device_silent, raised lan_down"
    );
    driver.gateways[0].is_running = false;
    driver.add_alarm(1, "trip-0", DeviceSilent, GROUP);
    assert_eq!(driver.run_seconds(400).await, "");
    driver.start_gateway(driver.harness.endpoint, Some(1));
    assert_eq!(driver.run_seconds(30).await, "cleared lan_down");
    driver.add_alarm(1, "trip-0", DeviceFound, GROUP);
    assert_eq!(driver.run_seconds(10).await, "cleared device_silent");
}

#[tokio::test(start_paused = true)]
async fn silent_device_outlasts_its_socket_until_the_next_one_has_had_time_to_miss_it() {
    let mut driver = Driver::start(&[None]).await;
    let close_socket = |driver: &mut Driver| {
        driver.gateways[0].list.stop_watching(Instant::now().into_std(), "trip-0", DeviceSilent)
    };
    driver.add_alarm(0, "trip-0", DeviceSilent, BLOCK);
    driver.add_alarm(0, "trip-0", LanDown, "");
    close_socket(&mut driver);
    assert_eq!(driver.run_seconds(60).await, "raised device_silent, raised lan_down");
    driver.add_alarm(0, "trip-0", LanUp, "");
    assert_eq!(driver.run_seconds(11).await, "cleared lan_down");
    driver.add_alarm(0, "trip-0", DeviceSilent, GROUP);
    assert_eq!(driver.run_seconds(60).await, "");
    close_socket(&mut driver);
    assert_eq!(driver.run_seconds(25).await, "cleared device_silent");
}

#[tokio::test(start_paused = true)]
async fn each_short_fault_between_two_polls_is_notified_also_if_the_gateway_then_stops() {
    let mut driver = Driver::start(&[None]).await;
    driver.set_homes_silent(true);
    for kind in [LanDown, LanUp, LanDown, LanUp, MessageFailed] {
        driver.add_alarm(0, "trip-0", kind, "");
        assert_eq!(driver.run_seconds(3).await, "");
    }
    driver.gateways[0].is_running = false;
    assert_eq!(driver.run_seconds(200).await, "");
    driver.set_homes_silent(false);
    let expected = "raised lan_down, cleared lan_down, raised lan_down, cleared lan_down, raised message_failed";
    assert_eq!(driver.run_seconds(10).await, expected);
}

#[tokio::test(start_paused = true)]
async fn alarms_that_no_console_could_read_are_reported_as_lost() {
    let mut driver = Driver::start(&[None]).await;
    driver.set_homes_silent(true);
    [LanDown, LanUp].into_iter().for_each(|kind| driver.add_alarm(0, "trip-0", kind, ""));
    assert_eq!(driver.run_seconds(310).await, "");
    driver.set_homes_silent(false);
    assert_eq!(driver.run_seconds(20).await, "event alarms_lost");
}

#[tokio::test(start_paused = true)]
async fn failed_trip_is_notified_behind_any_number_of_other_alarms() {
    let mut driver = Driver::start(&[None]).await;
    driver.add_alarms(0, "rtu", 0..60, DeviceSilent);
    assert_eq!(driver.run_seconds(10).await, "60 raised device_silent");
    driver.add_alarms(0, "trip", 0..100, MessageRejected);
    (0..20_000).for_each(|number| driver.add_alarm(0, "rtu-0", DeviceSilent, &number.to_string()));
    driver.add_alarm(0, "trip-100", MessageFailed, "");
    let expected = "100 raised message_rejected, 63 raised device_silent, raised message_failed, raised too_many_alarms";
    assert_eq!(driver.run_seconds(15).await, expected);
    // The list no longer has this one.
    driver.add_alarm(0, "rtu-1", DeviceFound, "");
    assert_eq!(driver.run_seconds(15).await, "cleared device_silent");
}

#[tokio::test(start_paused = true)]
async fn full_relay_clears_no_alarm_and_hides_no_failed_trip() {
    let mut driver = Driver::start(&[None]).await;
    driver.add_alarms(0, "rtu", 0..60, DeviceSilent);
    assert_eq!(driver.run_seconds(10).await, "60 raised device_silent");
    for endpoint in (0..9).map(EndpointId::from_index) {
        let index = driver.start_gateway(endpoint, None);
        driver.add_alarm(index, "rtu-0", LanDown, "");
    }
    assert_eq!(driver.run_seconds(20).await, "9 raised lan_down");
    (1..10).for_each(|index| driver.add_alarms(index, "rtu", 1..60, LanDown));
    let text = driver.run_seconds(30).await;
    assert!(text.ends_with("9 raised too_many_alarms") && !text.contains("cleared"), "{text}");
    driver.add_alarms(9, "trip", 0..50, MessageFailed);
    assert_eq!(driver.run_seconds(30).await, "50 raised message_failed");
}

#[tokio::test(start_paused = true)]
async fn gateway_of_an_earlier_release_ends_the_alarms_of_its_predecessor() {
    for (partner_ports, stop_duration_s) in
        [(&[None][..], 1), (&[None], 400), (&[Some(1), Some(2)], 1)]
    {
        let mut driver = Driver::start(partner_ports).await;
        driver.add_alarm(0, "trip-0", DeviceSilent, BLOCK);
        assert_eq!(driver.run_seconds(10).await, "raised device_silent");
        driver.gateways[0].is_running = false;
        assert_eq!(driver.run_seconds(stop_duration_s).await, "");
        driver.has_earlier_gateway = true;
        assert_eq!(driver.run_seconds(14).await, "");
        assert_eq!(driver.run_seconds(20).await, "cleared device_silent");
        assert_eq!(driver.run_seconds(400).await, "");
    }
}

#[tokio::test(start_paused = true)]
async fn failed_trip_before_a_downgrade_is_notified() {
    let mut driver = Driver::start(&[None]).await;
    driver.set_homes_silent(true);
    driver.add_alarm(0, "trip-0", MessageFailed, "");
    assert_eq!(driver.run_seconds(2).await, "");
    (driver.gateways[0].is_running, driver.has_earlier_gateway) = (false, true);
    assert_eq!(driver.run_seconds(60).await, "");
    driver.set_homes_silent(false);
    assert_eq!(driver.run_seconds(20).await, "raised message_failed, cleared message_failed");
}

#[tokio::test(start_paused = true)]
async fn partner_of_an_earlier_release_hides_no_fault_of_a_paused_gateway() {
    let mut driver = Driver::start(&[Some(1)]).await;
    driver.has_earlier_gateway = true;
    driver.add_alarm(0, "rtu-0", LanDown, "");
    assert_eq!(driver.run_seconds(30).await, "raised lan_down");
    driver.gateways[0].is_running = false;
    assert_eq!(driver.run_seconds(290).await, "");
    // The partner may by now be one of two gateways of its release.
    assert_eq!(driver.run_seconds(30).await, "cleared lan_down");
    driver.gateways[0].is_running = true;
    assert_eq!(driver.run_seconds(30).await, "raised lan_down");
    driver.add_alarm(0, "rtu-0", LanUp, "");
    assert_eq!(driver.run_seconds(10).await, "cleared lan_down");
}

#[tokio::test(start_paused = true)]
async fn device_that_both_gateways_of_a_pair_miss_has_one_alarm_until_both_find_it() {
    for indices in [[0, 1], [1, 0]] {
        let mut driver = Driver::start(&[Some(1), Some(2)]).await;
        (0..2).for_each(|index| driver.add_alarm(index, "trip-0", DeviceSilent, BLOCK));
        assert_eq!(driver.run_seconds(10).await, "raised device_silent");
        for (index, expected) in indices.into_iter().zip(["", "cleared device_silent"]) {
            driver.add_alarm(index, "trip-0", DeviceFound, BLOCK);
            assert_eq!(driver.run_seconds(10).await, expected);
        }
    }
}
