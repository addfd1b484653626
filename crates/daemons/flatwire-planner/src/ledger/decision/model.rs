//! An exhaustive check of the put protocol for one name, with two processes, their two homes, leader
//! changes, aborts, the expiry of the name's revision, and a restore.
//!
//! A home may hold an attempt for any time, and may submit it any number of times. The model therefore
//! keeps every attempt that was ever sent, whichever home has it. Any answer may be lost.

use std::collections::BTreeSet;

use flatwire_model::{ExpectedRevision, FlowId};
use stateright::{Checker, Model, Property};

use super::{Answer, Decision, NameState, PutKind, decide_put};

const AT_MOST_ONCE: &str = "a request takes effect at most once";
const NO_LATE_EFFECT: &str = "an answered or cancelled request takes no effect";
const TRUE_ANSWER: &str = "an answer agrees with the effect of its request";
const ONE_FLOW: &str = "a write closes exactly the flow that is open";
const MAX_ATTEMPT_COUNT: u8 = 2;

/// A rule that the model leaves out, to show that the checker detects that.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Defect {
    AnswerWithoutWrite,
    NoComparisonAtCommit,
    NoRequestId,
    NoFloorAtExpiry,
    NoFloorAtRestore,
    NoCancellation,
}

/// A call of an application. `kind` is `None` for a put of another name.
#[derive(Clone, Copy)]
struct Call {
    process: usize,
    kind: Option<PutKind>,
    spec: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Attempt {
    call: usize,
    expected: ExpectedRevision,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Phase {
    #[default]
    NotStarted,
    Waiting(ExpectedRevision),
    Pending,
    /// The call has a result, or a later answer has cancelled it.
    Finished,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct CallState {
    phase: Phase,
    attempt_count: u8,
    has_effect: bool,
    /// The mask of the calls that were pending when this one started.
    pending_calls: u8,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Ledger {
    name_revision: u64,
    floor: u64,
    /// The open flow, and its specification.
    flow: Option<(FlowId, u8)>,
    /// The flow that each call has opened or closed.
    written_flows: [Option<FlowId>; 3],
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    ledger: Ledger,
    last_revision: u64,
    /// The write that the leader has decided and not yet committed, with the flow that it closes.
    proposal: Option<(Attempt, Option<FlowId>)>,
    has_restored: bool,
    processes: [ExpectedRevision; 2],
    calls: [CallState; 3],
    attempts: BTreeSet<Attempt>,
    violation: Option<&'static str>,
}

/// With `is_answered`, the client gets the answer.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Start(usize),
    /// The call ends as pending.
    TimeOut(usize),
    Submit {
        attempt: Attempt,
        is_answered: bool,
    },
    Commit {
        is_answered: bool,
    },
    Refuse,
    /// The leader books the flow, but withdraws it before any relay may send on it.
    Abort,
    /// The next leader's log lacks the proposal.
    ChangeLeader,
    Expire,
    Restore,
}

struct PutModel {
    initial_flow: Option<(FlowId, u8)>,
    calls: [Call; 3],
    defect: Option<Defect>,
}

impl State {
    fn allocate_revision(&mut self) -> u64 {
        self.last_revision += 1;
        self.last_revision
    }

    fn get_name_revision(&self) -> u64 {
        self.ledger.name_revision.max(self.ledger.floor)
    }

    fn is_awaited(&self, attempt: Attempt) -> bool {
        self.calls[attempt.call].phase == Phase::Waiting(attempt.expected)
    }

    /// Replaces each revision by its rank, since only their order matters. Of a call's attempts that are
    /// stale for good, one stands for all.
    fn normalize(&mut self) {
        self.ledger.name_revision = self.get_name_revision();
        let (floor, attempts) = (self.ledger.floor, std::mem::take(&mut self.attempts));
        let mut attempts = Vec::from_iter(attempts.into_iter().map(|attempt| {
            let is_obsolete =
                self.has_restored && attempt.expected.revision < floor && !self.is_awaited(attempt);
            if is_obsolete {
                Attempt { expected: ExpectedRevision::default(), ..attempt }
            } else {
                attempt
            }
        }));
        let Self { ledger, last_revision, proposal, processes, calls, .. } = self;
        let mut revisions = vec![&mut ledger.name_revision, &mut ledger.floor, last_revision];
        revisions.extend(ledger.flow.iter_mut().map(|(flow, _)| &mut flow.0));
        revisions.extend(ledger.written_flows.iter_mut().flatten().map(|flow| &mut flow.0));
        revisions.extend(processes.iter_mut().map(|expected| &mut expected.revision));
        revisions.extend(attempts.iter_mut().map(|attempt| &mut attempt.expected.revision));
        if let Some((attempt, closed_flow)) = proposal {
            revisions.push(&mut attempt.expected.revision);
            revisions.extend(closed_flow.iter_mut().map(|flow| &mut flow.0));
        }
        for call in calls {
            match &mut call.phase {
                Phase::Waiting(expected) => revisions.push(&mut expected.revision),
                _ => (call.attempt_count, call.pending_calls) = (0, 0),
            }
        }
        // The backup has the revisions 0 and 1.
        let mask = revisions.iter().fold(0b11_u64, |mask, revision| mask | 1 << **revision);
        for revision in revisions {
            *revision = (mask & ((1 << *revision) - 1)).count_ones().into();
        }
        self.attempts.extend(attempts);
    }

    fn require(&mut self, condition: bool, property: &'static str) {
        self.violation = self.violation.or((!condition).then_some(property));
    }
}

impl PutModel {
    fn send_attempt(&self, state: &mut State, call: usize) {
        let expected = state.processes[self.calls[call].process];
        state.calls[call].attempt_count += 1;
        state.calls[call].phase = Phase::Waiting(expected);
        state.attempts.insert(Attempt { call, expected });
    }

    fn touch_name(&self, state: &mut State) {
        if self.defect != Some(Defect::AnswerWithoutWrite) {
            state.ledger.name_revision = state.allocate_revision();
        }
    }

    /// Gives the client an answer that implies `has_effect`, if that is set.
    fn answer(&self, state: &mut State, attempt: Attempt, has_effect: Option<bool>) {
        if !state.is_awaited(attempt) {
            return;
        }
        let (call, call_state) = (self.calls[attempt.call], state.calls[attempt.call]);
        state.require(has_effect.is_none_or(|value| value == call_state.has_effect), TRUE_ANSWER);
        state.calls[attempt.call].phase = Phase::Finished;
        for (index, other) in self.calls.iter().enumerate() {
            if call_state.pending_calls & 1 << index != 0
                && (other.process == call.process || call.kind.is_some())
            {
                state.calls[index].phase = Phase::Finished;
            }
        }
    }

    fn answer_grant(&self, state: &mut State, attempt: Attempt, flow: FlowId) {
        if state.is_awaited(attempt) {
            state.processes[self.calls[attempt.call].process].observe_grant(flow);
        }
        self.answer(state, attempt, None);
    }

    fn answer_stale(&self, state: &mut State, attempt: Attempt) {
        if state.is_awaited(attempt) && state.calls[attempt.call].attempt_count < MAX_ATTEMPT_COUNT
        {
            let process = &mut state.processes[self.calls[attempt.call].process];
            process.observe_stale_attempt(attempt.expected, state.last_revision);
            self.send_attempt(state, attempt.call);
        }
    }

    fn submit(&self, state: &mut State, attempt: Attempt, is_answered: bool) -> Option<()> {
        let (call, ExpectedRevision { revision, cancels_puts }) =
            (self.calls[attempt.call], attempt.expected);
        if cancels_puts
            && state.ledger.floor <= revision
            && self.defect != Some(Defect::NoCancellation)
        {
            state.ledger.floor = state.allocate_revision();
            return Some(());
        }
        let Some(kind) = call.kind else {
            return is_answered.then(|| self.answer(state, attempt, None));
        };
        let ledger = state.ledger;
        let name = NameState {
            revision: state.get_name_revision(),
            open_flow: ledger.flow.map(|(flow, _)| flow),
            has_requested_spec: kind != PutKind::Close
                && ledger.flow.is_some_and(|(_, spec)| spec == call.spec),
            written_flow: ledger.written_flows[attempt.call]
                .filter(|_| self.defect != Some(Defect::NoRequestId)),
        };
        match decide_put(name, kind, revision) {
            Decision::Stale => is_answered.then(|| self.answer_stale(state, attempt))?,
            // The leader has one write in progress for each name.
            Decision::Write { .. } if state.proposal.is_some() => return None,
            Decision::Write { closed_flow } => state.proposal = Some((attempt, closed_flow)),
            Decision::Keep(answer) => {
                // A further touch changes the outcome of no comparison, and would make the model infinite.
                let is_current = |other: &ExpectedRevision| other.revision >= name.revision;
                let sent = state.attempts.iter().map(|attempt| &attempt.expected);
                if sent.chain(&state.processes).any(is_current) {
                    self.touch_name(state);
                }
                match answer {
                    _ if !is_answered => {}
                    Answer::Granted(flow) => self.answer_grant(state, attempt, flow),
                    Answer::Closed(_) => self.answer(state, attempt, Some(true)),
                    Answer::Conflict(_) | Answer::NotOpen => {
                        self.answer(state, attempt, Some(false))
                    }
                }
            }
        }
        Some(())
    }

    fn commit(&self, state: &mut State, is_answered: bool) -> Option<()> {
        let (attempt, closed_flow) = state.proposal.take()?;
        if state.get_name_revision() > attempt.expected.revision
            && self.defect != Some(Defect::NoComparisonAtCommit)
        {
            return is_answered.then(|| self.answer_stale(state, attempt));
        }
        let (call, call_state) = (self.calls[attempt.call], state.calls[attempt.call]);
        state.require(!call_state.has_effect, AT_MOST_ONCE);
        state.require(call_state.phase != Phase::Finished, NO_LATE_EFFECT);
        state.require(state.ledger.flow.map(|(flow, _)| flow) == closed_flow, ONE_FLOW);
        state.calls[attempt.call].has_effect = true;
        state.ledger.name_revision = state.allocate_revision();
        let flow = (call.kind != Some(PutKind::Close)).then_some(FlowId(state.last_revision));
        state.ledger.flow = flow.map(|flow| (flow, call.spec));
        state.ledger.written_flows[attempt.call] = flow.or(closed_flow);
        match flow {
            _ if !is_answered => {}
            Some(flow) => self.answer_grant(state, attempt, flow),
            None => self.answer(state, attempt, Some(true)),
        }
        Some(())
    }

    fn create_initial_ledger(&self) -> Ledger {
        let name_revision = self.initial_flow.map_or(0, |(flow, _)| flow.0);
        Ledger { name_revision, flow: self.initial_flow, ..Ledger::default() }
    }
}

impl Model for PutModel {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let ledger = self.create_initial_ledger();
        let known = ExpectedRevision { revision: ledger.name_revision, cancels_puts: false };
        // The second process has just started.
        let processes = [known, ExpectedRevision::default()];
        vec![State { ledger, last_revision: known.revision, processes, ..State::default() }]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        steps.extend(
            (0..self.calls.len()).flat_map(|call| [Step::Start(call), Step::TimeOut(call)]),
        );
        for is_answered in [false, true] {
            steps.extend(
                state.attempts.iter().map(|&attempt| Step::Submit { attempt, is_answered }),
            );
            steps.push(Step::Commit { is_answered });
        }
        steps.extend([Step::Refuse, Step::Abort, Step::ChangeLeader, Step::Expire, Step::Restore]);
    }

    fn next_state(&self, previous: &State, step: Step) -> Option<State> {
        let mut state = previous.violation.is_none().then(|| previous.clone())?;
        let is_waiting = |call: &CallState| matches!(call.phase, Phase::Waiting(_));
        match step {
            Step::Start(call) => {
                let has_started = |call: &CallState| call.phase != Phase::NotStarted;
                (state.calls.iter().take_while(|call| has_started(call)).count() == call)
                    .then_some(())?;
                let pending = (0..call).filter(|&index| state.calls[index].phase == Phase::Pending);
                state.calls[call].pending_calls = pending.map(|index| 1 << index).sum();
                self.send_attempt(&mut state, call);
            }
            Step::TimeOut(call) => {
                is_waiting(&state.calls[call]).then_some(())?;
                state.calls[call].phase = Phase::Pending;
                state.processes[self.calls[call].process].cancels_puts = true;
            }
            Step::Submit { attempt, is_answered } => {
                self.submit(&mut state, attempt, is_answered)?
            }
            Step::Commit { is_answered } => self.commit(&mut state, is_answered)?,
            Step::Refuse | Step::Abort => {
                let (attempt, closed_flow) = state.proposal.take()?;
                (self.calls[attempt.call].kind != Some(PutKind::Close)).then_some(())?;
                if step == Step::Refuse {
                    self.touch_name(&mut state);
                    self.answer(&mut state, attempt, Some(false));
                } else {
                    closed_flow.is_none().then_some(())?;
                    state.ledger.name_revision = state.allocate_revision();
                    self.answer_stale(&mut state, attempt);
                }
            }
            Step::ChangeLeader => _ = state.proposal.take()?,
            Step::Expire => {
                // A request's identifier outlasts the wait of its client.
                state
                    .calls
                    .iter()
                    .all(|call| !is_waiting(call) || !call.has_effect)
                    .then_some(())?;
                let name_revision = std::mem::take(&mut state.ledger.name_revision);
                if self.defect != Some(Defect::NoFloorAtExpiry) {
                    state.ledger.floor = state.ledger.floor.max(name_revision);
                }
                state.ledger.written_flows = Default::default();
            }
            Step::Restore => {
                (!std::mem::replace(&mut state.has_restored, true)).then_some(())?;
                (state.ledger, state.proposal) = (self.create_initial_ledger(), None);
                state.calls.iter_mut().for_each(|call| call.has_effect = false);
                if self.defect != Some(Defect::NoFloorAtRestore) {
                    state.ledger.floor = state.allocate_revision();
                }
            }
        }
        state.normalize();
        (state != *previous).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(AT_MOST_ONCE, |_, state: &State| {
                state.violation != Some(AT_MOST_ONCE)
            }),
            Property::always(NO_LATE_EFFECT, |_, state: &State| {
                state.violation != Some(NO_LATE_EFFECT)
            }),
            Property::always(TRUE_ANSWER, |_, state: &State| state.violation != Some(TRUE_ANSWER)),
            Property::always(ONE_FLOW, |_, state: &State| state.violation != Some(ONE_FLOW)),
        ]
    }
}

/// Lists each sequence of three calls by two processes that starts with a put of the name.
fn list_models() -> Vec<PutModel> {
    let kinds = [Some(PutKind::Open), Some(PutKind::Replace), Some(PutKind::Close), None];
    let list_calls =
        |spec| (0..2).flat_map(move |process| kinds.map(|kind| Call { process, kind, spec }));
    let mut models = Vec::new();
    for first in list_calls(1).filter(|call| call.kind.is_some()) {
        for (second, third) in
            list_calls(0).flat_map(|second| list_calls(1).map(move |third| (second, third)))
        {
            for initial_flow in [None, Some((FlowId(1), 0))] {
                models.push(PutModel { initial_flow, calls: [first, second, third], defect: None });
            }
        }
    }
    models
}

/// Asserts every property of `models`, and returns the number of their states.
fn check_models(models: impl Iterator<Item = PutModel>) -> usize {
    let state_counts = models.map(|model| {
        let checker = model.checker().spawn_dfs().join();
        checker.assert_properties();
        checker.unique_state_count()
    });
    state_counts.sum()
}

#[test]
fn sample_of_call_sequences_keeps_every_property() {
    assert!(check_models(list_models().into_iter().step_by(97)) > 10_000);
}

#[test]
#[ignore = "takes several minutes"]
fn every_call_sequence_keeps_every_property() {
    println!("{} states", check_models(list_models().into_iter()));
}

#[test]
fn checker_detects_each_omitted_rule() {
    let create_call = |process, kind| Call { process, kind, spec: 1 };
    let (open, close) = (create_call(0, Some(PutKind::Open)), create_call(1, Some(PutKind::Close)));
    for (defect, expected) in [
        (Defect::AnswerWithoutWrite, NO_LATE_EFFECT),
        (Defect::NoComparisonAtCommit, NO_LATE_EFFECT),
        (Defect::NoRequestId, AT_MOST_ONCE),
        (Defect::NoFloorAtExpiry, NO_LATE_EFFECT),
        (Defect::NoFloorAtRestore, NO_LATE_EFFECT),
        (Defect::NoCancellation, NO_LATE_EFFECT),
    ] {
        let calls = [open, close, create_call(0, None)];
        let model = PutModel { initial_flow: None, calls, defect: Some(defect) };
        assert!(model.checker().spawn_dfs().join().discovery(expected).is_some(), "{defect:?}");
    }
}
