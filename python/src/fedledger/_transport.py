"""The two ways to reach the agent: its Unix socket, or the files that it gives a command."""

import functools
import http.client
import json
import logging
import multiprocessing
import os
import socket
import tempfile
import time
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import closing, suppress
from pathlib import Path
from typing import Any

from fedledger._files import replace_file
from fedledger._format import parse_file
from fedledger._task import Outcome, Task
from fedledger._worker import TRAINER_CHANNEL

_LOGGER = logging.getLogger("fedledger")
_RECONNECT_DELAY_SECONDS = 0.2
_DISCONNECTION_ERRORS = (ConnectionError, FileNotFoundError, http.client.HTTPException)
_MAX_SOCKET_PATH_BYTES = 103
ROUND_END_TARGET = "/v1/rounds/{}/end"
MISSED_TASK_TARGET = "/v1/task/end?after_round={}"


class AgentError(RuntimeError):
    """The agent has rejected a request."""


class StudyEndedError(Exception):
    """The agent has stopped, because its study has ended."""


def receive_tasks(directory: str | os.PathLike[str] | None = None, *, connect_timeout: float = 300) -> Iterator[Task]:
    """Yield the tasks of `fedledger.receive_tasks`, and leave their runs unwatched."""
    if is_worker_starting():
        return
    socket_path = find_socket_path(directory)
    if TRAINER_CHANNEL is not None:
        yield from TRAINER_CHANNEL.receive_tasks(socket_path)
        return
    if socket_path is None:
        state_directory = os.environ.get("FEDLEDGER_STATE_DIRECTORY")
        yield Task(
            int(os.environ["FEDLEDGER_ROUND"]),
            float(os.environ["FEDLEDGER_DEADLINE"]),
            int(os.environ["FEDLEDGER_SEED"]),
            parse_file(Path(os.environ["FEDLEDGER_INPUT"]).read_bytes()),
            functools.partial(_write_output, Path(os.environ["FEDLEDGER_OUTPUT"])),
            state_directory=Path(state_directory) if state_directory else None,
            _read_evaluated_model=_read_evaluated_file,
            _is_last=True,
            **_parse_study_fields(lambda name: os.environ.get("FEDLEDGER_" + name.upper().replace("-", "_"), "")),
        )
        return
    after_round, is_last = 0, False
    while not is_last:
        try:
            task, is_last = fetch_task(socket_path, after_round, connect_timeout, False)
        except StudyEndedError:
            return
        yield task
        # After an update, only a restarted agent that needs another one offers the same round.
        after_round = 0 if task._is_sent else task.round_number


def is_worker_starting() -> bool:
    """Return whether a worker of the start method spawn or forkserver is importing its parent's modules."""
    # multiprocessing has no public equivalent of this attribute, which its own check for a guard reads.
    if not getattr(multiprocessing.current_process(), "_inheriting", False):
        return False
    _LOGGER.warning(
        "a worker of multiprocessing runs the trainer's whole script, but takes no task; "
        'put the training under `if __name__ == "__main__":`'
    )
    return True


def find_socket_path(directory: str | os.PathLike[str] | None) -> Path | None:
    """Return the absolute path of the agent's socket, or None in a command that the agent has started."""
    if directory is None and "FEDLEDGER_INPUT" in os.environ:
        return None
    if not hasattr(socket, "AF_UNIX"):
        raise OSError("this Python has no Unix sockets; start the trainer with `fedledger workstation run -- COMMAND`")
    return Path(directory or os.environ.get("FEDLEDGER_DIRECTORY", "."), "exchange", "trainer.sock").absolute()


def report_failure(socket_path: Path, round_number: int, reason: str) -> None:
    body = memoryview(reason.encode(errors="replace"))
    with suppress(*_DISCONNECTION_ERRORS):
        _send_request(_connect(socket_path), "PUT", f"/v1/rounds/{round_number}/failure", [body])


def wait_for_round_end(socket_path: Path, round_number: int) -> None:
    """Wait until the agent expects no update for the round. An agent that stops loses the round too."""
    with suppress(*_DISCONNECTION_ERRORS):
        _send_request(_connect(socket_path), "GET", ROUND_END_TARGET.format(round_number))


def wait_for_answer(socket_path: Path, target: str, is_canceled: Callable[[], bool]) -> bool:
    """Repeat a request until an agent answers it. Return False if the study ends or `is_canceled` holds before that."""
    while not is_canceled() and not has_study_ended(socket_path):
        with suppress(*_DISCONNECTION_ERRORS):
            _send_request(_connect(socket_path), "GET", target)
            return not has_study_ended(socket_path)
        time.sleep(_RECONNECT_DELAY_SECONDS)
    return False


def has_study_ended(socket_path: Path) -> bool:
    with suppress(FileNotFoundError):
        return socket_path.with_name("study-state").read_bytes() == b"ended\n"
    return False


