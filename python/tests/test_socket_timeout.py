"""Requests to the agent are long polls, to which the process's default socket timeout must not apply."""

import socket
from contextlib import closing
from pathlib import Path

import pytest

from fedledger._transport import _connect


def test_connection_ignores_the_default_timeout(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.chdir(tmp_path)
    previous_timeout = socket.getdefaulttimeout()
    with socket.socket(socket.AF_UNIX) as listener:
        listener.bind("trainer.sock")
        listener.listen()
        socket.setdefaulttimeout(2)
        try:
            with closing(_connect(tmp_path / "trainer.sock")) as connection:
                assert connection.sock.gettimeout() is None
            assert socket.getdefaulttimeout() == 2
        finally:
            socket.setdefaulttimeout(previous_timeout)
