import os
import subprocess
import sys
from pathlib import Path

import numpy as np

import fedledger

WINDOWS_TRAINER = """
import asyncio, os, signal, socket

del signal.SIGHUP, signal.SIGUSR1, signal.SIGURG, signal.SIGCHLD, signal.SIGKILL, signal.pthread_kill
del socket.AF_UNIX, os.fork, os.register_at_fork

import fedledger

for task in fedledger.receive_tasks():
    task.send({"weight": task.get_arrays()["weight"] + 1}, sample_count=1)
"""


def test_command_trainer_needs_no_name_that_windows_lacks(tmp_path: Path) -> None:
    fedledger.save_model({"weight": np.ones(2)}, tmp_path / "model")
    variables = {"ROUND": 1, "DEADLINE": 0, "SEED": 1, "INPUT": tmp_path / "model", "OUTPUT": tmp_path / "trained"}
    environment = os.environ | {f"FEDLEDGER_{name}": str(value) for name, value in variables.items()}
    subprocess.run([sys.executable, "-c", WINDOWS_TRAINER], env=environment, check=True)
    assert fedledger.load_arrays(tmp_path / "trained")["weight"].tolist() == [2, 2]
