"""Limits the threads of the trainers, which otherwise each start one for every core."""

import pytest


@pytest.fixture(autouse=True)
def limit_trainer_threads(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv("OMP_NUM_THREADS", "2")
    monkeypatch.setenv("OMP_WAIT_POLICY", "passive")
