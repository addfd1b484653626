//! Clients and a planner behind `flatwire proxy`, and what their load changes at the relay.

mod ring;

use std::net::SocketAddr;
use std::path::PathBuf;
use std::process::Command;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use flatwire_attachment::MAX_CONNECTION_COUNT;
use flatwire_client::{
    Client, ConnectOptions, FlowClass, FlowOptions, FlowSender, OperationError, Outcome,
    Protection, RelayChannel,
};
use flatwire_config::TlsConfig;
use flatwire_flow::api::{
    ClientRequest, FlowOperation, OperationReply, PROTOCOL_VERSION, Priority, RelayEvent, RequestId,
};
use flatwire_model::timing::MAX_TICK_NS;
use flatwire_model::{Circuit, Credential, FlowChange, FlowPut, Network, Principal, RelayId, Role};
use flatwire_relay::ManagementClient;
use flatwire_setup::read_fingerprint;
use futures_util::future::join_all;
use nix::sys::ptrace;
use nix::sys::signal::Signal;
use nix::sys::wait::{WaitPidFlag, waitpid};
use nix::unistd::Pid;
use ring::certificates::{Certificates, create_principal, expect_connect_error};
use ring::circuits::create_circuit;
use ring::updates::publish_change;
use ring::{
    Process, Ring, collect_deliveries, connect_client, create_command, create_flow_options,
    create_loopback_address, create_network, open_flow, retry_until_ok, run_with_timeout,
    send_until_confirmed,
};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::net::{TcpListener, TcpStream, UnixStream};

/// More than the TLS records of one direction of a handshake.
const HANDSHAKE_RECORD_COUNT: usize = 8;
const STORM_ROUND_COUNT: u64 = 100;
const STORM_FLOW_COUNT: u64 = 8;

/// A ring whose `r0` accepts the certificates `scada`, with `role`, and not `stranger`.
struct Site {
    ring: Ring,
    certificates: Certificates,
}

impl Site {
    async fn start(role: Role) -> Self {
        Self::start_with_circuits(role, Vec::new()).await
    }

    async fn start_with_circuits(role: Role, circuits: Vec<Circuit>) -> Self {
        let certificates = Certificates::create(&["relay", "scada", "stranger"]);
        let fingerprint =
            read_fingerprint(&certificates.get_config("scada").certificate_file).unwrap();
        let principal = Principal { role, ..create_principal("scada-host", "scada") };
        let mut network = create_network();
        network.circuits.set_circuits(circuits);
        network.policy.credentials.push(Credential { fingerprint, principal });
        let ring = Ring::start_with(network, |relay, config| {
            config.api.tls = (relay == RelayId(0)).then(|| certificates.get_config("relay"))
        });
        Self { ring: ring.await, certificates }
    }

    fn get_relay_address(&self) -> SocketAddr {
        self.certificates.get_config("relay").listen_address
    }

    fn get_socket(&self, name: &str) -> PathBuf {
        self.ring.directory.path().join(format!("{name}.sock"))
    }

    /// Starts a proxy with the certificate `name`, on the socket of that name.
    fn start_proxy(&self, name: &str, relay_address: SocketAddr, arguments: &[&str]) -> Process {
        Process(
            self.create_proxy_command(name, relay_address, name).args(arguments).spawn().unwrap(),
        )
    }

    fn create_proxy_command(
        &self,
        certificate_name: &str,
        relay_address: SocketAddr,
        name: &str,
    ) -> Command {
        let [relay, client] =
            ["relay", certificate_name].map(|name| self.certificates.get_config(name));
        let mut command = create_command();
        flatwire_sys::supervision::deny_realtime_priority(&mut command);
        command.args(["proxy", &format!("--relay=tls://{relay_address}")]);
        command.arg("--relay-certificate").arg(relay.certificate_file);
        command.arg("--certificate").arg(client.certificate_file);
        command.arg("--private-key").arg(client.private_key_file);
        command.arg("--socket").arg(self.get_socket(name));
        command.arg("--planner-socket").arg(self.get_socket(&format!("{name}-planner")));
        command
    }

