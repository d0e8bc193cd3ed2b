package layerproof

import (
	"errors"
	"math"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/secagg/dispersal"
	"tavora.example/fedledger/internal/secagg/escrow"
	"tavora.example/fedledger/internal/secagg/field"
	"tavora.example/fedledger/internal/secagg/mask"
	"tavora.example/fedledger/internal/secagg/normproof"
	"tavora.example/fedledger/internal/testing/golden"
	"tavora.example/fedledger/internal/wire"
)

const testBudget = 29_080

var testChallenge = wire.Digest{1}

func requireValue[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func deriveSecrets(position int) *escrow.Secrets {
	return &escrow.Secrets{{1, byte(position)}, {2, byte(position)}, {3, byte(position)}}
}

func commitSecret(position int, secret escrow.Secret) escrow.Point {
	return escrow.CommitScalar(requireValue(deriveSecrets(position)[secret].Decode()))
}

// newProver returns the prover at position of a roster with one member in each hospital of layout.
func newProver(layout dispersal.Layout, position int, update []uint32) *Prover {
	var members []mask.Member
	var secondKeys []escrow.Point
	for index := range layout.ShardCount {
		members = append(members, mask.Member{
			Workstation: uint32(index), Hospital: identity.HospitalIndex(index),
			MaskPublicKey: commitSecret(index, escrow.MaskKey),
		})
		secondKeys = append(secondKeys, commitSecret(index, escrow.SecondMaskKey))
	}
	graph := mask.NewGraph(wire.Domain{Round: 1}, wire.Digest{2}, wire.Digest{3}, members, 60)
	graph.AddSecondLayer(secondKeys)
	member := &Member{graph.GetNeighborhood(position), commitSecret(position, escrow.SelfMaskSeed), layout, testBudget}
	signed := field.AsVector[int32](field.AsBytes(update))
	return requireValue(NewProver(member, deriveSecrets(position), signed, make([]uint32, 2*layout.ParameterCount)))
}

// fixture is a batch of two members. The last row of its layout is padded.
type fixture struct {
	Batch
	provers  []*Prover
	updates  [][]uint32
	sum      []uint32
	evidence *BatchEvidence
}

// newFixture calls alter with the first member's prover and update before they are masked.
func newFixture(alter func(prover *Prover, update []uint32)) *fixture {
	layout := dispersal.NewLayout(1000, 7)
	created := &fixture{Batch: Batch{Challenge: testChallenge}, evidence: &BatchEvidence{}}
	created.sum = make([]uint32, layout.ParameterCount)
	for position := range 2 {
		update := make([]uint32, layout.ParameterCount)
		update[len(update)-1] = testBudget
		prover := newProver(layout, position, update)
		if position == 0 && alter != nil {
			alter(prover, update)
		}
		prover.AddTo(update, 0)
		field.AddVector(created.sum, update)
		created.Members = append(created.Members, prover.member)
		created.provers = append(created.provers, prover)
		created.updates = append(created.updates, update)
		evidence := requireValue(prover.CreateEvidence(testChallenge, update))
		created.evidence.Members = append(created.evidence.Members, *evidence)
	}
	created.evidence.RowSketches = created.SketchRows(created.sum, nil)
	return created
}

func (fixture *fixture) verifyShard(summary *Summary, index int) error {
	return fixture.VerifyEvidence(summary, fixture.evidence, index,
		fixture.Members[0].Layout.Encode(fixture.sum)[index])
}

func openLayer(prover *Prover, statement Statement, layer int) *OpenedLayer {
	return &OpenedLayer{
		Member: *prover.member, Statement: statement, Challenge: testChallenge, Layer: layer,
		MaskKey: prover.secrets[escrow.SelectMaskKey(layer)], SelfMaskSeed: prover.secrets[escrow.SelfMaskSeed],
	}
}

func judgeLayer(opened *OpenedLayer) (bool, error) {
	return opened.IsCommitmentFalse(make([]uint32, opened.Member.Layout.ParameterCount), new(atomic.Bool))
}

func TestOnlyTheFalsifiedLayerOfTheFaultyMemberDiffers(t *testing.T) {
	for _, falseLayers := range [][]int{nil, {0}, {1}, {0, 1}} {
		batch := newFixture(func(prover *Prover, update []uint32) {
			for _, layer := range falseLayers {
				prover.layers[layer][7] = 1 << 29
				update[7] += 1 << 29
			}
		})
		for index := range 7 {
			requireValue(0, batch.verifyShard(batch.evidence.Summarize(), index))
		}
		for position, prover := range batch.provers {
			for layer := range 2 {
				isFalse := requireValue(judgeLayer(openLayer(prover, batch.evidence.Members[position].Statement,
					layer)))
				if isFalse != (position == 0 && slices.Contains(falseLayers, layer)) {
					t.Errorf("falseLayers=%v, position=%d, layer=%d: isFalse=%t", falseLayers, position, layer, isFalse)
				}
			}
		}
	}
}

func TestGarbageWithoutAFalseCommitmentIsRefused(t *testing.T) {
	const shardIndex = 5
	addGarbage := func(batch *fixture) { field.AddVector(batch.sum[:1], []uint32{1 << 29}) }
	for _, test := range []struct {
		expected string
		alter    func(*fixture)
	}{
		{"does not match the row sketches", addGarbage},
		{"do not add up to the sketch", func(batch *fixture) {
			addGarbage(batch)
			batch.evidence.RowSketches = batch.SketchRows(batch.sum, nil)
		}},
		{"norm proof of the member at index 0", func(batch *fixture) {
			*batch = *newFixture(func(prover *Prover, update []uint32) {
				update[0] = 6 * testBudget
				*prover = *newProver(prover.member.Layout, 0, update)
			})
		}},
		{"norm proof of the member at index 0", func(batch *fixture) {
			// The member masks and proves for a graph without its last neighbor.
			expected := batch.Members
			*batch = *newFixture(func(prover *Prover, _ []uint32) {
				prover.member.Masks.Layers[1] = prover.member.Masks.Layers[1][:6]
			})
			batch.Members = expected
		}},
		{"norm proof of the member at index 1", func(batch *fixture) {
			batch.evidence.Members[1].MaskedSketch[0] += field.Modulus
		}},
		{"budgets of the batch add up", func(batch *fixture) { batch.Members[1].Budget = MaxBatchBudget }},
		{"row sketches have 3 bytes", func(batch *fixture) { batch.evidence.RowSketches = make([]byte, 3) }},
	} {
		batch := newFixture(nil)
		test.alter(batch)
		err := batch.verifyShard(batch.evidence.Summarize(), shardIndex)
		if err == nil || !strings.Contains(err.Error(), test.expected) {
			t.Errorf("error is %v, expected %q", err, test.expected)
		}
	}
}

// Row sketches that fit one shard and the members' sum prove nothing unless all validators have the same ones.
func TestEvidenceMustBeThatOfTheSummary(t *testing.T) {
	batch := newFixture(nil)
	for name, alter := range map[string]func(*Summary){
		"row sketches": func(summary *Summary) { summary.RowSketchDigest[0]++ },
		"commitment":   func(summary *Summary) { summary.Statements[1].Commitments[1][0]++ },
	} {
		summary := batch.evidence.Summarize()
		alter(summary)
		if batch.verifyShard(summary, 0) == nil {
			t.Errorf("a summary with other %s is accepted", name)
		}
	}
}

func TestFlippedBitGivesNoEvidence(t *testing.T) {
	for name, flipBit := range map[string]func(prover *Prover, masked []uint32){
		"layer 0":        func(prover *Prover, _ []uint32) { prover.layers[0][3] ^= 1 },
		"layer 1":        func(prover *Prover, _ []uint32) { prover.layers[1][999] ^= 1 },
		"masked update":  func(_ *Prover, masked []uint32) { masked[0] ^= 1 },
		"mask key":       func(prover *Prover, _ []uint32) { prover.secrets[escrow.SecondMaskKey][9] ^= 1 },
		"self-mask seed": func(prover *Prover, _ []uint32) { prover.secrets[escrow.SelfMaskSeed][9] ^= 1 },
	} {
		batch := newFixture(nil)
		flipBit(batch.provers[0], batch.updates[0])
		if _, err := batch.provers[0].CreateEvidence(testChallenge, batch.updates[0]); !errors.Is(err, ErrMemoryFault) {
			t.Errorf("%s: error is %v, expected %v", name, err, ErrMemoryFault)
		}
	}
}

func TestFlippedBitInASketchGivesNoCommitment(t *testing.T) {
	for flippedIndex := -1; flippedIndex < 4; flippedIndex++ {
		sketches := []normproof.Sketch{{10}, {20}, {70}, {40}}
		var expected error
		if flippedIndex >= 0 {
			sketches[flippedIndex][5] ^= 1
			expected = ErrMemoryFault
		}
		_, _, err := commitLayers(testChallenge, deriveSecrets(0), sketches)
		if !errors.Is(err, expected) {
			t.Errorf("flippedIndex=%d: error is %v, expected %v", flippedIndex, err, expected)
		}
	}
}

func TestFalseInputsConvictNobody(t *testing.T) {
	for name, alter := range map[string]func(*OpenedLayer){
		"mask key":       func(opened *OpenedLayer) { opened.MaskKey[1]++ },
		"self-mask seed": func(opened *OpenedLayer) { opened.SelfMaskSeed[1]++ },
		"neighbor":       func(opened *OpenedLayer) { opened.Member.Masks.Layers[1][2].Workstation++ },
		"layout":         func(opened *OpenedLayer) { opened.Member.Layout.ParameterCount-- },
		"layer":          func(opened *OpenedLayer) { opened.Layer = 2 },
	} {
		batch := newFixture(nil)
		opened := openLayer(batch.provers[0], batch.evidence.Members[0].Statement, 1)
		alter(opened)
		if isFalse, err := judgeLayer(opened); isFalse || err == nil {
			t.Errorf("%s: isFalse=%t, expected an error", name, isFalse)
		}
	}
}

// Validators know both keys of a dropout, and the seed and the other key of an investigated member.
func TestBlindingDependsOnTheKeyAndTheSeed(t *testing.T) {
	for layer := range 2 {
		for _, secret := range []escrow.Secret{escrow.SelectMaskKey(layer), escrow.SelfMaskSeed} {
			secrets := deriveSecrets(0)
			original := newOpening(testChallenge, layer, secrets, normproof.Sketch{})
			secrets[secret][5]++
			if newOpening(testChallenge, layer, secrets, normproof.Sketch{}) == original {
				t.Errorf("the blinding of layer %d does not depend on secret %d", layer, secret)
			}
		}
	}
}

func TestLimitSeparatesHonestUpdatesFromGarbage(t *testing.T) {
	const length, challengeCount = 100, 200
	layout := dispersal.NewLayout(length, 7)
	for name, test := range map[string]struct {
		values        []uint32
		expectedCount int
	}{
		"dense at the budget":  {slices.Repeat([]uint32{MaxBatchBudget / 10}, length), challengeCount},
		"sparse at the budget": {[]uint32{MaxBatchBudget}, challengeCount},
		"three budgets":        {[]uint32{3 * MaxBatchBudget}, 0},
		"half of the field":    {[]uint32{field.Modulus / 2, field.Modulus / 2}, 0},
		"one half":             {[]uint32{field.Modulus / 2}, 0},
		"one third":            {[]uint32{field.Modulus / 3}, 0},
		"six budgets":          {[]uint32{6 * MaxBatchBudget}, 0},
	} {
		passCount := 0
		for index := range byte(challengeCount) {
			projection := projection{layout, wire.Digest{index}}
			var values [normproof.SketchLength]int32
			field.LiftSigned(values[:], projection.computeSketches(projection.listRows(test.values))[0][:])
			norm := 0.0
			for _, value := range values {
				norm = math.Hypot(norm, float64(value))
			}
			if norm <= math.Sqrt(normproof.SketchLength)*budgetFactor*MaxBatchBudget {
				passCount++
			}
		}
		if passCount != test.expectedCount {
			t.Errorf("%s: passCount=%d, expected %d", name, passCount, test.expectedCount)
		}
	}
}

func TestGoldenVectors(t *testing.T) {
	evidence := &newFixture(nil).evidence.Members[0]
	golden.Compare(t, golden.Vectors{
		"hash/layer-binding":  evidence.Statement.ExtendBinding(wire.Domain{Round: 1}, testChallenge, wire.Digest{2}),
		"hash/layer-blinding": evidence.Statement.Commitments,
		"hash/layer-member":   evidence.Statement.MemberDigest,
		"hash/layer-proof":    wire.HashBytes(evidence.Proof),
		"hash/layer-sketch":   evidence.MaskedSketch,
	})
}

// BenchmarkFullSize has 60 hospitals, 5,000,000 parameters and batches of 40.
func BenchmarkFullSize(b *testing.B) {
	layout := dispersal.NewLayout(5_000_000, 60)
	masked := make([]uint32, layout.ParameterCount)
	prover := newProver(layout, 0, masked)
	prover.AddTo(masked, 0)
	own := requireValue(prover.CreateEvidence(testChallenge, masked))
	b.Run("create evidence", func(b *testing.B) {
		for b.Loop() {
			requireValue(prover.CreateEvidence(testChallenge, masked))
		}
	})
	batch := Batch{testChallenge, slices.Repeat([]*Member{prover.member}, 40)}
	sum := make([]uint32, layout.ParameterCount)
	field.MultiplyAddVector(sum, masked, 40)
	evidence := &BatchEvidence{slices.Repeat([]Evidence{*own}, 40), batch.SketchRows(sum, nil)}
	b.Run("verify batch", func(b *testing.B) {
		for b.Loop() {
			requireValue(0, batch.VerifyEvidence(evidence.Summarize(), evidence, 0, sum[:layout.GetShardLength()]))
		}
	})
	b.Run("investigate member", func(b *testing.B) {
		for b.Loop() {
			requireValue(openLayer(prover, own.Statement, 0).IsCommitmentFalse(sum, new(atomic.Bool)))
		}
	})
}
