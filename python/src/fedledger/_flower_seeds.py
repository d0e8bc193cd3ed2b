"""Gives each message the generators that a new import of a Flower app would have, as on a SuperNode."""

import ast
import inspect
import pkgutil
import random
import sys
from collections.abc import Callable, Container, Iterator
from functools import partial
from numbers import Integral
from pathlib import Path
from typing import Any
from unittest import mock

import numpy as np

from fedledger._random import save_generators

# A larger seed that is no literal of the app is likely to come from the clock or the operating system.
# In doubt a generator is not restored, because that could repeat secret noise. The limit admits a date as YYYYMMDD.
_MAX_CONSTANT_SEED = 1 << 25
# An app often adds the number of its site to a literal.
_MAX_SITE_OFFSET = 10_000


def import_with_seeds(name: str) -> tuple[Any, Callable[[], None]]:
    """Return the object MODULE:ATTRIBUTE, and the result of `save_seeds` after its import."""
    with (
        mock.patch("random.seed", wraps=random.seed) as python_seed,
        mock.patch("numpy.random.seed", wraps=np.random.seed) as numpy_seed,
        mock.patch.object(random.Random, "seed", autospec=True, side_effect=random.Random.seed) as object_seed,
    ):
        imported = pkgutil.resolve_name(name)
    calls = {id(call.args[0]): call for call in object_seed.call_args_list}
    calls |= {id(random): python_seed.call_args, id(np.random): numpy_seed.call_args}
    module_name = name.partition(":")[0]
    seeded_ids = {key for key, call in calls.items() if call is not None and _has_constant_seed(call, module_name)}
    return imported, save_seeds(module_name, seeded_ids)


def save_seeds(module_name: str = "__main__", seeded_ids: Container[int] = ()) -> Callable[[], None]:
    """Return a function that restores the generators with a constant seed.

    `seeded_ids` has the modules and objects whose `seed` has been called with a constant. The module `random` does not
    record a seed, and a RandomState only until its first draw.
    """
    is_constant = partial(_is_constant, module_name=module_name)
    has_constant_entropy = partial(_has_constant_entropy, is_constant=is_constant)
    bit_generator = np.random.get_bit_generator()  # type: ignore[attr-defined,unused-ignore]
    torch = sys.modules.get("torch")
    is_seeded = {
        "random": id(random) in seeded_ids,
        # A later call of seed_generators gives it a seed sequence.
        "numpy": (id(np.random) in seeded_ids and bit_generator.seed_seq is None)
        or has_constant_entropy(bit_generator),
        "torch": torch is not None and is_constant(torch.initial_seed()),
    }
    setters = [save_generators([name for name in is_seeded if is_seeded[name]])]
    for value in [
        value for module in _list_app_modules(module_name) for value in getattr(module, "__dict__", {}).values()
    ]:
        if type(value) is random.Random and id(value) in seeded_ids:
            setters.append(partial(value.setstate, value.getstate()))
        elif type(value) is np.random.Generator and has_constant_entropy(value.bit_generator):
            setters.append(partial(setattr, value.bit_generator, "state", value.bit_generator.state))
        elif type(value) is np.random.RandomState and has_constant_entropy(value._bit_generator):
            setters.append(partial(value.set_state, value.get_state(legacy=False)))
        elif torch is not None and type(value) is torch.Generator and is_constant(value.initial_seed()):
            setters.append(partial(value.set_state, value.get_state()))

    def restore_seeds() -> None:
        for set_state in setters:
            set_state()

    return restore_seeds


def _list_app_modules(module_name: str) -> Iterator[Any]:
    """Yield the modules of the app's package, and those that are not installed."""
    for name, module in list(sys.modules.items()):
        variables = getattr(module, "__dict__", {})
        path = Path(variables.get("__file__") or random.__file__)
        is_installed = bool({"site-packages", "dist-packages"} & set(path.parts)) or path.is_relative_to(
            Path(random.__file__).parent
        )
        if name.partition(".")[0] == module_name.partition(".")[0] or not is_installed:
            yield module


def _is_constant(seed: object, module_name: str) -> bool:
    if not isinstance(seed, Integral):
        return False
    literals = (literal for module in _list_app_modules(module_name) for literal in _list_literals(module))
    return int(seed) < _MAX_CONSTANT_SEED or any(0 <= int(seed) - literal <= _MAX_SITE_OFFSET for literal in literals)


def _list_literals(module: Any) -> list[int]:
    try:
        tree = ast.parse(inspect.getsource(module))
    except (OSError, TypeError, SyntaxError):
        return []
    return [node.value for node in ast.walk(tree) if isinstance(node, ast.Constant) and isinstance(node.value, int)]


def _has_constant_seed(call: Any, module_name: str) -> bool:
    return any(_is_constant(seed, module_name) for seed in (*call.args, *call.kwargs.values()))


def _has_constant_entropy(bit_generator: Any, is_constant: Callable[[object], bool]) -> bool:
    if bit_generator.seed_seq is None:  # An explicit seed of a RandomState removes it, and becomes the first word.
        words = bit_generator.state["state"]["key"]
        return is_constant(words[0]) and np.array_equal(
            words, np.random.RandomState(words[0]).get_state(legacy=False)["state"]["key"]
        )
    return all(map(is_constant, np.ravel(bit_generator.seed_seq.entropy)))
