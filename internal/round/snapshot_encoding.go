package round

import (
	"fmt"
	"sync"

	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/wire"
)

// EncodedSnapshot is a snapshot in parts, so that a round encodes, hashes and stores only the studies that it has
// changed. The first part is the snapshot without its studies, and each study adds its record and its state. A snapshot
// before protocol 6 is one part.
type EncodedSnapshot struct {
	// Digests is parallel to Parts.
	Parts   [][]byte
	Digests []wire.Digest

	joinOnce sync.Once
	joined   []byte
}

// NewEncodedSnapshot hashes parts, and keeps them.
func NewEncodedSnapshot(parts ...[]byte) *EncodedSnapshot {
	encoded := &EncodedSnapshot{Parts: parts}
	for _, part := range parts {
		encoded.Digests = append(encoded.Digests, wire.HashBytes(part))
	}
	return encoded
}

func encodeSnapshot(snapshot *Snapshot) *EncodedSnapshot {
	if snapshot.IsBeforeProtocol6() {
		return NewEncodedSnapshot(wire.Encode(snapshot))
	}
	head := *snapshot
	head.Membership.Studies = nil
	head.StudyStates = nil
	encoded := NewEncodedSnapshot(wire.Encode(&head))
	appendPart := func(part []byte, digest wire.Digest) {
		encoded.Parts = append(encoded.Parts, part)
		encoded.Digests = append(encoded.Digests, digest)
	}
	for index, study := range snapshot.Membership.Studies {
		appendPart(study.GetEncoding())
		appendPart(snapshot.StudyStates[index].GetEncoding())
	}
	return encoded
}

// SplitSnapshot reverses Join. data need not be trusted, because no part is decoded.
func SplitSnapshot(data []byte) (*EncodedSnapshot, error) {
	if !wire.IsArray(data) {
		return NewEncodedSnapshot(data), nil
	}
	parts, err := wire.Decode[[][]byte](data)
	if err != nil {
		return nil, err
	}
	return NewEncodedSnapshot(*parts...), nil
}

// Join returns what a peer receives: the only part, which is a map, or an array of the parts. It is safe for
// concurrent use, and copies the parts at its first call.
func (encoded *EncodedSnapshot) Join() []byte {
	if len(encoded.Parts) == 1 {
		return encoded.Parts[0]
	}
	encoded.joinOnce.Do(func() { encoded.joined = wire.Encode(encoded.Parts) })
	return encoded.joined
}

// GetSizeBytes bounds the length of the result of Join.
func (encoded *EncodedSnapshot) GetSizeBytes() (sizeBytes int) {
	const maxHeadBytes = 5 // The CBOR head of an array or a byte string below 4 GiB.
	if len(encoded.Parts) == 1 {
		return len(encoded.Parts[0])
	}
	for _, part := range encoded.Parts {
		sizeBytes += maxHeadBytes + len(part)
	}
	return maxHeadBytes + sizeBytes
}

// ComputeDigest returns auditlog.RoundOpen.SnapshotDigest.
func (encoded *EncodedSnapshot) ComputeDigest() wire.Digest {
	if len(encoded.Parts) == 1 {
		return encoded.Digests[0]
	}
	return wire.Domain{}.Hash("snapshot-parts", encoded.Digests)
}

// DecodeSnapshotParts is DecodeSnapshot for EncodedSnapshot.Parts.
func DecodeSnapshotParts(parts [][]byte) (*Snapshot, error) {
	if len(parts)%2 == 0 {
		return nil, fmt.Errorf("the snapshot has %d parts, expected an odd number", len(parts))
	}
	snapshot, err := DecodeSnapshot(parts[0])
	for index := 1; err == nil && index < len(parts); index += 2 {
		study := new(wire.Immutable[membership.Study])
		state := new(wire.Immutable[StudyState])
		snapshot.Membership.Studies = append(snapshot.Membership.Studies, study)
		snapshot.StudyStates = append(snapshot.StudyStates, state)
		if err = study.UnmarshalBinary(parts[index]); err == nil {
			err = state.UnmarshalBinary(parts[index+1])
		}
	}
	if err != nil {
		return nil, err
	}
	return snapshot, nil
}
