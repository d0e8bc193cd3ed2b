"""Detection of stop signals, whichever handlers the trainer has installed for them."""

import os
import signal
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass


@dataclass
class StopSignals:
    """A pipe to which Python writes the number of each signal that it handles."""

    read_descriptor: int
    write_descriptor: int
    is_installed: bool = True
    is_stop_requested: bool = False

    def poll_signals(self) -> None:
        """Update `is_stop_requested`, and empty the pipe."""
        with suppress(BlockingIOError):
            while numbers := os.read(self.read_descriptor, 4096):
                self.is_stop_requested |= not {signal.SIGTERM, signal.SIGINT, signal.SIGHUP}.isdisjoint(numbers)

    def install_descriptor(self) -> int:
        """Return the previous wakeup descriptor. That of an event loop stays, because its handlers depend on it."""
        previous_descriptor = signal.set_wakeup_fd(self.write_descriptor, warn_on_full_buffer=False)
        if previous_descriptor not in (-1, self.write_descriptor):
            with suppress(OSError, ValueError):  # Its event loop may have closed it.
                signal.set_wakeup_fd(previous_descriptor)
        return previous_descriptor

    def may_have_arrived(self) -> bool:
        self.poll_signals()
        return self.is_stop_requested or self.install_descriptor() != self.write_descriptor

    def uninstall_descriptor(self, previous_descriptor: int = -1) -> None:
        if self.is_installed:
            self.is_installed = False
            signal.set_wakeup_fd(-1)
            with suppress(OSError, ValueError):  # Its event loop may have closed it.
                signal.set_wakeup_fd(previous_descriptor)


@contextmanager
def watch_stop_signals() -> Iterator[StopSignals]:
    signals = StopSignals(*os.pipe())
    os.set_blocking(signals.read_descriptor, False)
    os.set_blocking(signals.write_descriptor, False)
    previous_descriptor = signals.install_descriptor()
    # A forked worker would otherwise write its own signals to the pipe.
    os.register_at_fork(after_in_child=signals.uninstall_descriptor)
    try:
        yield signals
    finally:
        signals.uninstall_descriptor(previous_descriptor)
        os.close(signals.read_descriptor)
        os.close(signals.write_descriptor)
