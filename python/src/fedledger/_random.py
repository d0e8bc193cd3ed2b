"""Secret seeds for the global generators."""

import os
import random
import sys
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from functools import partial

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


def save_generators() -> Callable[[], None]:
    """Return a function that restores the current state of the global generators."""
    setters: list[Callable[[], None]] = [
        partial(random.setstate, random.getstate()),
        partial(np.random.set_state, np.random.get_state(legacy=False)),
    ]
    torch = sys.modules.get("torch")
    if torch is not None:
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
