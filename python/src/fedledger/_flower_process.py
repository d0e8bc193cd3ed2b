"""Gives each message of a Flower app a new process, as a SuperNode does.

The process imports the app by its name. For an object, it runs the trainer's script up to `Adapter.run_task`, because
the script may have configured the app. An instance of a client keeps one process.
"""

import logging
import multiprocessing
import os
import pkgutil
import sys
import threading
import time
import traceback
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from types import FrameType, ModuleType
from typing import NoReturn

from flwr.app import MessageType
from flwr.client import Client, NumPyClient
from flwr.clientapp import ClientApp

from fedledger._flower_app import FlowerClient, can_evaluate, find_client_fn
from fedledger._flower_messages import MessageHandler, Reply, Request
from fedledger._interruption import call_interruptibly, exchange_interruptibly
from fedledger._random import seed_generators
from fedledger._restart import find_start_options, has_command_line
from fedledger._runner import run_trainer
from fedledger._task import Task
from fedledger._worker import TRAINER_CHANNEL, Channel, Worker, WorkerExitError

_LOGGER = logging.getLogger("fedledger.flower")
_WORKER_SOURCE = """import sys
name, sys.path[:], sys.argv[:] = {!r}
from fedledger._flower_process import serve_named_app
serve_named_app(name)
"""
_SHARED_PROCESS_WARNING = (
    "all messages of the app share this process, because %s. A seed that it sets on import does not apply to them; "
    'pass "MODULE:ATTRIBUTE" to Adapter for a process for each message'
)


@dataclass
class _AppDescription:
    """What a worker reports once it has the app."""

    is_instance: bool
    can_evaluate: bool
    process_id: int


class AppRunner:
    """Runs messages in new processes, or in this one for the clients that only Flower's `start_client` can run."""

    def __init__(self, client: FlowerClient | str, caller: FrameType) -> None:
        self._handler: MessageHandler | None = None
        self._start_worker: Callable[[], Worker] | None = None
        self._next_worker: Worker | None = None
        self._is_next_loaded = self._has_loaded = self._is_instance = False
        if isinstance(client, str) and TRAINER_CHANNEL is not None:
            client = pkgutil.resolve_name(client)
        elif isinstance(client, str):
            self._load_named_app(client)
        elif _is_deployable(client) and _is_called_by_script(caller):
            self._start_worker = partial(Worker, sys.orig_argv[1:], **find_start_options())
        elif isinstance(client, ClientApp):
            _LOGGER.warning(_SHARED_PROCESS_WARNING, "no script passes it as a global variable")
        if not isinstance(client, str):
            self._handler = MessageHandler(client)
            self.can_evaluate = can_evaluate(self._handler.app)

    def _load_named_app(self, name: str) -> None:
        """Start the worker of the first message, and wait for its import."""
        start_worker = partial(Worker, ["-u", "-c", _WORKER_SOURCE.format((name, list(map(str, sys.path)), sys.argv))])
        worker = start_worker()
        try:
            description: _AppDescription = worker.receive_reply()
        except WorkerExitError as error:
            raise WorkerExitError(f"cannot load {name!r}: {error}") from None
        self._is_instance, self.can_evaluate = description.is_instance, description.can_evaluate
        self._start_worker, self._next_worker = start_worker, worker
        self._process_id = description.process_id
        self._is_next_loaded = self._has_loaded = True

    def start_task(self, caller: FrameType) -> None:
        """Note who calls `Adapter.run_task`. A worker that runs the trainer's script handles its message and exits."""
        if self._handler is None:
            return
        if TRAINER_CHANNEL is not None:
            _serve_messages(self._handler, is_instance=False)
        if self._start_worker is not None and caller.f_globals is not run_trainer.__globals__:
            self._share_process("each new one would repeat the script's own code for the task")

    def _share_process(self, reason: str) -> None:
        _LOGGER.warning(_SHARED_PROCESS_WARNING, reason)
        self._start_worker = self._next_worker = None

    def prepare_worker(self) -> None:
        """Start the process of the next message, so that its import overlaps the wait for the next task."""
        if self._start_worker is not None and self._next_worker is None:
            self._next_worker = self._start_worker()

    def run_message(self, task: Task, request: Request) -> Reply:
        reply = self._call_worker(task, request)
        if reply is not None:
            return reply
        assert self._handler is not None
        # As a command, this process lasts for one round, so a script's seed would repeat the minibatches.
        seed_generators()
        return self._handler.handle_message(task, request)

    def _call_worker(self, task: Task, request: Request) -> Reply | None:
        """Return None if this process must handle the message."""
        if self._start_worker is None:
            return None
        worker, is_loaded = self._next_worker, self._is_next_loaded
        if self._is_instance and is_loaded and worker is not None and worker.is_running():
            return self._call_instance(worker, task, request)
        self._next_worker, self._is_next_loaded = None, False
        if worker is None or not worker.is_running():
            worker, is_loaded = self._start_worker(), False
        try:
            worker.send_request(task, request)
            if not is_loaded:
                self._process_id = worker.receive_reply().process_id
            self._has_loaded = True
            reply: Reply = worker.receive_reply()
        except BaseException as error:
            worker.stop_process()
            has_exited = isinstance(error, WorkerExitError)
            if not self._has_loaded and (has_exited or time.time() > task.deadline):
                # The script may hold a port or a lock.
                self._share_process("a second run of the script did not reach Adapter.run_task")
                if has_exited:
                    return None
            raise
        if _keeps_process(task, request, is_instance=self._is_instance):
            self._next_worker, self._is_next_loaded = worker, True
        else:
            worker.wait_for_exit()
        return reply

    def _call_instance(self, worker: Worker, task: Task, request: Request) -> Reply:
        """Keep the worker after an interruption, because its memory is the client's state."""
        reply: Reply = exchange_interruptibly(worker, self._process_id, task, request)
        if not _keeps_process(task, request, is_instance=True):
            self._next_worker, self._is_next_loaded = None, False
            worker.wait_for_exit()
        return reply


