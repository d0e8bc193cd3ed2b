"""One round, as a trainer sees it."""

import numbers
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import TYPE_CHECKING, Any, Literal

from fedledger._format import SAMPLE_COUNT_KEY, Array, StoredTensor, encode_file
from fedledger._model import Tensors, convert_trained_tensors, copy_to_arrays, copy_to_state_dict

if TYPE_CHECKING:
    import torch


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
    deadline: float
    """Unix time by which to call `send`. It is conservative: an update counts until the round closes."""
    seed: int
    """A fresh 32-bit seed, for shuffling and augmentation."""
    _model: dict[str, StoredTensor] = field(repr=False)
    _send_file: Callable[[list[memoryview]], Outcome] = field(repr=False)
    _is_sent: bool = field(default=False, repr=False)

    def get_arrays(self) -> dict[str, Array]:
        """Return a copy of the model, in the model's order. BF16 is widened to float32; 8-bit floats are uint8."""
        return copy_to_arrays(self._model)

    def get_state_dict(self) -> dict[str, "torch.Tensor"]:
        """Return a copy of the model as CPU tensors, for `torch.nn.Module.load_state_dict`."""
        return copy_to_state_dict(self._model)

    def send(self, tensors: Tensors, *, sample_count: int) -> Outcome:
        """Hand the trained model to the agent, once, and wait for the outcome.

        `sample_count` is the number of training samples, which weights the update and is public.
        Floats are rounded once to the model's dtypes.
        """
        if self._is_sent:
            raise RuntimeError(f"the update of round {self.round_number} has already been sent")
        if not isinstance(sample_count, numbers.Integral) or sample_count < 1:
            raise ValueError(f"sample_count is {sample_count!r}, expected a positive integer")
        parts = encode_file(convert_trained_tensors(tensors, self._model), {SAMPLE_COUNT_KEY: str(sample_count)})
        self._is_sent = True
        return self._send_file(parts)
