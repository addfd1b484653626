//! Flooding and its reports.

use flatwire_control::messages::{PlannerReply, PlannerRequest, decode, encode};
use flatwire_control::{EdgeInput, KeyEvent, TransportEvent};
use flatwire_model::{ControlPriority, LinkId, PortIndex, RelayId};

use crate::grid::{Grid, PLANNERS, to_node};

fn assert_down_links(grid: &Grid, expected: &[LinkId]) {
    for relay in grid.relays.iter().flatten() {
        assert_eq!(relay.get_status().down_links, expected);
    }
}

fn list_links(grid: &Grid, relay: usize) -> Vec<LinkId> {
    grid.network.relays[relay].ports.iter().map(|direction| direction.to_link()).collect()
}

#[test]
fn every_relay_learns_of_a_crash_and_a_restart_despite_loss() {
    let mut grid = Grid::new(5, 5, 2_000_000);
    grid.loss_rate = 0.05;
    grid.relays[12] = None;
    grid.notify_neighbors(12, false);
    grid.run_for_ms(100);
    assert_down_links(&grid, &list_links(&grid, 12));
    grid.start_relay(12);
    grid.notify_neighbors(12, true);
    grid.run_for_ms(100);
    assert_down_links(&grid, &[]);
}

#[test]
fn a_restarted_relay_supersedes_its_earlier_advertisement() {
    let mut grid = Grid::new(3, 3, 2_000_000);
    for is_in_service in [false, true, false] {
        let now_ns = grid.now_ns;
        grid.get_relay(4).handle_link_state(now_ns, PortIndex(0), is_in_service);
        grid.run_for_ms(50);
    }
    assert_down_links(&grid, &list_links(&grid, 4)[..1]);
    grid.start_relay(4);
    grid.run_for_ms(600);
    assert_down_links(&grid, &[]);
}

/// Returns the reports to a planner that restarts between a failure and its repair.
fn collect_reports(grid: &mut Grid, set_in_service: impl Fn(&mut Grid, bool)) -> Vec<Vec<LinkId>> {
    set_in_service(grid, false);
    grid.run_for_ms(100);
    grid.planners[1] = grid.create_planner(1);
    grid.planners[1].connect(grid.now_ns, to_node(1));
    grid.planner_events[1].clear();
    let mut reports = Vec::new();
    for _ in 0..3 {
        grid.run_for_ms(50);
        for event in std::mem::take(&mut grid.planner_events[1]) {
            if let TransportEvent::Request { handle, body } = event
                && let Some(PlannerRequest::LinkState { down_links }) = decode(&body)
            {
                reports.push(down_links);
                grid.planners[1].send_reply(grid.now_ns, handle, encode(&PlannerReply::Accepted));
            }
        }
        set_in_service(grid, true);
    }
    reports
}

#[test]
fn a_restarted_planner_gets_the_link_state_and_later_changes() {
    let mut grid = Grid::new(3, 3, 2_000_000);
    let reports = collect_reports(&mut grid, |grid, is_in_service| {
        let now_ns = grid.now_ns;
        grid.get_relay(8).handle_link_state(now_ns, PortIndex(0), is_in_service);
    });
    assert_eq!(reports, [&list_links(&grid, 8)[..1], &[]]);
}

#[test]
fn a_restarted_planner_gets_the_links_that_several_relays_advertise() {
    let mut grid = Grid::new(3, 3, 2_000_000);
    let reports =
        collect_reports(&mut grid, |grid, is_in_service| grid.notify_neighbors(8, is_in_service));
    // The two neighbors advertise separately, so one report may lie between these.
    assert_eq!([reports.first(), reports.last()], [Some(&list_links(&grid, 8)), Some(&Vec::new())]);
    assert!(reports.is_sorted_by(|earlier, later| earlier.len() > later.len()), "{reports:?}");
}

#[test]
fn a_link_failure_just_after_boot_is_advertised_without_the_boot_delay() {
    let mut grid = Grid::new(3, 3, 2_000_000);
    grid.start_relay(4);
    let now_ns = grid.now_ns;
    grid.get_relay(4).handle_link_state(now_ns, PortIndex(0), false);
    grid.run_for_ms(50);
    assert_down_links(&grid, &list_links(&grid, 4)[..1]);
}

/// Isolates `relays` while the others get a version that changes the schedule of `changed_link`.
fn return_outdated_relays(grid: &mut Grid, relays: &[usize], changed_link: LinkId) {
    relays.iter().for_each(|&relay| grid.notify_neighbors(relay, false));
    let network = std::sync::Arc::make_mut(&mut grid.network);
    network.version += 1;
    network.links[changed_link.to_index()].schedules[0].cell_bytes += 1;
    for index in (0..grid.relays.len()).filter(|index| !relays.contains(index)) {
        let (now_ns, network) = (grid.now_ns, grid.network.clone());
        grid.get_relay(index).handle_network(now_ns, network);
    }
    relays.iter().for_each(|&relay| grid.notify_neighbors(relay, true));
}

#[test]
fn no_route_reaches_a_changed_link_between_two_outdated_relays() {
    let mut grid = Grid::new(3, 3, 2_000_000);
    let mut links = [list_links(&grid, 7), list_links(&grid, 8)].concat();
    links.sort();
    let changed_link = links.array_windows().find(|[first, second]| first == second).unwrap()[0];
    return_outdated_relays(&mut grid, &[7, 8], changed_link);
    grid.run_for_ms(1_000);
    links.retain(|&link| link != changed_link);
    assert_down_links(&grid, &links);
}