    fn move_planner_behind_proxy(&mut self) {
        let files = &self.ring.deployment.planners[0];
        let [old, new] = [files.config.relay_socket.clone(), self.get_socket("scada-planner")];
        let mut config: toml::Table =
            std::fs::read_to_string(&files.config_file).unwrap().parse().unwrap();
        assert_ne!(old, new);
        config["relay_socket"] = new.to_str().unwrap().into();
        std::fs::write(&files.config_file, config.to_string()).unwrap();
        self.ring.restart_planner();
    }

    async fn connect_through_proxy(&self) -> Client {
        connect_client(ConnectOptions::new("scada", [self.get_socket("scada")]).unwrap()).await
    }

    /// Returns a counter of the event loop's thread from `/proc`.
    fn read_counter(&self, file_name: &str, key: &str) -> u64 {
        let pid = self.ring.relays[0].as_ref().unwrap().0.id();
        let text = std::fs::read_to_string(format!("/proc/{pid}/task/{pid}/{file_name}")).unwrap();
        text.lines().find_map(|line| line.strip_prefix(key)).unwrap().trim().parse().unwrap()
    }

    /// Returns the ticks during `load`, and the event loop's wake-ups, reads and writes within those.
    /// The kernel counts the calls of the `read` and `write` families, but not `recvmsg`.
    async fn count_activity(&self, load: impl Future) -> (u64, [u64; 3]) {
        let management = self.ring.create_management_client(0);
        let count_ticks = async || {
            retry_until_ok(async || management.get_status().await).await.input.ticks.total_count
        };
        let counters = [("status", "voluntary_ctxt_switches:"), ("io", "syscr:"), ("io", "syscw:")];
        let read_counters = || counters.map(|(file_name, key)| self.read_counter(file_name, key));
        let (start_count, before) = (count_ticks().await, read_counters());
        load.await;
        let (after, end_count) = (read_counters(), count_ticks().await);
        (end_count - start_count, [0, 1, 2].map(|index| after[index] - before[index]))
    }
}

/// The sizes of the TLS records from the proxy, and of those from the relay.
type RecordSizes = Arc<[Mutex<Vec<u16>>; 2]>;

async fn copy_records(
    mut reader: OwnedReadHalf,
    mut writer: OwnedWriteHalf,
    sizes: &Mutex<Vec<u16>>,
) -> std::io::Result<()> {
    loop {
        let mut record = vec![0; 5];
        reader.read_exact(&mut record).await?;
        let size = u16::from_be_bytes([record[3], record[4]]);
        record.resize(5 + usize::from(size), 0);
        reader.read_exact(&mut record[5..]).await?;
        sizes.lock().unwrap().push(size);
        writer.write_all(&record).await?;
    }
}

/// Forwards connections to `target`, and records the latest one as a tap on the LAN would.
async fn start_tap(target: SocketAddr) -> (SocketAddr, RecordSizes) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (address, sizes) = (listener.local_addr().unwrap(), RecordSizes::default());
    let recorded = sizes.clone();
    tokio::spawn(async move {
        loop {
            let sockets =
                [listener.accept().await.unwrap().0, TcpStream::connect(target).await.unwrap()];
            recorded.iter().for_each(|sizes| sizes.lock().unwrap().clear());
            sockets.iter().for_each(|socket| socket.set_nodelay(true).unwrap());
            let [proxy, relay] = sockets.map(TcpStream::into_split);
            let _ = tokio::try_join!(
                copy_records(proxy.0, relay.1, &recorded[0]),
                copy_records(relay.0, proxy.1, &recorded[1])
            );
        }
    });
    (address, sizes)
}

async fn open_storm_flows(client: &Client) -> Vec<FlowSender> {
    let open = async |index| {
        open_flow(client, &format!("trip{index}"), create_flow_options(&["breaker"])).await
    };
    join_all((0..STORM_FLOW_COUNT).map(open)).await
}

/// In each round, has a trip confirmed on every flow, and opens a further flow.
async fn run_storm(client: &Client, flows: &[FlowSender]) {
    let options = FlowOptions {
        burst_messages: 1,
        peak_messages_per_second: 1.0,
        max_message_bytes: 32,
        ..create_flow_options(&["meter"])
    };
    for round in 0..STORM_ROUND_COUNT {
        let name = format!("transient{round}");
        let _ = tokio::join!(
            join_all(flows.iter().map(send_until_confirmed)),
            client.open_flow(&name, options.clone())
        );
    }
}

