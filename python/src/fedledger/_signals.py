"""Detection of stop signals, whichever handlers the trainer has installed for them."""

import importlib
import signal
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from types import FrameType
from typing import Any

# Windows lacks most of these signals.
_STOP_SIGNALS = frozenset(number for number in signal.Signals if number.name in ("SIGTERM", "SIGINT", "SIGHUP"))
# Batch schedulers announce a time limit with these. A handler may exit, or only save a checkpoint.
_NOTICE_SIGNALS = frozenset(
    number for number in signal.Signals if number.name in ("SIGUSR1", "SIGUSR2", "SIGQUIT", "SIGXCPU")
)
_WATCHED_SIGNALS = _STOP_SIGNALS | _NOTICE_SIGNALS


@dataclass
class StopSignals:
    """The signals that Python has handled."""

    is_stop_requested: bool = False
    run_number: int = 0
    notice_run_number: int | None = None

    def record_signal(self, number: int) -> None:
        if number in _STOP_SIGNALS:
            self.is_stop_requested = True
        else:
            self.notice_run_number = self.run_number

    def may_have_arrived(self) -> bool:
        """Return whether a stop signal has ever arrived, or a scheduler's notice since the previous run started."""
        return self.is_stop_requested or self.notice_run_number in (self.run_number - 1, self.run_number)


@dataclass
class _RecordingHandler:
    signals: StopSignals
    handler: Callable[[int, FrameType | None], object]

    def __call__(self, number: int, frame: FrameType | None) -> None:
        self.signals.record_signal(number)
        self.handler(number, frame)


def _unwrap_handler(handler: object) -> object:
    return handler.handler if isinstance(handler, _RecordingHandler) else handler


@contextmanager
def watch_stop_signals() -> Iterator[StopSignals]:
    """Wrap each present and future handler of a watched signal. `signal.getsignal` returns it without the wrapper."""
    signals = StopSignals()
    # uvloop binds signal.signal when it is imported. That function looks up those of _signal in each call.
    native_module: Any = importlib.import_module("_signal")
    set_handler = native_module.signal
    get_handler = native_module.getsignal

    def set_recording_handler(number: int, handler: object) -> object:
        if number in _WATCHED_SIGNALS and callable(handler):
            handler = _RecordingHandler(signals, handler)
        return _unwrap_handler(set_handler(number, handler))

    for number in _WATCHED_SIGNALS:
        if callable(get_handler(number)):
            set_recording_handler(number, get_handler(number))
    native_module.signal = set_recording_handler
    native_module.getsignal = lambda number: _unwrap_handler(get_handler(number))
    try:
        yield signals
    finally:
        native_module.signal = set_handler
        native_module.getsignal = get_handler
        for number in _WATCHED_SIGNALS:
            if isinstance(get_handler(number), _RecordingHandler):
                set_handler(number, get_handler(number).handler)
