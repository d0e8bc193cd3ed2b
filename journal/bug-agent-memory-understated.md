# The agent needed more memory than documented

**Found by** a model's trial of the clients on real processes.

**Symptom.** The documents gave 90 to 100 MB for 5 million parameters. With EfficientNet-B0, the agent peaked at 160 to 183 MB, and in 275925f at 101 to 121 MB.
One flat tensor of that size needs 118 MB. Two mask layers and 16 metrics raise the network's peak to between 253 and 266 MB.

**Cause.** The fixes of the noise examine each tensor and block. One update now allocates about 70 MB of temporaries, which the collector leaves until the heap has doubled.

**Fix.** The documents give the measured figures. The memory stays as a cost of those fixes, because no small change restores it:

- In an allocation profile, block buffers take 23 MB, the samples of `inferInactivityRule` 21 MB, and many smaller sites the rest.
- `GOGC=50` gave 143 and 150 MB, and `GOGC=25` 126 and 131 MB, for 170 MB by default. Their CPU time was not measured.

**Test.** None, because no code changed. The figures are `VmHWM` after three rounds.
