package escrow

import (
	"math/rand/v2"
	"slices"
	"testing"

	"pgregory.net/rapid"
)

type recoveryFixture struct {
	targets  []RecoveryTarget
	secrets  []Scalar
	messages [][]byte
}

// newRecoveryFixture shares targetCount secrets without encryption.
func newRecoveryFixture(validatorCount, threshold, targetCount int) recoveryFixture {
	committee := newTestCommittee(0, threshold)
	fixture := recoveryFixture{messages: make([][]byte, validatorCount)}
	otherCommitments := committee.newPolynomial().appendCommitments(nil)
	for target := range targetCount {
		coefficients := committee.newPolynomial()
		halves := []Commitments{coefficients.appendCommitments(nil), otherCommitments}
		fixture.targets = append(fixture.targets, RecoveryTarget{
			slices.Concat(halves[target%2], halves[1-target%2]), Secret(target % 2),
		})
		fixture.secrets = append(fixture.secrets, coefficients.getSecret())
		for index := range fixture.messages {
			share := coefficients.computeShare(index)
			fixture.messages[index] = append(fixture.messages[index], share[:]...)
		}
	}
	return fixture
}

func (fixture recoveryFixture) cloneMessages() [][]byte {
	messages := slices.Clone(fixture.messages)
	for index := range messages {
		messages[index] = slices.Clone(messages[index])
	}
	return messages
}

func TestThresholdSharesRecoverDealtSecrets(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		validatorCount := rapid.IntRange(1, 60).Draw(t, "validatorCount")
		threshold := rapid.IntRange(1, min(validatorCount, 20)).Draw(t, "threshold")
		committee := newTestCommittee(validatorCount, threshold)
		deal := committee.newDeal(5)
		targets := []RecoveryTarget{{deal.Commitments, MaskKey}, {deal.Commitments, SelfMaskSeed}}
		messages := make([][]byte, validatorCount)
		holders := rapid.SliceOfNDistinct(rapid.IntRange(0, validatorCount-1), threshold, threshold, rapid.ID).Draw(t,
			"holders")
		for _, holder := range holders {
			if _, isComplete := RecoverSecrets(threshold, targets, messages); isComplete {
				t.Fatalf("recovery completed with fewer than %d shares", threshold)
			}
			shares := committee.openShares(holder, SealedShares{5, deal.Commitments, deal.Ciphertexts[holder], nil})[0]
			messages[holder] = slices.Concat(shares[MaskKey][:], shares[SelfMaskSeed][:])
		}
		secrets, isComplete := RecoverSecrets(threshold, targets, messages)
		if !isComplete || secrets[0] != deal.Secrets[MaskKey] || secrets[1] != deal.Secrets[SelfMaskSeed] ||
			secrets[0] == secrets[1] {
			t.Fatalf("isComplete=%t, expected the two distinct dealt secrets", isComplete)
		}
	})
}

// Each target keeps a random subset of valid shares; the others are random, non-canonical or absent.
func TestRecoveryCompletesExactlyWithThresholdValidShares(t *testing.T) {
	const validatorCount, threshold, targetCount = 10, 4, 70
	fixture := newRecoveryFixture(validatorCount, threshold, targetCount)
	rapid.Check(t, func(t *rapid.T) {
		random := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
		incompleteTarget := rapid.IntRange(-targetCount, targetCount-1).Draw(t, "incompleteTarget")
		faultyTargetPercent := rapid.IntRange(0, 100).Draw(t, "faultyTargetPercent")
		messages := fixture.cloneMessages()
		for target := range targetCount {
			validCount := validatorCount
			if target == incompleteTarget {
				validCount = threshold - 1
			} else if random.IntN(100) < faultyTargetPercent {
				validCount = threshold + random.IntN(3)
			}
			for _, sender := range random.Perm(validatorCount)[validCount:] {
				variants := []Scalar{{}, {31: 0xff}, Scalar(newSmallScalar(random.Int()).Bytes())}
				copy(messages[sender][target*ScalarLength:], variants[random.IntN(len(variants))][:])
			}
		}
		secrets, isComplete := RecoverSecrets(threshold, fixture.targets, messages)
		if isComplete != (incompleteTarget < 0) || isComplete && !slices.Equal(secrets, fixture.secrets) {
			t.Fatalf("isComplete=%t, or the secrets differ from the dealt ones", isComplete)
		}
	})
}

