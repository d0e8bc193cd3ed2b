"""timm's ResNet-18 and scikit-learn's digits, divided among four hospitals."""

import timm
import torch
from sklearn.datasets import load_digits

IMAGE_SIZE = 64
TRAINING_COUNT = 1000
PARTITION_COUNT = 4


def create_network(is_pretrained: bool = False) -> torch.nn.Module:
    network: torch.nn.Module = timm.create_model("resnet18.a1_in1k", pretrained=is_pretrained, num_classes=10)
    return network


def load_images(is_held_out: bool, partition_index: int | None = None) -> tuple[torch.Tensor, torch.Tensor]:
    """Return images and labels. Each partition holds 5/8 of some digits and 1/8 of the others; None selects all."""
    features, labels = (torch.tensor(array) for array in load_digits(return_X_y=True))
    rows = torch.randperm(len(labels), generator=torch.Generator().manual_seed(0))
    rows = rows[TRAINING_COUNT:] if is_held_out else rows[:TRAINING_COUNT]
    if partition_index is not None:
        positions = torch.arange(len(rows))
        rows = rows[torch.where(positions % 2 == 0, labels[rows], positions // 2) % PARTITION_COUNT == partition_index]
    images = (features[rows].float().reshape(-1, 1, 8, 8) - 5) / 6
    return torch.nn.functional.interpolate(images, IMAGE_SIZE, mode="bilinear").expand(-1, 3, -1, -1), labels[rows]


def compute_metrics(network: torch.nn.Module, images: torch.Tensor, labels: torch.Tensor) -> dict[str, float]:
    with torch.no_grad():
        logits = network.eval()(images)
    return {
        "accuracy": (logits.argmax(1) == labels).double().mean().item(),
        "loss": torch.nn.functional.cross_entropy(logits, labels).item(),
    }
