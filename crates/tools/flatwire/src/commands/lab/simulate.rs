//! `flatwire lab simulate` and `flatwire lab sweep`.

use std::cell::Cell;
use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::{Arc, Mutex};

use flatwire_host_trace::HostTraces;
use flatwire_lab::plan_with_overrides;
use flatwire_model::NS_PER_MS;
use flatwire_scenario::{PlanArguments, Scenario};
use flatwire_sim::random::Profile;
use flatwire_sim::sweep::{SweepSummary, simulate_seed};
use flatwire_sim::{PlantedBug, Simulation, SimulationOptions};
use indicatif::{ProgressBar, ProgressStyle};
use rayon::prelude::*;
use tracing_subscriber::EnvFilter;

const PROGRESS_INTERVAL_MS: usize = 100;

thread_local! {
    /// The seed that this thread simulates, for the message after a panic.
    static CURRENT_SEED: Cell<u64> = const { Cell::new(0) };
}

#[derive(clap::Subcommand)]
pub(crate) enum Command {
    /// Replay a scenario in virtual time, in one process, and check the promises
    Simulate(SimulateArguments),
    /// Simulate random topologies, loads and fault plans, one for each seed
    Sweep(SweepArguments),
}

#[derive(clap::Args)]
pub(crate) struct SimulateArguments {
    /// The scenario directory
    scenario: PathBuf,
    /// Where to write the history, the admissions and the report
    #[arg(long, value_name = "DIR")]
    output_directory: PathBuf,
    /// A schedule.csv whose rows replace the chosen schedules of their directions
    #[arg(long, value_name = "FILE")]
    schedule: Option<PathBuf>,
    /// Replay the stalls and delays that `lab floor record` wrote to DIR
    #[arg(long, value_name = "DIR")]
    host_traces: Option<PathBuf>,
    #[command(flatten)]
    options: SimulationOptions,
    #[command(flatten)]
    plan: PlanArguments,
}

#[derive(clap::Args)]
pub(crate) struct SweepArguments {
    /// The first seed
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// The number of consecutive seeds
    #[arg(long, default_value_t = 1)]
    seed_count: u64,
    /// Run only the seeds of this kind; may be repeated
    #[arg(long, value_enum)]
    profile: Vec<Profile>,
    /// Write the scenario and the output of each failed seed to DIR/SEED
    #[arg(long, value_name = "DIR")]
    output_directory: Option<PathBuf>,
    /// A defect to inject, which a check must then detect
    #[arg(long, value_enum)]
    planted_bug: Option<PlantedBug>,
}

pub(crate) fn run_command(command: Command) -> anyhow::Result<ExitCode> {
    // Events carry virtual time, and a trace needs every line, so there is no rate limit.
    if let Ok(filter) = EnvFilter::try_from_default_env() {
        tracing_subscriber::fmt()
            .with_env_filter(filter)
            .without_time()
            .with_ansi(false)
            .with_writer(std::io::stderr)
            .init();
    }
    match command {
        Command::Simulate(arguments) => simulate_scenario(&arguments),
        Command::Sweep(arguments) => sweep_seeds(&arguments),
    }
}

fn create_progress_bar(length: u64, unit: &'static str) -> anyhow::Result<ProgressBar> {
    let style = ProgressStyle::with_template("{bar:40} {pos}/{len} {msg}, {eta} left")?;
    Ok(ProgressBar::new(length).with_style(style).with_message(unit))
}

fn simulate_scenario(arguments: &SimulateArguments) -> anyhow::Result<ExitCode> {
    let mut scenario = Scenario::read(&arguments.scenario)?;
    let traces = arguments.host_traces.as_deref().map(HostTraces::read).transpose()?;
    plan_with_overrides(&mut scenario, arguments.plan.to_options(), arguments.schedule.as_deref())?;
    let flow_count = scenario.flows.iter().filter(|flow| flow.open_time_ns == 0).count();
    let duration_ms = scenario.manifest.duration_ns() / NS_PER_MS;
    let mut simulation = Simulation::new(Arc::new(scenario), arguments.options)?;
    if let Some(traces) = traces {
        simulation.replay_host_traces(&traces);
    }

    let progress = create_progress_bar(flow_count as u64, "initial flows")?;
    simulation.open_initial_flows(|decided_count| progress.set_position(decided_count as u64))?;
    progress.finish_and_clear();
    let progress = create_progress_bar(duration_ms, "ms replayed")?;
    for offset_ms in (0..duration_ms).step_by(PROGRESS_INTERVAL_MS) {
        simulation.replay_until(offset_ms * NS_PER_MS);
        progress.set_position(offset_ms);
    }
    let result = simulation.finish_replay();
    let message_report = result.messages.as_ref().map(|messages| format!("\n{messages}"));
    let report = result.write_output(&arguments.output_directory)?;
    progress.finish_and_clear();
    print!("{report}{}", message_report.unwrap_or_default());
    Ok(report.to_exit_code())
}

fn sweep_seeds(arguments: &SweepArguments) -> anyhow::Result<ExitCode> {
    // A runtime would otherwise catch the panic of a planner task, and the seed would pass.
    let print_panic = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        print_panic(panic);
        eprintln!(
            "seed {0} panicked; replay it with: flatwire lab sweep --seed {0}",
            CURRENT_SEED.get()
        );
        std::process::exit(1);
    }));
    let summary = Mutex::new(SweepSummary::default());
    let seeds = arguments.seed..arguments.seed.saturating_add(arguments.seed_count);
    let is_selected = |seed: &u64| {
        arguments.profile.is_empty() || arguments.profile.contains(&Profile::from_seed(*seed))
    };
    let progress = create_progress_bar(arguments.seed_count, "seeds")?;
    seeds.inspect(|_| progress.inc(1)).filter(is_selected).par_bridge().try_for_each(|seed| {
        CURRENT_SEED.set(seed);
        let run = simulate_seed(seed, arguments.planted_bug);
        let failures = summary.lock().expect("a panic ends the process").add_run(seed, &run);
        for (name, detail) in &failures {
            progress.suspend(|| eprintln!("seed {seed}: {name}: {detail}"));
        }
        if let (Ok(result), Some(directory), [_, ..]) =
            (run, &arguments.output_directory, &failures[..])
        {
            let directory = directory.join(seed.to_string());
            result.scenario.write(&directory)?;
            result.write_output(&directory)?;
        }
        anyhow::Ok(())
    })?;
    progress.finish_and_clear();
    let summary = summary.into_inner()?;
    println!("{}", serde_json::to_string(&summary)?);
    Ok(ExitCode::from(u8::from(!summary.failed_seeds.is_empty())))
}