// faultPatterns selects the shares that the first 19 of 60 validators falsify.
var faultPatterns = []struct {
	name    string
	isWrong func(faultySender, target, targetCount int) bool
}{
	{"none", func(_, _, _ int) bool { return false }},
	{"all", func(_, _, _ int) bool { return true }},
	{"spread", func(faultySender, target, targetCount int) bool { return target == (faultySender+1)*targetCount/20 }},
	{"rotating", func(faultySender, target, _ int) bool { return target%19 == faultySender }},
	{"late-rotating", func(faultySender, target, targetCount int) bool {
		return target > targetCount/2 && target%19 == faultySender
	}},
}

func (fixture recoveryFixture) falsifyMessages(isWrong func(faultySender, target, targetCount int) bool) [][]byte {
	messages := fixture.cloneMessages()
	for faultySender := range 19 {
		for target := range fixture.targets {
			if isWrong(faultySender, target, len(fixture.targets)) {
				messages[faultySender][target*ScalarLength+faultySender] ^= 1
			}
		}
	}
	return messages
}

func TestRecoveryToleratesNineteenFaultyValidators(t *testing.T) {
	fixture := newRecoveryFixture(60, 20, 100)
	for _, pattern := range faultPatterns {
		messages := fixture.falsifyMessages(pattern.isWrong)
		messages[20], messages[21] = messages[20][1:], append(messages[21], 0)
		clear(messages[41:])
		if secrets, isComplete := RecoverSecrets(20, fixture.targets, messages); !isComplete ||
			!slices.Equal(secrets, fixture.secrets) {
			t.Errorf("pattern=%s: isComplete=%t, or the secrets differ from the dealt ones", pattern.name, isComplete)
		}
	}
}

// Without random weights, errors of +1 and -1 in two secrets would pass the batch check.
func TestRecoveryDetectsErrorsThatCancelAcrossTargets(t *testing.T) {
	fixture := newRecoveryFixture(4, 2, 8)
	messages := fixture.cloneMessages()
	first, second := messages[0][5*ScalarLength:], messages[0][6*ScalarLength:]
	difference := newSmallScalar(1)
	copy(first, newSmallScalar(0).Add(requireScalar(Scalar(first)), difference).Bytes())
	copy(second, newSmallScalar(0).Subtract(requireScalar(Scalar(second)), difference).Bytes())
	if secrets, _ := RecoverSecrets(2, fixture.targets, messages); !slices.Equal(secrets, fixture.secrets) {
		t.Error("the secrets differ from the dealt ones")
	}
}

func FuzzRecoverSecrets(f *testing.F) {
	fixture := newRecoveryFixture(4, 2, 3)
	f.Add(fixture.messages[0], fixture.messages[0], []byte(fixture.targets[0].Commitments))
	scheme := Scheme{Threshold: 2, MaskLayerCount: 1}
	f.Add([]byte{}, make([]byte, 3*ScalarLength), make([]byte, scheme.GetCommitmentsLength()))
	f.Fuzz(func(t *testing.T, firstMessage, secondMessage, commitments []byte) {
		messages := [][]byte{firstMessage, secondMessage, fixture.messages[2], fixture.messages[3]}
		if secrets, _ := RecoverSecrets(2, fixture.targets, messages); !slices.Equal(secrets, fixture.secrets) {
			t.Fatal("two valid messages did not give the dealt secrets")
		}
		targets := append([]RecoveryTarget{{Commitments: commitments}}, fixture.targets[1:]...)
		secrets, isComplete := RecoverSecrets(2, targets, messages)
		if isComplete && !verifyCommitment(requireScalar(secrets[0]), requireValue(Point(commitments).Decode())) {
			t.Fatal("a recovered secret does not match its commitment")
		}
	})
}

func BenchmarkRecoverSecrets(b *testing.B) {
	fixture := newRecoveryFixture(60, 20, 2400)
	runBenchmark := func(name string, messages [][]byte, expectedIsComplete bool) {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				if _, isComplete := RecoverSecrets(20, fixture.targets, messages); isComplete != expectedIsComplete {
					b.Fatalf("isComplete=%t, expected %t", isComplete, expectedIsComplete)
				}
			}
		})
	}
	for _, pattern := range faultPatterns {
		runBenchmark(pattern.name, fixture.falsifyMessages(pattern.isWrong), true)
	}
	runBenchmark("too-few", fixture.messages[:19], false)
	runBenchmark("too-few-valid", fixture.falsifyMessages(faultPatterns[1].isWrong)[:38], false)
	// 19 honest messages, and each target has its twentieth valid share from another faulty validator.
	runBenchmark("faulty-needed", fixture.falsifyMessages(func(faultySender, target, _ int) bool {
		return (2400-target)%19 != faultySender
	})[:38], true)
}
