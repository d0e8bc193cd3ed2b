# A link-local address is accepted

Open, and no fix has been tried. **Found by** a model's trial of the setup. [The known issues](../docs/known-issues.md) say how it shows.

**Cause.** The check of addresses allows it, although no other hospital can dial one.

**Expected to fail:** `config.TestLinkLocalAddressIsRefused`.
