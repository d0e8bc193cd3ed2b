package safety

import (
	"slices"
	"testing"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/wire"
)

func TestQuorumsShareAnHonestValidator(t *testing.T) {
	for validatorCount := 4; validatorCount <= 200; validatorCount++ {
		quorum, faultLimit := identity.GetQuorum(validatorCount), identity.GetFaultLimit(validatorCount)
		if 2*quorum-validatorCount <= faultLimit || quorum > validatorCount-faultLimit {
			t.Errorf("n=%d: quorum %d is unsafe or unavailable with f=%d", validatorCount, quorum, faultLimit)
		}
	}
}

func TestCertificatesNeed40DistinctSignersOf60(t *testing.T) {
	fixture := newFixture(60)
	votes, timeouts := fixture.certifyHeader(Header{View: 3}), fixture.certifyTimeout(3, 0)
	for name, alter := range map[string]func([]identity.Attestation) []identity.Attestation{
		"unaltered":  slices.Clone[[]identity.Attestation],
		"39 signers": func(all []identity.Attestation) []identity.Attestation { return all[:39] },
		"repeated signer": func(all []identity.Attestation) []identity.Attestation {
			return append(all[:39:39], all[38])
		},
		"unknown signer": func(all []identity.Attestation) []identity.Attestation {
			return append(all[:39:39], identity.Attestation{Signer: 60})
		},
	} {
		alteredVotes := QuorumCertificate{Header: votes.Header, Attestations: alter(votes.Attestations)}
		alteredTimeouts := TimeoutCertificate{View: 3, Attestations: alter(timeouts.Attestations)}
		alteredTimeouts.LockViews = make([]uint64, len(alteredTimeouts.Attestations))
		for _, err := range []error{alteredVotes.Verify(fixture.committee), alteredTimeouts.Verify(fixture.committee)} {
			if (err == nil) != (name == "unaltered") {
				t.Errorf("%s: Verify returned %v", name, err)
			}
		}
	}
}

type verifiable interface {
	Verify(committee *identity.Committee) error
}

// requireAllBytesSigned flips a bit in each byte of the encoding of value, and so changes each of its fields.
func requireAllBytesSigned[T any, Pointer interface {
	*T
	verifiable
}](t *testing.T, committee *identity.Committee, value Pointer) {
	t.Helper()
	requireNoError(t, value.Verify(committee))
	for index := range wire.Encode(value) {
		data := wire.Encode(value)
		data[index] ^= 1
		if altered, err := wire.Decode[T](data); err == nil && Pointer(altered).Verify(committee) == nil {
			t.Errorf("%T verifies with byte %d changed", value, index)
		}
	}
	otherEpoch, otherLedger := *committee, *committee
	otherEpoch.Epoch++
	otherLedger.Ledger[0]++
	if value.Verify(&otherEpoch) == nil || value.Verify(&otherLedger) == nil {
		t.Errorf("%T verifies in another epoch or ledger", value)
	}
}

func TestEachFieldIsSigned(t *testing.T) {
	fixture := newFixture(4)
	header := fixture.newBlock(NewRootHeader(5), 3).Header
	requireAllBytesSigned(t, fixture.committee, new(NewVote(fixture.committee, fixture.keys[2], header)))
	requireAllBytesSigned(t, fixture.committee, new(fixture.certifyHeader(header)))
	requireAllBytesSigned(t, fixture.committee, fixture.certifyTimeout(4, 3))
}

func TestEvidenceNeedsTwoHeadersOfOneSignerAndView(t *testing.T) {
	fixture := newFixture(4)
	sign := func(signer int, view, height uint64) Vote {
		return NewVote(fixture.committee, fixture.keys[signer], Header{View: view, Height: height})
	}
	forged := sign(1, 5, 2)
	forged.Signature[0] ^= 1
	requireNoError(t, (&Evidence{First: sign(1, 5, 1), Second: sign(1, 5, 2)}).Verify(fixture.committee, 1, 5))
	for name, second := range map[string]Vote{
		"same header": sign(1, 5, 1), "other view": sign(1, 6, 2), "other signer": sign(2, 5, 2), "forged": forged,
	} {
		if (&Evidence{First: sign(1, 5, 1), Second: second}).Verify(fixture.committee, 1, 5) == nil {
			t.Errorf("%s: the evidence verifies", name)
		}
	}
}