#[tokio::test]
async fn storm_behind_a_proxy_adds_no_packet_wake_up_or_system_call_at_the_relay() {
    let mut site = Site::start(Role::Operator).await;
    let (tap_address, sizes) = start_tap(site.get_relay_address()).await;
    let start = Instant::now();
    let proxy = site.start_proxy("scada", tap_address, &[]);
    site.move_planner_behind_proxy();
    collect_deliveries(&site.ring.connect_receiver("breaker").await);
    let client = site.connect_through_proxy().await;
    let flows = open_storm_flows(&client).await;

    let calm = site.count_activity(tokio::time::sleep(Duration::from_secs(1))).await;
    let storm = site.count_activity(run_storm(&client, &flows)).await;
    println!("calm {calm:?}, storm {storm:?}");
    // A stall only removes ticks and their calls. The slack is for timers, and under one for each round.
    let compute_slack = |tick_count| STORM_ROUND_COUNT / 5 + tick_count / 1_000;
    for (tick_count, [wake_count, read_count, write_count]) in [calm, storm] {
        assert!(wake_count.max(write_count) <= tick_count + compute_slack(tick_count));
        assert!(read_count <= compute_slack(tick_count));
    }
    for sizes in sizes.iter().map(|sizes| sizes.lock().unwrap().split_off(HANDSHAKE_RECORD_COUNT)) {
        assert!(sizes.iter().all(|size| *size == sizes[0]));
        assert!(
            sizes.len() as f64 <= 1.01 * start.elapsed().as_nanos() as f64 / MAX_TICK_NS as f64
        );
    }
    let management = ManagementClient::new(RelayChannel::new(site.get_socket("scada")).unwrap());
    let input = retry_until_ok(async || management.get_status().await).await.input;
    assert_eq!(
        [input.local_client_count, input.unpaced_client_count, input.local_planner_count],
        [0; 3]
    );

    // The same counter shows a client without a proxy, and the relay reports it.
    client.close().await;
    let channel = site.certificates.create_channel("scada", "relay");
    let client = connect_client(ConnectOptions::from_channels("scada", vec![channel])).await;
    let flows = open_storm_flows(&client).await;
    drop(proxy);
    let send_trips = async {
        for _ in 0..STORM_ROUND_COUNT {
            send_until_confirmed(&flows[0]).await;
        }
    };
    let (_, [.., write_count]) = site.count_activity(send_trips).await;
    assert!(write_count >= STORM_ROUND_COUNT, "{write_count}");
    let management = site.ring.create_management_client(0);
    let input = retry_until_ok(async || management.get_status().await).await.input;
    assert!(input.unpaced_client_count >= 1, "{input:?}");
}

#[tokio::test]
async fn trip_overtakes_a_burst_of_its_own_client_on_a_slow_attachment() {
    let site = Site::start(Role::Endpoint).await;
    // The burst takes 1.4 s of these frames.
    let _proxy = site.start_proxy("scada", site.get_relay_address(), &["--frame-bytes=512"]);
    let receiver = site.ring.connect_receiver("breaker").await;
    let client = site.connect_through_proxy().await;
    let trip = open_flow(&client, "trip", create_flow_options(&["breaker"])).await;
    let options = FlowOptions {
        protection: Protection::None,
        deadline: Duration::from_secs(4),
        max_message_bytes: 16_384,
        burst_messages: 40,
        peak_messages_per_second: 10.0,
        ..FlowOptions::new(FlowClass::Telemetry, ["breaker"])
    };
    let records = open_flow(&client, "records", options).await;
    let _deliveries = collect_deliveries(&receiver);
    send_until_confirmed(&trip).await;
    // In order of arrival, the trip would outlast its bound of 1 s in every attempt.
    retry_until_ok(async || {
        let pending =
            Vec::from_iter((0..40).filter_map(|_| records.send_tracked(vec![0; 16_384]).ok()));
        let sent_count = pending.len();
        tokio::time::sleep(Duration::from_millis(50)).await;
        let outcomes = trip.send_and_wait("OPEN").await;
        if sent_count == 40 && outcomes == Ok(vec![Outcome::Confirmed]) {
            return Ok(());
        }
        tokio::time::sleep(Duration::from_secs(4)).await;
        Err((sent_count, outcomes))
    })
    .await;
}

