"""Makes `Client.receive` cancel-safe in a thread that an asyncio future awaits.

Such a thread continues after a cancellation, and asyncio discards its result. No public interface
leads from the thread to the future, so this module reads the executor's work item. Where that has
another layout, no future is found and `receive` behaves as in any other thread.
"""

import asyncio
import concurrent.futures.thread
import contextlib
import contextvars
import functools
import inspect
import math
import sys
import threading
import time
import weakref
from collections.abc import Iterator
from types import FrameType, SimpleNamespace
from typing import Any

from ._native import Client, Message

CANCELLATION_CHECK_INTERVAL_S = 0.05
SUBMISSION_CHECK_INTERVAL_S = 0.0001
SUBMITTING_CODE = (
    asyncio.to_thread.__code__,
    asyncio.BaseEventLoop.run_in_executor.__code__,
)
# These hold the future until it is linked. uvloop's `run_in_executor` has no frame of its own.
LINKING_CODE = (
    concurrent.futures.ThreadPoolExecutor.submit.__code__,
    asyncio.wrap_future.__code__,
)


def receive_message(client: Client, timeout_s: float | None) -> Message:
    """Implement `Client.receive`."""
    work_item = find_work_item()
    if work_item is None:
        return client._take_message(timeout_s)
    start_s = time.monotonic()
    deadline_s = start_s + (math.inf if timeout_s is None else timeout_s)
    is_submitted_directly = get_submitted_function(work_item) == client.receive
    is_owned_by_asyncio = is_submitted_by_asyncio(work_item)
    while True:
        # The thread can start before asyncio has linked the two futures. If no link is certain to
        # come, an executor's own `submit` may be blocking another call until this one ends.
        is_unlinked = is_submitted_directly and is_submission_in_progress(
            work_item.future,
            includes_custom_submit=is_owned_by_asyncio
            or time.monotonic() < start_s + CANCELLATION_CHECK_INTERVAL_S,
        )
        is_owned_by_asyncio = is_owned_by_asyncio or has_only_asyncio_reader(work_item)
        awaited = find_awaited_future(work_item.future) if is_owned_by_asyncio else None
        if awaited is None and is_unlinked:
            time.sleep(SUBMISSION_CHECK_INTERVAL_S)
            continue
        if awaited is not None:
            check_cancellation(awaited)
        if awaited is None or not is_submitted_directly:
            with contextlib.suppress(TimeoutError):
                if not is_submitted_directly and (
                    is_owned_by_asyncio or may_be_awaited(work_item.future)
                ):
                    return take_in_function(client, work_item.future)
                return client._take_message(0)
        elif has_message(client, 0) and (
            message := take_in_loop(client, work_item.future, awaited)
        ):
            return message
        remaining_s = deadline_s - time.monotonic()
        if remaining_s <= 0:
            raise TimeoutError(f"no result within {timeout_s} s")
        has_message(client, min(remaining_s, CANCELLATION_CHECK_INTERVAL_S))


def has_message(client: Client, timeout_s: float) -> bool:
    """Return whether `receive` can return at once, after waiting up to `timeout_s` for that."""
    with contextlib.suppress(TimeoutError):
        client.wait_for_message(timeout_s)
        return True
    return False


def check_cancellation(awaited: asyncio.Future[Any]) -> None:
    """Raise CancelledError if no task can get the result of `awaited`."""
    if awaited.done() or awaited.get_loop().is_closed():
        raise asyncio.CancelledError("the task that awaited this thread was cancelled")


def may_be_awaited(source: object) -> bool:
    """Return whether the executor's future `source` is linked to asyncio, or is about to be."""
    return (
        is_submission_in_progress(source, includes_custom_submit=False)
        or find_asyncio_callback(source) is not None
    )


def take_in_function(client: Client, source: Any) -> Message:
    """Take a message for a function of the program, whose result asyncio may discard.

    `source` is the function's future. The message is confirmed once the program reads a field, or
    drops the message while the function runs. An unread result thus stays unconfirmed.
    """
    message, confirmation = client._take_unconfirmed_message()
    # A strong reference would count as a reader of the future.
    source_reference = weakref.ref(source)

    def confirm_if_function_runs() -> None:
        if (future := source_reference()) is not None and future.running():
            confirmation.send()

    weakref.finalize(message, confirm_if_function_runs)
    return message


def take_in_loop(
    client: Client, source: Any, awaited: asyncio.Future[Any]
) -> Message | None:
    """Have the event loop complete `awaited` with a message, and return that, if there is one.

    `source` is the executor's future, whose own result is then no longer copied to `awaited`.
    """
    result: concurrent.futures.Future[Message | None] = concurrent.futures.Future()
    loop = awaited.get_loop()

    def complete_future() -> None:
        if not result.set_running_or_notify_cancel():
            return
        try:
            check_cancellation(awaited)
            message = client._take_message(0)
        except TimeoutError:
            result.set_result(None)
        except BaseException as error:  # noqa: BLE001
            result.set_exception(error)
        else:
            source._done_callbacks.remove(find_asyncio_callback(source))
            result.set_result(message)
            resume_waiters(awaited, message)

    loop.call_soon_threadsafe(complete_future)
    while True:
        with contextlib.suppress(concurrent.futures.TimeoutError):
            return result.result(CANCELLATION_CHECK_INTERVAL_S)
        if not loop.is_running() and result.cancel():
            return None


