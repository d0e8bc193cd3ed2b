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
	// checksum covers the unmasked elements that AddTo has received.
	checksum uint32
}

// NewProver takes ownership of storage, which has one vector of the member's length for each layer.
func NewProver(member *Member, secrets *escrow.Secrets, storage []uint32) (*Prover, error) {
	prover := &Prover{member: member, secrets: *secrets}
	clear(storage)
	copy(prover.layers[:], slices.Collect(slices.Chunk(storage, member.Layout.ParameterCount)))
	for layer := range prover.masks {
		terms, err := member.Masks.ListTerms(layer, secrets)
		if err != nil {
			return nil, err
		}
		prover.masks[layer] = prg.NewMaskSet(terms)
	}
	return prover, nil
}

// AddTo masks the next chunk of the update, which starts at offset, as prg.MaskSet.AddTo does.
func (prover *Prover) AddTo(chunk []uint32, offset int) {
	prover.checksum = crc32.Update(prover.checksum, checksumTable, field.AsBytes(chunk))
	for layer, masks := range prover.masks {
		layerChunk := prover.layers[layer][offset:][:len(chunk)]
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
	evidence := &Evidence{Statement: Statement{MemberDigest: prover.member.ComputeDigest()}, MaskedSketch: sketches[2]}
	maskSketch := evidence.MaskedSketch.Subtract(sketches[3])
	var openings []normproof.Opening
	for layer := range prover.layers {
		opening := newOpening(challenge, layer, &prover.secrets, sketches[layer])
		// The second computation takes the layer's sketch from the three others, so no single fault affects both.
		repeated := newOpening(challenge, layer, &prover.secrets, maskSketch.Subtract(sketches[1-layer]))
		evidence.Statement.Commitments[layer] = opening.ComputeCommitment()
		if evidence.Statement.Commitments[layer] != repeated.ComputeCommitment() {
			return nil, fmt.Errorf("%w: two computations of commitment %d differ", ErrMemoryFault, layer)
		}
		openings = append(openings, opening)
	}
	// The inputs are checked after their use, so that the check covers a bit that flipped at any time before it.
	if err := prover.checkInputs(masked); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrMemoryFault, err)
	}
	evidence.Proof = normproof.CreateProof(evidence.buildStatement(challenge, prover.member.Budget), openings)
	return evidence, nil
}

func (prover *Prover) checkInputs(masked []uint32) error {
	var checksum uint32
	buffer := make([]uint32, prg.TileLength)
	for start := 0; start < len(masked); start += len(buffer) {
		tile := buffer[:copy(buffer, masked[start:])]
		for _, layer := range prover.layers {
			field.SubtractVector(tile, layer[start:][:len(tile)])
		}
		checksum = crc32.Update(checksum, checksumTable, field.AsBytes(tile))
	}
	if checksum != prover.checksum {
		return errors.New("the masked update without its layers differs from the update")
	}
	return errors.Join(prover.member.checkSecrets(0, &prover.secrets), prover.member.checkSecrets(1, &prover.secrets))
}