/// Returns a contract whose burst takes 1.1 s of one frame of 256 bytes in each tick.
fn create_burst_options(destination: &str) -> FlowOptions {
    FlowOptions {
        protection: Protection::None,
        deadline: Duration::from_millis(800),
        max_message_bytes: 4_096,
        burst_messages: 60,
        peak_messages_per_second: 60.0,
        ..FlowOptions::new(FlowClass::Alarm, [destination])
    }
}

fn create_burst_circuits() -> Vec<Circuit> {
    [("scada", "breaker"), ("breaker", "scada")]
        .map(|(source, destination)| {
            create_circuit("burst", source, create_burst_options(destination))
        })
        .into()
}

/// Returns the frames a millisecond of each direction during `load`, and checks that they have one size.
async fn measure_frame_rates(sizes: &RecordSizes, load: impl Future) -> [f64; 2] {
    sizes.iter().for_each(|sizes| sizes.lock().unwrap().clear());
    let start = Instant::now();
    load.await;
    [0, 1].map(|index| {
        let sizes = sizes[index].lock().unwrap();
        // TLS adds the record's type and its tag.
        assert!(sizes.iter().all(|&size| size == 256 + 17), "{sizes:?}");
        sizes.len() as f64 / start.elapsed().as_secs_f64() / 1e3
    })
}

/// Sends a whole burst of [`create_burst_options`], and returns whether all of it is confirmed.
async fn send_burst(flow: &FlowSender) -> bool {
    let outcomes = join_all((0..60).map(|_| flow.send_and_wait(vec![0; 4_096]))).await;
    outcomes.iter().all(|result| *result == Ok(vec![Outcome::Confirmed]))
}

#[tokio::test]
async fn burst_of_circuits_keeps_its_bound_in_the_same_frames_as_calm() {
    const EXPECTED_FRAME_COUNT: f64 = 7.0;
    let site = Site::start_with_circuits(Role::Endpoint, create_burst_circuits()).await;
    let (tap_address, sizes) = start_tap(site.get_relay_address()).await;
    let _proxy = site.start_proxy("scada", tap_address, &["--frame-bytes=256"]);
    let options = ConnectOptions::new("scada", [site.get_socket("scada")]).unwrap();
    let proxied = connect_client(options.enable_receiving()).await;
    let direct = site.ring.connect_receiver("breaker").await;
    let _deliveries = [&proxied, &direct].map(collect_deliveries);
    let flows = [
        open_flow(&proxied, "burst", create_burst_options("breaker")).await,
        open_flow(&direct, "burst", create_burst_options("scada")).await,
    ];
    // A host's stall drops frames and delays messages, and so fails an attempt.
    retry_until_ok(async || {
        let calm = measure_frame_rates(&sizes, tokio::time::sleep(Duration::from_secs(1))).await;
        let (mut outcomes, mut burst) = (Vec::new(), [0.0; 2]);
        let send_bursts = async {
            let flows = flows.iter().flat_map(|flow| std::iter::repeat_n(flow, 60));
            outcomes = join_all(flows.map(|flow| flow.send_and_wait(vec![0; 4_096]))).await;
        };
        let measure_burst = async { burst = measure_frame_rates(&sizes, send_bursts).await };
        let (tick_count, [wake_count, _, write_count]) = site.count_activity(measure_burst).await;
        let confirmed = Ok(vec![Outcome::Confirmed]);
        let missed_count = outcomes.iter().filter(|outcomes| **outcomes != confirmed).count();
        let is_constant = |rate: &f64| (rate / EXPECTED_FRAME_COUNT - 1.0).abs() < 0.03;
        let report = format!(
            "calm {calm:?}, burst {burst:?}, {missed_count} missed, {wake_count} wake-ups and {write_count} writes in {tick_count} ticks"
        );
        println!("{report}");
        let is_passed = missed_count == 0
            && calm.iter().chain(&burst).all(is_constant)
            && wake_count.max(write_count) <= tick_count + 5;
        is_passed.then_some(()).ok_or(report)
    })
    .await;
}

