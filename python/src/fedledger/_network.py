"""The differences between a model file and the state_dict of the network that loads it."""

import warnings
from collections import OrderedDict
from collections.abc import Mapping
from typing import TYPE_CHECKING, NamedTuple

from fedledger._format import StoredTensor
from fedledger._model import copy_to_state_dict, require_unsharded
from fedledger._views import View, create_views, find_views

if TYPE_CHECKING:
    import torch


class NetworkMatch(NamedTuple):
    state_dict: dict[str, "torch.Tensor"]
    views: dict[str, View]
    """The network's tied weights and slices, all of whose values its other tensors load."""
    unused: dict[str, StoredTensor]
    """The model's tensors that the network lacks."""


def match_network(model: Mapping[str, StoredTensor], network: "torch.nn.Module") -> NetworkMatch:
    """Compare `model` with `network`. Any other missing tensor is left for `load_state_dict` to report."""
    import torch

    own = network.state_dict(keep_vars=True)
    for name, tensor in own.items():
        require_unsharded(name, tensor)
    present_names = [name for name in own if name in model]
    views = find_views(
        {name: tensor for name, tensor in own.items() if isinstance(tensor, torch.Tensor)},
        source_names=[name for name in present_names if model[name].tied_to is None],
        alias_names=[name for name in present_names if model[name].tied_to is not None],
    )
    loaded = {name: model[name] for name in present_names if name not in views}
    used_sources = {tensor.tied_to or name for name, tensor in loaded.items()}
    unused = {name: tensor for name, tensor in model.items() if (tensor.tied_to or name) not in used_sources}
    if unused:
        warnings.warn(
            f"the network lacks {len(unused)} tensors of the model, such as {next(iter(unused))!r}, which are sent "
            "unchanged; `--tensor PATTERN=kept` saves their upload",
            stacklevel=3,
        )
    tensors = {name: _convert_layout(name, tensor, own[name]) for name, tensor in copy_to_state_dict(loaded).items()}
    view_tensors = create_views(views, tensors)
    state_dict = OrderedDict(tensors | view_tensors)
    for name, view in views.items():
        tied_name = view.get_tied_name()
        if tied_name is not None and own[name] is own[tied_name] and isinstance(own[name], torch.nn.Parameter):
            # With assign=True, the network adopts these objects, so tied parameters must be one Parameter here too.
            state_dict[name] = state_dict[tied_name] = _convert_to_parameter(state_dict[tied_name])
        elif 0 in view.region.strides and not own[name].is_meta:
            state_dict[name] = own[name].detach()  # PyTorch can load an expanded tensor only from itself.
    # Without the attribute _metadata, each module treats its tensors as those of its oldest version.
    # That suits a module with a missing tensor, such as a BatchNorm that was saved without num_batches_tracked.
    incomplete_modules = {name.rpartition(".")[0] for name in own if name not in state_dict}
    metadata = {name: entry for name, entry in getattr(own, "_metadata", {}).items() if name not in incomplete_modules}
    vars(state_dict).update(_metadata=metadata)
    return NetworkMatch(state_dict, views, unused)


def _convert_layout(name: str, tensor: "torch.Tensor", target: "torch.Tensor") -> "torch.Tensor":
    """Return the dense `tensor` in the layout of `target`, which `load_state_dict` requires."""
    import torch

    if target.layout == torch.strided:
        return tensor
    has_blocks = target.layout in (torch.sparse_bsr, torch.sparse_bsc)
    blocksize = target.values().shape[-2 - target.dense_dim() :][:2] if has_blocks else None
    sparse = tensor.to_sparse(layout=target.layout, blocksize=blocksize, dense_dim=target.dense_dim())
    if target.layout == torch.sparse_coo or sparse.values().shape == target.values().shape:
        return sparse
    return _copy_to_pattern(name, tensor, target)


def _copy_to_pattern(name: str, tensor: "torch.Tensor", target: "torch.Tensor") -> "torch.Tensor":
    """Return `tensor` with the indexes of the compressed `target`, whose number of values loading cannot change."""
    import torch

    pattern = target.to("cpu", torch.int64, copy=True)
    value_count = pattern.values().numel()
    pattern.values().copy_(torch.arange(1, value_count + 1).view_as(pattern.values()))
    value_numbers = pattern.to_dense()
    is_stored = value_numbers > 0
    if tensor[~is_stored].any():
        raise ValueError(
            f"the model's tensor {name!r} has nonzero values outside the network's {target.layout} pattern; "
            "use a dense or COO tensor, or train only the vector of its stored values"
        )
    values = tensor.new_empty(value_count)
    values[value_numbers[is_stored] - 1] = tensor[is_stored]
    result = pattern.to(tensor.dtype)
    result.values().copy_(values.view_as(result.values()))
    return result


def _convert_to_parameter(tensor: "torch.Tensor") -> "torch.Tensor":
    import torch

    return tensor if isinstance(tensor, torch.nn.Parameter) else torch.nn.Parameter(tensor, requires_grad=False)
