"""The sum of clipped per-patient steps, for privacy_unit=patient."""

import logging
from collections.abc import Callable, Iterable, Iterator, Sequence
from dataclasses import dataclass
from typing import TYPE_CHECKING, Any

from fedledger._random import use_secret_seeds

if TYPE_CHECKING:
    import torch

PATIENT_CLIP_NORM_KEY = "fedledger.patient_clip_norm"
_LOGGER = logging.getLogger("fedledger")


@use_secret_seeds()
def sum_patient_steps(
    network: "torch.nn.Module",
    compute_loss: "Callable[..., torch.Tensor]",
    batches: "Iterable[Sequence[torch.Tensor]]",
    clip_norm: float,
    names: Sequence[str],
) -> dict[str, "torch.Tensor"]:
    """Return the float64 sum of the patients' negative gradients, for the trainable parameters among `names`.

    Each gradient is clipped to `clip_norm`, and one that is not finite counts as zero. A parameter with several of the
    `names` counts once for each, so that the result has the sensitivity `clip_norm` too.
    The sum of a complex parameter has a last dimension for its 2 components.

    The seeds are secret. With known ones, a patient would shift the dropout and augmentation of all later ones.
    """
    import torch

    from fedledger._patient_loader import create_checked_loader

    batches = create_checked_loader(batches)
    parameters = {name: value.detach() for name, value in network.named_parameters() if value.requires_grad}
    first_names = {id(value): name for name, value in network.named_parameters()}
    sources = {
        name: first_names[id(value)]
        for name, value in network.named_parameters(remove_duplicate=False)
        if value.requires_grad and name in names
    }
    if not sources:
        raise ValueError("no trainable parameter of the network has the name of an averaged tensor of the model")

    def compute_patient_loss(values: dict[str, torch.Tensor], *patient: torch.Tensor) -> torch.Tensor:
        def run_network(*arguments: Any, **keywords: Any) -> Any:
            return torch.func.functional_call(network, values, arguments, keywords)

        return compute_loss(run_network, *patient)

    def view_as_real(tensor: torch.Tensor) -> torch.Tensor:
        return torch.view_as_real(tensor.resolve_conj()) if tensor.is_complex() else tensor

    def sum_batch(batch: Sequence[torch.Tensor]) -> dict[str, torch.Tensor]:
        # vmap gives each patient a computation of its own, and refuses a layer that would update shared statistics.
        gradients = torch.func.vmap(
            torch.func.grad(compute_patient_loss), in_dims=(None, *[0] * len(batch)), randomness="different"
        )(parameters, *batch)
        rows = {
            name: view_as_real(gradients[source]).reshape(len(batch[0]), sums[name].numel())
            for name, source in sources.items()
        }
        norms = torch.stack([torch.linalg.vector_norm(row, dim=1, dtype=torch.float64) for row in rows.values()])
        factors = (clip_norm / torch.linalg.vector_norm(norms, dim=0)).clamp(max=1).nan_to_num(nan=0)
        return {name: factors @ row.double().nan_to_num(nan=0, posinf=0, neginf=0) for name, row in rows.items()}

    sums = {
        name: torch.zeros_like(view_as_real(parameters[source]), dtype=torch.float64)
        for name, source in sources.items()
    }
    failures = _Failures()
    for batch in batches:
        if not isinstance(batch, list | tuple):  # Unpacking a tensor would make the visits the first dimension.
            raise TypeError(
                f"a batch is a {type(batch).__name__}, expected a sequence of tensors, as from a TensorDataset"
            )
        for steps in failures.sum_valid_patients(sum_batch, batch):
            for name, step in steps.items():
                sums[name] -= step.reshape(sums[name].shape)
    failures.report_failures()
    return sums


@dataclass
class _Failures:
    """Counts a patient whose loss raises an exception as zero. A failed round would reveal that patient."""

    has_valid_patient: bool = False
    patient_count: int = 0
    first_error: Exception | None = None

    def sum_valid_patients(
        self, sum_batch: Callable[[Sequence[Any]], dict[str, Any]], batch: Sequence[Any]
    ) -> Iterator[dict[str, Any]]:
        """Yield the sums of the parts of `batch` that raise nothing, which it finds by bisection."""
        try:
            steps = sum_batch(batch)
        except Exception as error:
            if len(batch[0]) == 1:
                self.patient_count += 1
                self.first_error = self.first_error or error
                return
        else:
            self.has_valid_patient = True
            yield steps
            return
        middle = len(batch[0]) // 2
        yield from self.sum_valid_patients(sum_batch, [field[:middle] for field in batch])
        yield from self.sum_valid_patients(sum_batch, [field[middle:] for field in batch])

    def report_failures(self) -> None:
        """Raise the first error if all patients have failed, because the fault is then in the code."""
        if self.first_error is None:
            return
        if not self.has_valid_patient:
            raise self.first_error
        _LOGGER.error(
            "compute_loss has failed for %d patients, who count as zero", self.patient_count, exc_info=self.first_error
        )
