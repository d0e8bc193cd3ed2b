"""Connects a script that owns its training loop to `run_trainer`, which calls a function for each task."""

import atexit
import gc
import logging
import os
import runpy
import sys
import threading
import time
from collections.abc import Callable
from contextlib import suppress
from typing import Any

from fedledger._restart import restart_process
from fedledger._task import Task

_LOGGER = logging.getLogger("fedledger")
_RESTARTED_VARIABLE = "FEDLEDGER_SCRIPT_PROCESS"
_THREAD_TIMEOUT_SECONDS = 30
# A thread that is older than the last task, such as a monitor, usually never ends.
_OLDER_THREAD_TIMEOUT_SECONDS = 3
_INHERITED_DAEMON: Any = 2
"""A true value for `Thread.daemon` that tells the script's ordinary threads from those that it has made daemons."""


class _ScriptThread(threading.Thread):
    """A daemon, as in NVFlare's in-process mode. The threads that it starts inherit `daemon`."""

    daemon = _INHERITED_DAEMON


class Script:
    """Runs a script once, on its own thread. After its end, the process executes its command line again.

    A second run in the same process would keep the memory of the first, and fail in a call that a process may make only
    once, such as `multiprocessing.set_start_method`.
    """

    def __init__(self, path: str, prepare_run: "Callable[[Script], None]") -> None:
        self._path = path
        self._prepare_run = prepare_run
        self._condition = threading.Condition()
        self._task: Task | None = None
        self._received_task: Task | None = None
        self._error: BaseException | None = None
        self._is_running = False
        self._is_idle = False
        self._is_stopping = False
        self._environment = dict(os.environ)
        self._older_threads: list[threading.Thread] = []

    def start_script(self) -> None:
        """Run the script until it requests its first task. Only a failure of the first process is raised."""
        is_restarted = os.environ.get(_RESTARTED_VARIABLE) == str(os.getpid())
        os.environ[_RESTARTED_VARIABLE] = self._environment[_RESTARTED_VARIABLE] = str(os.getpid())
        self._prepare_run(self)
        self._is_running = True
        _ScriptThread(target=self._run_script, daemon=True).start()
        self._wait_until(lambda: self._is_idle)
        if not self._is_idle:
            self._error = self._error or RuntimeError(f"{self._path} ended without receiving a model")
            if not is_restarted:
                self._raise_error()

    def run_task(self, task: Task) -> None:
        """Give `task` to the script, and wait until the script requests the next one or ends."""
        if not self._is_running:
            self._raise_error()  # A failed start costs one round.
            self._restart_process()  # The new process gets this task again.
        with self._condition:
            self._older_threads = threading.enumerate()
            self._task = task
            self._is_idle = False
            self._condition.notify_all()
        self._wait_until(lambda: self._is_idle)
        if not task._is_sent:
            self._raise_error()
            raise RuntimeError(f"{self._path} ended without sending a model in round {task.round_number}")
        self._log_error()
        if not self._is_running and not task._is_last:
            self._restart_process()  # The script's imports then overlap the wait for the next task.

    def stop_script(self) -> None:
        """Make `receive_task` return None, and wait until the script has ended."""
        with self._condition:
            self._is_stopping = True
            self._condition.notify_all()
        self._wait_until(lambda: False)
        self._log_error()

    def receive_task(self, timeout: float | None) -> Task | None:
        """On the script's thread, finish the previous task and wait for the next one."""
        with self._condition:
            if self._task is None or self._task is self._received_task:
                self._task = None
                self._is_idle = True
                self._condition.notify_all()
            self._condition.wait_for(lambda: self._task or self._is_stopping, timeout)
            self._received_task = self._task
            return self._task

    def _run_script(self) -> None:
        try:
            runpy.run_path(self._path, run_name="__main__")
        except BaseException as error:
            if not isinstance(error, SystemExit) or error.code:
                self._error = error
        with self._condition:
            self._is_running = False
            self._condition.notify_all()

    def _wait_until(self, predicate: Callable[[], bool]) -> None:
        """Wait until `predicate` holds or the script has ended."""
        with self._condition:
            try:
                self._condition.wait_for(lambda: predicate() or not self._is_running)
            except (KeyboardInterrupt, SystemExit):
                raise
            except BaseException:
                # The round has ended, but a thread cannot be interrupted. If this wait outlasts its restart_timeout,
                # run_trainer restarts the process.
                self._condition.wait_for(lambda: predicate() or not self._is_running)
                self._log_error()
                raise

    def _raise_error(self) -> None:
        error, self._error = self._error, None
        if error is not None:
            raise error

    def _log_error(self) -> None:
        """Log an error that costs no update. A loop over a number of rounds fails on the None after the last task."""
        error, self._error = self._error, None
        if self._is_stopping and isinstance(error, AttributeError) and error.obj is None and error.name:
            _LOGGER.info("%s has asked for a model after the last task", self._path)
        elif error is not None:
            _LOGGER.error("%s has failed outside a task", self._path, exc_info=error)

    def _restart_process(self) -> None:
        # These steps of an exit finish what the script has left to threads and in buffers.
        threading._shutdown()  # type: ignore[attr-defined]
        ended_at = time.monotonic()
        for thread in threading.enumerate():
            if thread.daemon == _INHERITED_DAEMON:
                timeout = _OLDER_THREAD_TIMEOUT_SECONDS if thread in self._older_threads else _THREAD_TIMEOUT_SECONDS
                thread.join(max(0, ended_at + timeout - time.monotonic()))
                if thread.is_alive():
                    _LOGGER.warning("the restart ends %s, %d s after its script", thread.name, timeout)
        atexit._run_exitfuncs()
        gc.collect()
        with suppress(OSError, ValueError):
            sys.stdout.flush()
        os.environ.clear()
        os.environ.update(self._environment)
        restart_process()
