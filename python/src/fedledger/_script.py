"""Connects a script that owns its training loop to `run_trainer`, which calls a function for each task."""

import runpy
import threading
from collections.abc import Callable

from fedledger._task import Task


class Script:
    """Runs a script on its own thread, and again for the next task after it has ended."""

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

    def start_script(self) -> None:
        """Run the script until it requests its first task."""
        self._prepare_run(self)
        self._task = self._error = None
        self._is_running = True
        self._is_idle = False
        threading.Thread(target=self._run_script, daemon=True).start()
        self._wait_until(lambda: self._is_idle)
        if not self._is_idle:
            raise RuntimeError(f"{self._path} ended without receiving a model")

    def run_task(self, task: Task) -> None:
        """Give `task` to the script, and wait until the script requests the next one or ends."""
        if not self._is_running:
            self.start_script()
        with self._condition:
            self._task = task
            self._is_idle = False
            self._condition.notify_all()
        self._wait_until(lambda: self._is_idle)
        if not task._is_sent:
            raise RuntimeError(f"{self._path} ended without sending a model in round {task.round_number}")

    def stop_script(self) -> None:
        """Make `receive_task` return None, and wait until the script has ended."""
        with self._condition:
            self._is_stopping = True
            self._condition.notify_all()
        self._wait_until(lambda: False)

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
        """Wait until `predicate` holds or the script has ended, and raise the script's exception."""
        with self._condition:
            try:
                self._condition.wait_for(lambda: predicate() or not self._is_running)
            except (KeyboardInterrupt, SystemExit):
                raise
            except BaseException:
                # The round has ended, but a thread cannot be interrupted. If this wait outlasts its restart_timeout,
                # run_trainer restarts the process.
                self._condition.wait_for(lambda: predicate() or not self._is_running)
                raise
            error, self._error = self._error, None
        if error is not None:
            raise error
