"""Secret seeds for the global generators."""

import os
import pkgutil
import random
import sys
from collections.abc import Callable, Collection, Iterator
from contextlib import contextmanager
from functools import partial
from numbers import Integral
from typing import Any

import numpy as np

_TWISTER_WORD_COUNT = 624
# PyTorch stores each word of its Mersenne Twister in 8 bytes, after the seed and three counters.
_TORCH_WORDS_OFFSET = 24
_TORCH_STATE_BYTES = 5056


def seed_generators() -> None:
    """Fill the global generators of Python, NumPy and, if it is imported, PyTorch from the operating system.

    Noise for differential privacy needs this. `numpy.random.seed(integer)` and, on the CPU, `torch.manual_seed` use
    32 bits, which an attacker can enumerate. PyTorch's GPU generators take no more than 64.
    """
    random.seed()
    np.random.seed(_draw_words())
    torch = sys.modules.get("torch")
    if torch is None:
        return
    torch.manual_seed(int.from_bytes(os.urandom(8)))
    state = torch.get_rng_state()
    if len(state) != _TORCH_STATE_BYTES:
        raise RuntimeError(f"torch.get_rng_state() has {len(state)} bytes, expected {_TORCH_STATE_BYTES}")
    state.numpy()[_TORCH_WORDS_OFFSET:].view(np.uint64)[:_TWISTER_WORD_COUNT] = _draw_words()
    torch.set_rng_state(state)


def save_generators(names: Collection[str] = ("random", "numpy", "torch")) -> Callable[[], None]:
    """Return a function that restores the current state of the global generators of the modules `names`."""
    setters: list[Callable[[], None]] = []
    if "random" in names:
        setters.append(partial(random.setstate, random.getstate()))
    if "numpy" in names:
        setters.append(partial(np.random.set_state, np.random.get_state(legacy=False)))
    torch = sys.modules.get("torch")
    if "torch" in names and torch is not None:
        setters.append(partial(torch.manual_seed, torch.initial_seed()))  # It also seeds a GPU that starts later.
        setters.append(partial(torch.set_rng_state, torch.get_rng_state()))
        if torch.cuda.is_initialized():
            setters.append(partial(torch.cuda.set_rng_state_all, torch.cuda.get_rng_state_all()))

    def restore_generators() -> None:
        for set_state in setters:
            set_state()

    return restore_generators


@contextmanager
def use_secret_seeds() -> Iterator[None]:
    """Call `seed_generators` for a block, after which the caller's own sequence of random numbers continues."""
    restore_generators = save_generators()
    seed_generators()
    try:
        yield
    finally:
        restore_generators()


def import_with_seeds(name: str) -> tuple[Any, Callable[[], None]]:
    """Return the object MODULE:ATTRIBUTE, and a function that restores the generators that its import has seeded."""
    from unittest import mock  # Only Flower apps need it, and it imports asyncio.

    with (
        mock.patch("random.seed", wraps=random.seed) as python_seed,
        mock.patch("numpy.random.seed", wraps=np.random.seed) as numpy_seed,
    ):
        imported = pkgutil.resolve_name(name)
    torch = sys.modules.get("torch")
    is_seeded = {
        "random": _has_constant_seed(python_seed),
        "numpy": _has_constant_seed(numpy_seed),
        "torch": torch is not None and torch.initial_seed() < 1 << 32,  # PyTorch's own seeds have at least 53 bits.
    }
    return imported, save_generators([name for name in is_seeded if is_seeded[name]])


def _has_constant_seed(seed: Any) -> bool:
    return seed.called and any(
        isinstance(value, Integral) for value in (*seed.call_args.args, *seed.call_args.kwargs.values())
    )


def _draw_words() -> "np.typing.NDArray[np.uint32]":
    return np.frombuffer(os.urandom(4 * _TWISTER_WORD_COUNT), np.uint32)
