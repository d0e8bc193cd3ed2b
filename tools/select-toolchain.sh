#!/bin/sh
# Usage: select-toolchain.sh TOOLCHAIN...
# Prints the value of GOTOOLCHAIN for a build. That is the given patch release of the installed Go version, if the
# installed one is older and Go can download it. Otherwise the build uses the installed one.
installed=$(go env GOVERSION | sed -E 's/^(go[0-9.]+).*/\1/')
for toolchain in "$@"; do
	if [ "${installed%.*}" = "${toolchain%.*}" ] && [ "${installed##*.}" -lt "${toolchain##*.}" ]; then
		GOTOOLCHAIN=$toolchain go version >/dev/null && echo "$toolchain" && exit
		echo "warning: building with $installed, which lacks the security fixes of $toolchain" >&2
	fi
done
go env GOTOOLCHAIN
