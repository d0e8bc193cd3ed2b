import asyncio
import signal
import socket
from collections.abc import Iterator
from contextlib import closing

import pytest
import uvloop

from fedledger._signals import watch_stop_signals


@pytest.fixture(autouse=True)
def install_interrupt_handler() -> Iterator[None]:
    """A shell's background job starts with SIGINT ignored."""
    previous_handler = signal.signal(signal.SIGINT, signal.default_int_handler)
    yield
    signal.signal(signal.SIGINT, previous_handler)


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


def test_trainer_keeps_its_wakeup_descriptor() -> None:
    set_wakeup_fd = signal.set_wakeup_fd
    reader, writer = socket.socketpair()
    writer.setblocking(False)
    with reader, writer, watch_stop_signals() as signals:
        set_wakeup_fd(writer.fileno())
        assert not signals.may_have_arrived()
        with pytest.raises(KeyboardInterrupt):
            signal.raise_signal(signal.SIGINT)
        assert signals.may_have_arrived()
        assert reader.recv(1) == bytes([signal.SIGINT])
        assert set_wakeup_fd(-1) == writer.fileno()


@pytest.mark.parametrize("is_sent", [True, False])
def test_signal_within_uvloop_is_detected(is_sent: bool) -> None:
    async def handle_signal() -> None:
        handled = asyncio.Event()
        asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, handled.set)
        if is_sent:
            signal.raise_signal(signal.SIGTERM)
            await asyncio.wait_for(handled.wait(), 60)
        asyncio.get_running_loop().remove_signal_handler(signal.SIGTERM)

    with watch_stop_signals() as signals:
        uvloop.run(handle_signal())
        assert signals.may_have_arrived() == is_sent


def test_trainer_sees_its_own_handlers() -> None:
    with watch_stop_signals():
        assert signal.signal(signal.SIGINT, print) is signal.default_int_handler
        assert signal.getsignal(signal.SIGINT) is print
        assert signal.getsignal(signal.SIGUSR1) is signal.SIG_DFL
    assert signal.signal(signal.SIGINT, signal.default_int_handler) is print


def test_scheduler_notice_expires_after_the_next_run() -> None:
    with watch_stop_signals() as signals:
        previous_handler = signal.signal(signal.SIGUSR2, lambda *_: None)
        signal.raise_signal(signal.SIGUSR2)
        signal.signal(signal.SIGUSR2, previous_handler)
        actual = []
        for signals.run_number in range(3):
            actual.append(signals.may_have_arrived())
    assert actual == [True, True, False]
