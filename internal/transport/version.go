package transport

import (
	"fmt"
	"net/http"
	"strconv"
	"strings"

	"tavora.example/fedledger/internal/wire"
)

const protocolPrefix = "fedledger/"

// UpgradeProtocol is the value of the Upgrade header.
var UpgradeProtocol = protocolPrefix + strconv.Itoa(wire.Version)

// VersionError reports that the other end of an authenticated connection has another protocol version.
type VersionError struct{ RemoteVersion int }

func (mismatch *VersionError) Error() string {
	outdated := "the other side"
	if mismatch.RemoteVersion > wire.Version {
		outdated = "this machine"
	}
	return fmt.Sprintf("the other side speaks protocol %s%d, expected %s; upgrade fedledger on %s",
		protocolPrefix, mismatch.RemoteVersion, UpgradeProtocol, outdated)
}

// findVersionMismatch returns nil unless header names another version of the protocol.
func findVersionMismatch(header http.Header) *VersionError {
	digits, hasPrefix := strings.CutPrefix(header.Get("Upgrade"), protocolPrefix)
	version, err := strconv.ParseUint(digits, 10, 16)
	if !hasPrefix || err != nil || version == 0 || version == wire.Version {
		return nil
	}
	return &VersionError{RemoteVersion: int(version)}
}
