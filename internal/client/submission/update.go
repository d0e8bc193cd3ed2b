package submission

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/parallel"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/secagg/field"
	"tavora.example/fedledger/internal/secagg/layerproof"
	"tavora.example/fedledger/internal/secagg/prg"
	"tavora.example/fedledger/internal/wire"
)

const (
	// chunkLength elements (256 KiB) stay in the L2 cache from masking through hashing to encryption for the socket.
	chunkLength = 16 * prg.TileLength
	// One core masks for 60 neighbors at 2 Gbit/s. So a large update has up to maxParallelChunkCount chunks masked at
	// once, in at least minStepCount steps, which overlap with the upload.
	maxParallelChunkCount, minStepCount = 32, 64
)

// Update is a masked update. It masks and hashes each chunk when that is first read, and keeps the result for
// countersigning and for other gateways. No method exposes an element that is not yet masked.
type Update struct {
	// IsClipped is signed with the contribution. It must not change after the first call of Countersign.
	IsClipped bool
	// Provenance is signed like IsClipped, and must have passed Validate.
	Provenance protocol.Provenance

	participation *Participation
	sampleCount   uint32
	vector        []uint32
	hasTwoLayers  bool

	mutex sync.Mutex
	// The first maskedLength elements of vector are masked, hashed and immutable.
	maskedLength int
	addMasks     func(chunk []uint32, offset int)
	// prover is nil with one mask layer, and after EraseSecrets.
	prover *layerproof.Prover
	hasher wire.BulkHasher
	digest wire.Digest
}

// newUpdate derives the masks of participation, whose mutex the caller holds.
func newUpdate(participation *Participation, encoded []int32) (*Update, error) {
	opening := participation.opening
	roster := participation.roster
	bufferLength := participation.GetBufferLength()
	buffer := field.AsVector[uint32](field.AsBytes(slices.Grow(encoded, bufferLength-len(encoded))[:bufferLength]))
	update := &Update{
		participation: participation,
		sampleCount:   participation.checkIn.CheckIn.SampleCount,
		vector:        buffer[:len(encoded):len(encoded)],
		hasTwoLayers:  roster.content.HasTwoLayers(),
		hasher:        protocol.NewUpdateHasher(opening.Domain),
	}
	graph := roster.content.NewGraph(roster.digest, opening.Model)
	if !update.hasTwoLayers {
		terms, err := graph.GetNeighborhood(roster.position).ListTerms(0, participation.secrets)
		if err != nil {
			return nil, err
		}
		update.addMasks = prg.NewMaskSet(terms).AddTo
		update.vector = slices.Clip(buffer[:len(roster.budgets.GetPacking().Pack(encoded))])
		return update, nil
	}
	member := roster.content.NewLayerMember(graph, roster.position, opening.GetLayout(), roster.getBudget())
	var err error
	update.prover, err = layerproof.NewProver(member, participation.secrets, encoded, buffer[len(encoded):])
	update.addMasks = update.prover.AddTo
	return update, err
}

// maskUpTo makes sure that the elements before end are masked.
func (update *Update) maskUpTo(end int) {
	update.mutex.Lock()
	defer update.mutex.Unlock()
	stepLength := chunkLength * min(maxParallelChunkCount, max(1, len(update.vector)/chunkLength/minStepCount))
	for update.maskedLength < end {
		part := update.vector[update.maskedLength:min(update.maskedLength+stepLength, len(update.vector))]
		parallel.ForEachRange(len(part), chunkLength, func(chunkStart, chunkEnd int) {
			chunk := part[chunkStart:chunkEnd]
			field.ReduceSigned(chunk, field.AsVector[int32](field.AsBytes(chunk)))
			update.addMasks(chunk, update.maskedLength+chunkStart)
		})
		_, _ = update.hasher.Write(field.AsBytes(part))
		update.maskedLength += len(part)
		if update.maskedLength == len(update.vector) {
			update.digest = update.hasher.GetDigest()
			update.addMasks = nil
		}
	}
}

// GetSizeBytes returns the number of bytes that WriteTo writes.
func (update *Update) GetSizeBytes() int { return len(update.vector) * field.ElementSize }

// WriteTo writes the body of protocol.FinishUpload. Every call writes the same bytes.
func (update *Update) WriteTo(writer io.Writer) (int64, error) { return update.writeFrom(writer, 0) }

// GetRemainder returns the bytes of WriteTo that follow receivedBytes, which is that of protocol.Response.
func (update *Update) GetRemainder(receivedBytes int) (io.WriterTo, error) {
	if receivedBytes < 0 || receivedBytes > update.GetSizeBytes() || receivedBytes%field.ElementSize != 0 {
		return nil, fmt.Errorf("the gateway states ReceivedBytes=%d, expected a multiple of %d from 0 to %d",
			receivedBytes, field.ElementSize, update.GetSizeBytes())
	}
	return remainder{update, receivedBytes / field.ElementSize}, nil
}

