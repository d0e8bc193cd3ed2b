"""Accepts only the loaders that provably yield each patient once, in a row of its own."""

import functools
from collections.abc import Callable, Hashable, Iterable, Sequence
from typing import Any

import torch
from torch.utils import data

from fedledger._random import seed_generators


def create_checked_loader(batches: Any) -> Iterable[Any]:
    """Return a copy of `batches` whose workers have secret seeds, if one patient changes only one of its rows.

    The checks read types and indexes but no patient's values, so a refusal reveals none. They compare exact types,
    because a subclass can iterate in any way.
    """
    if isinstance(batches, data.Dataset):
        raise TypeError("batches is a Dataset, whose rows would be clipped visit by visit; expected a DataLoader")
    if not _has_type(batches, data.DataLoader):
        raise TypeError(
            f"batches is a {type(batches).__name__}, which could repeat or omit patients; expected a DataLoader, "
            "such as DataLoader(TensorDataset(features, labels), batch_size=500)"
        )
    if isinstance(batches.dataset, data.IterableDataset):
        raise TypeError("batches has an IterableDataset, which could repeat or omit patients; expected a map-style one")
    if not _has_type(batches.batch_sampler, data.BatchSampler):
        raise ValueError(
            "batches has batch_size=None or its own batch_sampler, so a row could be a visit or a repeated patient; "
            "expected an integer batch_size"
        )
    if batches.batch_sampler.drop_last:
        raise ValueError("batches has drop_last=True, so one patient could add or remove a whole batch; expected False")
    if batches.collate_fn is not data.default_collate:
        raise ValueError(
            "batches has its own collate_fn, which could mix patients; expected the default, with any padding to a "
            "fixed length in the Dataset"
        )
    row_keys = _list_row_keys(batches.dataset)
    sampler = batches.batch_sampler.sampler
    if not _has_fixed_indexes(sampler) or sorted(map(int, sampler)) != list(range(len(row_keys))):
        raise ValueError(
            f"batches has a {type(sampler).__name__} that can repeat or omit patients; expected each exactly once, as "
            "with shuffle=True, and a Subset to select patients"
        )
    if len(set().union(*row_keys)) != sum(map(len, row_keys)):
        raise ValueError(f"batches has a {type(batches.dataset).__name__} that repeats a row; expected each once")
    # Persistent workers, a generator or a worker_init_fn could give the rows' augmentations known seeds.
    loader: Iterable[Any] = data.DataLoader(
        batches.dataset,
        batch_sampler=batches.batch_sampler,
        num_workers=batches.num_workers,
        pin_memory=batches.pin_memory,
        timeout=batches.timeout,
        worker_init_fn=functools.partial(_start_worker, batches.worker_init_fn),
        multiprocessing_context=batches.multiprocessing_context,
        prefetch_factor=batches.prefetch_factor,
    )
    return loader


def _has_type(value: object, expected_type: type) -> bool:
    return type(value) is expected_type


def _start_worker(worker_init_fn: Callable[[int], None] | None, worker_index: int) -> None:
    if worker_init_fn is not None:
        worker_init_fn(worker_index)
    seed_generators()


def _has_fixed_indexes(sampler: Any) -> bool:
    """Return whether each iteration of `sampler` yields the same indexes, in any order."""
    if _has_type(sampler, data.RandomSampler):
        # A num_samples that equals the number of patients would be refused with one patient more.
        return not sampler.replacement and sampler._num_samples is None
    return type(sampler) in (data.SequentialSampler, data.SubsetRandomSampler, list, tuple, range)


def _list_row_keys(dataset: Any) -> Sequence[set[Hashable]]:
    """Return the keys of each row of `dataset`. Two rows share one if PyTorch's wrappers lead them to the same data."""
    if isinstance(dataset, data.Subset):
        row_keys = _list_row_keys(dataset.dataset)
        return [row_keys[int(index)] for index in dataset.indices]
    if isinstance(dataset, data.ConcatDataset):
        return [row_key for part in dataset.datasets for row_key in _list_row_keys(part)]
    if isinstance(dataset, data.StackDataset):
        parts = dataset.datasets.values() if isinstance(dataset.datasets, dict) else dataset.datasets
        return [set().union(*keys) for keys in zip(*map(_list_row_keys, parts), strict=True)]
    if isinstance(dataset, data.TensorDataset | torch.Tensor):
        # Views of one tensor share their addresses. An expanded tensor beside others is a constant, such as a label.
        tensors = [dataset] if isinstance(dataset, torch.Tensor) else dataset.tensors
        layouts = [
            (tensor.data_ptr(), tensor.stride(0) * tensor.element_size()) for tensor in tensors if tensor.numel()
        ]
        layouts = [layout for layout in layouts if layout[1] != 0] or layouts
        return [{start + index * stride for start, stride in layouts} for index in range(len(dataset))]
    if isinstance(dataset, list | tuple):
        return [{_get_row_key(row) or (id(dataset), index)} for index, row in enumerate(dataset)]
    return [{(id(dataset), index)} for index in range(len(dataset))]


def _get_row_key(row: object) -> Hashable | None:
    """Return None for a row that is no tuple, because two patients may share the object of an equal label."""
    if not isinstance(row, list | tuple):
        return None
    if all(isinstance(field, torch.Tensor) and field.numel() for field in row):
        return tuple(field.data_ptr() for field in row)
    return id(row)
