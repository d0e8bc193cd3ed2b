"""`run_trainer` lets the work after `Task.send` finish, although the agent has gone."""

import os
import threading
import time
from pathlib import Path

import pytest

import fedledger
from fedledger import _runner, _transport
from fedledger._transport import StudyEndedError


@pytest.mark.parametrize("has_study_ended", [False, True])
def test_work_after_a_late_outcome_is_not_interrupted(
    has_study_ended: bool, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    # Only the study's end allows more work than the time of a run.
    run_seconds, send_seconds = (0, 0) if has_study_ended else (2, 2.1)
    is_submitted = threading.Event()
    saved_outcomes: list[str] = []

    def send_file(_: list[memoryview]) -> fedledger.Outcome:
        is_submitted.set()
        time.sleep(send_seconds)
        return fedledger.Outcome("finalized")

    def fetch_task(*_: object) -> tuple[fedledger.Task, bool]:
        if is_submitted.is_set():
            raise StudyEndedError
        return fedledger.Task(1, time.time() + run_seconds, 0, {}, send_file), False

    def train(task: fedledger.Task) -> None:
        outcome = task.send({}, sample_count=1)
        time.sleep(0.3)
        saved_outcomes.append(outcome.status)

    (tmp_path / "exchange").mkdir()
    (tmp_path / "exchange/study-state").write_text("ended\n" if has_study_ended else "active\n")
    monkeypatch.setattr(_runner, "fetch_task", fetch_task)
    monkeypatch.setattr(_runner, "wait_for_round_end", lambda *_: is_submitted.wait())
    fedledger.run_trainer(train, tmp_path, restart_timeout=None)
    assert saved_outcomes == ["finalized"]


@pytest.mark.parametrize("is_late", [False, True])
def test_loop_is_restarted_after_send_only_for_a_missed_task(
    is_late: bool, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    """No agent listens after the task's end, so no later task has ended."""
    task = fedledger.Task(1, time.time(), 0, {}, lambda _: fedledger.Outcome("late"))
    is_sent = threading.Event()
    restarted = threading.Event()
    monkeypatch.setattr(_transport, "fetch_task", lambda *_: (task, False))
    monkeypatch.setattr(_runner, "wait_for_round_end", lambda *_: is_late or is_sent.wait())
    monkeypatch.setattr(_runner, "restart_process", restarted.set)
    monkeypatch.setattr(os, "environ", os.environ.copy())
    for received in fedledger.receive_tasks(tmp_path, restart_timeout=0.2):
        time.sleep(0.1)
        received.send({}, sample_count=1)
        is_sent.set()
        assert not restarted.wait(1)
        break
