"""One round, as a trainer sees it."""

import numbers
import weakref
from collections.abc import Callable, Iterable, Mapping, Sequence
from dataclasses import dataclass, field
from pathlib import Path
from typing import TYPE_CHECKING, Any, Literal, SupportsFloat

import numpy as np

from fedledger._files import replace_synced_file
from fedledger._format import SAMPLE_COUNT_KEY, Array, StoredTensor, encode_file, parse_file
from fedledger._model import Tensors, convert_trained_tensors, copy_to_arrays, copy_to_state_dict, require_unsharded
from fedledger._network import match_network
from fedledger._patients import PATIENT_CLIP_NORM_KEY, sum_patient_steps
from fedledger._views import View, check_views

if TYPE_CHECKING:
    import torch

_METRIC_KEY_PREFIX = "fedledger.metric."
_DATA_VERSION_KEY = "fedledger.data_version"


@dataclass(frozen=True)
class Outcome:
    """What became of an update. With `unknown`, `fedledger workstation status` gives the outcome later."""

    status: Literal["finalized", "late", "refused", "round_aborted", "absent", "unknown"]
    reason: str = ""
    receipt: dict[str, Any] | None = field(default=None, repr=False)
    """The verified receipt of a `finalized` update, which the agent has also saved."""

    def __str__(self) -> str:
        return f"{self.status} ({self.reason})" if self.reason else self.status


