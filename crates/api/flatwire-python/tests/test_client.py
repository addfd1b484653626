"""The Python client and both examples against a real cluster."""

import asyncio
import contextlib
import os
import signal
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import flatwire
import pytest

SENDER = "cc00-ied0"
RECEIVER = "cc02-ied0"


@pytest.fixture
def sender(cluster):
    with flatwire.Client(SENDER, cluster["endpoints"][SENDER]) as client:
        yield client


@pytest.fixture
def receiver(cluster):
    with flatwire.Client(
        RECEIVER, cluster["endpoints"][RECEIVER], receive=True
    ) as client:
        yield client


def open_trip_flow(sender, name, deadline_ms=1000):
    return sender.open_flow(
        name, [RECEIVER], flow_class="trip", deadline_ms=deadline_ms
    )


def assert_delivery(flow, receiver, payload):
    flow.wait_for_capacity()
    pending = flow.send(payload)
    message = receiver.receive(timeout_s=5)
    assert (message.source, message.sequence, message.payload) == (
        SENDER,
        pending.sequence,
        payload,
    )
    assert 0 < message.age_ms <= flow.info.bound_ms
    assert pending.wait_for_outcomes() == pending.wait_for_outcomes() == ["confirmed"]


def test_flow_life_cycle(sender, receiver):
    flow = open_trip_flow(sender, "life-cycle")
    assert (flow.info.protection, len(flow.info.paths)) == ("full", 2)
    assert "life-cycle" in [info.name for info in sender.list_flows()]
    assert_delivery(flow, receiver, bytes(range(250)))
    assert_delivery(sender.attach_flow("life-cycle"), receiver, b"")
    assert sender.close_flow("life-cycle")
    assert not sender.close_flow("life-cycle")


def test_polling_receives_every_waiting_message(sender, receiver):
    flow = open_trip_flow(sender, "polling", deadline_ms=4000)
    assert_delivery(flow, receiver, b"first")
    time.sleep(0.5)
    expected_payloads = [b"0", b"1", b"2"]
    for payload in expected_payloads:
        flow.send(payload)
    payloads = []
    deadline_s = time.monotonic() + 5
    while len(payloads) < 3 and time.monotonic() < deadline_s:
        time.sleep(0.1)
        with contextlib.suppress(TimeoutError):
            payloads.append(receiver.receive(timeout_s=0).payload)
    assert payloads == expected_payloads


def test_threads_share_a_pending_message(sender):
    pending = open_trip_flow(sender, "threads").send(b"unread")
    with ThreadPoolExecutor() as executor:
        results = [executor.submit(pending.wait_for_outcomes) for _ in range(2)]
        assert pending.sequence >= 0
        assert results[0].result() == results[1].result() != ["confirmed"]


def test_signal_handler_waits_for_the_outcome_that_it_interrupted(sender, receiver):
    pending, results = open_trip_flow(sender, "handler").send(b"unread"), []
    signal.signal(
        signal.SIGUSR1, lambda *_: results.append(pending.wait_for_outcomes())
    )
    timer = threading.Timer(0.05, os.kill, [os.getpid(), signal.SIGUSR1])
    timer.start()
    outcomes = pending.wait_for_outcomes()
    timer.join()
    while not results:
        time.sleep(0.01)
    assert results == [outcomes]


def test_close_ends_a_wait_for_capacity(sender):
    flow = sender.open_flow(
        "slow",
        [RECEIVER],
        flow_class="control",
        deadline_ms=1000,
        burst_messages=1,
        peak_messages_per_second=0.01,
    )
    flow.send(b"first")
    threading.Timer(0.1, sender.close).start()
    flow.wait_for_capacity(timeout_s=20)


def test_pending_message_keeps_its_client_open(cluster, receiver):
    client = flatwire.Client(SENDER, cluster["endpoints"][SENDER])
    flow = open_trip_flow(client, "temporary", deadline_ms=4000)
    pending = flow.send(b"OPEN")
    del client, flow
    assert receiver.receive(timeout_s=5).payload == b"OPEN"
    assert pending.wait_for_outcomes() == ["confirmed"]


