"""Conversions to and from Flower's records."""

import json
import pickle
from collections.abc import Mapping
from typing import Any

from flwr.app import Array, ArrayRecord, ConfigRecord, MetricRecord, RecordDict
from flwr.common import Code, bytes_to_ndarray

from fedledger._model import Tensors

_SCALAR_TYPES = (bool, int, float, str, bytes)


class EncodedValue(str):
    """JSON text, which carries a value through the parts of Flower that accept only scalars."""


def flatten_config(table: Mapping[str, Any], prefix: str = "") -> dict[str, Any]:
    """Join nested keys with dots, as Flower does."""
    config: dict[str, Any] = {}
    for key, value in table.items():
        if isinstance(value, Mapping):
            config |= flatten_config(value, f"{prefix}{key}.")
        else:
            config[prefix + key] = value
    return config


def encode_client_config(config: Mapping[str, Any]) -> ConfigRecord:
    """Return the record for an app with a `client_fn`. `decode_client_config` restores its values."""
    return ConfigRecord(
        {
            key: value if isinstance(value, _SCALAR_TYPES) else EncodedValue(json.dumps(value, default=str))
            for key, value in config.items()
        }
    )


def decode_client_config(config: Mapping[str, Any]) -> dict[str, Any]:
    return {key: json.loads(value) if isinstance(value, EncodedValue) else value for key, value in config.items()}


def encode_message_config(config: Mapping[str, Any]) -> ConfigRecord:
    """Return the record for the Message API. It omits None, and has JSON text for a list that it cannot hold."""
    record = ConfigRecord()
    for key, value in config.items():
        types = set(map(type, value if isinstance(value, list) else [value]))
        if types == {int, float}:
            record[key] = [float(number) for number in value]
        elif len(types) <= 1 and all(issubclass(value_type, _SCALAR_TYPES) for value_type in types):
            record[key] = value
        elif value is not None:
            record[key] = json.dumps(value, default=str)
    return record


def encode_state(state: RecordDict) -> bytes:
    """Encode `state` with built-in types only, so that another version of Flower can read it."""
    arrays = {
        name: {key: (array.dtype, tuple(array.shape), array.stype, array.data) for key, array in record.items()}
        for name, record in state.array_records.items()
    }
    metrics = {name: dict(record) for name, record in state.metric_records.items()}
    configs = {name: dict(record) for name, record in state.config_records.items()}
    return pickle.dumps((arrays, metrics, configs))


def decode_state(content: bytes) -> RecordDict:
    """Decode a result of `encode_state`, which must come from this workstation."""
    arrays, metrics, configs = pickle.loads(content)
    state = RecordDict()
    for name, record in arrays.items():
        state[name] = ArrayRecord({key: Array(*fields) for key, fields in record.items()})
    state.update({name: MetricRecord(record) for name, record in metrics.items()})
    state.update({name: ConfigRecord(record) for name, record in configs.items()})
    return state


def align_reply_arrays(content: RecordDict, names: list[str]) -> None:
    """Give the arrays of a Message API reply the request's `names` in their order, which Flower's mods require."""
    for key, record in list(content.array_records.items()):
        if key == "fitres.parameters":
            continue
        if set(record) == set(names):
            content[key] = ArrayRecord({name: record[name] for name in names})
        elif list(record) == [str(index) for index in range(len(names))]:
            content[key] = ArrayRecord(dict(zip(names, record.values(), strict=True)))


def read_evaluate_reply(content: RecordDict) -> dict[str, float]:
    """Return the numeric metrics of either client API. The loss of `evaluate` is named "loss"."""
    metrics: dict[str, Any] = _merge_metric_records(content)
    if "evaluateres.status" in content:
        status = content.config_records["evaluateres.status"]
        if status["code"] == Code.EVALUATE_NOT_IMPLEMENTED.value:
            return {}
        if status["code"] != Code.OK.value:
            raise RuntimeError(f"the client's evaluate failed: {status['message']!r}")
        metrics = dict(content.config_records["evaluateres.metrics"]) | metrics
    if 0 in (metrics.get("num_examples"), metrics.get("num-examples")):
        return {}
    return {name: value for name, value in metrics.items() if isinstance(value, int | float)}


def read_train_reply(content: RecordDict) -> tuple[Tensors, Any, dict[str, Any]]:
    """Return the tensors, the sample count and the metrics of either client API."""
    read_reply = _read_fit_reply if "fitres.parameters" in content else _read_message_reply
    tensors, sample_count, metrics = read_reply(content)
    if isinstance(sample_count, float) and sample_count.is_integer():
        sample_count = int(sample_count)
    return tensors, sample_count, metrics


def _merge_metric_records(content: RecordDict) -> dict[str, Any]:
    return {key: value for record in content.metric_records.values() for key, value in record.items()}


def _read_fit_reply(content: RecordDict) -> tuple[Tensors, Any, dict[str, Any]]:
    status = content.config_records["fitres.status"]
    if status["code"] != Code.OK.value:
        raise RuntimeError(f"the client's fit failed: {status['message']!r}")
    return (
        [bytes_to_ndarray(array.data) for array in content.array_records["fitres.parameters"].values()],
        content.metric_records["fitres.num_examples"]["num_examples"],
        dict(content.config_records["fitres.metrics"]),
    )


def _read_message_reply(content: RecordDict) -> tuple[Tensors, Any, dict[str, Any]]:
    metrics = _merge_metric_records(content)
    if len(content.array_records) != 1 or "num-examples" not in metrics:
        raise ValueError(
            f"the reply has ArrayRecords {list(content.array_records)} and metrics {list(metrics)}, "
            "expected one ArrayRecord and the metric 'num-examples'"
        )
    (record,) = content.array_records.values()
    arrays = {name: array.numpy() for name, array in record.items()}
    # ArrayRecord numbers the elements of a list, whatever their names in the model.
    is_positional = list(arrays) == [str(index) for index in range(len(arrays))]
    return list(arrays.values()) if is_positional else arrays, metrics["num-examples"], metrics
