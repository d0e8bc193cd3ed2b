package safety

import (
	"testing"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/wire"
)

// fixture holds all keys of a committee, so it can certify anything.
type fixture struct {
	committee *identity.Committee
	keys      []*identity.PrivateKey
}

func newFixture(validatorCount int) *fixture {
	fixture := &fixture{committee: &identity.Committee{Ledger: wire.Digest{1}}}
	for index := range validatorCount {
		key := identity.NewKeyFromSeed([32]byte{byte(index)})
		fixture.keys = append(fixture.keys, key)
		fixture.committee.Keys = append(fixture.committee.Keys, key.GetPublicKey())
	}
	return fixture
}

func (fixture *fixture) newBlock(parent Header, view uint64) *Block {
	return NewBlock(fixture.committee, parent, view, []Reference{{Digest: wire.Digest{byte(view)}, BodyBytes: 1}})
}

func (fixture *fixture) certifyHeader(header Header) QuorumCertificate {
	certificate := QuorumCertificate{Header: header}
	for _, key := range fixture.keys[:fixture.committee.GetQuorum()] {
		vote := NewVote(fixture.committee, key, header)
		certificate.Attestations = append(certificate.Attestations,
			identity.Attestation{Signer: vote.Signer, Signature: vote.Signature})
	}
	return certificate
}

// certifyTimeout returns a certificate whose last signer has lockView and whose others have no lock.
func (fixture *fixture) certifyTimeout(view, lockView uint64) *TimeoutCertificate {
	quorum := fixture.committee.GetQuorum()
	certificate := &TimeoutCertificate{View: view, LockViews: make([]uint64, quorum)}
	certificate.LockViews[quorum-1] = lockView
	for signer, key := range fixture.keys[:quorum] {
		signature := key.Sign(ComputeTimeoutDigest(fixture.committee, view, certificate.LockViews[signer]))
		certificate.Attestations = append(certificate.Attestations,
			identity.Attestation{Signer: identity.ValidatorIndex(signer), Signature: signature})
	}
	return certificate
}

// newRules returns recovered rules of validator 0 with floor 2.
func (fixture *fixture) newRules() *Rules {
	rules := NewRules(fixture.committee, fixture.keys[0], 0, NewState(0))
	rules.FinishRecovery()
	return rules
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