type remainder struct {
	update     *Update
	startIndex int
}

// WriteTo implements io.WriterTo.
func (body remainder) WriteTo(writer io.Writer) (int64, error) {
	return body.update.writeFrom(writer, body.startIndex)
}

func (update *Update) writeFrom(writer io.Writer, startIndex int) (int64, error) {
	var total int64
	for start := startIndex; start < len(update.vector); start += chunkLength {
		end := min(start+chunkLength, len(update.vector))
		update.maskUpTo(end)
		count, err := writer.Write(field.AsBytes(update.vector[start:end]))
		if total += int64(count); err != nil {
			return total, err
		}
	}
	return total, nil
}

// GetVector returns the masked update. The caller must not modify it.
func (update *Update) GetVector() []uint32 {
	update.maskUpTo(len(update.vector))
	return update.vector
}

// GetDigest returns the digest of the masked update.
func (update *Update) GetDigest() wire.Digest {
	update.maskUpTo(len(update.vector))
	return update.digest
}

// Countersign returns the protocol.Countersign request for commitment, which must list this update.
func (update *Update) Countersign(commitment *protocol.BatchCommitment) (protocol.Request, error) {
	participation := update.participation
	own := protocol.BatchMember{Workstation: participation.enrollment.ID, UpdateDigest: update.GetDigest()}
	isOfHospital := commitment.Hospital == participation.hospital || commitment.Hospital == identity.RemoteHospitals
	if !isOfHospital || !slices.Contains(commitment.Members, own) {
		return protocol.Request{}, fmt.Errorf("the batch of hospital %d with %d members lacks workstation %d of "+
			"hospital %d with update %s",
			commitment.Hospital, len(commitment.Members), own.Workstation, participation.hospital, own.UpdateDigest)
	}
	for position := 1; position < len(commitment.Members); position++ {
		if id := commitment.Members[position].Workstation; id <= commitment.Members[position-1].Workstation {
			return protocol.Request{}, fmt.Errorf("batch position %d: workstation %d is repeated or out of order",
				position, id)
		}
	}
	domain := participation.opening.Domain
	challenge := commitment.ComputeChallenge(domain)
	fingerprint := field.AsBytes(participation.opening.GetLayout().FingerprintVector(challenge, update.vector))
	binding := protocol.ComputeBatchBinding(domain, challenge, fingerprint)
	var evidence *layerproof.Evidence
	if update.hasTwoLayers {
		var err error
		evidence, err = update.createEvidence(challenge)
		if err != nil {
			return protocol.Request{}, err
		}
		binding = evidence.Statement.ExtendBinding(domain, challenge, binding)
	}
	digest := protocol.ComputeContributionDigest(domain, update.sampleCount, own.UpdateDigest, binding)
	digest = protocol.AddClippingFlag(domain, digest, update.IsClipped)
	digest = protocol.AddProvenance(domain, digest, participation.opening.GetStudyID(), update.Provenance)
	signature := participation.key.Sign(digest)
	return protocol.Request{
		Operation: protocol.Countersign, Round: domain.Round, Digest: &challenge, Evidence: evidence,
		Countersignature: &protocol.Countersignature{Fingerprint: fingerprint, Signature: signature},
		IsClipped:        update.IsClipped,
		Provenance:       update.Provenance,
	}, nil
}

func (update *Update) createEvidence(challenge wire.Digest) (*layerproof.Evidence, error) {
	update.mutex.Lock()
	defer update.mutex.Unlock()
	if update.prover == nil {
		return nil, errors.New("the secrets of the update are erased")
	}
	return update.prover.CreateEvidence(challenge, update.vector)
}

// EraseSecrets overwrites what an update with two mask layers keeps for Countersign. Call it once the update is
// credited or abandoned.
func (update *Update) EraseSecrets() {
	update.mutex.Lock()
	defer update.mutex.Unlock()
	if update.prover != nil {
		update.prover.Erase()
		update.prover = nil
	}
}

// GetMaxReceiptWithin returns the longest protocol.Response.ReceiptWithin that a workstation honors. Its own gateway
// may keep its last batch for the deadline. Another gets a quarter of the longest upload phase, so that time remains
// for further gateways, but at least 30 s, so that load alone causes no failover.
func GetMaxReceiptWithin(settings *membership.Settings, isOwnGateway bool) time.Duration {
	const minimum = 30 * time.Second
	uploadPhase := time.Duration(settings.SubmitTimeout + settings.RoundPeriod)
	if isOwnGateway {
		return uploadPhase + max(minimum, uploadPhase/4)
	}
	return max(minimum, uploadPhase/4)
}
