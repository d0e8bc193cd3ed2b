package mask

import (
	"math/rand/v2"
	"slices"
	"testing"

	"filippo.io/edwards25519"
	"pgregory.net/rapid"

	"tavora.example/fedledger/internal/secagg/escrow"
	"tavora.example/fedledger/internal/secagg/field"
	"tavora.example/fedledger/internal/secagg/prg"
	"tavora.example/fedledger/internal/wire"
)

func requireValue[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func newKeyedMembers(hospitalSizes []int, seed uint64) ([]Member, []escrow.Secrets) {
	members := newMembers(hospitalSizes)
	random := rand.NewChaCha8(testDomain.Hash("test-secrets", seed))
	newScalar := func() *edwards25519.Scalar {
		uniformBytes := make([]byte, 64)
		requireValue(random.Read(uniformBytes))
		return requireValue(edwards25519.NewScalar().SetUniformBytes(uniformBytes))
	}
	secrets := make([]escrow.Secrets, len(members))
	for position := range members {
		maskKey := newScalar()
		secrets[position] = escrow.Secrets{
			escrow.MaskKey: escrow.Scalar(maskKey.Bytes()), escrow.SelfMaskSeed: escrow.Scalar(newScalar().Bytes()),
		}
		members[position].MaskPublicKey = escrow.CommitScalar(maskKey)
	}
	return members, secrets
}

func listPublishedSecrets(isCredited []bool, secrets []escrow.Secrets) []escrow.Scalar {
	published := make([]escrow.Scalar, len(secrets))
	for position := range secrets {
		published[position] = secrets[position][escrow.MaskKey]
		if isCredited[position] {
			published[position] = secrets[position][escrow.SelfMaskSeed]
		}
	}
	return published
}

func TestUnmaskedSumEqualsPlaintextSum(t *testing.T) {
	const parameterCount = 9
	rapid.Check(t, func(t *rapid.T) {
		seed := rapid.Uint64().Draw(t, "seed")
		random := rand.New(rand.NewPCG(seed, 0))
		members, secrets := newKeyedMembers(drawHospitalSizes(t, 5, 12), seed)
		graph := newTestGraph(members)
		isCredited := drawCredited(random, len(members), float64(rapid.IntRange(0, 10).Draw(t, "dropoutTenths"))/10)
		expected, actual := make([]uint32, parameterCount), make([]uint32, parameterCount)
		for position := range members {
			if !isCredited[position] {
				continue
			}
			update := make([]uint32, parameterCount)
			for index := range update {
				update[index] = random.Uint32N(field.Modulus)
			}
			field.AddVector(expected, update)
			masked := slices.Clone(update)
			prg.NewMaskSet(requireValue(graph.GetNeighborhood(position).ListTerms(0,
				&secrets[position]))).AddTo(masked, 0)
			if slices.Equal(masked, update) {
				t.Fatalf("position=%d: masking did not change the update", position)
			}
			field.AddVector(actual, masked)
		}
		prg.NewMaskSet(listUnmaskTerms(graph, isCredited, listPublishedSecrets(isCredited, secrets))).
			AddTo(actual, 0)
		if !slices.Equal(actual, expected) {
			t.Fatalf("unmasked sum=%v, expected %v", actual, expected)
		}
	})
}

// With 50 hospitals the graph is sparse. Masks between credited members must cancel without being published.
func TestUnmaskTermsOmitMasksBetweenCreditedMembers(t *testing.T) {
	members, secrets := newKeyedMembers(append([]int{30}, slices.Repeat([]int{2}, 49)...), 1)
	graph, isCredited := newTestGraph(members), drawCredited(rand.New(rand.NewPCG(1, 1)), len(members), 0.2)
	termCounts := make(map[prg.Term]int)
	creditedEndpointCount := 0
	for position := range members {
		if !isCredited[position] {
			continue
		}
		for _, term := range requireValue(graph.GetNeighborhood(position).ListTerms(0, &secrets[position])) {
			termCounts[term]++
		}
		for _, neighbor := range graph.ListNeighbors(position) {
			if isCredited[neighbor] {
				creditedEndpointCount++
			}
		}
	}
	unmaskTerms := listUnmaskTerms(graph, isCredited, listPublishedSecrets(isCredited, secrets))
	if expected := len(termCounts) - creditedEndpointCount; len(unmaskTerms) != expected {
		t.Errorf("len(unmaskTerms)=%d, expected %d", len(unmaskTerms), expected)
	}
	for _, term := range unmaskTerms {
		termCounts[term]++
	}
	for term, count := range termCounts {
		if oppositeCount := termCounts[prg.Term{Seed: term.Seed, IsNegative: !term.IsNegative}]; count != 1 ||
			oppositeCount != 1 {
			t.Fatalf("a seed occurs %d and %d times with the two signs, expected once each", count, oppositeCount)
		}
	}
}

func TestSeedsAreBoundToRoundRosterAndModel(t *testing.T) {
	members, secrets := newKeyedMembers([]int{1, 1, 1}, 1)
	members[2].MaskPublicKey = members[1].MaskPublicKey // Equal keys must not give equal seeds.
	nextRound := testDomain
	nextRound.Round++
	seeds := make(map[prg.Seed]bool)
	for _, graph := range []*Graph{
		newTestGraph(members),
		NewGraph(nextRound, testRosterDigest, testModelDigest, members, 60),
		NewGraph(testDomain, wire.Digest{}, testModelDigest, members, 60),
		NewGraph(testDomain, testRosterDigest, wire.Digest{}, members, 60),
	} {
		for _, term := range requireValue(graph.GetNeighborhood(0).ListTerms(0, &secrets[0])) {
			seeds[term.Seed] = true
		}
	}
	if len(seeds) != 4*3 {
		t.Errorf("%d distinct seeds, expected 12", len(seeds))
	}
}

func TestInvalidKeysAndArgumentsReturnErrors(t *testing.T) {
	members, secrets := newKeyedMembers([]int{1, 1}, 1)
	isCredited := []bool{false, true}
	published := listPublishedSecrets(isCredited, secrets)
	requireError := func(name string, err error) {
		if err == nil {
			t.Errorf("%s: expected an error", name)
		}
	}
	graph := newTestGraph(members)
	_, err := graph.GetNeighborhood(0).ListTerms(0, &secrets[1])
	requireError("secrets of another member", err)
	_, err = graph.ListUnmaskingTerms(isCredited, published[:1])
	requireError("too few secrets", err)
	_, err = graph.ListUnmaskingTerms(isCredited, []escrow.Scalar{secrets[0][escrow.SelfMaskSeed], published[1]})
	requireError("self-mask seed of a dropout", err)
	for _, key := range []escrow.Point{{}, {1}, {2}} {
		graph = newTestGraph([]Member{members[0], {members[1].Workstation, members[1].Hospital, key}})
		_, err = graph.GetNeighborhood(0).ListTerms(0, &secrets[0])
		requireError("masking with an invalid neighbor key", err)
		_, err = graph.ListUnmaskingTerms(isCredited, published)
		requireError("unmasking with an invalid neighbor key", err)
	}
}

// One operation is a workstation's whole work, from the roster to its terms.
func BenchmarkListTerms(b *testing.B) {
	for name, sizes := range map[string][]int{"equal": equalSizes, "skewed": skewedSizes} {
		members, secrets := newKeyedMembers(sizes, 1)
		b.Run(name, func(b *testing.B) {
			for position := 0; b.Loop(); position = (position + 1) % len(members) {
				requireValue(newTestGraph(members).GetNeighborhood(position).ListTerms(0, &secrets[position]))
			}
		})
	}
}

func BenchmarkListUnmaskTerms(b *testing.B) {
	for _, test := range []struct {
		name            string
		sizes           []int
		dropoutFraction float64
	}{
		{"equal-1%", equalSizes, 0.01}, {"equal-5%", equalSizes, 0.05}, {"equal-25%", equalSizes, 0.25},
		{"skewed-5%", skewedSizes, 0.05},
	} {
		members, secrets := newKeyedMembers(test.sizes, 1)
		graph := newTestGraph(members)
		isCredited := drawCredited(rand.New(rand.NewPCG(1, 1)), len(members), test.dropoutFraction)
		published := listPublishedSecrets(isCredited, secrets)
		b.Run(test.name, func(b *testing.B) {
			for b.Loop() {
				b.ReportMetric(float64(len(listUnmaskTerms(graph, isCredited, published))), "terms")
			}
		})
	}
}

func listUnmaskTerms(graph *Graph, isCredited []bool, secrets []escrow.Scalar) []prg.Term {
	return requireValue(graph.ListUnmaskingTerms(isCredited, secrets))
}