#[test]
fn outdated_relays_return_to_service_if_only_other_links_have_changed() {
    for is_border_link in [false, true] {
        let mut grid = Grid::new(3, 3, 2_000_000);
        let changed_link = *list_links(&grid, if is_border_link { 4 } else { 0 })
            .iter()
            .find(|link| list_links(&grid, if is_border_link { 7 } else { 1 }).contains(link))
            .unwrap();
        return_outdated_relays(&mut grid, &[7, 8], changed_link);
        grid.run_for_ms(1_000);
        assert_down_links(&grid, Vec::from_iter(is_border_link.then_some(changed_link)).as_slice());
    }
}

#[test]
fn outdated_group_leaves_service_once_a_changed_link_joins_it() {
    let mut grid = Grid::new(3, 3, 2_000_000);
    let find_link =
        |grid: &Grid, a, b| grid.network.find_direction(RelayId(a), RelayId(b)).unwrap().to_link();
    let (changed_link, border_link) = (find_link(&grid, 6, 7), find_link(&grid, 5, 8));
    return_outdated_relays(&mut grid, &[6, 7, 8], changed_link);
    let set_links = |grid: &mut Grid, links: &[LinkId], is_in_service| {
        for direction in links.iter().flat_map(|link| link.to_directions()) {
            let (now_ns, port) = (grid.now_ns, grid.network.get_port(direction));
            let sender = grid.network.get_sender(direction).to_index();
            grid.get_relay(sender).handle_link_state(now_ns, port, is_in_service);
        }
        grid.run_for_ms(1_000);
        grid.get_relay(0).get_status().down_links
    };
    let failed_links =
        [find_link(&grid, 3, 6), find_link(&grid, 4, 7), changed_link, find_link(&grid, 7, 8)];
    assert!(!set_links(&mut grid, &failed_links, false).contains(&border_link));
    assert!(!set_links(&mut grid, &failed_links[3..], true).contains(&border_link));
    assert!(set_links(&mut grid, &[changed_link], true).contains(&border_link));
}

#[test]
fn changed_link_of_a_returning_relay_stays_down_until_it_has_the_current_network() {
    let mut grid = Grid::new(3, 3, 2_000_000);
    let changed_link = list_links(&grid, 8)[0];
    return_outdated_relays(&mut grid, &[8], changed_link);
    grid.send_to_relay(8, 7, b"control traffic passes");
    grid.run_for_ms(1_000);
    assert_down_links(&grid, &[changed_link]);
    assert_eq!(grid.list_peer_messages(7).len(), 1);
    let (now_ns, network) = (grid.now_ns, grid.network.clone());
    grid.get_relay(8).handle_network(now_ns, network);
    grid.run_for_ms(100);
    assert_down_links(&grid, &[]);
}

#[test]
fn cut_off_relay_learns_of_a_restart_before_its_links_are_up() {
    // The database takes several packets, and the restarted relay is the last in it.
    let mut grid = Grid::new(10, 10, 200_000);
    let (ingress, egress) = (90, RelayId(99));
    grid.send_to_relay(ingress, egress.to_index(), b"first");
    grid.run_for_ms(2_000);
    let set_links = |grid: &mut Grid, is_in_service| {
        grid.notify_neighbors(ingress, is_in_service);
        let now_ns = grid.now_ns;
        for port in [PortIndex(0), PortIndex(1)] {
            grid.get_relay(ingress).handle_link_state(now_ns, port, is_in_service);
        }
    };
    set_links(&mut grid, false);
    grid.start_relay(egress.to_index());
    grid.run_for_ms(2_000);
    grid.edge_inputs[ingress].clear();
    set_links(&mut grid, true);
    grid.run_for_ms(1_000);
    let inputs = &grid.edge_inputs[ingress][..];
    let [EdgeInput::Key(KeyEvent::SendKeyInvalidated { peer }), later @ ..] = inputs else {
        panic!("unexpected inputs {inputs:?}");
    };
    assert_eq!(*peer, egress);
    assert!(
        later.iter().any(|input| matches!(input, EdgeInput::Key(KeyEvent::SendKeySelected { .. })))
    );
    assert_down_links(&grid, &[]);
}

#[test]
fn datagrams_of_planners_keep_a_link_that_is_only_slow() {
    let mut grid = Grid::new(2, 3, 100_000_000);
    let network = grid.network.clone();
    let direction = network.find_direction(RelayId(1), RelayId(2)).unwrap();
    let (port, arrival_port) =
        (network.get_port(direction), network.get_port(direction.to_reverse()));
    for is_only_slow in [true, false, true] {
        let now_ns = grid.now_ns;
        grid.get_relay(1).handle_slow_link(port, is_only_slow);
        grid.get_relay(1).handle_link_state(now_ns, port, false);
        grid.run_for_ms(500);
        assert_down_links(&grid, &[direction.to_link()]);
        grid.delivered_packets.clear();
        grid.send_to_relay(0, 2, b"receipt");
        let priority = ControlPriority::Consensus;
        grid.planners[0].send_notification(grid.now_ns, PLANNERS[2], priority, vec![1], u64::MAX);
        grid.run_for_ms(50);
        let uses_link = |priority| {
            let mut packets = grid.delivered_packets.iter();
            let packet = packets.find(|packet| packet.relay == 2 && packet.priority == priority);
            packet.unwrap().port == arrival_port
        };
        assert_eq!([priority, ControlPriority::Receipt].map(uses_link), [is_only_slow, false]);
    }
}
