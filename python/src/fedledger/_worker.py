"""A new interpreter that handles one request of a trainer. Requests and replies are pickles in two pipes.

A fork would copy the state of each secretly seeded generator, and cannot use CUDA or the threads of its parent.
"""

import functools
import os
import pickle
import subprocess
import sys
import threading
import weakref
from collections.abc import Iterator, Sequence
from contextlib import suppress
from dataclasses import dataclass, replace
from pathlib import Path
from typing import Any, BinaryIO, NoReturn

from fedledger import _supervisor
from fedledger._task import Task

# A thread of a worker may still write a checkpoint after the reply, or never end.
_EXIT_TIMEOUT_SECONDS = 30
_OVERLAP_DELAY_SECONDS = 3


class WorkerExitError(RuntimeError):
    """A worker has exited without a reply."""


@dataclass
class Channel:
    """One end of the two pipes."""

    reader: BinaryIO
    writer: BinaryIO
    runs_script: bool = True

    def send_value(self, value: object) -> None:
        pickle.dump(value, self.writer, protocol=5)  # Earlier protocols copy each array.
        self.writer.flush()

    @functools.cached_property
    def request(self) -> tuple[Task, Any]:
        """In a worker, the arguments of `Worker.send_request`."""
        try:
            request: tuple[Task, Any] = pickle.load(self.reader)
        except (EOFError, pickle.UnpicklingError):
            sys.exit(0)  # The trainer has ended.
        return request

    def receive_tasks(self, socket_path: Path | None) -> Iterator[Task]:
        """In a worker that runs the trainer's script, yield the trainer's task if it is that of `socket_path`."""
        if not self.runs_script:
            return  # An imported module lacks a `__main__` guard.
        task, _ = self.request
        if socket_path is None or task.state_directory == socket_path.parents[1] / "trainer":
            yield task


def _convert_to_handle(descriptor: int) -> int:
    if sys.platform == "win32":
        import msvcrt

        return msvcrt.get_osfhandle(descriptor)
    return descriptor


def _open_handle(handle: int, mode: str) -> Any:
    if sys.platform == "win32":
        import msvcrt

        handle = msvcrt.open_osfhandle(handle, 0)
    os.set_inheritable(handle, False)
    return os.fdopen(handle, mode)


def _open_trainer_channel() -> Channel | None:
    values = [int(value) for value in os.environ.pop(_supervisor.HANDLES_VARIABLE, "").split()]
    # A worker's children may inherit the variable. On Windows, a virtual environment's launcher is the parent.
    if not values or (os.name == "posix" and values[0] != os.getppid()):
        return None
    return Channel(_open_handle(values[1], "rb"), _open_handle(values[2], "wb"))


TRAINER_CHANNEL = _open_trainer_channel()
"""The channel to the trainer, if this process is a worker."""


class Worker:
    """Starts Python with `arguments`. The process ends with this object or the trainer, if not before."""

    def __init__(self, arguments: Sequence[str], **options: Any) -> None:
        request_reader, request_writer = os.pipe()
        reply_reader, reply_writer = os.pipe()
        self._channel = Channel(os.fdopen(reply_reader, "rb"), os.fdopen(request_writer, "wb"))
        handles = [_convert_to_handle(request_reader), _convert_to_handle(reply_writer)]
        command = [sys.executable, "-P", "-S", _supervisor.__file__, *map(str, handles), sys.executable, *arguments]
        try:
            self._process = _supervisor.start_process(command, handles, stdin=subprocess.PIPE, **options)
        finally:
            os.close(request_reader)
            os.close(reply_writer)
        self.stop_process = weakref.finalize(self, _stop_supervisor, self._process, self._channel, os.getpid())

    def is_running(self) -> bool:
        return self._process.poll() is None

    def send_request(self, task: Task, request: object) -> None:
        task = replace(task, _send_file=_refuse_update, _read_evaluated_model=bytes, _network=None)
        with suppress(OSError):  # receive_reply reports the exit.
            self._channel.send_value((task, request))

    def receive_reply(self) -> Any:
        try:
            return pickle.load(self._channel.reader)
        except (EOFError, pickle.UnpicklingError):
            self.stop_process()
            raise WorkerExitError(f"the app's process exited with status {self._process.returncode}") from None

    def wait_for_exit(self) -> None:
        """Let the worker free its memory. One that is slow to exit continues in the background."""

        def stop_after_timeout() -> None:
            with suppress(subprocess.TimeoutExpired):
                self._process.wait(_EXIT_TIMEOUT_SECONDS)
            self.stop_process()

        thread = threading.Thread(target=stop_after_timeout)
        thread.start()
        thread.join(_OVERLAP_DELAY_SECONDS)


def _stop_supervisor(process: "subprocess.Popen[bytes]", channel: Channel, owner_id: int) -> None:
    if os.getpid() != owner_id:
        return
    process.communicate(b"\n")  # A fork of the trainer may keep the pipe open, so closing it does not suffice.
    channel.reader.close()
    with suppress(OSError):
        channel.writer.close()


def _refuse_update(parts: list[memoryview]) -> NoReturn:
    raise RuntimeError("task.send was called in the process of a Flower message, expected Adapter.run_task")