def resume_waiters(awaited: Any, message: Message) -> None:
    """Set the result of `awaited`, and run its callbacks before any cancellation can intervene."""
    callbacks = list(awaited._callbacks or [])
    for callback, _ in callbacks:
        awaited.remove_done_callback(callback)
    awaited.set_result(message)
    for callback, context in callbacks:
        context.run(callback, awaited)


def iter_frames(frame: FrameType | None) -> Iterator[FrameType]:
    """Yield `frame` and its callers."""
    while frame is not None:
        yield frame
        frame = frame.f_back


def find_work_item() -> Any:
    """Return the `ThreadPoolExecutor` work item that this thread runs, or None."""
    for frame in iter_frames(sys._getframe(1)):
        if frame.f_globals is vars(concurrent.futures.thread):
            work_item = frame.f_locals.get("self")
            if hasattr(work_item, "future"):
                return work_item
    return None


def get_call(work_item: Any) -> tuple[Any, Any]:
    """Return the function of `work_item`, and its positional arguments."""
    # Python 3.14 has `task`.
    task: Any = getattr(work_item, "task", (None, ()))
    return getattr(work_item, "fn", task[0]), getattr(work_item, "args", task[1])


def is_context_run(function: object) -> bool:
    """Return whether `function` is a method of a `contextvars.Context`."""
    return isinstance(getattr(function, "__self__", None), contextvars.Context)


def is_submitted_by_asyncio(work_item: Any) -> bool:
    """Return whether `work_item` is from `to_thread`, or runs in asyncio's own executor.

    The program may hold the future of any other, and read its result after a cancellation.
    """
    function, _ = get_call(work_item)
    return threading.current_thread().name.rpartition("_")[0] == "asyncio" or (
        isinstance(function, functools.partial) and is_context_run(function.func)
    )


def has_only_asyncio_reader(work_item: Any) -> bool:
    """Return whether the result of `work_item` can reach the program only through an asyncio future."""
    # asyncio keeps one reference, until the loop has run the callbacks of its future.
    reference_count = count_future_references(work_item)
    awaited = find_awaited_future(work_item.future)
    if awaited is None or len(work_item.future._done_callbacks) > 1:
        return False
    if not awaited.done():
        return max(reference_count, count_future_references(work_item)) <= 1
    if reference_count > 0:
        wait_for_scheduled_callbacks(awaited.get_loop())
    return count_future_references(work_item) == 0


def count_future_references(work_item: Any) -> int:
    """Return the number of references to the future of `work_item`, other than its own."""
    baseline = SimpleNamespace(future=object())
    return sys.getrefcount(work_item.future) - sys.getrefcount(baseline.future)


def wait_for_scheduled_callbacks(loop: asyncio.AbstractEventLoop) -> None:
    """Wait until `loop` has run the callbacks that are ready, unless it is blocked or stopped."""
    finished = threading.Event()
    with contextlib.suppress(RuntimeError):
        if loop.is_running():
            loop.call_soon_threadsafe(finished.set)
            finished.wait(CANCELLATION_CHECK_INTERVAL_S)


def get_submitted_function(work_item: Any) -> object:
    """Return the function of `work_item`, without `partial` and `Context.run` around it."""
    function, arguments = get_call(work_item)
    while True:
        if isinstance(function, functools.partial):
            arguments = (*function.args, *arguments)
            function = function.func
        elif is_context_run(function):
            function, *arguments = arguments
        else:
            return function


def find_asyncio_callback(source: object) -> Any:
    """Return the callback with which asyncio copies the result of `source`, or None."""
    for callback in getattr(source, "_done_callbacks", ()):
        if inspect.isfunction(callback) and callback.__module__ == "asyncio.futures":
            return callback
    return None


def find_awaited_future(source: object) -> asyncio.Future[Any] | None:
    """Return the asyncio future that gets the result of the executor's future `source`."""
    for cell in getattr(find_asyncio_callback(source), "__closure__", None) or ():
        if asyncio.isfuture(cell.cell_contents):
            return cell.cell_contents
    return None


def is_submission_in_progress(source: object, *, includes_custom_submit: bool) -> bool:
    """Return whether any thread may be about to link the executor's future `source` to asyncio."""
    return any(
        (
            frame.f_code in LINKING_CODE
            and any(value is source for value in tuple(frame.f_locals.values()))
        )
        or (
            frame.f_code in SUBMITTING_CODE
            and (includes_custom_submit or frame is top_frame)
        )
        for top_frame in sys._current_frames().values()
        for frame in iter_frames(top_frame)
    )