#[tokio::test]
async fn online_flow_that_the_frames_cannot_carry_is_refused_in_each_direction() {
    let site = Site::start(Role::Endpoint).await;
    let _proxy = site.start_proxy("scada", site.get_relay_address(), &["--frame-bytes=256"]);
    let proxied = site.connect_through_proxy().await;
    let direct = site.ring.connect_sender("breaker").await;
    for (client, destination) in [(&proxied, "breaker"), (&direct, "scada")] {
        // Each takes 60% of the frames.
        let options = FlowOptions {
            burst_messages: 12,
            peak_messages_per_second: 1.0,
            ..create_burst_options(destination)
        };
        let _flow = open_flow(client, "first", options.clone()).await;
        let refusal =
            retry_until_ok(async || match client.open_flow("second", options.clone()).await {
                Ok(_) => panic!("the flow to {destination} exceeds the frames, and was granted"),
                Err(OperationError::Refused(refusal)) => Ok(refusal),
                Err(error) => Err(error),
            });
        let refusal = refusal.await;
        assert!(refusal.to_string().contains("between relay r0 and its proxy"), "{refusal}");
        retry_until_ok(async || client.close_flow("first").await).await;
        open_flow(client, "second", options).await;
    }
}

fn create_attach_request() -> ClientRequest {
    ClientRequest::Attach {
        protocol_version: PROTOCOL_VERSION,
        endpoint: "scada".to_owned(),
        client_ns: 0,
        confirms_pauses: false,
        is_gateway: false,
    }
}

#[tokio::test]
async fn open_in_the_batch_of_attach_is_tested_against_the_frames() {
    let site = Site::start(Role::Endpoint).await;
    let _proxy = site.start_proxy("scada", site.get_relay_address(), &["--frame-bytes=256"]);
    let channel = RelayChannel::new(site.get_socket("scada")).unwrap();
    // This leaves the relay ready, and with a leader.
    open_flow(&site.ring.connect_sender("breaker").await, "trip", create_flow_options(&["scada"]))
        .await;
    let put = FlowPut {
        name: "burst".to_owned(),
        change: FlowChange::Open(create_burst_options("breaker").into_spec("scada").unwrap()),
        expected: Default::default(),
        request_id: None,
        is_sole_home: false,
    };
    let refusal = retry_until_ok(async || {
        let (requests, mut events) =
            channel.open_stream().await.map_err(|error| error.to_string())?;
        let operation = FlowOperation::Put(put.clone());
        for request in
            [create_attach_request(), ClientRequest::Operation { request: RequestId(1), operation }]
        {
            requests.queue_item(request, Priority::Normal).unwrap();
        }
        requests.flush_items();
        loop {
            for event in events.receive_batch().await.map_err(|error| error.to_string())? {
                match event {
                    RelayEvent::Reply { reply: OperationReply::Refused(refusal), .. } => {
                        return Ok(refusal);
                    }
                    RelayEvent::Reply { reply: OperationReply::Granted(_), .. } => {
                        panic!("the flow exceeds the frames, and was granted")
                    }
                    RelayEvent::Reply { reply, .. } => return Err(format!("{reply:?}")),
                    _ => {}
                }
            }
        }
    });
    let refusal = refusal.await;
    assert!(refusal.to_string().contains("between relay r0 and its proxy"), "{refusal}");
}

#[tokio::test]
async fn frames_do_not_limit_a_departed_endpoint_that_used_no_flow() {
    let site = Site::start(Role::Endpoint).await;
    let _proxy = site.start_proxy("scada", site.get_relay_address(), &["--frame-bytes=256"]);
    let _larger_proxy = Process(
        site.create_proxy_command("scada", site.get_relay_address(), "larger").spawn().unwrap(),
    );
    let sender = site.ring.connect_sender("breaker").await;
    let open_burst = async || sender.open_flow("burst", create_burst_options("scada")).await;
    drop(site.connect_through_proxy().await);
    retry_until_ok(open_burst).await;
}

#[tokio::test]
async fn frames_limit_an_endpoint_that_has_yet_to_attach() {
    let site = Site::start(Role::Observer).await;
    let _proxy = site.start_proxy("scada", site.get_relay_address(), &["--frame-bytes=256"]);
    let management = ManagementClient::new(RelayChannel::new(site.get_socket("scada")).unwrap());
    // The second answer follows a tick in which the relay knew the frames.
    for _ in 0..2 {
        retry_until_ok(async || management.get_status().await).await;
    }
    let sender = site.ring.connect_sender("breaker").await;
    retry_until_ok(async || match sender.open_flow("burst", create_burst_options("scada")).await {
        Err(OperationError::Refused(refusal)) if refusal.to_string().contains("its proxy") => {
            Ok(())
        }
        // A host's stall can end the attachment.
        Ok(_) => Err(format!("granted, and closed with {:?}", sender.close_flow("burst").await)),
        Err(error) => Err(error.to_string()),
    })
    .await;
}

