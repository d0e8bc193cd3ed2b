package auditlog

import (
	"crypto/ed25519"
	"crypto/sha512"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"filippo.io/edwards25519"
	"golang.org/x/mod/sumdb/note"
	"golang.org/x/mod/sumdb/tlog"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/wire"
)

type testCommittee struct {
	*identity.Committee
	privateKeys []*identity.PrivateKey
}

func newTestCommittee(epoch uint64, size int) testCommittee {
	committee := testCommittee{Committee: &identity.Committee{Ledger: wire.Digest{1}, Epoch: epoch}}
	for index := range size {
		key := identity.NewKeyFromSeed([32]byte{byte(epoch), byte(index)})
		committee.privateKeys = append(committee.privateKeys, key)
		committee.Keys = append(committee.Keys, key.GetPublicKey())
	}
	return committee
}

func (committee testCommittee) attest(head Head, signerCount int) (attestations []identity.Attestation) {
	for index, key := range committee.privateKeys[:signerCount] {
		attestations = append(attestations, identity.Attestation{
			Signer: identity.ValidatorIndex(index), Signature: head.Sign(key),
		})
	}
	return attestations
}

func (committee testCommittee) certify(size int64, root wire.Digest) (Head, string) {
	head := Head{Ledger: committee.Ledger, Epoch: committee.Epoch, Size: size, Root: root}
	return head, head.FormatCheckpoint(committee.Committee, committee.attest(head, len(committee.Keys)))
}

// referenceLog is a log that uses only package tlog.
type referenceLog struct {
	entries [][]byte
	hashes  []tlog.Hash
}

func (log *referenceLog) ReadHashes(indexes []int64) (hashes []tlog.Hash, _ error) {
	for _, index := range indexes {
		hashes = append(hashes, log.hashes[index])
	}
	return hashes, nil
}

func (log *referenceLog) add(entry []byte) []tlog.Hash {
	added := requireValue(tlog.StoredHashes(int64(len(log.entries)), entry, log))
	log.entries, log.hashes = append(log.entries, entry), append(log.hashes, added...)
	return added
}

// addAndProve appends entry and proves it under a checkpoint of committee.
func (log *referenceLog) addAndProve(committee testCommittee, entry any) Proof {
	log.add(FormatEntry(entry))
	size := int64(len(log.entries))
	_, checkpoint := committee.certify(size, wire.Digest(requireValue(tlog.TreeHash(size, log))))
	return *NewProof(log.entries[size-1], size-1, requireValue(tlog.ProveRecord(size, size-1, log)), checkpoint)
}

func TestFrontierMatchesTlog(t *testing.T) {
	var frontier Frontier
	var reference referenceLog
	for size := range int64(300) {
		root := frontier.GetRoot()
		if expected := requireValue(tlog.TreeHash(size, &reference)); root != wire.Digest(expected) {
			t.Fatalf("size %d: root is %s, expected %s", size, root, expected)
		}
		for position, hash := range requireValue(reference.ReadHashes(ListFrontierIndexes(size))) {
			if frontier.Hashes[position] != wire.Digest(hash) {
				t.Fatalf("size %d: frontier hash %d is not at its storage index", size, position)
			}
		}
		entry, shallowCopy := fmt.Append(nil, size), frontier
		if !slices.Equal(frontier.AppendAndListHashes(entry), reference.add(entry)) {
			t.Fatalf("size %d: the completed hashes differ from those of tlog", size)
		}
		if shallowCopy.GetRoot() != root {
			t.Fatalf("size %d: Append changed a copy of the frontier", size)
		}
		frontier = *requireValue(wire.Decode[Frontier](wire.Encode(frontier)))
	}
}

func TestCheckpointIsASignedNote(t *testing.T) {
	for _, size := range []int{4, 60, 148} {
		committee := newTestCommittee(1, size)
		head, checkpoint := committee.certify(7, wire.Digest{2})
		var verifiers []note.Verifier
		for _, key := range committee.Keys {
			verifiers = append(verifiers, requireValue(note.NewVerifier(FormatVerifierKey(key))))
		}
		opened, err := note.Open([]byte(checkpoint), note.VerifierList(verifiers...))
		if err != nil || len(opened.Sigs) != committee.GetQuorum() {
			t.Fatalf("%d validators: note.Open returned %v, %v", size, opened, err)
		}
		if lines := strings.Split(opened.Text, "\n"); lines[1] != "7" || lines[2] != tlog.Hash(head.Root).String() {
			t.Errorf("checkpoint lines are %q", lines)
		}
		for _, open := range []func(*identity.Committee, string) (Head, error){openCheckpoint, OpenCheckpointStrict} {
			if actual, err := open(committee.Committee, checkpoint); err != nil || actual != head {
				t.Errorf("%d validators: head is %v, %v; expected %v", size, actual, err, head)
			}
		}
	}
}

