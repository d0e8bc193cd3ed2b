"""Secret seeds for the global generators."""

import os
import random
import sys
from collections.abc import Callable, Collection, Iterator
from contextlib import contextmanager
from functools import partial
from typing import Any

import numpy as np

_NUMPY_RANDOM: Any = np.random  # Its type stubs lack the functions for the bit generator.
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
    # Unlike `seed`, this records the origin of the state, so that `Adapter` does not take it for a constant.
    _NUMPY_RANDOM.set_bit_generator(np.random.MT19937(_draw_words()))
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
        setters.append(partial(_NUMPY_RANDOM.set_bit_generator, _NUMPY_RANDOM.get_bit_generator()))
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


def _draw_words() -> "np.typing.NDArray[np.uint32]":
    return np.frombuffer(os.urandom(4 * _TWISTER_WORD_COUNT), np.uint32)
