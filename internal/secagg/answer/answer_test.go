package answer

import (
	"crypto/rand"
	"errors"
	"runtime"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"filippo.io/edwards25519"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/secagg/escrow"
	"tavora.example/fedledger/internal/secagg/mask"
	"tavora.example/fedledger/internal/secagg/normproof"
	"tavora.example/fedledger/internal/secagg/prg"
	"tavora.example/fedledger/internal/secagg/sketch"
	"tavora.example/fedledger/internal/wire"
)

const (
	memberCount    = 4
	parameterCount = 100
)

// fixture is a round of memberCount hospitals with one credited workstation each.
type fixture struct {
	subject  Subject
	graph    *mask.Graph
	members  []mask.Member
	maskKeys []escrow.Scalar
}

func requireValue[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func newFixture() *fixture { return newFixtureWithMembers(memberCount) }

func newFixtureWithMembers(count int) *fixture {
	round := new(fixture)
	for position := range count {
		key := hashToScalar("test", []byte{byte(position)})
		round.maskKeys = append(round.maskKeys, escrow.Scalar(key.Bytes()))
		member := mask.Member{Workstation: uint32(10 + position), MaskPublicKey: escrow.CommitScalar(key)}
		member.Hospital = identity.HospitalIndex(position)
		round.members = append(round.members, member)
	}
	round.graph = mask.NewGraph(wire.Domain{Epoch: 1, Round: 2}, wire.Digest{3}, wire.Digest{4}, round.members)
	round.subject = Subject{Masks: round.graph.GetContext(), Seed: wire.Digest{5}, ParameterCount: parameterCount}
	return round
}

func buildUpdate(position int) []uint32 {
	return slices.Repeat([]uint32{uint32(100 - position)}, parameterCount)
}

func (round *fixture) buildQuestion(position int) *Question {
	neighbors := slices.Delete(slices.Clone(round.members), position, position+1)
	return &Question{Subject: round.subject, Member: round.members[position], Budget: 1000, Neighbors: neighbors}
}

func (round *fixture) createAnswer(position int, update []uint32) (*Answer, error) {
	question := round.buildQuestion(position)
	witness := requireValue(question.ComputeWitness(round.maskKeys[position], sketch.NewVectorSource(update)))
	return question.CreateAnswer(rand.Reader, round.maskKeys[position], witness)
}

func TestHonestAnswersMatchTheirUploadsAndEachOther(t *testing.T) {
	round := newFixture()
	var questions []*Question
	var answers []Answer
	for position := range memberCount {
		vector := buildUpdate(position)
		answer := requireValue(wire.Decode[Answer](wire.Encode(requireValue(round.createAnswer(position, vector)))))
		terms := requireValue(round.graph.ListMaskTerms(position, escrow.Secrets{MaskKey: round.maskKeys[position]}))
		prg.NewMaskSet(terms[1:]).AddTo(vector, 0) // The first term is the self mask.
		sources := []sketch.Source{sketch.NewVectorSource(vector)}
		if answer.MaskedSketch != sketch.NewMatrix(round.subject.Seed).ComputeSketches(sources, 0, parameterCount)[0] {
			t.Errorf("position %d: the masked sketch is not that of the update with its pair masks", position)
		}
		for earlier := range answers {
			if answer.GetCommitment(earlier) != answers[earlier].GetCommitment(position-1) {
				t.Errorf("positions %d and %d made different commitments to their edge", earlier, position)
			}
		}
		questions = append(questions, round.buildQuestion(position))
		answers = append(answers, *answer)
	}
	if err := errors.Join(VerifyAnswers(questions, answers)...); err != nil {
		t.Fatal(err)
	}
}

func TestOversizedUpdateHasNoAnswer(t *testing.T) {
	update := slices.Repeat([]uint32{400}, parameterCount)
	if _, err := newFixture().createAnswer(0, update); !errors.Is(err, normproof.ErrOverBudget) {
		t.Fatalf("error is %v, expected %v", err, normproof.ErrOverBudget)
	}
}

func TestAnswerIsBoundToItsQuestionAndMaskKey(t *testing.T) {
	round := newFixture()
	valid := requireValue(round.createAnswer(1, buildUpdate(1)))
	signAs := func(position int, question *Question, answer *Answer) {
		digest := question.hashAnswer(question.buildStatement(answer), answer)
		answer.Signature = proveKey(digest, requireValue(round.maskKeys[position].Decode()))
	}
	for name, modify := range map[string]func(*Question, *Answer){
		"seed":            func(question *Question, _ *Answer) { question.Subject.Seed[0]++ },
		"round":           func(question *Question, _ *Answer) { question.Subject.Masks.Domain.Round++ },
		"roster":          func(question *Question, _ *Answer) { question.Subject.Masks.Roster[0]++ },
		"model":           func(question *Question, _ *Answer) { question.Subject.Masks.Model[0]++ },
		"parameter count": func(question *Question, _ *Answer) { question.Subject.ParameterCount++ },
		"budget":          func(question *Question, _ *Answer) { question.Budget++ },
		"neighbor":        func(question *Question, _ *Answer) { question.Neighbors[2].Workstation++ },
		"workstation":     func(_ *Question, answer *Answer) { answer.Workstation++ },
		"masked sketch":   func(_ *Question, answer *Answer) { answer.MaskedSketch[0] ^= 1 },
		"short list":      func(_ *Question, answer *Answer) { answer.Commitments = answer.Commitments[1:] },
		"no signature":    func(_ *Question, answer *Answer) { answer.Signature = nil },
		"another signer":  func(question *Question, answer *Answer) { signAs(0, question, answer) },
		"signed false proof": func(question *Question, answer *Answer) {
			answer.MaskedSketch[0] ^= 1
			signAs(1, question, answer)
		},
	} {
		question := round.buildQuestion(1)
		modified := *valid
		modify(question, &modified)
		errs := VerifyAnswers([]*Question{question, round.buildQuestion(1)}, []Answer{modified, *valid})
		if errs[0] == nil || errs[1] != nil {
			t.Errorf("%s: errors are %v, expected one for the modified answer only", name, errs)
		}
	}
}

func TestRefutationOpensOnlyTheTrueEdge(t *testing.T) {
	round := newFixture()
	dispute := &Dispute{Subject: round.subject, Member: round.members[2], Neighbor: round.members[0]}
	refutation := requireValue(dispute.CreateRefutation(round.maskKeys[2]))
	seed := requireValue(dispute.VerifyRefutation(refutation))
	if round.subject.ComputeCommitment(seed) != requireValue(round.createAnswer(0, buildUpdate(0))).GetCommitment(1) {
		t.Error("the recomputed commitment differs from that of the honest neighbor")
	}
	otherDispute := &Dispute{Subject: round.subject, Member: round.members[2], Neighbor: round.members[1]}
	if _, err := otherDispute.VerifyRefutation(refutation); err == nil {
		t.Error("the refutation verifies for another neighbor")
	}

	key := requireValue(round.maskKeys[2].Decode())
	neighborKey := requireValue(round.members[0].DecodePublicKey())
	// addToSharedPoint returns the best refutation that the owner of the mask key can make for another point.
	addToSharedPoint := func(addend *edwards25519.Point) *Refutation {
		point := requireValue(new(edwards25519.Point).SetBytes(refutation.SharedPoint[:]))
		encoding := escrow.Point(point.Add(point, addend).Bytes())
		proof := proveKey(dispute.computeDigest(), key, relation{neighborKey, requireValue(encoding.Decode())})
		return &Refutation{SharedPoint: encoding, Proof: proof}
	}
	if _, err := dispute.VerifyRefutation(addToSharedPoint(edwards25519.NewGeneratorPoint())); err == nil {
		t.Error("a false shared point verifies")
	}
	orderFour := requireValue(new(edwards25519.Point).SetBytes(make([]byte, escrow.PointLength)))
	if actual, err := dispute.VerifyRefutation(addToSharedPoint(orderFour)); err != nil || actual != seed {
		t.Errorf("a component of small order changes the seed or gives error %v", err)
	}
}

func TestWitnessLeavesHalfOfTheCoresToTheNextRound(t *testing.T) {
	const coreCount = 4
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(coreCount))
	round := newFixtureWithMembers(4)
	round.subject.ParameterCount = 600_000
	question := round.buildQuestion(0)
	synctest.Test(t, func(t *testing.T) {
		var workerCount atomic.Int32
		released := make(chan struct{})
		go func() {
			requireValue(question.ComputeWitness(round.maskKeys[0], func([]uint32, int) {
				workerCount.Add(1)
				<-released
			}))
		}()
		synctest.Wait()
		if actual := workerCount.Load(); actual != coreCount/2 {
			t.Errorf("%d goroutines read the update at once, expected %d", actual, coreCount/2)
		}
		close(released)
	})
}
