"""Forwards the interruption of a trainer to a worker that must outlast it."""

import os
import signal
import sys
import threading
from collections.abc import Callable
from concurrent.futures import Future, wait
from contextlib import suppress
from types import FrameType
from typing import Any, TypeVar

from fedledger._runner import _SIGNAL_INTERVAL_SECONDS, _is_importing, _RoundEnded
from fedledger._task import Task
from fedledger._worker import Worker

_Result = TypeVar("_Result")


def exchange_interruptibly(worker: Worker, process_id: int, task: Task, request: object) -> Any:
    """Return the reply to `request`. At the round's end, interrupt the worker's call and discard its reply.

    A worker that cannot be interrupted blocks this call, so `run_trainer` restarts the process.
    """
    future: Future[Any] = Future()

    def exchange_request() -> None:
        if future.set_running_or_notify_cancel():
            try:
                worker.send_request(task, request)
                future.set_result(worker.receive_reply())
            except BaseException as error:
                future.set_exception(error)

    try:
        # In the main thread, an interruption could leave a partial pickle in a pipe.
        threading.Thread(target=exchange_request, daemon=True).start()
        return future.result()
    except _RoundEnded:
        future.cancel()  # It succeeds only if nothing was sent.
        while not future.done():
            with suppress(ProcessLookupError):
                os.kill(process_id, signal.SIGURG)
            wait([future], _SIGNAL_INTERVAL_SECONDS)
        raise
    finally:
        if not future.done():
            worker.stop_process()


def call_interruptibly(function: Callable[[], _Result]) -> _Result | None:
    """In a worker, return the result of `function`, or None if `exchange_interruptibly` has interrupted it."""
    if sys.platform == "win32":
        return function()  # It has no SIGURG.
    is_running = is_interrupted = False

    def handle_signal(number: int, frame: FrameType | None) -> None:
        nonlocal is_interrupted
        if is_running and not is_interrupted and not _is_importing(frame):
            is_interrupted = True
            raise _RoundEnded

    previous_handler = signal.signal(signal.SIGURG, handle_signal) or signal.SIG_DFL
    try:
        try:
            is_running = True
            return function()
        finally:
            is_running = False
    except BaseException:
        if not is_interrupted:  # The function may have wrapped _RoundEnded, as in an exception group.
            raise
        return None
    finally:
        signal.signal(signal.SIGURG, previous_handler)