def test_replace_changes_a_flow_or_leaves_it(sender, receiver):
    def replace_flow(deadline_ms):
        return sender.open_flow(
            "replaced",
            [RECEIVER],
            flow_class="trip",
            deadline_ms=deadline_ms,
            replace=True,
        )

    old_flow = replace_flow(3000)
    with pytest.raises(flatwire.RefusedError, match="deadline"):
        replace_flow(0.1)
    assert_delivery(old_flow, receiver, b"old")
    assert_delivery(replace_flow(4000), receiver, b"new")
    listed = [info for info in sender.list_flows() if info.name == "replaced"]
    assert [info.bound_ms for info in listed] == [4000]


def test_stale_message_is_not_delivered(sender, receiver):
    pending = open_trip_flow(sender, "stale", deadline_ms=300).send(b"OPEN")
    time.sleep(0.4)
    with pytest.raises(TimeoutError):
        receiver.receive(timeout_s=0.1)
    assert pending.wait_for_outcomes() in (["not_delivered"], ["unconfirmed"])


@pytest.mark.parametrize("method_name", ["wait_for_message", "receive"])
def test_cancelled_wait_in_a_thread_takes_no_message(sender, receiver, method_name):
    flow = open_trip_flow(sender, f"cancelled-{method_name}", deadline_ms=4000)
    results = []

    async def send_after_cancelled_wait():
        loop, started = asyncio.get_running_loop(), asyncio.Event()

        def run_thread():
            loop.call_soon_threadsafe(started.set)
            results.append(getattr(receiver, method_name)(timeout_s=60))

        task = asyncio.create_task(asyncio.to_thread(run_thread))
        await started.wait()
        task.cancel()
        flow.send(b"OPEN")

    # This joins the thread, which returns when the message arrives.
    asyncio.run(send_after_cancelled_wait())
    assert not any(results)
    assert receiver.receive(timeout_s=5).payload == b"OPEN"


@pytest.mark.parametrize("is_sent_first", [False, True])
@pytest.mark.parametrize("submission", ["to_thread", "default_executor", "executor"])
def test_cancellation_in_any_loop_iteration_loses_no_message(
    sender, receiver, is_sent_first, submission
):
    name = f"iteration-{is_sent_first}-{submission}"
    flow = open_trip_flow(sender, name, deadline_ms=4000)
    assert_delivery(flow, receiver, b"first")
    executor = ThreadPoolExecutor() if submission == "executor" else None

    async def receive_in_thread():
        if submission == "to_thread":
            return await asyncio.to_thread(receiver.receive, timeout_s=60)
        loop = asyncio.get_running_loop()
        return await loop.run_in_executor(executor, receiver.receive)

    async def cancel_receive(iteration_count):
        flow.wait_for_capacity()
        task = asyncio.create_task(receive_in_thread())
        if not is_sent_first:
            await asyncio.sleep(0.01)
        pending = flow.send(bytes([iteration_count]))
        for _ in range(iteration_count):
            # The thread runs while the loop is blocked.
            time.sleep(0.03)  # noqa: ASYNC251
            await asyncio.sleep(0)
        task.cancel()
        try:
            message = await task
        except asyncio.CancelledError:
            message = await asyncio.to_thread(receiver.receive, 5)
        assert message.payload == bytes([iteration_count])
        assert pending.wait_for_outcomes() == ["confirmed"]

    for iteration_count in range(1, 5):
        asyncio.run(cancel_receive(iteration_count))


class WrappingExecutor(ThreadPoolExecutor):
    def submit(self, function, /, *arguments):
        return super().submit(lambda: function(*arguments))


@pytest.mark.parametrize("is_cancelled", [False, True])
@pytest.mark.parametrize("wrapper", ["function", "executor"])
def test_result_of_a_function_is_confirmed_only_if_the_task_gets_it(
    sender, receiver, wrapper, is_cancelled
):
    flow = open_trip_flow(
        sender, f"returned-{wrapper}-{is_cancelled}", deadline_ms=2000
    )
    assert_delivery(flow, receiver, b"first")
    executor = WrappingExecutor() if wrapper == "executor" else ThreadPoolExecutor()
    function = receiver.receive if wrapper == "executor" else lambda: receiver.receive()

    async def finish_after_receive():
        future = asyncio.get_running_loop().run_in_executor(executor, function)
        pending = flow.send(b"OPEN")
        # The function returns while the loop is blocked.
        executor.shutdown()
        if is_cancelled:
            assert future.cancel()
        else:
            assert (await future).payload == b"OPEN"
        return pending

    outcomes = asyncio.run(finish_after_receive()).wait_for_outcomes()
    assert outcomes == ["unconfirmed" if is_cancelled else "confirmed"]


