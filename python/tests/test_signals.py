import asyncio
import signal
from contextlib import closing

import pytest

from fedledger._signals import watch_stop_signals


def test_event_loop_keeps_its_signal_handler() -> None:
    handled: list[int] = []
    with closing(asyncio.new_event_loop()) as loop:
        loop.add_signal_handler(signal.SIGTERM, handled.append, signal.SIGTERM)
        with watch_stop_signals() as signals:
            signals.install_descriptor()
            signal.raise_signal(signal.SIGTERM)
            loop.run_until_complete(asyncio.sleep(0.01))
            assert signals.may_have_arrived()
    assert handled == [signal.SIGTERM]


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="any sys.exit ends a trainer with an event loop's handler"
)
def test_event_loop_handler_alone_is_no_stop_request() -> None:
    with closing(asyncio.new_event_loop()) as loop:
        loop.add_signal_handler(signal.SIGTERM, print)
        with watch_stop_signals() as signals:
            assert not signals.may_have_arrived()