def _keeps_process(task: Task, request: Request, *, is_instance: bool) -> bool:
    return is_instance and not (task._is_last and request.message_type == MessageType.TRAIN)


def _is_deployable(client: FlowerClient) -> bool:
    """Return whether a SuperNode could import the app or its `client_fn`. A closure's state belongs to its process."""
    if isinstance(client, NumPyClient | Client):
        return False
    client_ids = {id(client), id(find_client_fn(client) or client)}
    modules = [module for module in list(sys.modules.values()) if issubclass(type(module), ModuleType)]
    # `vars` would load a lazy module.
    namespaces = (object.__getattribute__(module, "__dict__") for module in modules)
    return any(not client_ids.isdisjoint(map(id, namespace.values())) for namespace in namespaces)


def _is_called_by_script(caller: FrameType) -> bool:
    """Return whether the command line runs the program of `caller`, and no host such as a notebook or a test runner."""
    is_main = multiprocessing.parent_process() is None and threading.current_thread() is threading.main_thread()
    namespaces = [frame.f_globals for frame, _ in traceback.walk_stack(caller)]
    packages = [str(namespace.get("__name__")).partition(".")[0] for namespace in namespaces]
    script = next(space for space in reversed(namespaces) if space.get("__name__") != "runpy")
    is_own_program = packages[0] != "__main__" and set(packages) <= {packages[0], "__main__", "runpy", "importlib"}
    return is_main and has_command_line() and (caller.f_globals is script or is_own_program)


def serve_named_app(name: str) -> NoReturn:
    """Run a worker that imports the app MODULE:ATTRIBUTE."""
    assert TRAINER_CHANNEL is not None
    TRAINER_CHANNEL.runs_script = False
    client = pkgutil.resolve_name(name)
    _serve_messages(MessageHandler(client), is_instance=isinstance(client, NumPyClient | Client))


def _serve_messages(handler: MessageHandler, *, is_instance: bool) -> NoReturn:
    assert TRAINER_CHANNEL is not None
    TRAINER_CHANNEL.send_value(_AppDescription(is_instance, can_evaluate(handler.app), os.getpid()))
    while _serve_message(TRAINER_CHANNEL, handler, is_instance=is_instance):
        del TRAINER_CHANNEL.request
    sys.exit(0)


def _serve_message(channel: Channel, handler: MessageHandler, *, is_instance: bool) -> bool:
    """Return whether this process gets another message."""
    task, request = channel.request
    if is_instance:
        seed_generators()  # As in AppRunner.run_message.
        reply = call_interruptibly(partial(handler.handle_message, task, request)) or Reply(request.state)
    else:
        reply = handler.handle_message(task, request)
    if reply.error is not None:
        # The class of the exception may be the app's, which the trainer must not import.
        cause = "".join(traceback.format_exception_only(reply.error)).strip()
        traceback.print_exception(reply.error)
        function_name = "training" if request.message_type == MessageType.TRAIN else "evaluation"
        reply.error = RuntimeError(f"the app's {function_name} failed: {cause}")
    channel.send_value(reply)
    return _keeps_process(task, request, is_instance=is_instance)
