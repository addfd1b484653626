//! Properties of the reference load.

use flatwire_admission::{PlanOptions, choose_schedules};
use flatwire_model::{FlowClass, NS_PER_MS, NS_PER_S, Protection};
use flatwire_scenario::generate::{GenerateOptions, Shape, generate_scenario};
use flatwire_scenario::{Message, Scenario, create_forecast, resolve_protection};

fn generate_grid(relay_count: usize, seed: u64) -> Scenario {
    generate_scenario(&GenerateOptions { relay_count, seed, ..Default::default() }).unwrap()
}

fn get_class(scenario: &Scenario, message: &Message) -> FlowClass {
    scenario.flows[message.flow_index as usize].spec.class
}

#[test]
fn scenario_depends_only_on_options_and_survives_a_round_trip() {
    let scenario = generate_grid(30, 1);
    assert!(scenario == generate_grid(30, 1));
    assert!(scenario.network != generate_grid(30, 2).network);
    let directory = tempfile::tempdir().unwrap();
    scenario.write(directory.path()).unwrap();
    assert!(Scenario::read(directory.path()).unwrap() == scenario);
}

#[test]
fn a_tenth_of_trips_cross_eight_hops_and_eight_milliseconds() {
    for (relay_count, seed) in [(18, 1), (24, 2), (60, 3)] {
        let scenario = generate_grid(relay_count, seed);
        let plan = choose_schedules(
            &scenario.network,
            &create_forecast(&scenario.flows),
            &PlanOptions::default(),
        )
        .unwrap();
        let trips = scenario
            .flows
            .iter()
            .zip(&plan.outcomes)
            .filter(|(flow, _)| flow.spec.class == FlowClass::Trip);
        let long_trips = trips.clone().filter(|(_, outcome)| {
            outcome.as_ref().unwrap().legs[0].routes.iter().all(|route| {
                let hops = &route.paths[0].hops;
                let latency_ns: u64 =
                    hops.iter().map(|hop| plan.network.get_link(hop.direction).latency_ns).sum();
                hops.len() >= 8 && latency_ns >= 8 * NS_PER_MS
            })
        });
        assert!(long_trips.count() * 10 >= trips.count(), "{relay_count} relays");
    }
}

#[test]
fn messages_conform_to_their_contracts() {
    let scenario = generate_grid(12, 4);
    let mut send_times_ns = vec![Vec::new(); scenario.flows.len()];
    for message in &scenario.messages {
        let spec = &scenario.flows[message.flow_index as usize].spec;
        assert!(message.size_bytes <= spec.max_message_bytes);
        let times_ns = &mut send_times_ns[message.flow_index as usize];
        times_ns.push(message.time_ns);
        for (message_count, earlier_ns) in (1..).zip(times_ns.iter().rev()) {
            let refill_count = (message.time_ns - earlier_ns) / spec.message_interval_ns;
            assert!(message_count <= u64::from(spec.burst_messages) + refill_count);
        }
    }
}

#[test]
fn storm_has_twenty_times_the_trips_and_one_flood_of_all_alarms() {
    let scenario = generate_grid(24, 5);
    let storm_ns = scenario.manifest.storm_ns();
    let count_messages = |class, interval_ns: std::ops::Range<u64>| {
        let messages =
            scenario.messages.iter().filter(|message| interval_ns.contains(&message.time_ns));
        messages.filter(|message| get_class(&scenario, message) == class).count()
    };
    let ratio = count_messages(FlowClass::Trip, storm_ns.clone()) as f64
        / count_messages(FlowClass::Trip, 0..storm_ns.start) as f64;
    assert!((19.0..21.0).contains(&ratio), "{ratio}");
    assert_eq!(count_messages(FlowClass::Alarm, 10_000 * NS_PER_MS..10_001 * NS_PER_MS), 720);
}

#[test]
fn out_of_range_options_are_refused() {
    let error =
        generate_scenario(&GenerateOptions { relay_count: 5, ..Default::default() }).unwrap_err();
    assert_eq!(error.to_string(), "relay count 5 is outside the range 6 to 2000");
}

#[test]
fn leak_blocks_precede_the_storm_and_carry_the_load_of_their_label() {
    let options =
        GenerateOptions { relay_count: 10, leak_block_count: 20, ..GenerateOptions::default() };
    let scenario = generate_scenario(&options).unwrap();
    let labels = &scenario.manifest.leak_blocks;
    assert_eq!((labels.len(), labels.iter().filter(|&&is_storm| is_storm).count()), (20, 10));
    assert_eq!(scenario.manifest.storm_ns(), 28 * NS_PER_S..36 * NS_PER_S);
    for (block_index, &is_storm) in (0..).zip(labels) {
        let is_in_block = |time_ns: &u64| *time_ns > 0 && time_ns / NS_PER_S == block_index;
        let open_count =
            scenario.flows.iter().map(|flow| flow.open_time_ns).filter(is_in_block).count();
        let message_count =
            scenario.messages.iter().map(|message| message.time_ns).filter(is_in_block).count();
        assert_eq!((open_count, message_count > 300), (50 * usize::from(is_storm), is_storm));
    }
}

#[test]
fn rings_and_radial_spurs_have_slow_lines_and_sites_without_a_second_route() {
    for shape in [Shape::Rings, Shape::Radial] {
        let options =
            GenerateOptions { relay_count: 30, shape, flow_scale: 0.2, ..Default::default() };
        let mut scenario = generate_scenario(&options).unwrap();
        let links = scenario.network.links.iter();
        let mut leased = links.filter(|link| !link.shared_risk_groups.is_empty());
        assert!(leased.all(|link| (2_000_000..=100_000_000).contains(&link.capacity_bps)));
        resolve_protection(&scenario.network, &mut scenario.flows);
        for protection in [Protection::None, Protection::Full] {
            assert!(scenario.flows.iter().any(|flow| flow.spec.protection == protection));
        }
    }
}

#[test]
fn slow_sites_have_only_e1_lines() {
    let options = GenerateOptions { slow_site_count: 2, ..Default::default() };
    let network = generate_scenario(&options).unwrap().network;
    let mut max_rates_bps = vec![0; network.sites.len()];
    for link in network.links.iter().filter(|link| !link.shared_risk_groups.is_empty()) {
        for site in link.relays.map(|relay| network.get_relay(relay).site.to_index()) {
            max_rates_bps[site] = link.capacity_bps.max(max_rates_bps[site]);
        }
    }
    assert_eq!(max_rates_bps.iter().filter(|&&rate_bps| rate_bps == 2_048_000).count(), 2);
}

#[test]
fn a_tenth_of_skewed_alarms_has_a_third_of_the_bursts() {
    let options = GenerateOptions { skewed_bursts: true, ..Default::default() };
    let specs = generate_scenario(&options).unwrap().flows.into_iter().map(|flow| flow.spec);
    let alarms = specs.filter(|spec| spec.class == FlowClass::Alarm);
    let mut bursts = Vec::from_iter(alarms.map(|spec| spec.burst_messages));
    bursts.sort_unstable();
    let largest_sum: u32 = bursts[bursts.len() * 9 / 10..].iter().sum();
    assert!(largest_sum * 3 > bursts.iter().sum(), "{bursts:?}");
}
