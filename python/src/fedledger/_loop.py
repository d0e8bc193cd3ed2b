"""A `for` loop over the tasks, in which a hang costs one round."""

import multiprocessing
import os
import sys
import threading
from collections.abc import Iterator

from fedledger import _transport
from fedledger._for_statement import ForStatement, find_for_statement
from fedledger._latch import Latch
from fedledger._restart import has_command_line
from fedledger._runner import _Run
from fedledger._task import Task
from fedledger._worker import TRAINER_CHANNEL

_POLL_INTERVAL_SECONDS = 0.1
_RESTART_COUNT_VARIABLE = "FEDLEDGER_RESTART_COUNT"
"""The restarts since the loop last reached its next iteration."""


def receive_tasks(
    directory: str | os.PathLike[str] | None = None,
    *,
    connect_timeout: float = 300,
    restart_timeout: float | None = 10,
) -> Iterator[Task]:
    """Yield the task of each round, up to the agent's last one or the end of the study.

    Without `directory`, a command that the agent started gets the one task of its round. Any other process connects
    to the agent of `directory`, by default $FEDLEDGER_DIRECTORY or the current one. It reconnects when the agent
    restarts, and raises ConnectionError if there is none for `connect_timeout` seconds. The directory of a study is
    `studies/NAME` inside the workstation's.

    If the body of a `for` loop in the main thread outlasts its task's deadline and round, or after `send` the next
    round, by `restart_timeout` seconds, the process executes its command line again. None prevents that.
    That time doubles with each further restart, until a run ends by itself.

    It yields nothing in a worker of multiprocessing that imports a script without a `__main__` guard.
    """
    socket_path = _transport.find_socket_path(directory)
    restart_count = int(os.environ.get(_RESTART_COUNT_VARIABLE, "0"))
    for task in _transport.receive_tasks(directory, connect_timeout=connect_timeout):
        # A caller of `next` may never ask for another task.
        statement = find_for_statement(sys._getframe(1))
        if socket_path is None or TRAINER_CHANNEL is not None or statement is None:
            yield task
            continue
        # Without a restart, the open request still shows the agent that the trainer has not exited.
        timeout = None
        if restart_timeout is not None and _can_restart() and not task._is_last:
            # A first run may fill a cache in memory, so that it would be late again after each restart.
            timeout = restart_timeout * 2**restart_count
        run = _Run(task, task._is_last, socket_path, timeout, is_interruptible=False, is_running=statement.is_running)
        run.restart_environment[_RESTART_COUNT_VARIABLE] = str(restart_count + 1)
        try:
            run.start_watching()
            threading.Thread(target=_finish_after_statement, args=(statement, run.finished), daemon=True).start()
            yield task
        finally:
            run.stop_watching()
        restart_count = 0


def _can_restart() -> bool:
    """Return whether the loop is the program's main activity, and its command line would start it again."""
    is_main_thread = threading.current_thread() is threading.main_thread()
    is_notebook = "ipykernel" in sys.modules
    return is_main_thread and not is_notebook and multiprocessing.parent_process() is None and has_command_line()


def _finish_after_statement(statement: ForStatement, finished: Latch) -> None:
    while not finished.wait(_POLL_INTERVAL_SECONDS):
        if not statement.is_running():
            finished.set()
