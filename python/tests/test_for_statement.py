"""Only the body of a loop over `receive_tasks` is watched, however the loop ends."""

import itertools
import time
from collections.abc import Callable, Iterator
from pathlib import Path

import pytest

import fedledger
from fedledger import _runner, _transport

Tasks = Iterator[fedledger.Task]
Work = Callable[[], None]


def leave_with_break(tasks: Tasks, body: Work, after: Work) -> None:
    for _ in tasks:
        body()
        break
    return after()


def leave_with_islice(tasks: Tasks, body: Work, after: Work) -> None:
    for _ in itertools.islice(tasks, 1):
        body()
    after()


def leave_with_zip(tasks: Tasks, body: Work, after: Work) -> None:
    pairs = zip(range(1), tasks, strict=False)
    for _ in pairs:
        body()
    after()


def leave_through_a_generator(tasks: Tasks, body: Work, after: Work) -> None:
    wrapper = (task for task in tasks)
    for _ in wrapper:
        body()
        break
    after()


def leave_with_return(tasks: Tasks, body: Work, after: Work) -> None:
    def train() -> None:
        for _ in tasks:
            body()
            return

    train()
    after()


@pytest.mark.parametrize(
    "run_loop", [leave_with_break, leave_with_islice, leave_with_zip, leave_through_a_generator, leave_with_return]
)
def test_work_after_a_loop_is_not_watched(
    run_loop: Callable[[Tasks, Work, Work], None], tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    task = fedledger.Task(1, 0, 0, {}, lambda _: fedledger.Outcome("finalized"))
    runs: list[_runner._Run] = []
    monkeypatch.setattr(_transport, "fetch_task", lambda *_: (task, False))
    monkeypatch.setattr(_runner._Run, "start_watching", lambda run: runs.append(run))

    def require_watched() -> None:
        time.sleep(0.3)
        assert not runs[0].finished.is_set()

    def require_unwatched() -> None:
        assert runs[0].finished.wait(30)

    tasks = fedledger.receive_tasks(tmp_path)
    run_loop(tasks, require_watched, require_unwatched)