def _parse_study_fields(get_field: Callable[[str], str]) -> dict[str, Any]:
    return {
        "configuration": json.loads(get_field("Configuration") or "{}"),
        "_rules": get_field("Rules"),
        "model_digest": get_field("Model-Digest"),
        "applied_round_count": int(get_field("Applied-Rounds") or 0),
        "metric_names": tuple(filter(None, get_field("Metrics").split(","))),
        "patient_clip_norm": float(get_field("Patient-Clip-Norm") or 0) or None,
        "study": get_field("Study"),
        "query": json.loads(get_field("Query") or "null"),
    }


def _read_header(headers: http.client.HTTPMessage, name: str) -> str:
    # The agent sends UTF-8, which http.client has decoded as Latin-1.
    return headers.get(f"Fedledger-{name}", "").encode("latin-1").decode()


def _read_evaluated_file() -> bytes:
    path = os.environ.get("FEDLEDGER_EVALUATED_MODEL")
    return Path(path).read_bytes() if path else b""


def _fetch_evaluated_model(socket_path: Path, round_number: int) -> bytes:
    return _send_request(_connect(socket_path), "GET", f"/v1/rounds/{round_number}/evaluated-model")[1]


def _write_output(path: Path, parts: Iterable[memoryview]) -> Outcome:
    replace_file(path, parts)
    return Outcome("unknown", "the agent submits the update when this command exits")


def fetch_task(
    socket_path: Path, after_round: int, connect_timeout: float, is_interruptible: bool = True
) -> tuple[Task, bool]:
    """Return the next task, and whether it is the agent's last one."""
    target = f"/v1/task?interruptible={json.dumps(is_interruptible)}&after_round="
    while True:
        connection = _connect_with_retries(socket_path, connect_timeout)
        try:
            headers, model = _send_request(connection, "GET", f"{target}{after_round}")
        except _DISCONNECTION_ERRORS:
            after_round = 0  # A restarted agent offers a round again only if it needs a new update for it.
            time.sleep(_RECONNECT_DELAY_SECONDS)
            continue
        round_number = int(headers["Fedledger-Round"])
        task = Task(
            round_number,
            float(headers["Fedledger-Deadline"]),
            int(headers["Fedledger-Seed"]),
            parse_file(model),
            functools.partial(_send_update, socket_path, round_number),
            state_directory=socket_path.parents[1] / "trainer",
            _read_evaluated_model=functools.partial(_fetch_evaluated_model, socket_path, round_number),
            _is_last=headers["Fedledger-Is-Last"] == "true",
            **_parse_study_fields(functools.partial(_read_header, headers)),
        )
        return task, task._is_last


def _send_update(socket_path: Path, round_number: int, parts: list[memoryview]) -> Outcome:
    try:
        _, body = _send_request(_connect(socket_path), "PUT", f"/v1/rounds/{round_number}/update", parts)
    except _DISCONNECTION_ERRORS as error:
        return Outcome("unknown", f"the connection to the agent failed: {error}")
    record = json.loads(body)
    return Outcome(record["outcome"], record.get("reason", ""), record.get("receipt"))


def _connect(socket_path: Path) -> http.client.HTTPConnection:
    connection = http.client.HTTPConnection("agent")
    connection.sock = socket.socket(socket.AF_UNIX)
    connection.sock.settimeout(None)  # Requests are long polls, so socket.setdefaulttimeout must not apply.
    try:
        if len(bytes(socket_path)) <= _MAX_SOCKET_PATH_BYTES:
            connection.sock.connect(str(socket_path))
        else:
            with tempfile.TemporaryDirectory() as link_directory:
                Path(link_directory, "socket").symlink_to(socket_path)
                connection.sock.connect(f"{link_directory}/socket")
    except OSError:
        connection.close()
        raise
    return connection


def _connect_with_retries(socket_path: Path, timeout: float) -> http.client.HTTPConnection:
    deadline, has_warned = time.monotonic() + timeout, False
    while True:
        try:
            return _connect(socket_path)
        except _DISCONNECTION_ERRORS as error:
            if has_study_ended(socket_path):
                raise StudyEndedError from error
            if time.monotonic() >= deadline:
                raise ConnectionError(
                    f"no agent listened on {socket_path} for {timeout} s; start `fedledger workstation run`"
                ) from error
            if not has_warned:
                _LOGGER.warning("waiting up to %s s for `fedledger workstation run` on %s", timeout, socket_path)
                has_warned = True
            time.sleep(_RECONNECT_DELAY_SECONDS)


def _send_request(
    connection: http.client.HTTPConnection, method: str, target: str, parts: Sequence[memoryview] = ()
) -> tuple[http.client.HTTPMessage, bytes]:
    with closing(connection):
        connection.request(method, target, parts, {"Content-Length": str(sum(part.nbytes for part in parts))})
        response = connection.getresponse()
        body = response.read()
    if response.status == http.HTTPStatus.OK:
        return response.headers, body
    error_type = ConnectionError if response.status == http.HTTPStatus.SERVICE_UNAVAILABLE else AgentError
    raise error_type(f"{method} {target}: the agent answered {response.status}: {body.decode().strip()}")
