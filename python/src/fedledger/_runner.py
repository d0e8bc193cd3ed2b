"""A training loop in which each failure costs one round."""

import logging
import multiprocessing
import os
import signal
import sys
import threading
import traceback
from collections.abc import Callable
from dataclasses import dataclass, field
from pathlib import Path

from fedledger._task import Task
from fedledger._transport import find_socket_path, receive_tasks, report_failure, wait_for_round_end

_LOGGER = logging.getLogger("fedledger")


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

    On the socket, an exception is logged and reported to the agent. A run that outlasts its round is interrupted with
    SIGUSR1. If it continues for `restart_timeout` seconds, as in a hung native call, the process executes its command
    line again; None prevents that. For a command, the agent does the equivalent.
    """
    socket_path = find_socket_path(directory)
    start_directory = Path.cwd()
    for task in receive_tasks(directory, connect_timeout=connect_timeout):
        if socket_path is None:
            train(task)
            continue
        reason = "train returned without calling task.send"
        try:
            _Run(task, socket_path, restart_timeout, start_directory).call_trainer(train)
        except _RoundEnded:
            _LOGGER.warning("round %d ended during training; call task.send by task.deadline", task.round_number)
            continue
        except Exception as error:
            _LOGGER.exception("training failed in round %d", task.round_number)
            reason = "".join(traceback.format_exception_only(error)).strip()
        if not task._is_sent:
            report_failure(socket_path, task.round_number, reason)


@dataclass
class _Run:
    """One call of a trainer, with a thread that watches for the end of its round."""

    task: Task
    socket_path: Path
    restart_timeout: float | None
    start_directory: Path
    has_round_ended: bool = False
    finished: threading.Event = field(default_factory=threading.Event)

    def call_trainer(self, train: Callable[[Task], object]) -> None:
        # The handler is never removed, because a signal that is still in transit would then end the process.
        signal.signal(signal.SIGUSR1, self._handle_signal)
        try:
            threading.Thread(target=self._watch_round, daemon=True).start()
            train(self.task)
        finally:
            self.finished.set()

    def _handle_signal(self, *_: object) -> None:
        if self.has_round_ended and not self.finished.is_set():
            raise _RoundEnded

    def _watch_round(self) -> None:
        wait_for_round_end(self.socket_path, self.task.round_number)
        if self.task._is_sent or self.finished.is_set():
            return
        self.has_round_ended = True
        signal.pthread_kill(threading.main_thread().ident or 0, signal.SIGUSR1)
        if self.finished.wait(self.restart_timeout):
            return
        _LOGGER.error("the training of round %d cannot be interrupted; restarting", self.task.round_number)
        for worker in multiprocessing.active_children():
            worker.terminate()
        os.chdir(self.start_directory)
        os.execv(sys.executable, [sys.executable, *sys.orig_argv[1:]])