#[tokio::test]
async fn admitted_flow_keeps_its_bound_if_its_receiver_moves_to_smaller_frames() {
    let site = Site::start(Role::Endpoint).await;
    let _proxy = site.start_proxy("scada", site.get_relay_address(), &["--frame-bytes=256"]);
    drop(site.connect_through_proxy().await);
    let direct = site.ring.connect_receiver("scada").await;
    let sender = site.ring.connect_sender("breaker").await;
    let flow = open_flow(&sender, "burst", create_burst_options("scada")).await;
    direct.close().await;
    let options = ConnectOptions::new("scada", [site.get_socket("scada")]).unwrap();
    let proxied = connect_client(options.enable_receiving()).await;
    let _deliveries = collect_deliveries(&proxied);
    retry_until_ok(async || {
        // The flow's bucket refills in this time.
        tokio::time::sleep(Duration::from_secs(1)).await;
        send_burst(&flow).await.then_some(()).ok_or("a message of the burst was not confirmed")
    })
    .await;
}

#[tokio::test]
async fn frames_limit_a_departed_receiver_until_it_subscribes_elsewhere() {
    let site = Site::start(Role::Endpoint).await;
    let _proxy = site.start_proxy("scada", site.get_relay_address(), &["--frame-bytes=256"]);
    let sender = site.ring.connect_sender("breaker").await;
    let open_burst = async || sender.open_flow("burst", create_burst_options("scada")).await;
    let options = ConnectOptions::new("scada", [site.get_socket("scada")]).unwrap();
    drop(connect_client(options.enable_receiving()).await);
    tokio::time::sleep(Duration::from_millis(200)).await;
    retry_until_ok(async || match open_burst().await {
        Ok(_) => panic!("the flow exceeds the frames of a receiver that may be restarting"),
        Err(OperationError::Refused(_)) => Ok(()),
        Err(error) => Err(error),
    })
    .await;
    let _direct = site.ring.connect_receiver("scada").await;
    retry_until_ok(open_burst).await;
}

#[tokio::test]
async fn proxy_announces_the_largest_connection_window() {
    const PREFACE: &[u8] = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\0\x04\0\0\0\0\0";
    const WINDOW_UPDATE_TYPE: u8 = 8;
    const INITIAL_WINDOW_BYTES: u32 = 65_535;
    let site = Site::start(Role::Endpoint).await;
    let _proxy = site.start_proxy("scada", site.get_relay_address(), &[]);
    let mut socket =
        retry_until_ok(async || UnixStream::connect(site.get_socket("scada")).await).await;
    socket.write_all(PREFACE).await.unwrap();
    let read_increment = async {
        loop {
            let mut header = [0; 9];
            socket.read_exact(&mut header).await.unwrap();
            if header[3] == WINDOW_UPDATE_TYPE {
                return socket.read_u32().await.unwrap();
            }
            let length = u16::from_be_bytes([header[1], header[2]]);
            socket.read_exact(&mut vec![0; length.into()]).await.unwrap();
        }
    };
    // With a smaller window, one stream that waits for the frames would block the others of its connection.
    assert_eq!(INITIAL_WINDOW_BYTES + run_with_timeout(read_increment).await, i32::MAX as u32);
}

#[tokio::test]
async fn online_flow_from_before_the_attachment_gets_constant_frames_for_its_burst() {
    let site = Site::start(Role::Endpoint).await;
    let direct = site.ring.connect_sender("breaker").await;
    let flow = open_flow(&direct, "burst", create_burst_options("scada")).await;
    let (tap_address, sizes) = start_tap(site.get_relay_address()).await;
    let _proxy = site.start_proxy("scada", tap_address, &["--frame-bytes=256"]);
    let options = ConnectOptions::new("scada", [site.get_socket("scada")]).unwrap();
    let proxied = connect_client(options.enable_receiving()).await;
    let _deliveries = collect_deliveries(&proxied);
    retry_until_ok(async || {
        let rates = measure_frame_rates(&sizes, tokio::time::sleep(Duration::from_secs(1))).await;
        (send_burst(&flow).await && rates.map(f64::round) == [4.0, 7.0]).then_some(()).ok_or(rates)
    })
    .await;
}

