"""The state that a trainer keeps between rounds."""

import os
from pathlib import Path
from unittest import mock

import numpy as np
import pytest

import fedledger
from file_task import create_task


@pytest.fixture(name="task")
def create_stateful_task(tmp_path: Path) -> fedledger.Task:
    fedledger.save_model({"weight": np.zeros(4)}, tmp_path / "model")
    (tmp_path / "state").mkdir()
    return create_task(tmp_path / "model", tmp_path / "trained", state_directory=tmp_path / "state")


def test_save_state_keeps_other_states(task: fedledger.Task) -> None:
    names = ["a.partial", ".a.partial", "a.tmp", "a"]
    for name in names:
        task.save_state(name, name.encode())
    assert [task.load_state(name) for name in names] == [name.encode() for name in names]


def test_interrupted_save_keeps_the_state_and_the_next_removes_its_file(task: fedledger.Task, tmp_path: Path) -> None:
    task.save_state("a", b"first")
    with mock.patch.object(os, "fsync", side_effect=KeyboardInterrupt), pytest.raises(KeyboardInterrupt):
        task.save_state("a", b"second")
    assert task.load_state("a") == b"first"
    task.save_state("a", b"third")
    assert [path.name for path in (tmp_path / "state").iterdir()] == ["a"]
