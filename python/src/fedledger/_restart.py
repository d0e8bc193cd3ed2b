"""Executes the trainer's command line again, without the processes that it has started.

This file runs as a script between the two images. No thread of the trainer is left by then, so no pool can replace a
worker that has ended. It therefore imports only the standard library.
"""

import ctypes
import gc
import multiprocessing
import os
import signal
import site
import subprocess
import sys
import time
from contextlib import suppress
from pathlib import Path
from typing import Any

_INHERITED_VARIABLE = "FEDLEDGER_INHERITED_PROCESSES"
REASON_VARIABLE = "FEDLEDGER_RESTART_REASON"
"""The cause of a restart that the previous image could not log."""
_PR_SET_CHILD_SUBREAPER = 36
_TERMINATION_TIMEOUT_SECONDS = 1
# A process that hangs in a driver outlasts SIGKILL, and must not prevent the restart.
_EXIT_TIMEOUT_SECONDS = 10
_POLL_INTERVAL_SECONDS = 0.02


def _read_parent_ids() -> dict[int, int]:
    """Return the parent of each process."""
    if sys.platform == "linux":
        parent_ids = {}
        for name in filter(str.isdigit, os.listdir("/proc")):  # noqa: PTH208
            with suppress(OSError, IndexError):  # The process may have ended.
                parent_ids[int(name)] = int(Path("/proc", name, "stat").read_bytes().rpartition(b")")[2].split()[1])
        return parent_ids
    with subprocess.Popen(["/bin/ps", "-A", "-o", "pid=", "-o", "ppid="], stdout=subprocess.PIPE) as process:
        rows = [line.split() for line in process.communicate()[0].splitlines()]
    return {int(child_id): int(parent_id) for child_id, parent_id in rows if int(child_id) != process.pid}


def _list_inherited_children() -> set[int]:
    """Return the children that are older than the trainer, such as the agent in `AGENT & exec python train.py`."""
    owner_id, *child_ids = map(int, os.environ.get(_INHERITED_VARIABLE, "0").split())
    if owner_id == os.getpid():
        return set(child_ids)
    if os.name != "posix" or multiprocessing.parent_process() is not None:
        return set()
    children = {child_id for child_id, parent_id in _read_parent_ids().items() if parent_id == os.getpid()}
    # The program may have started processes before it imports this package.
    objects = gc.get_objects() if children else []
    started_ids = {item.pid for item in objects if issubclass(type(item), subprocess.Popen) and hasattr(item, "pid")}
    return children - started_ids - {worker.pid for worker in multiprocessing.active_children()}


if __name__ == "__main__":
    # The watchdog of the global lock has prepared nothing, and its thread has blocked all signals.
    signal.signal(signal.SIGALRM, signal.SIG_IGN)
    signal.setitimer(signal.ITIMER_REAL, 0)
    signal.signal(signal.SIGALRM, signal.SIG_DFL)
    signal.pthread_sigmask(signal.SIG_SETMASK, [])
    os.chdir(sys.argv.pop(1))
    if REASON_VARIABLE in os.environ:
        with suppress(OSError):
            os.write(2, f"{os.environ.pop(REASON_VARIABLE)}; restarting\n".encode())

_IMPORT_DIRECTORY = Path.cwd()
_INHERITED_CHILDREN = _list_inherited_children()


def restart_process() -> None:
    """Replace this process. Any thread may call it."""
    arguments, environment = find_restart_command()
    # A fork server exits as soon as its pipe closes, which would orphan its workers.
    _set_subreaper(True)
    # A timer outlasts its handler, and would end the next image.
    signal.setitimer(signal.ITIMER_REAL, 0)
    os.execve(sys.executable, arguments, environment)


def find_restart_command() -> tuple[list[str], dict[str, str]]:
    """Return the arguments and the environment that run this file."""
    options = find_start_options()
    inherited = " ".join(map(str, [os.getpid(), *_INHERITED_CHILDREN]))
    arguments = [sys.executable, "-P", "-S", __file__, str(options["cwd"]), *sys.orig_argv[1:]]
    return arguments, options["env"] | {_INHERITED_VARIABLE: inherited}


def has_command_line() -> bool:
    """Return whether the command line runs the trainer again, unlike that of a prompt or a script on standard input."""
    return not hasattr(sys, "ps1") and sys.argv[0] not in ("", "-")


def find_start_options() -> dict[str, Any]:
    """Return the `cwd` and `env` with which the command line finds the same program.

    That may have changed its directory even before this import.
    """
    directory, environment = _IMPORT_DIRECTORY, dict(os.environ)
    main_module = sys.modules["__main__"]
    main_path = Path(getattr(main_module, "__file__", ""))
    main_spec = getattr(main_module, "__spec__", None)
    if main_spec is not None and main_spec.has_location:
        package_root = str(Path(main_spec.origin).parents[main_spec.name.count(".")])
        if package_root not in site.getsitepackages():
            roots = [*os.environ.get("PYTHONPATH", "").split(os.pathsep), package_root]
            environment["PYTHONPATH"] = os.pathsep.join(dict.fromkeys(filter(None, roots)))
        return {"cwd": directory, "env": environment}
    # The interpreter has formed __file__ from its initial directory and the script's argument.
    for argument in sys.orig_argv[1:]:
        parts = Path(argument).parts
        if parts and main_path.parts[-len(parts) :] == parts:
            directory = directory.joinpath(*main_path.parts[: -len(parts)])
            break
    return {"cwd": directory, "env": environment}


def _set_subreaper(is_subreaper: bool) -> None:
    """Select whether this process adopts its orphaned descendants."""
    if sys.platform == "linux":
        ctypes.CDLL(None).prctl(_PR_SET_CHILD_SUBREAPER, ctypes.c_ulong(is_subreaper))


def _list_descendants() -> set[int]:
    parent_ids = _read_parent_ids()
    descendants: set[int] = set()
    generation = {os.getpid()}
    while generation:
        generation = {child_id for child_id, parent_id in parent_ids.items() if parent_id in generation}
        generation -= _INHERITED_CHILDREN | descendants
        descendants |= generation
    return descendants


def _end_descendants() -> None:
    """Send each descendant SIGTERM once and later SIGKILL, and collect its exit status."""
    started_at = time.monotonic()
    terminated_ids: set[int] = set()
    while (descendants := _list_descendants()) and time.monotonic() - started_at < _EXIT_TIMEOUT_SECONDS:
        is_overdue = time.monotonic() - started_at >= _TERMINATION_TIMEOUT_SECONDS
        for process_id in descendants if is_overdue else descendants - terminated_ids:
            with suppress(ProcessLookupError, PermissionError):
                os.kill(process_id, signal.SIGKILL if is_overdue else signal.SIGTERM)
        terminated_ids |= descendants
        time.sleep(_POLL_INTERVAL_SECONDS)
        for process_id in descendants:
            with suppress(ChildProcessError):
                os.waitpid(process_id, os.WNOHANG)


if __name__ == "__main__":
    _set_subreaper(True)
    _end_descendants()
    _set_subreaper(False)
    os.execv(sys.executable, [sys.executable, *sys.argv[1:]])