class DiscardedButConfirmedError(AssertionError):
    pass


@pytest.mark.xfail(
    reason="known issue A8", raises=DiscardedButConfirmedError, strict=True
)
def test_field_that_a_cancelled_function_returns_is_not_confirmed(sender, receiver):
    flow = open_trip_flow(sender, "returned-field", deadline_ms=2000)
    assert_delivery(flow, receiver, b"first")
    executor = ThreadPoolExecutor()

    async def cancel_after_receive():
        future = asyncio.get_running_loop().run_in_executor(
            executor, lambda: receiver.receive().payload
        )
        pending = flow.send(b"OPEN")
        executor.shutdown()
        assert future.cancel()
        return pending

    if asyncio.run(cancel_after_receive()).wait_for_outcomes() == ["confirmed"]:
        raise DiscardedButConfirmedError


def test_message_that_a_running_function_drops_unread_is_confirmed(sender, receiver):
    flow = open_trip_flow(sender, "dropped", deadline_ms=4000)
    assert_delivery(flow, receiver, b"first")

    def drop_message():
        pending = flow.send(b"OPEN")
        receiver.receive(10)
        return pending.wait_for_outcomes()

    assert asyncio.run(asyncio.to_thread(drop_message)) == ["confirmed"]


@pytest.mark.parametrize("is_cancelled_first", [False, True])
def test_cancelled_receive_in_a_custom_executor_takes_no_message(
    sender, receiver, is_cancelled_first
):
    flow = open_trip_flow(sender, f"custom-{is_cancelled_first}", deadline_ms=4000)
    started, cancelled = threading.Event(), threading.Event()

    def receive_message():
        started.set()
        if is_cancelled_first:
            cancelled.wait()
        return receiver.receive(10)

    async def cancel_receive(executor):
        future = asyncio.get_running_loop().run_in_executor(executor, receive_message)
        started.wait()
        future.cancel()
        cancelled.set()

    with ThreadPoolExecutor() as executor:
        asyncio.run(cancel_receive(executor))
        flow.send(b"OPEN")
    assert receiver.receive(5).payload == b"OPEN"


def test_cancellation_after_a_slow_submission_loses_no_message(sender, receiver):
    flow = open_trip_flow(sender, "slow-submission", deadline_ms=4000)
    assert_delivery(flow, receiver, b"first")

    class SlowExecutor(ThreadPoolExecutor):
        def _adjust_thread_count(self):
            super()._adjust_thread_count()
            # As in a busy interpreter, the new thread runs long before `submit` returns.
            time.sleep(0.3)

    async def cancel_receive(executor):
        loop = asyncio.get_running_loop()
        assert loop.run_in_executor(executor, receiver.receive, 10).cancel()

    flow.send(b"OPEN")
    with SlowExecutor() as executor:
        asyncio.run(cancel_receive(executor))
    assert receiver.receive(5).payload == b"OPEN"


def test_receive_times_out_while_another_submission_is_blocked(receiver):
    is_blocked, results = threading.Event(), []

    class BlockingExecutor(ThreadPoolExecutor):
        def _adjust_thread_count(self):
            is_blocked.set()
            results.append(future.exception(10))

    with ThreadPoolExecutor(1) as executor, BlockingExecutor() as other_executor:
        executor.submit(is_blocked.wait)
        future = executor.submit(receiver.receive, 0.01)
        other_executor.submit(str)
    assert isinstance(results[0], TimeoutError)


