"""Restarts a trainer that hangs in native code while it holds Python's global lock.

No Python thread runs then, and another process cannot replace this one's image. So a thread makes one foreign call,
which releases the lock, into a chain of `makecontext` contexts that each call one function of the C library. The chain
sleeps, waits for the end of the task, and executes the command line. Python code cancels and replaces it before that
for as long as it runs. It needs the 64-bit GNU C library.
"""

import atexit
import ctypes
import os
import platform
import queue
import select
import signal
import socket
import sys
import threading
import time
from contextlib import ExitStack, suppress
from pathlib import Path

from fedledger._latch import Latch
from fedledger._restart import REASON_VARIABLE, find_restart_command

_RENEWAL_INTERVAL_SECONDS = 1
_STALL_TIMEOUT_SECONDS = 2
# The dynamic linker saves all vector registers on the stack, and so does the delivery of a signal.
_STACK_BYTES = 128 << 10
_MAX_POLL_MILLISECONDS = 2**31 - 1


def is_watchdog_supported() -> bool:
    is_known_platform = sys.platform == "linux" and platform.machine() in ("x86_64", "aarch64") and sys.maxsize > 2**32
    return is_known_platform and platform.libc_ver()[0] == "glibc"


class _Context(ctypes.Structure):
    """`ucontext_t`, whose opaque part has at most 4,520 bytes. A long double gives it the alignment of 16."""

    _fields_ = (
        ("flags", ctypes.c_ulong),
        ("link", ctypes.c_void_p),
        ("stack", ctypes.c_void_p),
        ("stack_flags", ctypes.c_int),
        ("stack_size", ctypes.c_size_t),
        ("opaque", ctypes.c_longdouble * 512),
    )


class _PollEntry(ctypes.Structure):
    _fields_ = (("descriptor", ctypes.c_int), ("events", ctypes.c_short), ("returned_events", ctypes.c_short))


def _encode_strings(texts: list[str]) -> "ctypes.Array[ctypes.c_char_p]":
    return (ctypes.c_char_p * (len(texts) + 1))(*map(os.fsencode, texts), None)


def _call_in_sequence(calls: list[tuple[object, ...]]) -> None:
    """Call each named function of the C library, without taking the global lock between them."""
    # A signal would end a poll early.
    signal.pthread_sigmask(signal.SIG_BLOCK, signal.valid_signals())
    library = ctypes.CDLL(None)
    contexts = (_Context * (len(calls) + 1))()
    stacks = [ctypes.create_string_buffer(_STACK_BYTES) for _ in calls]
    for index, (name, *arguments) in enumerate(calls):
        context = contexts[index]
        library.getcontext(ctypes.byref(context))
        context.link = ctypes.addressof(contexts[index + 1])
        context.stack = ctypes.addressof(stacks[index])
        context.stack_size = _STACK_BYTES
        words = [ctypes.c_long(value) if isinstance(value, int) else value for value in arguments]
        library.makecontext(ctypes.byref(context), getattr(library, str(name)), len(words), *words)
    library.swapcontext(ctypes.byref(contexts[-1]), ctypes.byref(contexts[0]))


