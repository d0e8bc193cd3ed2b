package investigation

import (
	"crypto/rand"
	"slices"
	"testing"

	"filippo.io/edwards25519"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/secagg/escrow"
	"tavora.example/fedledger/internal/secagg/mask"
	"tavora.example/fedledger/internal/wire"
)

// BenchmarkVerifyDelivery verifies one hospital's 40 answers, of 2,400. The cost does not depend on the model's size.
func BenchmarkVerifyDelivery(b *testing.B) {
	const memberCount, hospitalSize = 2400, 40
	maskKey, publicKey := escrow.Scalar{1}, escrow.EncodePoint(edwards25519.NewGeneratorPoint())
	var roster protocol.Roster
	for id := range uint32(memberCount) {
		member := mask.Member{
			Workstation: id, Hospital: identity.HospitalIndex(id / hospitalSize), MaskPublicKey: publicKey,
		}
		roster.Members = append(roster.Members, member)
	}
	scope := &Scope{
		Roster: wire.Encode(roster), Credited: slices.Repeat([]byte{255}, memberCount/8),
		Budgets: slices.Repeat([]uint64{1000}, memberCount),
	}
	scope.Subject.ParameterCount = 100
	verifier := NewVerifier(scope)
	var delivery protocol.AnswerDelivery
	for position := range hospitalSize {
		question := verifier.getQuestions().BuildQuestion(position, scope.Budgets[position])
		witness, err := question.ComputeWitness(maskKey, func([]uint32, int) {})
		if err != nil {
			b.Fatal(err)
		}
		created, err := question.CreateAnswer(rand.Reader, maskKey, witness)
		if err != nil {
			b.Fatal(err)
		}
		delivery.Answers = append(delivery.Answers, *created)
	}
	for b.Loop() {
		summary, err := verifier.VerifyDelivery(&delivery)
		if err != nil {
			b.Fatal(err)
		}
		b.ReportMetric(float64(len(wire.Encode(delivery))), "delivery-bytes")
		b.ReportMetric(float64(len(wire.Encode(summary))), "summary-bytes")
	}
}
