"""Addresses and health checks of the servers that a test starts."""

import socket
import time
from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any


@contextmanager
def reserve_address() -> Iterator[str]:
    """Yield a loopback address. A bound socket that does not listen reserves the port, and lets a server bind it."""
    with socket.socket() as reservation:
        reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        reservation.bind(("127.0.0.1", 0))
        yield f"127.0.0.1:{reservation.getsockname()[1]}"


def wait_for_status(url: str, expected: int, **options: Any) -> None:
    import requests

    deadline = time.monotonic() + 120
    while True:
        try:
            actual: object = requests.get(url, timeout=10, **options).status_code
        except requests.ConnectionError as error:
            actual = error
        if actual == expected:
            return
        assert time.monotonic() < deadline, f"{url} gives {actual}, expected {expected}"
        time.sleep(0.1)
