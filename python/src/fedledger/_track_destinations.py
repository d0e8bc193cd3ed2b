"""The experiment trackers that `fedledger-track` writes to. Each imports its optional package when it is used."""

import os
import time
from collections.abc import Mapping
from pathlib import Path
from typing import Protocol
from urllib.parse import urlparse

_RUN_TAG = "fedledger.run"
_CONFLICT_SUFFIX = " value"
_RETRY_VARIABLE = "MLFLOW_HTTP_REQUEST_MAX_RETRIES"


class Destination(Protocol):
    """One run of a tracker, which holds a series of values for each name."""

    def load_last_steps(self) -> dict[str, int]:
        """Return the largest stored step of each series."""

    def write_values(self, step: int, values: Mapping[str, float]) -> None:
        """Store `values` before the call returns."""

    def close(self) -> None:
        """End the writing. A later process can continue the run."""


class MlflowRun:
    """A run that is found by a tag, so that users can rename it."""

    def __init__(self, tracking_uri: str, run_name: str) -> None:
        # MLflow otherwise reports its use to its makers, from inside a hospital's network.
        os.environ.setdefault("MLFLOW_DISABLE_TELEMETRY", "true")
        from mlflow import MlflowClient, MlflowException

        experiment_name = os.environ.get("MLFLOW_EXPERIMENT_NAME", "fedledger")
        # MLflow retries silently for minutes, which suits an outage of the server but not a mistyped tracking_uri.
        has_retry_count = _RETRY_VARIABLE in os.environ
        os.environ.setdefault(_RETRY_VARIABLE, "0")
        try:
            self._client = MlflowClient(tracking_uri)
            experiment = self._client.get_experiment_by_name(experiment_name)
        except MlflowException as error:
            raise ConnectionError(f"--mlflow {tracking_uri}: {error}") from error
        finally:
            if not has_retry_count:
                del os.environ[_RETRY_VARIABLE]
        experiment_id = experiment.experiment_id if experiment else self._client.create_experiment(experiment_name)
        runs = self._client.search_runs([experiment_id], f"tags.`{_RUN_TAG}` = '{run_name}'")
        run = runs[0] if runs else self._client.create_run(experiment_id, tags={_RUN_TAG: run_name}, run_name=run_name)
        self._run_id = run.info.run_id
        self._has_file_store = urlparse(tracking_uri).scheme in ("", "file")
        self._keys = set(self._client.get_run(self._run_id).data.metrics)
        self._client.update_run(self._run_id, status="RUNNING")

    def load_last_steps(self) -> dict[str, int]:
        return {
            _decode_key(key): max(metric.step for metric in self._client.get_metric_history(self._run_id, key))
            for key in self._keys
        }

    def write_values(self, step: int, values: Mapping[str, float]) -> None:
        from mlflow import MlflowException
        from mlflow.entities import Metric

        timestamp_millis = time.time_ns() // 1_000_000
        metrics = [Metric(self._assign_key(name), value, timestamp_millis, step) for name, value in values.items()]
        try:
            self._client.log_batch(self._run_id, metrics, synchronous=True)
        except MlflowException as error:
            raise ConnectionError(f"MLflow has not stored the metrics of round {step}: {error}") from error

    def _assign_key(self, name: str) -> str:
        """Return the key of a series. A file store cannot have both the file `val` and the directory of `val/acc`."""
        has_conflict = any(key.startswith(f"{name}/") or name.startswith(f"{key}/") for key in self._keys)
        is_escaped = self._has_file_store and has_conflict and name not in self._keys
        key = name.replace("/", " slash ") + _CONFLICT_SUFFIX if is_escaped else name
        self._keys.add(key)
        return key

    def close(self) -> None:
        self._client.set_terminated(self._run_id)


def _decode_key(key: str) -> str:
    is_escaped = key.endswith(_CONFLICT_SUFFIX)
    return key.removesuffix(_CONFLICT_SUFFIX).replace(" slash ", "/") if is_escaped else key


class TensorBoardRun:
    """A directory with one event file for each process that has written to it."""

    def __init__(self, directory: Path) -> None:
        from tensorboard.summary.writer.event_file_writer import EventFileWriter

        self._directory = directory
        self._writer = EventFileWriter(str(directory))

    def load_last_steps(self) -> dict[str, int]:
        from tensorboard.backend.event_processing.event_file_loader import LegacyEventFileLoader

        last_steps: dict[str, int] = {}
        for path in self._directory.glob("*tfevents*"):
            for event in LegacyEventFileLoader(str(path)).Load():
                for value in event.summary.value:
                    last_steps[value.tag] = max(event.step, last_steps.get(value.tag, 0))
        return last_steps

    def write_values(self, step: int, values: Mapping[str, float]) -> None:
        from tensorboard.compat.proto.event_pb2 import Event
        from tensorboard.compat.proto.summary_pb2 import Summary

        summary = Summary(value=[Summary.Value(tag=name, simple_value=value) for name, value in values.items()])
        self._writer.add_event(Event(wall_time=time.time(), step=step, summary=summary))
        self._writer.flush()

    def close(self) -> None:
        self._writer.close()
