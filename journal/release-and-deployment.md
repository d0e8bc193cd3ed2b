# The release archive, Kubernetes and age plugins

**Problem.** The archive lacked the Python package and had 19 dead links. Probes needed the dashboard's port, which shows names and credits, and keys could not be in hardware.

## The archive

The manual links to source files and runs `make`, so the archive has every tracked file, 12 MB compressed. Rewriting links would have needed a public URL, and the commands would still fail.

A wheel with the binary has a trap: the manual's `pip install ./python[torch]` replaces it, and removes the binary.
So the archive has a file `python/RELEASE`, with which any build of that directory includes the binary. The version has the commit, because pip skips a wheel whose version is installed.

## Kubernetes

- The probes' address is a flag, so the manifest states it beside the probes and nobody edits a file on the volume.
- The Service publishes a pod that is not ready. Peers must reach a validator before it can become ready.
- The image has no shell, so a separate pod prepares the volume. `ReadWriteOncePod` keeps it from running beside the validator.
- A model's trial applied both roles to kube-apiserver 1.34.3 with etcd on loopback, with strict validation and the `restricted` pod security level. All objects were accepted.
  No container engine was available, so no image was built and no pod ran.

## age plugins

age reports a plugin's failure like any other, which the keyring called corruption, and `doctor` then advised to move the key away. If the temporary directory is missing,
the error even wraps `fs.ErrNotExist`, on which callers create a new key. Plugin errors therefore have their own type and wrap nothing.

A plugin encrypts with a public key, so `encryption apply` with the identity of an absent token would replace the only plaintext. Each encryption now decrypts its result first.
age also prints the same text for every identity's recipient, so incremental backups would have kept segments for a replaced key. A hash of the identity names it instead.
