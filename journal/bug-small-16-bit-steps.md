# The Python package lost small BF16 and F16 steps

Found by a model's trial of the Python package.

**How it showed.** Trainers added 0.002 to BF16 weights of 1 and sent float32. After 30 credited rounds the model had not moved.

**Cause.** `Task.send` rounded to nearest, so the agent saw no difference. The Flower adapter sends through it. The agent and the Go
library never convert: they refuse another dtype.

**Fix.** `send` rounds to F16 and BF16 up with a probability equal to the fraction. Its generator is its own, so a trainer's fixed seed cannot
repeat a rounding. Accepting float32 in the agent was rejected: it doubles the file, and validators round the mean at random anyway.

**Test.** `test_steps_below_the_spacing_survive_on_average` covers every finite value of both dtypes. It replaces the test of rounding to nearest.

**Cost.** A file for a 16-bit model is no longer a function of the float32 values alone.
