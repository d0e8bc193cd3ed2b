import asyncio
import signal
import socket
from contextlib import closing

import pytest

from fedledger._signals import watch_stop_signals


@pytest.mark.parametrize("is_handler_older", [True, False])
def test_event_loop_keeps_its_signal_handler(is_handler_older: bool) -> None:
    handled = asyncio.Queue[int]()
    with closing(asyncio.new_event_loop()) as loop:

        def require_handler_call() -> None:
            signal.raise_signal(signal.SIGTERM)
            assert loop.run_until_complete(asyncio.wait_for(handled.get(), 60)) == signal.SIGTERM

        if is_handler_older:
            loop.add_signal_handler(signal.SIGTERM, handled.put_nowait, signal.SIGTERM)
        with watch_stop_signals() as signals:
            if not is_handler_older:
                loop.add_signal_handler(signal.SIGTERM, handled.put_nowait, signal.SIGTERM)
            signals.install_descriptor()
            require_handler_call()
            assert signals.may_have_arrived()
        require_handler_call()
    assert handled.empty()


def test_event_loop_handler_alone_is_no_stop_request() -> None:
    with closing(asyncio.new_event_loop()) as loop:
        loop.add_signal_handler(signal.SIGTERM, print)
        with watch_stop_signals() as signals:
            assert not signals.may_have_arrived()


def test_event_loop_within_a_run_is_no_stop_request() -> None:
    with watch_stop_signals() as signals:
        with closing(asyncio.new_event_loop()) as loop:
            loop.add_signal_handler(signal.SIGTERM, print)
            assert not signals.may_have_arrived()
        assert not signals.may_have_arrived()
    assert signal.set_wakeup_fd(-1) == -1


def test_descriptor_that_bypasses_the_watch_stays_installed() -> None:
    set_wakeup_fd = signal.set_wakeup_fd
    reader, writer = socket.socketpair()
    writer.setblocking(False)
    with reader, writer, watch_stop_signals() as signals:
        set_wakeup_fd(writer.fileno())
        assert signals.may_have_arrived()
        assert set_wakeup_fd(-1) == writer.fileno()
