"""A trainer for privacy=differential with privacy_unit=patient.

It sends the sum of its patients' clipped steps. The agent adds the noise, and both it and the ledger keep the budget.
"""

import os
from collections.abc import Callable

import torch
from torch.utils.data import DataLoader, TensorDataset

import fedledger
from network import create_network, generate_patients

# The sample count is public, so it is a constant and not the exact number of patients.
DECLARED_PATIENT_COUNT = 2000


def compute_loss(
    network: Callable[[torch.Tensor], torch.Tensor],
    features: torch.Tensor,
    labels: torch.Tensor,
    is_visit: torch.Tensor,
) -> torch.Tensor:
    """Return the loss of all visits of one patient, so that they are clipped together."""
    logits = network(features)[:, 0]
    return torch.nn.functional.binary_cross_entropy_with_logits(logits, labels, is_visit, reduction="sum")


def train_round(task: fedledger.Task, patients: TensorDataset) -> None:
    batches = DataLoader(patients, batch_size=500)
    outcome = task.send_patient_steps(create_network(), compute_loss, batches, patient_count=DECLARED_PATIENT_COUNT)
    print(f"round {task.round_number}: {outcome}")


if __name__ == "__main__":
    dataset = generate_patients(DECLARED_PATIENT_COUNT, seed=int(os.environ.get("FEDLEDGER_PARTITION_INDEX", "0")))
    fedledger.run_trainer(lambda task: train_round(task, dataset))