def test_blocked_loop_reads_the_future_that_the_program_submitted(sender, receiver):
    flow = open_trip_flow(sender, "blocked-loop", deadline_ms=4000)

    async def read_future(future):
        wrapper = asyncio.wrap_future(future)
        await asyncio.sleep(0.1)
        flow.send(b"OPEN")
        assert future.result(10) is await wrapper

    with ThreadPoolExecutor() as executor:
        asyncio.run(read_future(executor.submit(receiver.receive, 20)))


def test_future_that_the_program_submitted_outlives_its_wrappers(sender, receiver):
    flow = open_trip_flow(sender, "submitted", deadline_ms=4000)

    async def poll_future(future):
        while not future.running():
            await asyncio.sleep(0.01)
        with pytest.raises(asyncio.TimeoutError):
            await asyncio.wait_for(asyncio.wrap_future(future), 0.1)
        flow.send(b"OPEN")
        assert (await asyncio.wrap_future(future)).payload == b"OPEN"
        assert future.result().payload == b"OPEN"

    with ThreadPoolExecutor() as executor:
        asyncio.run(poll_future(executor.submit(receiver.receive, 20)))


def test_to_thread_keeps_the_callbacks_of_a_custom_executor(sender, receiver):
    flow, results = open_trip_flow(sender, "callbacks", deadline_ms=4000), []

    class RecordingExecutor(ThreadPoolExecutor):
        def submit(self, *arguments):
            future = super().submit(*arguments)
            future.add_done_callback(lambda _: results.append(future.result()))
            return future

    async def receive_in_thread():
        asyncio.get_running_loop().set_default_executor(RecordingExecutor())
        flow.send(b"OPEN")
        return await asyncio.to_thread(receiver.receive, 5)

    assert [asyncio.run(receive_in_thread())] == results


def test_receive_in_a_thread_returns_results_and_errors(sender, receiver):
    flow = open_trip_flow(sender, "executor", deadline_ms=4000)
    with ThreadPoolExecutor() as executor:
        result = executor.submit(receiver.receive, 5)
        assert flow.send(b"OPEN").wait_for_outcomes() == ["confirmed"]
        assert result.result().payload == b"OPEN"
    with pytest.raises(TimeoutError):
        asyncio.run(asyncio.to_thread(receiver.receive, 0.01))
    with pytest.raises(ValueError, match="timeout_s"):
        asyncio.run(asyncio.to_thread(receiver.receive, -1))
    with pytest.raises(flatwire.FlatwireError, match="receive=True"):
        asyncio.run(asyncio.to_thread(sender.receive))


def test_errors_name_their_cause(sender, tmp_path):
    with pytest.raises(flatwire.RefusedError, match="least feasible deadline"):
        open_trip_flow(sender, "too-fast", deadline_ms=1)
    with pytest.raises(flatwire.RejectedError, match="max_message_bytes"):
        open_trip_flow(sender, "oversized").send(bytes(251))
    with pytest.raises(ValueError, match="deadline_ms"):
        open_trip_flow(sender, "negative", deadline_ms=-1)
    with pytest.raises(flatwire.FlatwireError, match="receive=True"):
        sender.receive()
    with pytest.raises(flatwire.ConnectError, match="absent.sock"):
        flatwire.Client(SENDER, [tmp_path / "absent.sock"])


@pytest.mark.parametrize(
    "command",
    [
        [sys.executable, Path(__file__).parents[1] / "examples/trip.py"],
        [
            "cargo",
            "run",
            "--quiet",
            "--package",
            "flatwire-client",
            "--example",
            "trip",
            "--",
        ],
    ],
    ids=["python", "rust"],
)
def test_example(cluster, command):
    sockets = cluster["endpoints"]
    arguments = [
        item for name in ("cc00-rtu0", "cc02-rtu0") for item in (name, *sockets[name])
    ]
    output = subprocess.check_output([*command, *arguments], text=True)
    assert output.startswith("received OPEN") and output.endswith("\nconfirmed\n")


def test_dual_homed_flow_survives_an_ingress_crash(cluster, sender, receiver):
    flow = open_trip_flow(sender, "crash")
    os.kill(cluster["relays"]["cc00-r1"]["pid"], signal.SIGKILL)
    for index in range(10):
        assert_delivery(flow, receiver, bytes([index]))
