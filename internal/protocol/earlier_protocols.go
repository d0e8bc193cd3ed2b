package protocol

import "tavora.example/fedledger/internal/wire"

// Each protocol version has its own range of kinds. From version 3 on, equal offsets in a range have the same body.
const (
	firstVersion2Kind = 9
	firstVersion3Kind = 32
	// KindsPerVersion is the length of a range from version 3 on.
	KindsPerVersion = 32
)

// IsLegacy reports whether kind is one of an earlier protocol version. No validator votes for those, and they have an
// effect only in a round that their version opened.
func (kind PayloadKind) IsLegacy() bool { return kind < PayloadUpgrade }

// GetVersion returns the protocol version that orders payloads of kind.
func (kind PayloadKind) GetVersion() int {
	switch {
	case kind < firstVersion2Kind:
		return 1
	case kind < firstVersion3Kind:
		return 2
	case kind.IsLegacy():
		return 3 + int(kind-firstVersion3Kind)/KindsPerVersion
	}
	return wire.Version
}

// GetCurrentKind returns the kind that has replaced kind, which must be one of version 3 or later.
func (kind PayloadKind) GetCurrentKind() PayloadKind { return PayloadUpgrade + kind%KindsPerVersion }

// FindLatestVersion returns the highest protocol version of payloads, or 0 if there are none.
func FindLatestVersion(payloads []*Payload) (version int) {
	for _, payload := range payloads {
		version = max(version, payload.Kind.GetVersion())
	}
	return version
}
