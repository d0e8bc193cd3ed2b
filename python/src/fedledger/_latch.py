"""An event that an exception from a signal handler cannot leave locked."""

import threading
from contextlib import suppress


class Latch:
    """Is set once. `threading.Event` keeps its lock if a handler raises inside it, and then blocks every caller."""

    def __init__(self) -> None:
        self._is_set = False
        self._lock = threading.Lock()
        self._lock.acquire()

    def is_set(self) -> bool:
        return self._is_set

    def set(self) -> None:
        """Wake all waiters. It may be repeated."""
        self._is_set = True
        with suppress(RuntimeError):  # The lock is already free.
            self._lock.release()

    def wait(self, timeout: float) -> bool:
        if not self._is_set and self._lock.acquire(timeout=max(0, timeout)):
            self.set()  # It wakes the next waiter.
        return self._is_set
