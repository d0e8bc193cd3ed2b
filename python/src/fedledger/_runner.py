"""A training loop in which each failure costs one round."""

import logging
import multiprocessing
import os
import signal
import sys
import threading
import time
import traceback
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass, field
from pathlib import Path
from types import FrameType

from fedledger._latch import Latch
from fedledger._lock_watchdog import LockWatchdog, is_watchdog_supported
from fedledger._restart import has_command_line, restart_process
from fedledger._signals import StopSignals, watch_stop_signals
from fedledger._task import Outcome, Task
from fedledger._transport import (
    MISSED_TASK_TARGET,
    ROUND_END_TARGET,
    AgentError,
    StudyEndedError,
    fetch_task,
    find_socket_path,
    is_worker_starting,
    receive_tasks,
    report_failure,
    wait_for_answer,
    wait_for_round_end,
)
from fedledger._worker import TRAINER_CHANNEL

_LOGGER = logging.getLogger("fedledger")
_SIGNAL_INTERVAL_SECONDS = 0.1
_LOG_TIMEOUT_SECONDS = 1


class _RoundEnded(BaseException):
    """Interrupts training. Like KeyboardInterrupt, it passes `except Exception`."""


def run_trainer(
    train: Callable[[Task], object],
    directory: str | os.PathLike[str] | None = None,
    *,
    connect_timeout: float = 300,
    restart_timeout: float | None = 10,
) -> None:
    """Call `train`, which must call `Task.send`, for each task of `receive_tasks`. Call it from the main thread.

    On the socket, an exception is logged and reported to the agent. A run that outlasts its round, or after `send` the
    next one, is interrupted with SIGURG. The process executes its command line again if that run continues for
    `restart_timeout` seconds, as in a hung native call, or if two consecutive runs fail; None prevents both, and so
    does a call in a child of multiprocessing. For a command, the agent does the equivalent.

    It returns at once in a worker of multiprocessing that imports a script without a `__main__` guard.
    """
    if is_worker_starting():
        return
    socket_path = find_socket_path(directory)
    if socket_path is None or TRAINER_CHANNEL is not None:
        for task in receive_tasks(directory):
            train(task)
        return
    if multiprocessing.parent_process() is not None:
        restart_timeout = None  # The command line would fail, or run the parent's program.
    with watch_stop_signals() as stop_signals:
        runner = _Runner(train, socket_path, restart_timeout, stop_signals)
        is_last = False
        handler_error = None
        while not is_last:
            # PyTorch's handler of SIGCHLD raises RuntimeError in the main thread whenever a loader's worker dies. That
            # can happen in any call or at the end of an iteration, so the logging and the loop are inside this block.
            try:
                if handler_error is not None:
                    _LOGGER.error("a signal handler failed between two runs", exc_info=handler_error)
                    handler_error = None
                while not is_last:
                    task, is_last = fetch_task(socket_path, runner.after_round, connect_timeout)
                    runner.run_task(task, is_last)
            except StudyEndedError:
                return
            except AgentError:
                raise
            except RuntimeError as error:
                handler_error = error
                runner.may_be_damaged = True


