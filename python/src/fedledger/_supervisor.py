"""Runs a worker, and ends it with its descendants once it has exited or standard input is readable.

This file runs as a script between a trainer and its worker, so neither a killed trainer nor a worker that hangs in a
native call leaves a process behind. All three share a process group, and so get the same signals from a terminal.
"""

import importlib
import os
import signal
import subprocess
import sys
import threading
from collections.abc import Sequence
from pathlib import Path
from typing import Any

HANDLES_VARIABLE = "FEDLEDGER_WORKER_HANDLES"
"""The supervisor's process ID, and the handles of the worker's two pipes."""


def start_process(command: Sequence[str], handles: Sequence[int], **options: Any) -> "subprocess.Popen[bytes]":
    """Start `command`, which inherits the file descriptors, or on Windows the handles, in `handles`."""
    if sys.platform == "win32":
        for handle in handles:
            os.set_handle_inheritable(handle, True)
        options["startupinfo"] = subprocess.STARTUPINFO(lpAttributeList={"handle_list": list(handles)})
    else:
        options["pass_fds"] = handles
    return subprocess.Popen(command, **options)


def _supervise_worker(handles: Sequence[int], command: Sequence[str]) -> int:
    sys.path.append(str(Path(__file__).parent))
    restart = importlib.import_module("_restart")  # The package would import NumPy.
    restart._set_subreaper(True)
    for number in signal.Signals:
        is_terminating = number.name in ("SIGINT", "SIGTERM", "SIGHUP", "SIGQUIT", "SIGUSR1", "SIGUSR2", "SIGBREAK")
        if is_terminating and signal.getsignal(number) != signal.SIG_IGN:
            signal.signal(number, lambda number, frame: None)  # Unlike SIG_IGN, a handler is not inherited.
    os.environ[HANDLES_VARIABLE] = " ".join(map(str, [os.getpid(), *handles]))
    worker = start_process(command, handles, stdin=subprocess.DEVNULL)
    finished = threading.Event()

    def wait_for_trainer() -> None:
        os.read(0, 1)
        finished.set()

    def wait_for_worker() -> None:
        worker.wait()
        finished.set()

    for target in (wait_for_trainer, wait_for_worker):
        threading.Thread(target=target, daemon=True).start()
    finished.wait()
    if sys.platform == "win32":
        worker.kill()
    else:
        restart._end_descendants()
    status = worker.returncode or 0
    return status if status >= 0 else 128 - status


if __name__ == "__main__":
    os._exit(_supervise_worker([int(handle) for handle in sys.argv[1:3]], sys.argv[3:]))
