# With `LocalDpMod`, every update of a model with tied weights was refused

A model's trial of clients found it. The reason was `tensors are tied, but their values differ`, in each round.

**Cause.** A Flower app gets one array for each name of a tied group, and the mod adds independent noise to each.

**Fix.** The adapter notes which copies are equal in the app's own reply, and gives them their source's value after the mods. That is
post-processing, so the mod's guarantee holds. A network without the tie is still refused.

**Test.** `python/tests/flower/test_tied_weights.py`.
