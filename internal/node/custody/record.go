package custody

import (
	"encoding/binary"
	"fmt"
	"strings"

	"tavora.example/fedledger/internal/core/gateway"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/secagg/escrow"
	"tavora.example/fedledger/internal/secagg/layerproof"
	"tavora.example/fedledger/internal/secagg/merkle"
	"tavora.example/fedledger/internal/store"
	"tavora.example/fedledger/internal/wire"
)

// A segment is one blob with all the deliveries that were verified while the previous segment was synced:
//
//	| shard of each record | CBOR array of records | length of that array: uint32, little-endian |
//
// Its name is the round and the first record's subject. Shares are in blobs rather than in store records so that
// deleting them removes their file from the disk.
const (
	// BlobDirectory holds the secret shares and the shards of rounds in progress.
	BlobDirectory  = "custody-v1"
	blobNameFormat = "%d-%s"
	// spillSuffix marks a blob that holds only a second copy of one shard.
	spillSuffix = "-spill"
)

// record is what a validator stores before it acknowledges a delivery. It is immutable.
type record struct {
	Subject wire.Digest
	Account gateway.Account
	// Accepted and Shares describe a check-in group.
	Accepted protocol.Bitmap `cbor:",omitempty"`
	Shares   []storedShares  `cbor:",omitempty"`
	// SecondKeyShares is parallel to Shares, or empty with one mask layer.
	SecondKeyShares []escrow.Scalar `cbor:",omitempty"`
	// Manifest, Proof and shard describe a batch.
	Manifest       *protocol.BatchManifest `cbor:",omitempty"`
	Proof          merkle.Proof            `cbor:",omitempty"`
	ShardSizeBytes int                     `cbor:",omitempty"`
	shard          []byte
	// hasOwnSegment is set if the shard can be read without any other.
	hasOwnSegment bool
	// evidence is set only until the verification starts.
	evidence *layerproof.BatchEvidence
}

type storedShares struct {
	_ struct{} `cbor:",toarray"`
	// CheckIn is the check-in's digest. A workstation may have signed several, of which the ledger admits one.
	CheckIn      wire.Digest
	MaskKey      escrow.Scalar
	SelfMaskSeed escrow.Scalar
}

// writeSegments writes a segment for each record that hasOwnSegment, and one for all others.
func writeSegments(blobs store.Store, round uint64, records []*record) (names []string) {
	var shared []*record
	for _, verified := range records {
		if verified.hasOwnSegment {
			names = append(names, writeSegment(blobs, round, []*record{verified}))
		} else {
			shared = append(shared, verified)
		}
	}
	if len(shared) > 0 {
		names = append(names, writeSegment(blobs, round, shared))
	}
	return names
}

func writeSegment(blobs store.Store, round uint64, records []*record) (name string) {
	var parts [][]byte
	for _, verified := range records {
		parts = append(parts, verified.shard)
	}
	encoded := wire.Encode(records)
	parts = append(parts, binary.LittleEndian.AppendUint32(encoded, uint32(len(encoded))))
	name = formatBlobName(round, records[0].Subject)
	blobs.WriteBlob(name, parts...)
	return name
}

func formatBlobName(round uint64, subject wire.Digest) string {
	return BlobDirectory + "/" + fmt.Sprintf(blobNameFormat, round, subject)
}

// listSegments returns the names of the segments of the rounds that isSelected.
func listSegments(blobs store.Store, isSelected func(round uint64) bool) []string {
	var names []string
	for _, name := range blobs.ListBlobs(BlobDirectory) {
		var round uint64
		if _, err := fmt.Sscanf(name, blobNameFormat, &round, new(string)); err == nil && isSelected(round) {
			names = append(names, BlobDirectory+"/"+name)
		}
	}
	return names
}

// visitRecords visits the stored records of round, without those of a segment that fails its checksum.
func visitRecords(blobs store.Store, round uint64, visit func(*record)) {
	for _, name := range listSegments(blobs, func(other uint64) bool { return other == round }) {
		if strings.HasSuffix(name, spillSuffix) {
			continue
		}
		data, isFound := blobs.ReadBlob(name)
		if !isFound {
			continue
		}
		end := len(data) - 4
		segment, err := wire.Decode[[]*record](data[end-int(binary.LittleEndian.Uint32(data[end:])) : end])
		if err != nil {
			panic(&store.Failure{Operation: "read " + name, Cause: err})
		}
		for _, stored := range *segment {
			stored.shard, data = data[:stored.ShardSizeBytes], data[stored.ShardSizeBytes:]
			stored.hasOwnSegment = len(*segment) == 1
			visit(stored)
		}
	}
}

// DeleteEndedRounds deletes the shares and shards of all rounds before currentRound.
func DeleteEndedRounds(blobs store.Store, currentRound uint64) {
	for _, name := range listSegments(blobs, func(round uint64) bool { return round < currentRound }) {
		blobs.DeleteBlob(name)
	}
}
