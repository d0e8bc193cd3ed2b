"""Files that several processes may write at once, as the ranks of a distributed run do."""

import os
import secrets
import time
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path

_TEMPORARY_PREFIX = ".partial-"
_STALE_AGE_SECONDS = 3600


def replace_file(path: Path, parts: Iterable[bytes | memoryview], *, should_sync: bool = False) -> None:
    """Write `parts` to `path`, which holds the complete content of one call at any time."""
    temporary_path = path.with_name(_TEMPORARY_PREFIX + secrets.token_hex(16))
    try:
        with temporary_path.open("xb") as file:
            file.writelines(parts)
            if should_sync:
                file.flush()
                os.fsync(file.fileno())
        temporary_path.replace(path)
    finally:
        temporary_path.unlink(missing_ok=True)


def replace_synced_file(path: Path, content: bytes) -> None:
    """Call `replace_file`, sync the result, and remove the temporary files of killed calls in its directory."""
    for temporary_path in path.parent.glob(_TEMPORARY_PREFIX + "[0-9a-f]" * 32):
        with suppress(FileNotFoundError):  # Its writer may have renamed it.
            if time.time() - temporary_path.stat().st_mtime > _STALE_AGE_SECONDS:
                temporary_path.unlink()
    replace_file(path, [content], should_sync=True)
    if os.name == "posix":
        descriptor = os.open(path.parent, os.O_RDONLY)
        try:
            os.fsync(descriptor)
        finally:
            os.close(descriptor)
