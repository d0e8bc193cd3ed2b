package aggregator

import (
	"encoding/binary"
	"fmt"

	"tavora.example/fedledger/internal/host"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/model"
	"tavora.example/fedledger/internal/model/rice"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/secagg/dispersal"
	"tavora.example/fedledger/internal/secagg/field"
	"tavora.example/fedledger/internal/wire"
)

// stripe is a range of columns in all k rows of the code. Validators share the unmasking: each unmasker computes a
// quota of stripes and announces their digests. A stripe is known once it is computed locally, or once f+1 validators,
// and so an honest one, have announced the digest of its fetched content.
type stripe struct {
	index, columnCount int
	// segments holds its range of the vector in each row. Only the last ones can lack elements, which are padding.
	segments []segment
	isOwn    bool
	// masks holds the sum of the masks for each segment, and maskedSum is codeword.rows, until a worker adds them.
	masks                 [][]uint32
	maskedSum             []uint32
	isExpanded, isDecoded bool
	// announcements holds the first digest from each validator, and sources their keys in order of arrival.
	announcements map[identity.PublicKey]wire.Digest
	sources       []identity.PublicKey
	// digest is the one that the most validators, matchCount, have announced.
	digest     wire.Digest
	matchCount int
	// fetched is nil unless a source has answered with content that may be right.
	fetched *fetchedStripe
	// isAssembled is set once a worker decodes the known content into the aggregate.
	isKnown, isAssembled bool
}

// segment is the range [start, end) of the vector.
type segment struct{ start, end int }

func newStripes(layout dispersal.Layout, stripeCount int) []*stripe {
	stripes, shardLength := make([]*stripe, stripeCount), layout.GetShardLength()
	for index := range stripes {
		start, end := index*shardLength/stripeCount, (index+1)*shardLength/stripeCount
		part := &stripe{index: index, columnCount: end - start, announcements: map[identity.PublicKey]wire.Digest{}}
		for row := range layout.RowCount {
			part.segments = append(part.segments, segment{
				start: min(row*shardLength+start, layout.ParameterCount),
				end:   min(row*shardLength+end, layout.ParameterCount),
			})
		}
		stripes[index] = part
	}
	return stripes
}

// getColumn returns the first column of the stripe at position. Beyond the last stripe, both continue to count.
func (aggregator *Aggregator) getColumn(position int) int {
	return position * aggregator.shardLength / len(aggregator.stripes)
}

// countColumnBytes returns the size of stripes in one shard.
func (aggregator *Aggregator) countColumnBytes(stripes protocol.StripeRange) int {
	return field.ElementSize * (aggregator.getColumn(stripes.End) - aggregator.getColumn(stripes.First))
}

// getMaxSize bounds the content of the stripe. Two coordinates that share an element take at most 4.5 bytes.
func (part *stripe) getMaxSize() int {
	return rice.GetMaxSize(part.columnCount*len(part.segments)) * 9 / 8
}

// listUnknownStripes returns the unknown stripes of this validator's quota, and all others, from the quota's first on.
func (aggregator *Aggregator) listUnknownStripes() (own, others []*stripe) {
	firstIndex := aggregator.quotas.ranges[aggregator.Self].First
	for offset := range aggregator.stripes {
		switch part := aggregator.stripes[(firstIndex+offset)%len(aggregator.stripes)]; {
		case part.isKnown:
		case part.isOwn:
			own = append(own, part)
		default:
			others = append(others, part)
		}
	}
	return own, others
}

// countMissingAnnouncements returns 0 once the digest of part is proven.
func (aggregator *Aggregator) countMissingAnnouncements(part *stripe) int {
	return max(aggregator.State.Committee.GetThreshold()-part.matchCount, 0)
}

