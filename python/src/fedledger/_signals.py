"""Detection of stop signals, whichever handlers the trainer has installed for them."""

import asyncio
import os
import selectors
import signal
import threading
import traceback
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass, field
from signal import set_wakeup_fd as _set_wakeup_fd

# Windows has no SIGHUP.
_STOP_SIGNALS = frozenset(number for number in signal.Signals if number.name in ("SIGTERM", "SIGINT", "SIGHUP"))


@dataclass
class StopSignals:
    """A pipe to which Python writes the number of each signal that it handles.

    A process has one such descriptor, and an event loop's handlers depend on it too. The numbers are therefore
    forwarded to the descriptor that the trainer has passed to `signal.set_wakeup_fd`.
    """

    read_descriptor: int
    write_descriptor: int
    is_installed: bool = True
    is_stop_requested: bool = False
    trainer_descriptor: int = -1
    forwarding_descriptor: int = -1
    """A duplicate of `trainer_descriptor`, whose number may be reused once its event loop has closed it."""
    lock: threading.RLock = field(default_factory=threading.RLock)

    def poll_signals(self) -> None:
        """Update `is_stop_requested`, and empty the pipe."""
        with self.lock, suppress(BlockingIOError):
            while numbers := os.read(self.read_descriptor, 4096):
                self.is_stop_requested |= not _STOP_SIGNALS.isdisjoint(numbers)
                with suppress(OSError):  # There may be no event loop, or a closed one.
                    os.write(self.forwarding_descriptor, numbers)

    def forward_signals(self) -> None:
        """Call `poll_signals` for each signal until the descriptor is uninstalled."""
        with selectors.DefaultSelector() as selector:
            selector.register(self.read_descriptor, selectors.EVENT_READ)
            while self.is_installed:
                selector.select()
                self.poll_signals()

    def set_trainer_descriptor(self, descriptor: int, /, *, warn_on_full_buffer: bool = True) -> int:
        """Replace `signal.set_wakeup_fd`."""
        if not self.is_installed or threading.current_thread() is not threading.main_thread():
            return _set_wakeup_fd(descriptor, warn_on_full_buffer=warn_on_full_buffer)
        if descriptor != -1 and os.get_blocking(descriptor):
            raise ValueError(f"the wakeup descriptor {descriptor} is blocking, expected a non-blocking one")
        with self.lock:
            self.poll_signals()
            previous_descriptor, previous_duplicate = self.trainer_descriptor, self.forwarding_descriptor
            self.forwarding_descriptor = -1 if descriptor == -1 else os.dup(descriptor)
            self.trainer_descriptor = descriptor
            if previous_duplicate != -1:
                os.close(previous_duplicate)
        _set_wakeup_fd(self.write_descriptor, warn_on_full_buffer=False)
        return previous_descriptor

    def install_descriptor(self) -> int:
        """Return the previous wakeup descriptor. One that has bypassed `set_trainer_descriptor` stays."""
        previous_descriptor = _set_wakeup_fd(self.write_descriptor, warn_on_full_buffer=False)
        if previous_descriptor not in (-1, self.write_descriptor):
            with suppress(OSError, ValueError):  # Its event loop may have closed it.
                _set_wakeup_fd(previous_descriptor)
        return previous_descriptor

    def may_have_arrived(self) -> bool:
        self.poll_signals()
        return self.is_stop_requested or self.install_descriptor() != self.write_descriptor

    def uninstall_descriptor(self, previous_descriptor: int = -1) -> None:
        if self.is_installed:
            self.is_installed = False
            signal.set_wakeup_fd = _set_wakeup_fd
            _set_wakeup_fd(-1)
            with suppress(OSError, ValueError):  # Its event loop may have closed it.
                _set_wakeup_fd(previous_descriptor)


def suggests_hidden_signal(error: BaseException) -> bool:
    """Return whether `error` has left a loop of uvloop, which hides all signals, as a stop signal's handler would."""
    frames = traceback.walk_tb(error.__traceback__)
    if not any(frame.f_globals.get("__name__") == "uvloop.loop" for frame, _ in frames):
        return False
    if isinstance(error, SystemExit):
        return not error.code or error.code in [128 + number for number in _STOP_SIGNALS]
    return isinstance(error, asyncio.CancelledError)


@contextmanager
def watch_stop_signals() -> Iterator[StopSignals]:
    signals = StopSignals(*os.pipe())
    os.set_blocking(signals.read_descriptor, False)
    os.set_blocking(signals.write_descriptor, False)
    previous_descriptor = _set_wakeup_fd(signals.write_descriptor, warn_on_full_buffer=False)
    with suppress(OSError, ValueError):  # Its event loop may have closed it.
        signals.set_trainer_descriptor(previous_descriptor)
    signal.set_wakeup_fd = signals.set_trainer_descriptor
    forwarder = threading.Thread(target=signals.forward_signals, daemon=True)
    forwarder.start()
    # A forked worker would otherwise write its own signals to the pipe.
    os.register_at_fork(after_in_child=signals.uninstall_descriptor)
    try:
        yield signals
    finally:
        signals.uninstall_descriptor(signals.trainer_descriptor)
        os.write(signals.write_descriptor, b"\0")  # No signal has this number, and event loops ignore it.
        forwarder.join()
        signals.poll_signals()
        os.close(signals.read_descriptor)
        os.close(signals.write_descriptor)
        if signals.forwarding_descriptor != -1:
            os.close(signals.forwarding_descriptor)
