package node

import (
	"testing"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/round"
	"tavora.example/fedledger/internal/wire"
)

func TestAllHospitalsAreSearchedOnlyInRoundsBeforeProtocol4(t *testing.T) {
	key := identity.NewKeyFromSeed([32]byte{1})
	for _, test := range []struct {
		roundNumber, firstProtocol4Round       uint64
		expectedOffset, expectedSignatureCount int
	}{{4, 5, 1, 1}, {5, 5, -1, 0}, {8, 0, 1, 1}} {
		domain := wire.Domain{Epoch: 1, Round: test.roundNumber}
		entries := [][]byte{
			auditlog.FormatEntry(auditlog.RoundOpen{
				Header: auditlog.Header{Type: auditlog.TypeRoundOpen, Round: domain.Round}, Epoch: domain.Epoch,
			}),
			auditlog.FormatEntry(auditlog.Contribution{
				Header:      auditlog.Header{Type: auditlog.TypeContribution, Round: domain.Round},
				Workstation: "former", Hospital: "north", SampleCount: 1,
				Signature: key.Sign(protocol.ComputeContributionDigest(domain, 1, wire.Digest{}, wire.Digest{})),
			}),
		}
		snapshot := &round.Snapshot{Domain: wire.Domain{Round: 9}, FirstProtocol4Round: test.firstProtocol4Round}
		search := newContributionSearch(snapshot, key.GetPublicKey(), "moved", test.roundNumber)
		offset := search.findOffset(entries)
		if offset != test.expectedOffset || search.signatureCount != test.expectedSignatureCount {
			t.Errorf("%+v: offset is %d and signatureCount is %d", test, offset, search.signatureCount)
		}
	}
}
