"""Adds the fedledger binary to a wheel that is built in a release archive, where `make dist` has written RELEASE."""

from pathlib import Path
from typing import Any

from hatchling.builders.hooks.plugin.interface import BuildHookInterface

_RELEASE_PATH = Path(__file__).with_name("RELEASE")
# The commit, GOOS and GOARCH. The file does not exist in a clone.
_RELEASE = _RELEASE_PATH.read_text().split() if _RELEASE_PATH.exists() else []
# The binary is static. Go 1.26 needs macOS 12.
_PLATFORM_TAGS = {
    ("linux", "amd64"): "manylinux2014_x86_64",
    ("linux", "arm64"): "manylinux2014_aarch64",
    ("darwin", "amd64"): "macosx_12_0_x86_64",
    ("darwin", "arm64"): "macosx_12_0_arm64",
    ("windows", "amd64"): "win_amd64",
    ("windows", "arm64"): "win_arm64",
}

# The minor version is the protocol's. pip skips a wheel whose version is installed, so a release adds its commit.
VERSION = "0.6.0" + (f"+g{_RELEASE[0]}" if _RELEASE else "")


class BinaryHook(BuildHookInterface):  # type: ignore[misc]
    """Installs the binary beside the package's scripts."""

    def initialize(self, version: str, build_data: dict[str, Any]) -> None:
        if not _RELEASE:
            return
        _, system, architecture = _RELEASE
        name = "fedledger.exe" if system == "windows" else "fedledger"
        build_data["shared_scripts"][str(_RELEASE_PATH.parents[1] / "bin" / name)] = name
        build_data["tag"] = f"py3-none-{_PLATFORM_TAGS[system, architecture]}"
        build_data["pure_python"] = False
