#!/usr/bin/env bash
# Usage: record.sh VERSION [RECORDER_FLAG...]
# Writes the fixtures in versionVERSION/ with the code of the last release of that protocol version.
# With -chains 2000, the test of blocks.cbor.gz is a long differential test.
set -euo pipefail
release_commits=([1]=ca54d32 [2]=b92a03e [3]=275925f [4]=1aee754 [5]=472dff7)
fixture_directory=$(dirname "$(realpath "$0")")/version$1
checkout=$(mktemp -d)
trap 'rm -rf "$checkout"' EXIT
git -C "$(git -C "$fixture_directory" rev-parse --show-toplevel)" archive "${release_commits[$1]}" | tar -x -C "$checkout"
if (($1 >= 3)); then
  cp -R "$fixture_directory/../version2/recorder" "$checkout/internal/"
  rm "$checkout/internal/recorder/answers_test.go"
  for version in $(seq 3 "$1"); do
    patch -d "$checkout/internal/recorder" -p1 < "$fixture_directory/../version$version/recorder.patch"
  done
else
  cp -R "$fixture_directory/recorder" "$checkout/internal/"
fi
go test -C "$checkout" -trimpath ./internal/recorder -output "$fixture_directory" "${@:2}"
