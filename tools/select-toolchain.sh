#!/bin/sh
# Usage: select-toolchain.sh TOOLCHAIN...
# Prints the value of GOTOOLCHAIN for a build. That is the given patch release of the installed Go version, if the
# installed one is older. Go downloads it, and fails if it cannot.
installed=$(go env GOVERSION | sed -E 's/^(go[0-9.]+).*/\1/')
for toolchain in "$@"; do
	if [ "${installed%.*}" = "${toolchain%.*}" ] && [ "${installed##*.}" -lt "${toolchain##*.}" ]; then
		GOTOOLCHAIN=$toolchain go version >/dev/null ||
			echo "$installed lacks the security fixes of $toolchain. Install that, or set GOTOOLCHAIN=local." >&2
		echo "$toolchain"
		exit
	fi
done
go env GOTOOLCHAIN
