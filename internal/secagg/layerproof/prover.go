package layerproof

import (
	"errors"
	"fmt"
	"hash/crc32"
	"slices"

	"tavora.example/fedledger/internal/secagg/escrow"
	"tavora.example/fedledger/internal/secagg/field"
	"tavora.example/fedledger/internal/secagg/normproof"
	"tavora.example/fedledger/internal/secagg/prg"
	"tavora.example/fedledger/internal/wire"
)

// ErrMemoryFault reports that the masks or the secrets have changed in memory, or that a computation was not
// repeatable. Evidence from those would convict the workstation's hospital.
var ErrMemoryFault = errors.New("the masked update failed its self-check; test this machine's memory")

// checksumTable is for CRC-32C, which detects accidental changes at the speed of memory.
var checksumTable = crc32.MakeTable(crc32.Castagnoli)

// Prover masks one update in two layers, and keeps both for the evidence. Expanding them again for each challenge would
// make the time to countersign grow with the number of neighbors (journal/mask-layers.md).
type Prover struct {
	member  *Member
	secrets escrow.Secrets
	masks   [escrow.MaxMaskLayerCount]*prg.MaskSet
	layers  [escrow.MaxMaskLayerCount][]uint32
	// checksum covers the update as NewProver received it.
	checksum uint32
	// maskSample is the result of sampleMasks when the keys were derived.
	maskSample maskSample
}

// maskSample is the start of the sum of all masks. A change of any derived key changes it.
type maskSample [4]uint32

func (prover *Prover) sampleMasks() (sample maskSample) {
	for _, masks := range prover.masks {
		masks.AddTo(sample[:], 0)
	}
	return sample
}

// NewProver returns the prover of update, which is not masked yet. It takes ownership of storage, which has one vector
// of that length for each layer.
func NewProver(member *Member, secrets *escrow.Secrets, update []int32, storage []uint32) (*Prover, error) {
	prover := &Prover{member: member, secrets: *secrets, checksum: crc32.Checksum(field.AsBytes(update), checksumTable)}
	clear(storage)
	copy(prover.layers[:], slices.Collect(slices.Chunk(storage, member.Layout.ParameterCount)))
	for layer := range prover.masks {
		terms, err := member.Masks.ListTerms(layer, secrets)
		if err != nil {
			return nil, err
		}
		prover.masks[layer] = prg.NewMaskSet(terms)
	}
	prover.maskSample = prover.sampleMasks()
	return prover, nil
}

// AddTo masks a chunk of the update, which starts at offset, as prg.MaskSet.AddTo does. Calls for distinct
// chunks may be concurrent.
func (prover *Prover) AddTo(chunk []uint32, offset int) {
	for layer, masks := range prover.masks {
		layerChunk := prover.layers[layer][offset:][:len(chunk)]
		// A bit that has flipped since NewProver must stay out of chunk, or checkInputs would take it for a mask.
		field.SubtractVector(chunk, layerChunk)
		masks.AddTo(layerChunk, offset)
		field.AddVector(chunk, layerChunk)
	}
}

// Erase overwrites the secrets and the layers, which together with the masked update give the unmasked one.
func (prover *Prover) Erase() {
	for _, layer := range prover.layers {
		clear(layer)
	}
	*prover = Prover{}
}

// CreateEvidence returns the evidence for masked, the complete result of AddTo, in the batch with challenge.
func (prover *Prover) CreateEvidence(challenge wire.Digest, masked []uint32) (*Evidence, error) {
	projection := projection{prover.member.Layout, challenge}
	sketches := projection.computeSketches(projection.listRows(prover.layers[0]), projection.listRows(prover.layers[1]),
		projection.listRows(masked), projection.listRows(masked, prover.layers[:]...))
	openings, commitments, err := commitLayers(challenge, &prover.secrets, sketches)
	if err != nil {
		return nil, err
	}
	// The inputs are checked after their use, so that the check covers a bit that flipped at any time before it.
	if err := prover.checkInputs(masked); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrMemoryFault, err)
	}
	evidence := &Evidence{Statement: Statement{prover.member.ComputeDigest(), commitments}, MaskedSketch: sketches[2]}
	evidence.Proof = normproof.CreateProof(evidence.buildStatement(challenge, prover.member.Budget), openings)
	return evidence, nil
}

// commitLayers computes each commitment twice. sketches are those of the two layers, the masked update and the update.
func commitLayers(
	challenge wire.Digest, secrets *escrow.Secrets, sketches []normproof.Sketch,
) (openings []normproof.Opening, commitments [escrow.MaxMaskLayerCount]normproof.Commitment, err error) {
	maskSketch := sketches[2].Subtract(sketches[3])
	for layer := range commitments {
		opening := newOpening(challenge, layer, secrets, sketches[layer])
		// The second computation takes the layer's sketch from the three others, so no single fault affects both.
		repeated := newOpening(challenge, layer, secrets, maskSketch.Subtract(sketches[1-layer]))
		commitments[layer] = opening.ComputeCommitment()
		if commitments[layer] != repeated.ComputeCommitment() {
			return nil, commitments, fmt.Errorf("%w: two computations of commitment %d differ", ErrMemoryFault, layer)
		}
		openings = append(openings, opening)
	}
	return openings, commitments, nil
}

func (prover *Prover) checkInputs(masked []uint32) error {
	var checksum uint32
	buffer := make([]uint32, prg.TileLength)
	for start := 0; start < len(masked); start += len(buffer) {
		tile := buffer[:copy(buffer, masked[start:])]
		for _, layer := range prover.layers {
			field.SubtractVector(tile, layer[start:][:len(tile)])
		}
		field.LiftSigned(field.AsVector[int32](field.AsBytes(tile)), tile)
		checksum = crc32.Update(checksum, checksumTable, field.AsBytes(tile))
	}
	if checksum != prover.checksum {
		return errors.New("the masked update without its layers differs from the update")
	}
	if prover.sampleMasks() != prover.maskSample {
		return errors.New("a derived mask key has changed")
	}
	return errors.Join(prover.member.checkSecrets(0, &prover.secrets), prover.member.checkSecrets(1, &prover.secrets))
}