@dataclass
class Task:
    """The verified global model of one round."""

    round_number: int
    """The task's number. With several studies, that is the study's previous round plus 1."""
    deadline: float
    """Unix time by which to call `send`. It is conservative: an update counts until the round closes."""
    seed: int
    """A fresh 32-bit seed, for shuffling and augmentation."""
    _model: dict[str, StoredTensor] = field(repr=False)
    _send_file: Callable[[list[memoryview]], Outcome] = field(repr=False)
    configuration: dict[str, Any] = field(default_factory=dict)
    """The training configuration that a quorum of hospitals has approved."""
    model_digest: str = ""
    """The hexadecimal SHA-256 of the global model's canonical file."""
    applied_round_count: int = 0
    """The number of rounds that have trained the global model. It skips aborted rounds and follows a rollback."""
    metric_names: tuple[str, ...] = ()
    """The metrics that the consortium aggregates."""
    state_directory: Path | None = None
    """A private directory that outlasts rounds and processes."""
    patient_clip_norm: float | None = None
    """The ledger's `clip_norm` if it has `privacy_unit=patient`, which needs `send_patient_steps`."""
    study: str = ""
    """The study's name, or "" for the consortium's own model."""
    query: dict[str, Any] | None = None
    """The definition of the study, if that is a query."""
    data_version: str | None = None
    """Set it before sending to replace the agent's `data_version`. It is signed with the update, and public."""
    _read_evaluated_model: Callable[[], bytes] = field(default=bytes, repr=False)
    _rules: str = field(default="", repr=False)
    _is_sent: bool = field(default=False, repr=False)
    _is_last: bool = field(default=False, repr=False)
    _views: dict[str, View] = field(default_factory=dict, repr=False)
    _network: "weakref.ref[torch.nn.Module] | None" = field(default=None, repr=False)
    _unused: dict[str, StoredTensor] = field(default_factory=dict, repr=False)

    def list_kept_names(self) -> list[str]:
        """Return the tensors that no round changes, and that `send` therefore does not need."""
        return [name for name, rule in zip(self._model, self._rules, strict=False) if rule == "k"]

    def load_state(self, name: str) -> bytes | None:
        """Return what `save_state` last stored under `name` on this workstation, or None."""
        if self.state_directory is None or not (self.state_directory / name).exists():
            return None
        return (self.state_directory / name).read_bytes()

    def save_state(self, name: str, content: bytes) -> None:
        """Replace the file `name` in `state_directory` atomically, and sync it."""
        if self.state_directory is None:
            raise RuntimeError("state_directory is None: the agent is older than this package")
        replace_synced_file(self.state_directory / name, content)

    def get_arrays(self) -> dict[str, Array]:
        """Return a copy of the model, in the model's order. BF16 is widened to float32; 8-bit floats are uint8."""
        return copy_to_arrays(self._model)

    def get_state_dict(self, network: "torch.nn.Module | None" = None) -> dict[str, "torch.Tensor"]:
        """Return a copy of the model as CPU tensors, for `torch.nn.Module.load_state_dict`.

        With `network`, the result also has the tied weights and slices that the file omits. It lacks the tensors that
        `network` lacks, and `send` returns those unchanged.
        """
        if network is None:
            return copy_to_state_dict(self._model)
        state_dict, self._views, self._unused = match_network(self._model, network)
        self._network = weakref.ref(network)
        return state_dict

    def get_evaluated_model(self) -> "Task":
        """Return the verified model that a query evaluates, for `get_arrays` and `get_state_dict`."""
        content = self._read_evaluated_model()
        if not content:
            raise RuntimeError(f"the task of study {self.study!r} has no model to evaluate")
        # Only the query's own task sends a result.
        return Task(self.round_number, self.deadline, self.seed, parse_file(content), self._send_file, _is_sent=True)

    def send(
        self, tensors: Tensors, *, sample_count: int | None, metrics: Mapping[str, SupportsFloat] | None = None
    ) -> Outcome:
        """Hand the trained model to the agent, once, and wait for the outcome.

        `sample_count` is the number of training samples, which weights the update and is public. With None, the
        agent keeps the last reported count, or the `sample_count` of its configuration.
        `metrics` describes the global model, before training. Those in `metric_names` are masked and aggregated with
        the update, and all others stay on the workstation.
        Floats are rounded once to the model's dtypes, to F16 and BF16 at random so that small steps add up.
        """
        metadata = self._create_metadata("sample_count", sample_count)
        for name, value in (metrics or {}).items():
            if name in self.metric_names:
                metadata[_METRIC_KEY_PREFIX + name] = _format_metric(name, value)
        if isinstance(tensors, Mapping):
            tensors = self._remove_views(tensors)
        trained = convert_trained_tensors(tensors, self._model, set(self.list_kept_names()))
        parts = encode_file(self._unused | trained, metadata)
        self._is_sent = True
        return self._send_file(parts)

    def send_patient_steps(
        self,
        network: "torch.nn.Module",
        compute_loss: "Callable[..., torch.Tensor]",
        batches: "Iterable[Sequence[torch.Tensor]]",
        *,
        patient_count: int,
    ) -> Outcome:
        """Load the global model into `network`, and hand the sum of the patients' clipped steps to the agent.

        `batches` is a DataLoader that yields each row of its data set once, with the default `collate_fn`; any other
        iterable is refused. A row is a tuple of tensors with all visits of its patient, padded if necessary, and no
        patient may have a second row. `compute_loss(network, *row)` returns the loss of one patient.
        Neither a row nor its loss may depend on other patients, as it does through locally computed statistics.
        `patient_count` is public, so it should be a constant near the number of rows. The agent adds the noise.
        """
        metadata = self._create_metadata("patient_count", patient_count)
        if self.patient_clip_norm is None:
            raise RuntimeError(
                "patient_clip_norm is None: the ledger needs privacy=differential and privacy_unit=patient"
            )
        metadata[PATIENT_CLIP_NORM_KEY] = repr(self.patient_clip_norm)
        network.load_state_dict(self.get_state_dict(network))
        kept_names = set(self.list_kept_names())
        names = [name for name, tensor in self._model.items() if name not in kept_names and tensor.tied_to is None]
        sums = sum_patient_steps(network, compute_loss, batches, self.patient_clip_norm, names)
        arrays = {name: _create_zero_sum(self._model[name]) for name in names if name not in sums}
        arrays |= {name: total.cpu().numpy() for name, total in sums.items()}
        self._is_sent = True
        return self._send_file(encode_file({name: StoredTensor("F64", arrays[name]) for name in names}, metadata))

    def _create_metadata(self, count_name: str, count: int | None) -> dict[str, str]:
        if self._is_sent:
            raise RuntimeError(f"the update of round {self.round_number} has already been sent")
        if count is not None and (not isinstance(count, numbers.Integral) or count < 1):
            raise ValueError(f"{count_name} is {count!r}, expected a positive integer")
        metadata = {} if count is None else {SAMPLE_COUNT_KEY: str(count)}
        if self.data_version is not None:
            metadata[_DATA_VERSION_KEY] = str(self.data_version)
        return metadata

    def _remove_views(self, tensors: Mapping[str, Any]) -> dict[str, Any]:
        for name, tensor in tensors.items():
            require_unsharded(name, tensor)
        network = self._network() if self._network else None
        if network is not None:
            check_views(self._views, tensors, network)
        return {name: tensor for name, tensor in tensors.items() if name not in self._views}


def _create_zero_sum(tensor: StoredTensor) -> Array:
    return np.zeros((*tensor.array.shape, 2) if tensor.dtype == "C64" else tensor.array.shape)


def _format_metric(name: str, value: SupportsFloat) -> str:
    try:
        return repr(float(value))
    except (TypeError, ValueError) as error:
        raise ValueError(f"metrics[{name!r}] is {value!r}, expected a number") from error
