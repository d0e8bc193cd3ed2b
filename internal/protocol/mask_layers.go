package protocol

import (
	"fmt"
	"slices"

	"tavora.example/fedledger/internal/secagg/dispersal"
	"tavora.example/fedledger/internal/secagg/escrow"
	"tavora.example/fedledger/internal/secagg/layerproof"
	"tavora.example/fedledger/internal/secagg/mask"
	"tavora.example/fedledger/internal/wire"
)

// layerKeysLength is the number of bytes of one member in Roster.LayerKeys.
const layerKeysLength = 2 * escrow.PointLength

// GetScheme returns the parameters of the round's secret sharing.
func (opening *Opening) GetScheme() escrow.Scheme {
	return escrow.Scheme{Threshold: opening.GetLayout().RowCount, MaskLayerCount: opening.Settings.GetMaskLayerCount()}
}

// GetLayerKeys returns the part of Roster.LayerKeys of a check-in that is valid in scheme.
func (checkIn *CheckIn) GetLayerKeys(scheme escrow.Scheme) (keys []byte) {
	if scheme.MaskLayerCount == 1 {
		return nil
	}
	for _, secret := range []escrow.Secret{escrow.SelfMaskSeed, escrow.SecondMaskKey} {
		points := escrow.SelectPolynomial(checkIn.Commitments, scheme.Threshold, secret)
		keys = append(keys, points[:escrow.PointLength]...)
	}
	return keys
}

// HasTwoLayers reports whether the members give evidence with their countersignatures.
func (roster *Roster) HasTwoLayers() bool { return roster.MaskLayerCount == escrow.MaxMaskLayerCount }

// CheckLayers requires that the roster has the expectedCount mask layers of its opening, and all their keys.
func (roster *Roster) CheckLayers(expectedCount int) error {
	expectedBytes := (expectedCount - 1) * layerKeysLength * len(roster.Members)
	if roster.MaskLayerCount != expectedCount || len(roster.LayerKeys) != expectedBytes {
		return fmt.Errorf("the roster has %d mask layers and %d bytes of layer keys, expected %d and %d",
			roster.MaskLayerCount, len(roster.LayerKeys), expectedCount, expectedBytes)
	}
	return nil
}

// GetLayerKeys returns the part of LayerKeys of the member at position.
func (roster *Roster) GetLayerKeys(position int) []byte {
	length := len(roster.LayerKeys) / len(roster.Members)
	return roster.LayerKeys[position*length:][:length]
}

// NewGraph returns the neighbor graph, with all mask layers, of the roster whose encoding has rosterDigest.
func (roster *Roster) NewGraph(rosterDigest, modelDigest wire.Digest) *mask.Graph {
	graph := mask.NewGraph(roster.Domain, rosterDigest, modelDigest, roster.Members, roster.ValidatorCount)
	if !roster.HasRandomRing {
		graph.SortRingBySize()
	}
	if !roster.HasInternalEdges {
		graph.RemoveInternalEdges()
	}
	if roster.HasTwoLayers() {
		var publicKeys []escrow.Point
		for keys := range slices.Chunk(roster.LayerKeys, layerKeysLength) {
			publicKeys = append(publicKeys, escrow.Point(keys[escrow.PointLength:]))
		}
		graph.AddSecondLayer(publicKeys)
	}
	return graph
}

// NewLayerMember returns the public inputs of the evidence of the member at position. graph is that of NewGraph.
func (roster *Roster) NewLayerMember(
	graph *mask.Graph, position int, layout dispersal.Layout, budget uint64,
) *layerproof.Member {
	return &layerproof.Member{
		Masks: graph.GetNeighborhood(position), SelfMaskCommitment: escrow.Point(roster.GetLayerKeys(position)),
		Layout: layout, Budget: budget,
	}
}

// Findings is one validator's vote on some parts of an investigation.
type Findings struct {
	Parts []PartFindings `cbor:",omitempty"`
	// AreSharesLost states that the ordered shares have not opened the layer in time.
	AreSharesLost bool `cbor:",omitempty"`
}

// PartFindings names, for each hospital, its first member with a false commitment in one part of an investigation.
type PartFindings struct {
	_      struct{} `cbor:",toarray"`
	Index  int
	Faults []Fault
}

// Fault holds the recovered secrets that show a commitment to be false.
type Fault struct {
	_                     struct{} `cbor:",toarray"`
	MemberIndex           int
	MaskKey, SelfMaskSeed escrow.Scalar
}
