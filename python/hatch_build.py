"""Adds the fedledger binary to a wheel that is built in a release archive, where `make dist` has written RELEASE."""

import struct
from pathlib import Path
from typing import Any

from hatchling.builders.hooks.plugin.interface import BuildHookInterface

_RELEASE_PATH = Path(__file__).with_name("RELEASE")
# The commit, GOOS and GOARCH. The file does not exist in a clone.
_RELEASE = _RELEASE_PATH.read_text().split() if _RELEASE_PATH.exists() else []
# The binary is static. Each release of Go needs its own version of macOS.
_PLATFORM_TAGS = {
    ("linux", "amd64"): "manylinux2014_x86_64",
    ("linux", "arm64"): "manylinux2014_aarch64",
    ("darwin", "amd64"): "macosx_{}_0_x86_64",
    ("darwin", "arm64"): "macosx_{}_0_arm64",
    ("windows", "amd64"): "win_amd64",
    ("windows", "arm64"): "win_arm64",
}
_MACH_HEADER_BYTES = 32
_LC_BUILD_VERSION = 0x32

# The minor version is the protocol's. pip skips a wheel whose version is installed, so a release adds its commit.
VERSION = "0.6.0" + (f"+g{_RELEASE[0]}" if _RELEASE else "")


def _read_macos_version(path: Path) -> int:
    """Return the major version of macOS that a 64-bit Mach-O file needs."""
    content = path.read_bytes()
    offset = _MACH_HEADER_BYTES
    for _ in range(struct.unpack_from("<I", content, 16)[0]):
        command, size_bytes, _, version = struct.unpack_from("<4I", content, offset)
        if command == _LC_BUILD_VERSION:
            return int(version) >> 16
        offset += size_bytes
    raise ValueError(f"{path} has no LC_BUILD_VERSION command, expected a macOS binary of Go")


class BinaryHook(BuildHookInterface):  # type: ignore[misc]
    """Installs the binary beside the package's scripts."""

    def initialize(self, version: str, build_data: dict[str, Any]) -> None:
        if not _RELEASE:
            return
        _, system, architecture = _RELEASE
        name = "fedledger.exe" if system == "windows" else "fedledger"
        binary_path = _RELEASE_PATH.parents[1] / "bin" / name
        build_data["shared_scripts"][str(binary_path)] = name
        platform_tag = _PLATFORM_TAGS[system, architecture]
        if system == "darwin":
            platform_tag = platform_tag.format(_read_macos_version(binary_path))
        build_data["tag"] = f"py3-none-{platform_tag}"
        build_data["pure_python"] = False
