"""Tensors of a network that are views of others, such as tied weights and the slices of a fused matrix.

A tensor is a view only if its sources hold each of its bytes. A common storage says nothing, since disjoint parameters
can be parts of one buffer.
"""

from collections.abc import Mapping, Sequence
from typing import TYPE_CHECKING, Any, NamedTuple

import numpy as np

if TYPE_CHECKING:
    import torch


class Region(NamedTuple):
    """The bytes from `start` up to `end` of the address space `space`, and how a tensor reads them."""

    space: object
    start: int
    end: int
    dtype: "torch.dtype"
    shape: tuple[int, ...]
    strides: tuple[int, ...]
    is_conjugate: bool
    is_negative: bool

    def has_overlap(self, other: "Region") -> bool:
        return self.space == other.space and self.start < other.end and other.start < self.end

    def select_tensor(self, buffer: "torch.Tensor", buffer_start: int) -> "torch.Tensor":
        """Return this region of the bytes `buffer`, whose first has the address `buffer_start`."""
        values = buffer[self.start - buffer_start : self.end - buffer_start].view(self.dtype)
        tensor = values.as_strided(self.shape, self.strides)
        tensor = tensor.conj() if self.is_conjugate else tensor
        return tensor._neg_view() if self.is_negative else tensor

    def select_bytes(self, mask: "np.ndarray[Any, Any]", mask_start: int) -> "np.ndarray[Any, Any]":
        """Return the elements of `mask` that stand for the bytes of this region."""
        size = self.dtype.itemsize
        strides = (*(stride * size for stride in self.strides), 1)
        return np.lib.stride_tricks.as_strided(mask[self.start - mask_start :], (*self.shape, size), strides)


class View(NamedTuple):
    region: Region
    sources: dict[str, Region]

    def get_tied_name(self) -> str | None:
        """Return the source that is identical to the view, if there is one."""
        return next((name for name, region in self.sources.items() if region == self.region), None)

    def get_span(self) -> tuple[int, int]:
        """Return the addresses around the view and its sources. The first is aligned for every dtype."""
        regions = [self.region, *self.sources.values()]
        return min(region.start for region in regions) // 16 * 16, max(region.end for region in regions)


def find_views(
    tensors: Mapping[str, "torch.Tensor"], source_names: Sequence[str], alias_names: Sequence[str]
) -> dict[str, View]:
    """Return the views of `source_names`. Each of `alias_names` that is no view becomes a source too."""
    regions = {name: _locate_tensor(tensor) for name, tensor in tensors.items()}
    sources = {name: regions[name] for name in source_names if name in regions}
    views = {}
    for name in sorted(regions, key=lambda name: name not in alias_names):
        if name in sources:
            continue
        region = regions[name]
        tied = {source: region for source in sources if sources[source] == region}
        view = View(region, tied or {source: other for source, other in sources.items() if other.has_overlap(region)})
        if tied or (view.sources and _is_covered(view)):
            views[name] = view
        elif name in alias_names:
            sources[name] = region
    return views


def _locate_tensor(tensor: "torch.Tensor") -> Region:
    import torch

    if torch.nn.parameter.is_lazy(tensor) or tensor.layout != torch.strided or tensor.numel() == 0:
        return Region(id(tensor), 0, 0, tensor.dtype, (), (), False, False)
    space: object = "cpu"
    # Storages on the CPU can overlap, as those of one NumPy array do. Elsewhere, an address may be 0 or a handle.
    start = tensor.data_ptr() if tensor.is_cpu and tensor.data_ptr() > tensor.storage_offset() * tensor.itemsize else 0
    if start == 0:
        space = (tensor.device, tensor.untyped_storage()._cdata)
        start = int(tensor.storage_offset()) * tensor.itemsize
    last_index = sum((size - 1) * stride for size, stride in zip(tensor.shape, tensor.stride(), strict=True))
    end = start + (last_index + 1) * tensor.itemsize
    return Region(
        space, start, end, tensor.dtype, tuple(tensor.shape), tensor.stride(), tensor.is_conj(), tensor.is_neg()
    )


def _is_covered(view: View) -> bool:
    start, end = view.get_span()
    mask = np.zeros(end - start, bool)
    for region in view.sources.values():
        region.select_bytes(mask, start)[...] = True
    return bool(view.region.select_bytes(mask, start).all())


def create_views(views: Mapping[str, View], sources: dict[str, "torch.Tensor"]) -> dict[str, "torch.Tensor"]:
    """Return the values of `views`. It moves `sources` into memory that they share, as they do in the network."""
    import torch

    spans: list[tuple[object, int, int]] = []
    for view in sorted(views.values(), key=View.get_span):
        if view.get_tied_name() is None:
            _add_span(spans, view.region.space, *view.get_span())
    tensors = {}
    for space, start, end in spans:
        buffer = torch.empty(end - start, dtype=torch.uint8)
        for name, view in views.items():
            if view.get_tied_name() is None and view.region.space == space and start <= view.region.start < end:
                tensors[name] = view.region.select_tensor(buffer, start)
                for source_name, region in view.sources.items():
                    sources[source_name] = _move_source(source_name, sources[source_name], region, buffer, start)
    tied_names = {name: view.get_tied_name() for name, view in views.items()}
    return tensors | {name: sources[tied_name] for name, tied_name in tied_names.items() if tied_name is not None}


def _add_span(spans: list[tuple[object, int, int]], space: object, start: int, end: int) -> None:
    """Add a span that starts after all of `spans`, or extend the one that it overlaps."""
    for index, (other_space, other_start, other_end) in enumerate(spans):
        if other_space == space and start < other_end:
            spans[index] = (space, other_start, max(end, other_end))
            return
    spans.append((space, start, end))


def _move_source(
    name: str, tensor: "torch.Tensor", region: Region, buffer: "torch.Tensor", buffer_start: int
) -> "torch.Tensor":
    if tuple(tensor.shape) != region.shape:
        raise ValueError(f"tensor {name!r} has shape {list(tensor.shape)}, expected the network's {list(region.shape)}")
    return region.select_tensor(buffer, buffer_start).copy_(tensor.detach())


def check_views(views: Mapping[str, View], trained: Mapping[str, Any], network: "torch.nn.Module") -> None:
    """Refuse a view that `network` has trained apart from its sources, as after `network.to` has copied each slice."""
    import torch

    current = dict(network.named_parameters(remove_duplicate=False)) | dict(
        network.named_buffers(remove_duplicate=False)
    )
    for name, view in views.items():
        names = {name, *view.sources}
        if not names <= trained.keys() & current.keys():
            continue
        if find_views({key: current[key] for key in names}, list(view.sources), []):
            continue
        expected = create_views({name: view}, {key: torch.as_tensor(trained[key]).cpu() for key in view.sources})[name]
        if not torch.equal(torch.as_tensor(trained[name]).to(expected), expected):
            raise ValueError(
                f"tensor {name!r} is no longer a view of {', '.join(map(repr, view.sources))}, so its training would "
                "be lost; restore the network's ties, or save a first model in which it has its own values"
            )
