# An installed Flower app lost its large literal seed

**Found by** a model's trial of the earlier fixes of seeds. With `torch.manual_seed(123456789)` in an app under `site-packages`, the ledger published a held-out accuracy of 0.97 on random labels.

## Cause

A large seed is restored only if it is a literal of the app. The search for literals left out installed modules, the app's own too.

## Fix

It includes the app's package. This is one of several corrections of the rule that guesses which seeds are constant. [A process for each message](bug-flower-seeds-were-guessed.md) has since replaced that rule.

## Test

`test_constant_seeds_repeat_in_each_message_and_secret_ones_never`