@dataclass
class _Runner:
    """The state that outlasts a run."""

    train: Callable[[Task], object]
    socket_path: Path
    restart_timeout: float | None
    stop_signals: StopSignals
    after_round: int = 0
    may_be_damaged: bool = False
    """Whether the latest run ended with an exception, which can leave the process unable to train."""

    def run_task(self, task: Task, is_last: bool) -> None:
        self.after_round = task.round_number
        self.stop_signals.run_number += 1
        reason = "train returned without calling task.send"
        run = _Run(task, is_last, self.socket_path, self.restart_timeout)
        try:
            run.call_trainer(self.train)
            self.may_be_damaged = False
        except BaseException as error:
            run.finished.set()  # A signal handler may have raised in the first call.
            causes = _flatten_exception(error)
            if any(_is_exit_requested(cause, task, self.stop_signals) for cause in causes):
                raise
            if any(isinstance(cause, _RoundEnded) for cause in causes):
                self._record_interruption(task, is_last)
                return
            _LOGGER.exception("training failed in round %d", task.round_number)
            reason = "".join(traceback.format_exception_only(error)).strip()
            # A restart precedes the report, so that the new process gets this task again.
            self._record_exception(is_failure=not task._is_sent)
        if task._is_sent:
            self.after_round = 0  # A restarted agent may need another update for the same round.
        else:
            report_failure(self.socket_path, task.round_number, reason)

    def _record_interruption(self, task: Task, is_last: bool) -> None:
        advice = "return before the next round" if task._is_sent else "call task.send by task.deadline"
        _LOGGER.warning("round %d ended during training; %s", task.round_number, advice)
        # A round that ends before the deadline says nothing about the trainer.
        self._record_exception(is_failure=not is_last and time.time() > task.deadline)
        self.after_round = 0  # A restarted agent may offer the same round again.

    def _record_exception(self, *, is_failure: bool) -> None:
        can_restart = self.restart_timeout is not None and has_command_line()
        if is_failure and self.may_be_damaged and can_restart:
            _LOGGER.error("two consecutive runs have failed; restarting")
            with suppress(OSError):
                sys.stdout.flush()
            restart_process()
        self.may_be_damaged = True


def _flatten_exception(error: BaseException) -> list[BaseException]:
    """Return `error`, or the leaves of an exception group such as that of `asyncio.TaskGroup`."""
    if isinstance(error, BaseExceptionGroup):
        return [leaf for member in error.exceptions for leaf in _flatten_exception(member)]
    return [error]


def _is_exit_requested(error: BaseException, task: Task, stop_signals: StopSignals) -> bool:
    """Return whether `error` asks to stop the trainer: it follows a signal, or has status 0 after `send`."""
    if isinstance(error, Exception | _RoundEnded):
        return False
    if not isinstance(error, SystemExit):
        # The handler of a stop signal may have cancelled the main task, which then raises asyncio.CancelledError.
        return isinstance(error, KeyboardInterrupt) or stop_signals.may_have_arrived()
    # A framework that stops for another reason raises its own subclass.
    return stop_signals.may_have_arrived() or type(error) is not SystemExit or (task._is_sent and not error.code)


