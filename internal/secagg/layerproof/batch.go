package layerproof

import (
	"errors"
	"fmt"
	"slices"

	"tavora.example/fedledger/internal/parallel"
	"tavora.example/fedledger/internal/secagg/field"
	"tavora.example/fedledger/internal/secagg/normproof"
	"tavora.example/fedledger/internal/secagg/sketch"
	"tavora.example/fedledger/internal/wire"
)

const (
	// budgetFactor makes the limit of a proof 128·(12·budget)², which is 4.5 times the mean squared norm of the sketch
	// of an update at its budget. Such an update exceeds it with a probability below 2⁻⁶⁴.
	budgetFactor = 12
	// MaxBatchBudget bounds the summed budgets of a batch. Validators check only the sum of its masked sketches, so its
	// members can pool their limits, and a larger pool would admit sketches that have wrapped around the field.
	MaxBatchBudget = normproof.MaxBudget / budgetFactor
	// EvidenceSizeBytes bounds the encoding of a valid Evidence.
	EvidenceSizeBytes = 16 + statementLength + field.ElementSize*normproof.SketchLength + normproof.ProofLength
	// proofsPerTask proofs share one multiplication by the generators, which costs as much as the rest of 10 proofs.
	proofsPerTask = 64
)

// Evidence accompanies a countersignature.
type Evidence struct {
	_            struct{} `cbor:",toarray"`
	Statement    Statement
	MaskedSketch normproof.Sketch
	Proof        []byte
}

func (evidence *Evidence) buildStatement(challenge wire.Digest, budget uint64) *normproof.Statement {
	return &normproof.Statement{
		Context:      wire.Domain{}.Hash("layer-proof", challenge, evidence.Statement.MemberDigest),
		Budget:       budgetFactor * budget,
		MaskedSketch: evidence.MaskedSketch,
		Masks:        evidence.Statement.Commitments[:],
	}
}

// BatchEvidence is what a gateway sends with each shard.
type BatchEvidence struct {
	Members []Evidence
	// RowSketches is the little-endian S₁ of the sum of the members' masked updates.
	RowSketches []byte
}

// Summary is the part of a BatchEvidence that validators acknowledge and the ledger orders.
type Summary struct {
	Statements []Statement
	// RowSketchDigest makes all validators check the same row sketches. Any k of those checks determine them, whereas a
	// gateway could fit separate ones to each single shard.
	RowSketchDigest wire.Digest
}

// Summarize returns the Summary of evidence.
func (evidence *BatchEvidence) Summarize() *Summary {
	summary := &Summary{RowSketchDigest: wire.HashBytes(evidence.RowSketches)}
	for index := range evidence.Members {
		summary.Statements = append(summary.Statements, evidence.Members[index].Statement)
	}
	return summary
}

// Batch holds the trusted inputs against which the evidence of one batch is checked. Members is not empty.
type Batch struct {
	Challenge wire.Digest
	Members   []*Member
}

func (batch Batch) getProjection() projection {
	return projection{batch.Members[0].Layout, batch.Challenge}
}

// SketchRows returns BatchEvidence.RowSketches of the cumulative sum. parentSum is nil for the first batch of a chain.
func (batch Batch) SketchRows(sum, parentSum []uint32) []byte {
	projection := batch.getProjection()
	rows := projection.listRows(sum)
	if parentSum != nil {
		rows = projection.listRows(sum, parentSum)
	}
	return field.AsBytes(projection.sketchRows(rows))
}

// ComputeMaskedSketch returns the true Evidence.MaskedSketch of a masked update.
func (batch Batch) ComputeMaskedSketch(masked []uint32) normproof.Sketch {
	projection := batch.getProjection()
	return projection.computeSketches(projection.listRows(masked))[0]
}

// FindInvalidProofs returns the indexes of the members whose element of evidence has a false digest or proof.
func (batch Batch) FindInvalidProofs(evidence []Evidence) (indexes []int) {
	isValid := make([]bool, len(evidence))
	parallel.ForEachRange(len(evidence), proofsPerTask, func(start, end int) {
		var claims []normproof.Claim
		for index := start; index < end; index++ {
			statement := evidence[index].buildStatement(batch.Challenge, batch.Members[index].Budget)
			claims = append(claims, normproof.Claim{Statement: statement, Proof: evidence[index].Proof})
		}
		for offset, err := range normproof.VerifyClaims(claims) {
			index := start + offset
			expectedDigest := batch.Members[index].ComputeDigest()
			isValid[index] = err == nil && evidence[index].Statement.MemberDigest == expectedDigest
		}
	})
	for index := range isValid {
		if !isValid[index] {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// MatchesSum reports whether the masked sketches add up to S₂ of the row sketches. All of those must be well formed.
func (batch Batch) MatchesSum(evidence *BatchEvidence) bool {
	var sum normproof.Sketch
	for index := range evidence.Members {
		sum = sum.Add(evidence.Members[index].MaskedSketch)
	}
	return sum == batch.getProjection().compressRows(field.AsVector[uint32](evidence.RowSketches))[0]
}

// VerifyEvidence is the check of the validator at shardIndex before it acknowledges summary. increment is its verified
// shard minus that of the parent batch. summary has one statement for each member, and evidence is untrusted.
func (batch Batch) VerifyEvidence(summary *Summary, evidence *BatchEvidence, shardIndex int, increment []uint32) error {
	var budget uint64
	for _, member := range batch.Members {
		budget += member.Budget
	}
	if budget > MaxBatchBudget {
		return fmt.Errorf("the budgets of the batch add up to %d, expected at most %d", budget, MaxBatchBudget)
	}
	actual := evidence.Summarize()
	if !slices.Equal(actual.Statements, summary.Statements) || actual.RowSketchDigest != summary.RowSketchDigest {
		return errors.New("the evidence is not that of the manifest")
	}
	projection := batch.getProjection()
	expectedBytes := field.ElementSize * projection.layout.RowCount * normproof.SketchLength
	if len(evidence.RowSketches) != expectedBytes {
		return fmt.Errorf("the row sketches have %d bytes, expected %d", len(evidence.RowSketches), expectedBytes)
	}
	rowSketches := field.AsVector[uint32](evidence.RowSketches)
	shardSketch := projection.sketchRows([]sketch.Source{sketch.NewVectorSource(increment)})
	if !field.IsCanonical(rowSketches) ||
		!slices.Equal(shardSketch, projection.layout.ExtendImage(rowSketches, shardIndex)) {
		return fmt.Errorf("shard %d does not match the row sketches", shardIndex)
	}
	if invalid := batch.FindInvalidProofs(evidence.Members); len(invalid) > 0 {
		return fmt.Errorf("the norm proof of the member at index %d is invalid", invalid[0])
	}
	if !batch.MatchesSum(evidence) {
		return errors.New("the masked sketches do not add up to the sketch of the batch")
	}
	return nil
}
