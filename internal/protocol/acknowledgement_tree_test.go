package protocol

import (
	"testing"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/wire"
)

// acknowledgeSubjects returns a committee of one validator, and its acknowledgements in round 1 under one signature.
// The subject of each has its index as the first byte.
func acknowledgeSubjects(subjectCount int) (*identity.Committee, []Acknowledgement) {
	key := identity.NewKeyFromSeed([32]byte{1})
	committee := &identity.Committee{Keys: []identity.PublicKey{key.GetPublicKey()}}
	leaves := make([]wire.Digest, subjectCount)
	for index := range leaves {
		leaves[index] = ComputeAcknowledgementDigest(committee.GetDomain(1), wire.Digest{byte(index)}, Bitmap{1})
	}
	root, paths := BuildAcknowledgementTree(committee.GetDomain(1), leaves)
	attestation := identity.Attestation{Signature: key.Sign(root)}
	acknowledgements := make([]Acknowledgement, subjectCount)
	for index, path := range paths {
		acknowledgements[index] = Acknowledgement{Attestation: attestation, Accepted: Bitmap{1}, Path: path}
	}
	return committee, acknowledgements
}

func TestAcknowledgementPathProvesOnlyItsOwnSubject(t *testing.T) {
	for subjectCount := 1; subjectCount <= MaxAcknowledgementsPerSignature; subjectCount++ {
		committee, acknowledgements := acknowledgeSubjects(subjectCount)
		for index := range acknowledgements {
			for subjectIndex := range subjectCount + 1 {
				subject := wire.Digest{byte(subjectIndex)}
				err := VerifyAcknowledgements(committee, 1, subject, acknowledgements[index:index+1])
				if (err == nil) != (subjectIndex == index) {
					t.Fatalf("path %d of %d for subject %d: error is %v", index, subjectCount, subjectIndex, err)
				}
			}
		}
	}
}

func TestCachedSignatureValidatesNoAlteredAcknowledgement(t *testing.T) {
	for name, alter := range map[string]func(*identity.Committee, *Acknowledgement){
		"bitmap":        func(_ *identity.Committee, target *Acknowledgement) { target.Accepted[0] = 3 },
		"signature":     func(_ *identity.Committee, target *Acknowledgement) { target.Attestation.Signature[40]++ },
		"sibling":       func(_ *identity.Committee, target *Acknowledgement) { target.Path[0]++ },
		"shorter path":  func(_ *identity.Committee, target *Acknowledgement) { target.Path = target.Path[32:] },
		"trailing byte": func(_ *identity.Committee, target *Acknowledgement) { target.Path = append(target.Path, 0) },
		"epoch":         func(committee *identity.Committee, _ *Acknowledgement) { committee.Epoch++ },
		"key": func(committee *identity.Committee, _ *Acknowledgement) {
			committee.Keys[0] = identity.NewKeyFromSeed([32]byte{2}).GetPublicKey()
		},
	} {
		committee, acknowledgements := acknowledgeSubjects(4)
		if err := VerifyAcknowledgements(committee, 1, wire.Digest{}, acknowledgements[:1]); err != nil {
			t.Fatal(err)
		}
		alter(committee, &acknowledgements[0])
		// A failed verification must not enter the cache either.
		for attempt := range 2 {
			if VerifyAcknowledgements(committee, 1, wire.Digest{}, acknowledgements[:1]) == nil {
				t.Errorf("%s: attempt %d verifies, expected an error", name, attempt)
			}
		}
	}
}

func TestTooLongAcknowledgementPathIsRefused(t *testing.T) {
	committee, acknowledgements := acknowledgeSubjects(2 * MaxAcknowledgementsPerSignature)
	if VerifyAcknowledgements(committee, 1, wire.Digest{}, acknowledgements[:1]) == nil {
		t.Errorf("a path of %d bytes verifies, expected an error", len(acknowledgements[0].Path))
	}
}
