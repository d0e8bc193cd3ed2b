"""The state that a trainer keeps between rounds."""

import os
from collections.abc import Iterator
from pathlib import Path
from unittest import mock

import numpy as np
import pytest

import fedledger
from fedledger._transport import _write_output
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


def test_save_state_removes_the_file_of_a_killed_call(task: fedledger.Task, tmp_path: Path) -> None:
    stale_path = tmp_path / "state" / f".partial-{'0' * 32}"
    stale_path.touch()
    os.utime(stale_path, (0, 0))
    task.save_state("a", b"")
    assert not stale_path.exists()


def test_overlapping_saves_leave_one_complete_state(task: fedledger.Task) -> None:
    def save_as_other_rank(_: int) -> None:
        with mock.patch.object(os, "fsync"):
            task.save_state("a", b"the other rank")

    with mock.patch.object(os, "fsync", side_effect=save_as_other_rank):
        task.save_state("a", b"this rank")
    assert task.load_state("a") in (b"this rank", b"the other rank")


def test_overlapping_sends_leave_one_complete_file(tmp_path: Path) -> None:
    first_half, second_half = memoryview(b"a" * 2**20), memoryview(b"b" * 2**20)

    def send_around_other_rank() -> Iterator[memoryview]:
        yield first_half
        _write_output(tmp_path / "trained", [second_half, first_half])
        assert (tmp_path / "trained").read_bytes() == bytes(second_half) + first_half
        yield second_half

    _write_output(tmp_path / "trained", send_around_other_rank())
    assert (tmp_path / "trained").read_bytes() == bytes(first_half) + second_half
    assert [path.name for path in tmp_path.iterdir()] == ["trained"]