func TestInvalidCheckpointsAreRefused(t *testing.T) {
	committee := newTestCommittee(1, 7)
	head, valid := committee.certify(7, wire.Digest{2})
	format := func(attestations []identity.Attestation) string {
		return head.FormatCheckpoint(committee.Committee, attestations)
	}
	short := committee.attest(head, committee.GetQuorum()-1)
	otherLedger := newTestCommittee(1, 7)
	otherLedger.Ledger[0]++
	_, foreign := otherLedger.certify(7, head.Root)
	_, unknownSigners := testCommittee{
		&identity.Committee{
			Ledger: head.Ledger, Epoch: 1, Keys: newTestCommittee(2, 7).Keys,
		}, newTestCommittee(2, 7).privateKeys,
	}.certify(7, head.Root)
	for name, checkpoint := range map[string]string{
		"empty":            "",
		"one signer short": format(short),
		"repeated signer":  format(append(slices.Clone(short), short[0])),
		"another's key": format(append(slices.Clone(short),
			identity.Attestation{Signer: 6, Signature: short[0].Signature})),
		"other size":        strings.Replace(valid, "\n7\n", "\n8\n", 1),
		"padded size":       strings.Replace(valid, "\n7\n", "\n07\n", 1),
		"other root":        strings.Replace(valid, tlog.Hash(head.Root).String(), tlog.Hash{3}.String(), 1),
		"other epoch":       strings.Replace(valid, "epoch 1", "epoch 2", 1),
		"inserted text":     strings.Replace(valid, "\n\n", "\n\nunsigned\n\n", 1),
		"other ledger":      foreign,
		"unknown validator": unknownSigners,
	} {
		_, err := openCheckpoint(committee.Committee, checkpoint)
		_, strictErr := OpenCheckpointStrict(committee.Committee, checkpoint)
		if !errors.Is(err, ErrInvalidCheckpoint) || !errors.Is(strictErr, ErrInvalidCheckpoint) {
			t.Errorf("%s: errors are %v and %v, expected ErrInvalidCheckpoint", name, err, strictErr)
		}
	}
}

// signWithTorsion returns a signature whose R has a component of order 2, which only cofactored verification accepts.
func signWithTorsion(key *identity.PrivateKey, message []byte) identity.Signature {
	expanded := sha512.Sum512(key.GetEd25519().Seed())
	secret := requireValue(edwards25519.NewScalar().SetBytesWithClamping(expanded[:32]))
	nonce := requireValue(edwards25519.NewScalar().SetUniformBytes(expanded[:]))
	orderTwo := requireValue(new(edwards25519.Point).SetBytes(slices.Concat([]byte{0xec},
		slices.Repeat([]byte{0xff}, 30), []byte{0x7f})))
	commitment := new(edwards25519.Point).ScalarBaseMult(nonce)
	encoded := commitment.Add(commitment, orderTwo).Bytes()
	hash := sha512.Sum512(slices.Concat(encoded, key.GetEd25519().Public().(ed25519.PublicKey), message))
	challenge := requireValue(edwards25519.NewScalar().SetUniformBytes(hash[:]))
	return identity.Signature(slices.Concat(encoded, challenge.MultiplyAdd(challenge, secret, nonce).Bytes()))
}

func TestStrictVerificationRefusesWhatOtherVerifiersWould(t *testing.T) {
	committee := newTestCommittee(1, 4)
	head, valid := committee.certify(7, wire.Digest{2})
	attestations := committee.attest(head, 3)
	attestations[1].Signature = signWithTorsion(committee.privateKeys[1], []byte(head.formatText()))
	if head.VerifySignature(committee.Keys[1], attestations[1].Signature) {
		t.Error("VerifySignature accepts a signature that crypto/ed25519 refuses")
	}
	for name, checkpoint := range map[string]string{
		"torsion": head.FormatCheckpoint(committee.Committee, attestations),
		"witness": valid + "— witness AAAAAAAA\n",
	} {
		if _, err := openCheckpoint(committee.Committee, checkpoint); err != nil {
			t.Errorf("%s: OpenCheckpoint: %v", name, err)
		}
		if _, err := OpenCheckpointStrict(committee.Committee, checkpoint); err == nil {
			t.Errorf("%s: OpenCheckpointStrict accepts it", name)
		}
	}
}

func newEpochEntry(committee testCommittee) Epoch {
	entry := Epoch{Header: Header{Type: TypeEpoch}, Epoch: committee.Epoch}
	for _, key := range committee.Keys {
		entry.Validators = append(entry.Validators, EpochValidator{Key: key})
	}
	return entry
}

