import asyncio
import signal
from contextlib import closing

from fedledger._signals import watch_stop_signals


def test_event_loop_keeps_its_signal_handler() -> None:
    handled = []
    with closing(asyncio.new_event_loop()) as loop:
        loop.add_signal_handler(signal.SIGTERM, handled.append, signal.SIGTERM)
        with watch_stop_signals() as signals:
            signals.install_descriptor()
            signal.raise_signal(signal.SIGTERM)
            loop.run_until_complete(asyncio.sleep(0.01))
            assert signals.may_have_arrived()
    assert handled == [signal.SIGTERM]