#[tokio::test]
async fn frames_that_cannot_carry_the_circuits_are_a_fault_until_a_version_removes_those() {
    let options = FlowOptions { burst_messages: 200, ..create_burst_options("breaker") };
    let circuits = vec![create_circuit("burst", "scada", options)];
    let site = Site::start_with_circuits(Role::Endpoint, circuits).await;
    let _proxy = site.start_proxy("scada", site.get_relay_address(), &["--frame-bytes=256"]);
    let management = site.ring.create_management_client(0);
    let wait_for_fault = async |is_expected| {
        retry_until_ok(async || {
            let faults = retry_until_ok(async || management.get_status().await).await.faults;
            let has_fault = faults.iter().any(|fault| fault.cause.contains("--frame-bytes"));
            (has_fault == is_expected).then_some(()).ok_or(faults)
        })
        .await
    };
    wait_for_fault(true).await;
    publish_change(&site.ring, |network: &mut Network| network.circuits.set_circuits([])).await;
    wait_for_fault(false).await;
}

#[tokio::test]
async fn client_resumes_after_restarts_of_the_proxy_and_of_the_relay() {
    let mut site = Site::start(Role::Operator).await;
    let proxy = site.start_proxy("scada", site.get_relay_address(), &[]);
    site.move_planner_behind_proxy();
    let receiver = site.ring.connect_receiver("breaker").await;
    let deliveries = collect_deliveries(&receiver);
    let client = site.connect_through_proxy().await;
    let flow = open_flow(&client, "trip", create_flow_options(&["breaker"])).await;
    let mut confirmed = vec![send_until_confirmed(&flow).await];
    drop(proxy);
    let _proxy = site.start_proxy("scada", site.get_relay_address(), &[]);
    confirmed.push(send_until_confirmed(&flow).await);
    site.ring.restart_relay(0);
    confirmed.push(send_until_confirmed(&flow).await);
    receiver.close().await;
    let delivered = Vec::from_iter(
        run_with_timeout(deliveries).await.unwrap().iter().map(|delivery| delivery.sequence),
    );
    assert!(delivered.is_sorted_by(|first, second| first < second));
    assert!(confirmed.iter().all(|sequence| delivered.contains(sequence)));
}

#[tokio::test]
async fn trip_takes_the_other_home_while_a_proxy_or_a_home_stalls() {
    let certificates = Certificates::create(&["relay", "scada"]);
    let fingerprint = read_fingerprint(&certificates.get_config("scada").certificate_file).unwrap();
    let mut network = create_network();
    let principal = create_principal("source-host", "dual-source");
    network.policy.credentials.push(Credential { fingerprint, principal });
    let addresses = [(); 2].map(|()| create_loopback_address());
    let ring = Ring::start_with(network, |relay, config| {
        config.api.tls = (addresses.get(relay.to_index()))
            .map(|&listen_address| TlsConfig { listen_address, ..certificates.get_config("relay") })
    });
    let site = Site { ring: ring.await, certificates };
    let proxies = [0, 1].map(|index| {
        let mut command =
            site.create_proxy_command("scada", addresses[index], &format!("home{index}"));
        Process(command.spawn().unwrap())
    });
    collect_deliveries(&site.ring.connect_receiver("dual-destination").await);
    let sockets = ["home0", "home1"].map(|name| site.get_socket(name));
    let client = connect_client(ConnectOptions::new("dual-source", sockets).unwrap()).await;
    let flow = open_flow(&client, "trip", create_flow_options(&["dual-destination"])).await;
    for process in proxies.iter().chain(&site.ring.relays[1]) {
        // The trip leaves before the client can have noticed the stall.
        retry_until_ok(async || {
            send_until_confirmed(&flow).await;
            process.pause();
            let outcomes = flow.send_and_wait("OPEN").await;
            process.send_signal(Signal::SIGCONT);
            (outcomes == Ok(vec![Outcome::Confirmed])).then_some(()).ok_or(outcomes)
        })
        .await;
    }
}

