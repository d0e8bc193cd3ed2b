#!/usr/bin/env bash
# Writes the fixtures in this directory with the code of the last release of protocol version 1.
# Arguments go to the recorder: with -chains 2000, the test of blocks.cbor.gz is a long differential test.
set -euo pipefail
fixture_directory=$(dirname "$(realpath "$0")")
checkout=$(mktemp -d)
trap 'rm -rf "$checkout"' EXIT
git -C "$(git -C "$fixture_directory" rev-parse --show-toplevel)" archive ca54d32 | tar -x -C "$checkout"
cp -R "$fixture_directory/recorder" "$checkout/internal/"
go test -C "$checkout" -trimpath ./internal/recorder -output "$fixture_directory" "$@"
