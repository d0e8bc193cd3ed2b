# The macOS wheel's tag ignored the toolchain

**Found by** a model's review of the release archive.

**How it showed.** The tag said macOS 12, but Go 1.27 writes a minimum of 13 into its binaries, so pip would install one that cannot start.

**Cause.** The version was a constant.

**Fix.** The build reads it from the binary's `LC_BUILD_VERSION`. That gave 12 for an empty program of Go 1.26.12, and 13 for Go 1.27.5. Nothing has run on macOS.

**Test.** `test_tag_of_a_macos_wheel_has_the_version_that_its_binary_needs`.