@dataclass
class _Run:
    """One call of a trainer, with a thread that watches for the end of its round."""

    task: Task
    is_last: bool
    socket_path: Path
    restart_timeout: float | None
    is_interruptible: bool = True
    """False for the body of a loop, which no exception can leave without ending the loop."""
    is_running: Callable[[], bool] = field(default=lambda: True)
    """The last check before a restart."""
    restart_environment: dict[str, str] = field(default_factory=dict)
    watchdog: LockWatchdog | None = None
    sender: "_Sender" = field(init=False, repr=False)
    is_interruption_pending: bool = False
    previous_handler: Callable[[int, FrameType | None], object] | int = signal.SIG_DFL
    finished: Latch = field(default_factory=Latch)

    def call_trainer(self, train: Callable[[Task], object]) -> None:
        # Schedulers and frameworks use SIGUSR1 and SIGUSR2. SIGURG is ignored by default, so one that is still in
        # transit after the run or a restart has no effect.
        self.previous_handler = signal.signal(signal.SIGURG, self._handle_signal) or signal.SIG_DFL
        try:
            self.start_watching()
            train(self.task)
        finally:
            self.stop_watching()
            signal.signal(signal.SIGURG, self.previous_handler)

    def stop_watching(self) -> None:
        """Also wait for the watchdog, because the next call may hold the global lock for long."""
        self.finished.set()
        if self.watchdog is not None:
            self.watchdog.stop()

    def start_watching(self) -> None:
        """Start the threads, which end once `finished` is set."""
        task = self.task
        available_seconds = task.deadline - time.time()
        # Only a call has an end at which the watchdog is sure to stop. A script can leave a loop unnoticed.
        is_watched = self.is_interruptible and has_command_line() and is_watchdog_supported()
        if is_watched and self.restart_timeout is not None:
            self.watchdog = LockWatchdog(self.socket_path, self.restart_timeout, self.finished)
            self.watchdog.set_request(ROUND_END_TARGET.format(task.round_number))
        # The task must not refer to this object, or only the garbage collector would free its model.
        next_target = "" if self.is_last else MISSED_TASK_TARGET.format(task.round_number)
        self.sender = task._send_file = _Sender(task._send_file, self.watchdog, next_target, available_seconds)
        threading.Thread(target=self._watch_round, daemon=True).start()

    def _handle_signal(self, number: int, frame: FrameType | None) -> None:
        if not self.is_interruption_pending:
            if callable(self.previous_handler):
                self.previous_handler(number, frame)
        elif not self.finished.is_set() and not _is_importing(frame):
            self.is_interruption_pending = False
            raise _RoundEnded

    def _watch_round(self) -> None:
        available_seconds = self.task.deadline - time.time()
        wait_for_round_end(self.socket_path, self.task.round_number)
        is_overdue = not self.task._is_sent and (self.is_interruptible or self._is_loop_overdue())
        if is_overdue or (self.task._is_sent and self._has_missed_next_task(available_seconds)):
            self._end_run()
        elif self.watchdog is not None:
            self.watchdog.set_request("")

    def _is_loop_overdue(self) -> bool:
        """Wait for the deadline, the agent's word that the task has ended, and `restart_timeout` without `send`."""
        # The task may have been withdrawn from a punctual loop, and a restarted agent may still take its update.
        if self.restart_timeout is None or self.finished.wait(self.task.deadline - time.time()):
            return False
        target = ROUND_END_TARGET.format(self.task.round_number)
        has_ended = wait_for_answer(self.socket_path, target, lambda: self.finished.is_set() or self.task._is_sent)
        return has_ended and not self.finished.wait(self.restart_timeout) and not self.task._is_sent

    def _has_missed_next_task(self, available_seconds: float) -> bool:
        # Work after send, such as a checkpoint, gets at least the time of a run, even if the next round aborts.
        while self.sender.is_sending and not self.finished.wait(_SIGNAL_INTERVAL_SECONDS):
            pass
        if self.is_last or self.finished.wait(available_seconds):
            return False
        target = MISSED_TASK_TARGET.format(self.task.round_number)
        return wait_for_answer(self.socket_path, target, self.finished.is_set)

    def _end_run(self) -> None:
        # An overdue loop has already had its restart_timeout.
        timeout = self.restart_timeout if self.is_interruptible or self.task._is_sent else 0
        self.is_interruption_pending = self.is_interruptible
        started_at = time.monotonic()
        while not self.finished.is_set():
            if self.is_interruption_pending:
                signal.pthread_kill(threading.main_thread().ident or 0, signal.SIGURG)
            if self.finished.wait(_SIGNAL_INTERVAL_SECONDS):
                return
            if timeout is not None and time.monotonic() - started_at >= timeout:
                # The main thread may hang while it holds a lock of the log.
                message = f"the training of round {self.task.round_number} cannot be interrupted; restarting"
                logger_thread = threading.Thread(target=_LOGGER.error, args=(message,), daemon=True)
                logger_thread.start()
                logger_thread.join(_LOG_TIMEOUT_SECONDS)
                if not self.is_running():
                    return
                os.environ.update(self.restart_environment)
                restart_process()


@dataclass
class _Sender:
    """Wraps `Task._send_file`, and then lets the watchdog wait `work_seconds` and for `next_target`."""

    send_file: Callable[[list[memoryview]], Outcome]
    watchdog: LockWatchdog | None
    next_target: str
    work_seconds: float
    is_sending: bool = False

    def __call__(self, parts: list[memoryview]) -> Outcome:
        self.is_sending = True
        try:
            return self.send_file(parts)
        finally:
            self.is_sending = False
            if self.watchdog is not None:
                self.watchdog.set_request(self.next_target, time.time() + self.work_seconds)


def _is_importing(frame: FrameType | None) -> bool:
    """Return whether the run is inside an import. An exception there leaves packages that no later import repairs."""
    while frame is not None and frame.f_code is not _Run.call_trainer.__code__:
        if frame.f_code.co_filename.startswith("<frozen importlib._bootstrap"):
            return True
        frame = frame.f_back
    return False
