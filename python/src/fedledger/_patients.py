"""The sum of clipped per-patient steps, for privacy_unit=patient."""

from collections.abc import Callable, Iterable, Sequence
from typing import TYPE_CHECKING, Any

from fedledger._random import use_secret_seeds

if TYPE_CHECKING:
    import torch

PATIENT_CLIP_NORM_KEY = "fedledger.patient_clip_norm"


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

    The seeds are secret. With known ones, a patient would shift the dropout and augmentation of all later ones.
    """
    import torch

    from fedledger._patient_loader import check_loader

    check_loader(batches)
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

    sums = {name: torch.zeros_like(parameters[source], dtype=torch.float64) for name, source in sources.items()}
    for batch in batches:
        if not isinstance(batch, list | tuple):  # Unpacking a tensor would make the visits the first dimension.
            raise TypeError(
                f"a batch is a {type(batch).__name__}, expected a sequence of tensors, as from a TensorDataset"
            )
        # vmap gives each patient a computation of its own, and refuses a layer that would update shared statistics.
        gradients = torch.func.vmap(
            torch.func.grad(compute_patient_loss), in_dims=(None, *[0] * len(batch)), randomness="different"
        )(parameters, *batch)
        rows = {name: gradients[source].reshape(len(batch[0]), sums[name].numel()) for name, source in sources.items()}
        norms = torch.stack([torch.linalg.vector_norm(row, dim=1, dtype=torch.float64) for row in rows.values()])
        factors = (clip_norm / torch.linalg.vector_norm(norms, dim=0)).clamp(max=1).nan_to_num(nan=0)
        for name, row in rows.items():
            sums[name] -= (factors @ row.double().nan_to_num(nan=0, posinf=0, neginf=0)).reshape(sums[name].shape)
    return sums