func TestVerifierFollowsEpochs(t *testing.T) {
	first, second, third := newTestCommittee(1, 4), newTestCommittee(2, 7), newTestCommittee(3, 4)
	contribution := Contribution{Header: Header{Type: TypeContribution, Round: 1}, Workstation: "a"}
	var log referenceLog
	early := log.addAndProve(first, contribution)
	skipping := log.addAndProve(first, newEpochEntry(third))
	selfSigned := log.addAndProve(second, newEpochEntry(second))
	handover := log.addAndProve(first, newEpochEntry(second))
	afterEnd := log.addAndProve(first, contribution)
	current := log.addAndProve(second, contribution)

	verifier := NewVerifier(first.Committee)
	for name, proof := range map[string]Proof{"contribution": early, "skipping": skipping, "self-signed": selfSigned} {
		if _, err := verifier.Extend([]Proof{proof}); err == nil {
			t.Fatalf("%s: the verifier advanced", name)
		}
	}
	clone := verifier
	verifier, err := verifier.Extend([]Proof{handover})
	if err != nil || verifier.GetEpoch() != 2 || clone.GetEpoch() != 1 {
		t.Fatalf("the error is %v and the original is in epoch %d, expected epochs 2 and 1", err, clone.GetEpoch())
	}
	entry, err := VerifyEntry[Contribution](verifier, current, TypeContribution)
	if err != nil || *entry != contribution {
		t.Errorf("entry is %v, %v; expected %v", entry, err, contribution)
	}
	if _, _, err := verifier.VerifyProof(early); !errors.Is(err, ErrEndedEpoch) {
		t.Errorf("an earlier checkpoint of an ended epoch gives %v, expected %v", err, ErrEndedEpoch)
	}
	if replayed, err := verifier.Extend([]Proof{handover}); replayed != verifier {
		t.Errorf("a replayed epoch entry changes the verifier or fails: %v", err)
	}
	if _, err := verifier.Extend([]Proof{skipping}); err == nil {
		t.Error("an epoch entry that the ended epoch signed is accepted")
	}
	_, err = verifier.Extend([]Proof{log.addAndProve(first, newEpochEntry(newTestCommittee(2, 4)))})
	if branch, isBranch := errors.AsType[*BranchError](err); !isBranch || branch.Known != handover {
		t.Errorf("a second end of epoch 1 gives %v, expected a *BranchError", err)
	}
	if _, _, err := verifier.VerifyProof(afterEnd); !errors.Is(err, ErrInvalidCheckpoint) {
		t.Errorf("an ended epoch certified a later entry: %v", err)
	}
	if _, _, err := clone.VerifyProof(current); !errors.Is(err, ErrInvalidCheckpoint) {
		t.Errorf("an unknown epoch certified an entry: %v", err)
	}
}

func newTestProof(committee testCommittee) Proof {
	var log referenceLog
	for index := range 6 {
		log.add(fmt.Append(nil, index))
	}
	return log.addAndProve(committee, Header{Type: TypeRoster, Round: 3})
}

func TestProofFormat(t *testing.T) {
	committee := newTestCommittee(1, 4)
	verifier, proof := NewVerifier(committee.Committee), newTestProof(committee)
	if !strings.HasPrefix(proof.Text, "c2sp.org/tlog-proof@v1\nindex 6\n") {
		t.Fatalf("proof is %q", proof.Text)
	}
	withExtra := Proof{proof.Entry, strings.Replace(proof.Text, "index", "extra AAAA\nindex", 1)}
	if index, head, err := verifier.VerifyProof(withExtra); err != nil || index != 6 || head.Size != 7 {
		t.Errorf("index is %d and head %v with error %v, expected 6 of 7", index, head, err)
	}
	for _, invalid := range []Proof{
		{proof.Entry + " ", proof.Text},
		{proof.Entry, strings.Replace(proof.Text, "index 6", "index 5", 1)},
		{proof.Entry, strings.Replace(proof.Text, "index 6", "index -6", 1)},
		{proof.Entry, strings.Replace(proof.Text, "@v1", "@v2", 1)},
	} {
		if _, _, err := verifier.VerifyProof(invalid); !errors.Is(err, ErrInvalidProof) {
			t.Errorf("error is %v, expected ErrInvalidProof for %q", err, invalid)
		}
	}
}

func FuzzVerifyProof(f *testing.F) {
	committee := newTestCommittee(1, 4)
	verifier, valid := NewVerifier(committee.Committee), newTestProof(committee)
	f.Add(valid.Entry, valid.Text)
	f.Add(valid.Entry, strings.Replace(valid.Text, "\n7\n", "\n9223372036854775807\n", 1))
	f.Fuzz(func(t *testing.T, entry, text string) {
		if _, _, err := verifier.VerifyProof(Proof{entry, text}); err != nil {
			return
		}
		// An accepted proof may add or reorder lines, but has no second encoding of any.
		for line := range strings.Lines(valid.Text) {
			if entry != valid.Entry || line != "\n" && strings.Count("\n"+text, "\n"+line) != 1 {
				t.Fatalf("entry %q is accepted with the proof %q", entry, text)
			}
		}
	})
}

func openCheckpoint(committee *identity.Committee, checkpoint string) (Head, error) {
	return newSigningCommittee(committee).openCheckpoint(checkpoint)
}

func BenchmarkOpenCheckpoint(b *testing.B) {
	committee := newTestCommittee(1, 60)
	_, checkpoint := committee.certify(7, wire.Digest{2})
	for name, open := range map[string]func(*identity.Committee, string) (Head, error){
		"batch": openCheckpoint, "strict": OpenCheckpointStrict,
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				requireValue(open(committee.Committee, checkpoint))
			}
		})
	}
}
