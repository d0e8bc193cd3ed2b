"""A classifier of visits, and synthetic patients with one to MAX_VISIT_COUNT visits each."""

import torch
from torch import nn
from torch.utils.data import TensorDataset

FEATURE_COUNT = 16
MAX_VISIT_COUNT = 8


def create_network() -> nn.Sequential:
    """Return a network that gives a visit's logit of disease. It has no BatchNorm, which would mix patients."""
    return nn.Sequential(nn.Linear(FEATURE_COUNT, 16), nn.Tanh(), nn.Linear(16, 1))


def generate_patients(count: int, *, seed: int) -> TensorDataset:
    """Return one row for each patient: the features of the visits, their labels, and 0 for a visit that is padding."""
    generator = torch.Generator().manual_seed(seed)
    baselines = torch.randn(count, 1, FEATURE_COUNT, generator=generator)
    features = baselines + 0.5 * torch.randn(count, MAX_VISIT_COUNT, FEATURE_COUNT, generator=generator)
    labels = features @ torch.linspace(-1, 1, FEATURE_COUNT) > 0
    visit_counts = torch.randint(1, MAX_VISIT_COUNT + 1, (count, 1), generator=generator)
    return TensorDataset(features, labels.float(), (torch.arange(MAX_VISIT_COUNT) < visit_counts).float())
