# Unusable addresses, output paths, and the deployment files

Each test below was seen to fail, except those of the new address check and of `memory.high`, which test new functions.

## Addresses and an empty `config.toml`

`0.0.0.0:7400` had the form HOST:PORT, so it was signed into the ledger, where only a quorum can correct it. So were port 0, `10.0.0:1`, multicast
addresses and one address for two validators. The commands now refuse them before anything is signed. The ledger's own check stays, because stored
blocks must replay, and a hospital that bypasses its command harms only itself or needs a quorum. A loopback address stays valid: tunnels and tests use it.

An empty `config.toml`, as a failed copy leaves, selected all defaults, among them another data directory and port. A file without any key is now refused.

## Output paths

| Assumption | Broken by | Now |
|---|---|---|
| `chmod` and `chown` work | SMB mounts, `root_squash` | The file is created no more readable than its predecessor, and a refusal is ignored |
| A directory can be synced | Shares, drop directories without read access | `EINVAL`, `EOPNOTSUPP` and missing permission are ignored. `EIO` and `ENOSPC` are not |
| A directory can be locked | NFS without its lock service | Audit copies go on without a lock. A validator's or an agent's directory still needs one |
| An unused directory is empty | `lost+found`, `.DS_Store`, `Thumbs.db` | One list of such names serves `export-log`, `restore`, `demo` and `segments/` |
| The parent is writable | A mount point as the output | `export-log` extracts inside its output, and a file that is a mount point is written in place |

The tests get real errors from a seccomp filter on their own thread, so the product needs no interface for its file system.

## Deployment

- `NoNewPrivileges=` blocks the setuid helper through which CUDA creates its devices after a boot. The unit now runs that helper before the sandbox. Only read: no GPU was at hand.
- The heap's limit ignored `memory.high`, above which the kernel stalls the process.
- The container had no CA roots. The binary now has fallback roots, which keeps the image `FROM scratch`.
- `litewitness` 0.11 logs `vkeys=` instead of `vkey=`. The test passes with 0.6.1 and 0.11.0, and `make` still installs the first, because the second needs Go 1.27.

## The toolchain

| Option | Result |
|---|---|
| `go 1.26.12` or a `toolchain` line in `go.mod` | Breaks the build with an older Go that is pinned or offline |
| `make` selects the patch release if Go can download it, and otherwise warns | Chosen |

`govulncheck -mode binary` passed a binary of Go 1.26.8 against a mock advisory, probably because its version is `go1.26.8-X:simd`. The scan of the source finds it, and passes with 1.26.12.
The real database was unreachable, so no scan against it has run.