#[tokio::test]
async fn trip_is_delivered_while_the_frame_writer_stalls() {
    let site = Site::start(Role::Endpoint).await;
    let proxy = site.start_proxy("scada", site.get_relay_address(), &[]);
    collect_deliveries(&site.ring.connect_receiver("breaker").await);
    let client = site.connect_through_proxy().await;
    let flow = open_flow(&client, "trip", create_flow_options(&["breaker"])).await;
    retry_until_ok(async || {
        send_until_confirmed(&flow).await;
        let threads = std::fs::read_dir(format!("/proc/{}/task", proxy.0.id())).unwrap();
        let writer = threads.flatten().find(|thread| {
            std::fs::read(thread.path().join("comm")).is_ok_and(|name| name == b"frame-writer\n")
        });
        let writer_id =
            Pid::from_raw(writer.unwrap().file_name().to_str().unwrap().parse().unwrap());
        // This stops only that thread. It may hold the connection's lock, which fails the attempt.
        ptrace::seize(writer_id, ptrace::Options::empty()).unwrap();
        ptrace::interrupt(writer_id).unwrap();
        waitpid(writer_id, Some(WaitPidFlag::__WALL)).unwrap();
        let outcomes = flow.send_and_wait("OPEN").await;
        ptrace::detach(writer_id, None).unwrap();
        (outcomes == Ok(vec![Outcome::Confirmed])).then_some(()).ok_or(outcomes)
    })
    .await;
}

#[tokio::test]
async fn proxy_past_the_limit_names_it_and_attaches_once_another_has_ended() {
    let site = Site::start(Role::Observer).await;
    let proxies = Vec::from_iter((0..MAX_CONNECTION_COUNT).map(|index| {
        site.create_proxy_command("scada", site.get_relay_address(), &format!("proxy{index}"))
            .spawn()
            .map(Process)
            .unwrap()
    }));
    let management = site.ring.create_management_client(0);
    retry_until_ok(async || match management.get_status().await {
        Ok(status) if status.input.paced_attachment_count == MAX_CONNECTION_COUNT => Ok(()),
        result => Err(result),
    })
    .await;
    let _proxy = site.start_proxy("scada", site.get_relay_address(), &[]);
    expect_connect_error(
        "scada",
        RelayChannel::new(site.get_socket("scada")).unwrap(),
        "8 paced attachments",
    )
    .await;
    drop(proxies);
    site.connect_through_proxy().await;
}

#[tokio::test]
async fn silent_attachment_yields_to_a_proxy_at_the_limit() {
    const RELAY_SILENCE_TIMEOUT_NS: u64 = 20_000_000_000;
    let site = Site::start(Role::Observer).await;
    let proxies = Vec::from_iter((0..MAX_CONNECTION_COUNT).map(|index| {
        let name = format!("proxy{index}");
        Process(
            site.create_proxy_command("scada", site.get_relay_address(), &name).spawn().unwrap(),
        )
    }));
    let management = site.ring.create_management_client(0);
    retry_until_ok(async || match management.get_status().await {
        Ok(status) if status.input.paced_attachment_count == MAX_CONNECTION_COUNT => Ok(()),
        result => Err(result),
    })
    .await;
    proxies.iter().for_each(Process::pause);
    let _proxy = site.start_proxy("scada", site.get_relay_address(), &[]);
    // The relay measures silence in its own ticks, so a stall of the host adds to neither side.
    let (tick_count, _) = site.count_activity(site.connect_through_proxy()).await;
    assert!(
        tick_count < RELAY_SILENCE_TIMEOUT_NS / MAX_TICK_NS * 9 / 10,
        "tick_count = {tick_count}"
    );
}

#[tokio::test]
async fn clients_have_only_the_permissions_of_the_certificate_and_learn_why_they_are_refused() {
    let mut site = Site::start(Role::Observer).await;
    let _proxies =
        ["scada", "stranger"].map(|name| site.start_proxy(name, site.get_relay_address(), &[]));
    let [scada, stranger] =
        ["scada", "stranger"].map(|name| RelayChannel::new(site.get_socket(name)).unwrap());
    expect_connect_error("dual-source", scada.clone(), "may not attach").await;
    expect_connect_error("scada", stranger, "not in the network's policy").await;
    let planner_socket = site.get_socket("scada-planner");
    retry_until_ok(async || std::fs::metadata(&planner_socket)).await;
    assert!(flatwire_config::planner_socket::fetch_relay_version(&planner_socket).await.is_err());
    site.ring.relays[0] = None;
    expect_connect_error("scada", scada, &site.get_relay_address().to_string()).await;
}
