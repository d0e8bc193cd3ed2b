"""A signal handler may raise between any two calls of the runner, as PyTorch's does when a loader's worker dies."""

import subprocess
import sys

SCRIPT = """
import faulthandler, logging, pathlib, signal, sys, tempfile, time
import fedledger
from fedledger import _runner

def fetch_task(*_):
    global round_number
    round_number += 1
    send_file = lambda _: fedledger.Outcome("finalized")
    return fedledger.Task(round_number, time.time() + 600, 0, {}, send_file), round_number >= 2

def raise_in_event(frame, event, _):
    global event_count
    if round_number == 1 and event != "c_call":
        event_count += 1
        if event_count == raising_count:
            raise RuntimeError("a loader worker has died")  # Python then removes this profile function.

logging.disable()
_runner.fetch_task = fetch_task
_runner.report_failure = lambda *_: None
_runner.wait_for_round_end = lambda *_: time.sleep(600)
_runner.find_socket_path = lambda _: pathlib.Path(tempfile.gettempdir(), "absent.sock")
sys.modules["fedledger._lock_watchdog"].find_restart_command = lambda: (["absent"], {})
# The first run fills caches, and so has other calls.
round_number = 0
fedledger.run_trainer(lambda task: task.send({}, sample_count=1))
event_count = raising_count = 0
while raising_count <= event_count:
    raising_count += 1
    round_number = event_count = 0
    signal.signal(signal.SIGURG, signal.SIG_DFL)
    faulthandler.dump_traceback_later(20, exit=True)
    sys.setprofile(raise_in_event)
    fedledger.run_trainer(lambda task: task.send({}, sample_count=1), restart_timeout=600)
    sys.setprofile(None)
    assert round_number == 2
print(raising_count)
"""


def test_error_of_a_handler_at_any_call_leaves_no_lock_held() -> None:
    result = subprocess.run([sys.executable, "-c", SCRIPT], capture_output=True, text=True, check=False, timeout=300)
    assert result.returncode == 0, result.stderr[-2000:]
    assert int(result.stdout) > 100
