#!/usr/bin/env bash
# Usage: list-changed-packages.sh COMMIT
# Prints the packages whose tests can be affected by the changes since COMMIT, uncommitted ones included.
set -euo pipefail
cd "$(dirname "$0")/.."
module=$(go list -m)
changed_paths=$(git diff --name-only --no-renames "$1" -- && git ls-files --others --exclude-standard)
if grep -q -x -E 'go\.(mod|sum)' <<< "$changed_paths"; then
  exec go list ./...
fi

# A file belongs to the nearest directory with Go files, so testdata and embedded assets count for their package.
# Only the package's own tests depend on a test file or on testdata.
for path in $changed_paths; do
  directory=$(dirname "${path%%/testdata/*}/x")
  until [ "$directory" = . ] || compgen -G "$directory/*.go" > /dev/null; do directory=$(dirname "$directory"); done
  case $path in
  *_test.go | */testdata/*) echo "tested $module/$directory" ;;
  *) echo "changed $module/$directory" ;;
  esac
done | cat - <(go list -test -f '{{if eq .Name "main"}}{{.ImportPath}} {{join .Deps " "}}{{end}}' ./...) | awk '
  $1 == "tested" { isTested[$2]; next }
  $1 == "changed" { isChanged[$2]; isTested[$2]; next }
  sub(/\.test$/, "", $1) {
    isAffected = $1 in isTested
    for (field = 2; field <= NF; field++) isAffected = isAffected || $field in isChanged
    if (isAffected) print $1
  }'