// drawStripe returns an unproven one of parts that isEligible, or nil. Each missing announcement is equally likely, so
// that the validators divide the work of slow or silent peers.
func (aggregator *Aggregator) drawStripe(parts []*stripe, isEligible func(*stripe) bool) *stripe {
	var candidates []*stripe
	for _, part := range parts {
		if isEligible(part) {
			for range aggregator.countMissingAnnouncements(part) {
				candidates = append(candidates, part)
			}
		}
	}
	if len(candidates) == 0 {
		return nil
	}
	var random [4]byte
	aggregator.Host.ReadRandom(random[:])
	return candidates[int(binary.LittleEndian.Uint32(random[:]))%len(candidates)]
}

// updateStripes advances the unknown stripes.
func (aggregator *Aggregator) updateStripes() {
	own, others := aggregator.listUnknownStripes()
	aggregator.fetchStripes(own, others)
	aggregator.updateExpansion(own, others)
	for _, part := range aggregator.stripes {
		if part.masks != nil && part.maskedSum != nil {
			aggregator.unmaskStripe(part)
		}
	}
}

// getPacking needs the roster.
func (aggregator *Aggregator) getPacking() model.Packing {
	if aggregator.packing == nil {
		aggregator.packing = new(aggregator.State.Study.Manifest.NewPacking(aggregator.State.GetEncoding()))
	}
	return *aggregator.packing
}

// unmaskStripe adds the masks of part to its masked sum, and announces the result. The content holds the coordinates of
// the segments in sequence, because those compress better than elements that carry two.
func (aggregator *Aggregator) unmaskStripe(part *stripe) {
	masks, maskedSum, context, packing := part.masks, part.maskedSum, aggregator.State.Context, aggregator.getPacking()
	part.masks = nil
	part.maskedSum = nil
	aggregator.runWork(func() func() {
		coordinates, rows := part.newCoordinates(packing)
		for row, values := range masks {
			field.AddVector(values, maskedSum[row*part.columnCount:][:len(values)])
			signed := field.AsVector[int32](field.AsBytes(values))
			field.LiftSigned(signed, values)
			packing.Unpack(rows[row], signed, part.segments[row].start)
		}
		content := rice.Encode(coordinates)
		reference := protocol.StripeReference{
			Round: context.Domain.Round, Index: part.index, Digest: hashStripe(context.Domain, content),
		}
		return func() {
			aggregator.setStripeContent(part, content)
			host.Broadcast(aggregator.Host, context.Committee.Keys, context.Committee.Keys[aggregator.Self],
				wire.NewMessage(wire.KindStripeDigest, reference))
		}
	})
}

// newCoordinates returns a buffer for the coordinates of the stripe, and its part for each segment.
func (part *stripe) newCoordinates(packing model.Packing) (coordinates []int32, rows [][]int32) {
	offsets := []int{0}
	for row, segment := range part.segments {
		length := packing.GetCoordinateIndex(segment.end) - packing.GetCoordinateIndex(segment.start)
		offsets = append(offsets, offsets[row]+length)
	}
	coordinates = make([]int32, offsets[len(part.segments)])
	for row := range part.segments {
		rows = append(rows, coordinates[offsets[row]:offsets[row+1]])
	}
	return coordinates, rows
}

// decodeContent writes content, which is that of the stripe, to its segments of aggregate.
func (part *stripe) decodeContent(aggregate []int32, content []byte, packing model.Packing) error {
	coordinates, rows := part.newCoordinates(packing)
	if err := rice.Decode(coordinates, content); err != nil {
		return fmt.Errorf("stripe %d: %w", part.index, err)
	}
	for row, segment := range part.segments {
		copy(aggregate[packing.GetCoordinateIndex(segment.start):], rows[row])
	}
	return nil
}

func (aggregator *Aggregator) setStripeContent(part *stripe, content []byte) {
	aggregator.StripeServer.contents[part.index] = content
	part.masks = nil
	part.maskedSum = nil
	part.fetched = nil
	part.isKnown = true
	aggregator.cancelUnneededExpansion()
}

func hashStripe(domain wire.Domain, content []byte) wire.Digest {
	return domain.HashBulk("aggregate-stripe", content)
}
