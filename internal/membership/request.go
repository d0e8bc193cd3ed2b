package membership

import "tavora.example/fedledger/internal/wire"

// RequestVersion is the format version of a hospital's request to found or join a consortium.
const RequestVersion = 1

// ComputeRequestDigest returns what hospital signs in its request. It uses the zero domain, because a founder signs
// before the ledger exists.
func ComputeRequestDigest(version int, hospital Hospital, workstations []Workstation) wire.Digest {
	return wire.Domain{}.Hash("founding-request", version, hospital, workstations)
}
