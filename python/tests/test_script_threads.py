"""The wait for an NVFlare script's threads before its process restarts."""

import atexit
import os
import threading
from pathlib import Path
from types import SimpleNamespace
from typing import Any

import pytest

from fedledger import _script

SCRIPT = """import threading
from fedledger._script import current_script as script
threading.Thread(target=script.finished.wait, name="monitor").start()
script.receive_task(None)._is_sent = True
threading.Thread(target=script.finished.wait, name="checkpoint").start()
"""


def test_thread_that_is_older_than_the_task_gets_a_short_wait(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    path = tmp_path / "client.py"
    path.write_text(SCRIPT)
    script: Any = _script.Script(str(path), lambda _: None)
    script.finished = threading.Event()
    timeouts: dict[str, float] = {}
    monkeypatch.setattr(_script, "current_script", script, raising=False)
    monkeypatch.setattr(_script, "restart_process", script.finished.set)
    monkeypatch.setattr(os, "environ", dict(os.environ))
    monkeypatch.setattr(atexit, "_run_exitfuncs", lambda: None)
    monkeypatch.setattr(threading, "_shutdown", lambda: None)
    monkeypatch.setattr(threading.Thread, "join", lambda thread, timeout: timeouts.update({thread.name: timeout}))
    script.start_script()
    script.run_task(SimpleNamespace(_is_sent=False, _is_last=False))
    assert script.finished.is_set()
    assert timeouts["monitor"] <= 3
    assert timeouts["checkpoint"] > 20
