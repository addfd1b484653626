//! The repair queue's work in one turn does not grow with the number of flows.

use flatwire_control::messages::Presence;
use flatwire_model::{NS_PER_S, RelayId};

use super::*;
use crate::leader::installer::tests::{FLOW_COUNT, run_with_context};

/// Returns the queries and the flows that one turn has started.
fn run_turn(queue: &mut RepairQueue, context: &Context) -> (Vec<(RelayId, usize)>, Vec<FlowId>) {
    queue.update_queue(context);
    let flows = Vec::from_iter(queue.take_tasks(context).into_iter().map(|task| match task {
        SearchTask::Repair(task) => task.grant.flow,
        SearchTask::Open(..) => panic!("the repair queue has returned an open"),
    }));
    flows.iter().for_each(|&flow| drop(queue.finish_reroute(flow)));
    let queries = queue.presence.take_queries(context.now_ns).into_iter();
    (queries.map(|(relay, clients)| (relay, clients.len())).collect(), flows)
}

#[test]
fn repairs_that_await_their_homes_are_examined_in_steps_and_not_polled() {
    run_with_context(|mut context| {
        let mut queue = RepairQueue::new(&context);
        // Without this, the first scan would remove flows that need only a home move.
        queue.scanner.outages = context.outages.clone();
        for record in context.state.iter_flows() {
            queue.request_home_move(&context, record, None);
        }
        let (mut queries, _) = run_turn(&mut queue, &context);
        assert!(queue.has_due_flows() && queue.poll_timeout() == Some(0));
        while queue.poll_timeout() == Some(0) {
            queries.extend(run_turn(&mut queue, &context).0);
        }
        context.now_ns += 10 * ANSWER_POLL_INTERVAL_NS;
        queue.update_queue(&context);
        assert!(!queue.has_due_flows(), "flows are polled although no home has answered");

        // The first queries fail, and the others are answered after 10 ms.
        queries.iter_mut().for_each(|(_, client_count)| *client_count = 0);
        let mut started_flows = BTreeSet::new();
        while started_flows.len() < FLOW_COUNT {
            context.now_ns += 10 * NS_PER_MS;
            assert!(context.now_ns < 2 * NS_PER_S, "{} flows have started", started_flows.len());
            for (relay, client_count) in queries {
                let answer = vec![Presence::Connected { silence_ms: 0 }; client_count];
                queue.presence.handle_answer(context.now_ns, relay, answer);
            }
            let flows;
            (queries, flows) = run_turn(&mut queue, &context);
            started_flows.extend(flows);
        }
    });
}