class _Chain:
    """A restart that follows `delay` seconds, the agent's answer to `target`, and `timeout` seconds."""

    def __init__(
        self, socket_path: Path, target: str, delay: float, timeout: float, command: tuple[object, object]
    ) -> None:
        with ExitStack() as resources:
            connection = resources.enter_context(socket.socket(socket.AF_UNIX))
            connection.settimeout(None)
            self._probe = resources.enter_context(socket.socket(socket.AF_UNIX))
            self._probe.settimeout(None)
            own_end, self._remote_end = map(resources.enter_context, socket.socketpair())
            own_end.settimeout(None)
            self._remote_end.settimeout(None)
            # The socket's own path may be too long for an address.
            directory = os.open(socket_path.parent, os.O_PATH)
            resources.callback(os.close, directory)
            path = os.fsencode(f"/proc/self/fd/{directory}/{socket_path.name}")
            self._address = ctypes.create_string_buffer(socket.AF_UNIX.to_bytes(2, sys.byteorder) + path)
            # The path gets its first slash from the "HTTP/" of an answer, so no restart happens without a live agent,
            # as after the end of the study.
            self._program = ctypes.create_string_buffer(b"\0" + os.fsencode(sys.executable)[1:])
            probe_request = b"GET / HTTP/1.0\r\n\r\n"
            request = f"GET {target} HTTP/1.0\r\n\r\n".encode()
            entries = (_PollEntry * 2)(*(_PollEntry(end.fileno(), select.POLLIN) for end in (own_end, connection)))
            calls: list[tuple[object, ...]] = [
                ("send", own_end.fileno(), b"\0", 1, 0),
                ("poll", entries, 1, min(int(1000 * delay), _MAX_POLL_MILLISECONDS)),
                ("connect", connection.fileno(), self._address, len(self._address)),
                ("send", connection.fileno(), request, len(request), socket.MSG_NOSIGNAL),
                ("poll", entries, 2, -1),
                ("poll", entries, 1, min(int(1000 * timeout), _MAX_POLL_MILLISECONDS)),
                ("connect", self._probe.fileno(), self._address, len(self._address)),
                ("send", self._probe.fileno(), probe_request, len(probe_request), socket.MSG_NOSIGNAL),
                ("recv", self._probe.fileno(), ctypes.create_string_buffer(4), 4, socket.MSG_WAITALL),
                ("recv", self._probe.fileno(), self._program, 1, 0),
                ("execve", self._program, *command),
            ]
            self._thread = threading.Thread(target=_call_in_sequence, args=(calls,), daemon=True)
            self._thread.start()
            self._resources = resources.pop_all()
        self._remote_end.recv(1)  # The thread no longer needs the lock.

    def cancel(self) -> None:
        """Make each remaining call return at once, and without an effect."""
        self._program[1] = b"\0"
        self._address[0] = b"\0"
        with suppress(OSError):
            self._probe.shutdown(socket.SHUT_RDWR)
        self._remote_end.send(b"\0")
        self._thread.join()
        self._resources.close()


class LockWatchdog:
    """Watches one run. Only its own thread handles chains, because a signal handler may raise in the main one."""

    def __init__(self, socket_path: Path, timeout: float, finished: Latch) -> None:
        self._socket_path = socket_path
        self._timeout = timeout
        self._finished = finished
        arguments, environment = find_restart_command()
        environment[REASON_VARIABLE] = "the trainer hangs while it holds Python's global lock"
        self._command = _encode_strings(arguments), _encode_strings(list(map("=".join, environment.items())))
        self._requests: queue.SimpleQueue[tuple[str, float, Latch]] = queue.SimpleQueue()
        self._trainer_thread = ctypes.CDLL(None).pthread_self()
        self._thread = threading.Thread(target=self._keep_renewing, daemon=True)
        self._thread.start()

    def set_request(self, target: str, not_before: float = 0) -> None:
        """Count the timeout from the agent's answer to `target`, which is sent no earlier than that Unix time.

        An empty `target` suspends the watchdog.
        """
        applied = Latch()
        self._requests.put((target, not_before, applied))
        if self._thread.is_alive():
            applied.wait(_RENEWAL_INTERVAL_SECONDS)

    def stop(self) -> None:
        self._finished.set()
        self._requests.put(("", 0, Latch()))
        self._thread.join(_RENEWAL_INTERVAL_SECONDS)

    def _keep_renewing(self) -> None:
        # With green threads, as those of gevent, a chain would block the trainer's own.
        if ctypes.CDLL(None).pthread_self() == self._trainer_thread:
            self._requests.get()[-1].set()
            return
        _RUNNING_WATCHDOGS.add(self)
        chain = None
        target, not_before, applied = "", 0.0, Latch()
        while chain is not None or not self._finished.is_set():
            with suppress(queue.Empty):
                target, not_before, applied = self._requests.get(timeout=_RENEWAL_INTERVAL_SECONDS)
            # The next chain starts first, because the hang may begin at any time.
            previous, chain = chain, None
            if target and not self._finished.is_set():
                delay = max(_STALL_TIMEOUT_SECONDS, not_before - time.time())
                # Without a descriptor or a thread, the run goes on unwatched until the next renewal.
                with suppress(OSError, RuntimeError):
                    chain = _Chain(self._socket_path, target, delay, self._timeout, self._command)
            if previous is not None:
                previous.cancel()
            applied.set()
        _RUNNING_WATCHDOGS.remove(self)


_RUNNING_WATCHDOGS: set[LockWatchdog] = set()


@atexit.register
def _stop_watchdogs() -> None:
    """Keep a slow exit, during which no other Python thread runs, from counting as a hang."""
    for watchdog in list(_RUNNING_WATCHDOGS):
        watchdog.stop()
