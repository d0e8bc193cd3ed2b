package cli

import (
	"errors"
	"testing"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/client/apiclient"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/testing/forgery"
	"tavora.example/fedledger/internal/testing/ledgertest"
	"tavora.example/fedledger/internal/transport"
)

// newTestSource returns a source that trusts the founders of ledger and has answered with response.
func newTestSource(t *testing.T, ledger *ledgertest.Ledger, name string, response *protocol.Response) *modelSource {
	client := apiclient.New(ledger.Genesis, transport.Dialer{}, "", identity.PublicKey{})
	opening, err := client.GetTrust().VerifyOpening(response, 0)
	if err != nil {
		t.Fatal(err)
	}
	return &modelSource{Client: client, name: name, opening: opening}
}

func TestEndedEpochSuppliesNoModelIfOneValidatorIsHonest(t *testing.T) {
	ledger := ledgertest.New(4, 4, 2)
	ledger.EndEpoch()
	var founderKeys []*identity.PrivateKey
	for index := range 3 {
		founderKeys = append(founderKeys, ledgertest.DeriveKey(ledgertest.FormatHospital(index)))
	}
	session := ledger.OpenSession(ledgertest.DeriveKey(ledgertest.FormatWorkstation(0)).GetPublicKey())
	response := session.HandleRequest(t.Context(), &protocol.Request{Operation: protocol.GetOpening}, nil)
	honest := newTestSource(t, ledger, "honest", response)
	forgeSource := func(epoch uint64) *modelSource {
		log := forgery.NewLog(ledger.Genesis, ledger.Genesis.GetCommittee(), founderKeys, nil)
		return newTestSource(t, ledger, "forger", log.Branch(epoch).ForgeOpening(100))
	}

	sources, err := selectCurrentSources([]*modelSource{forgeSource(1), honest})
	if err != nil || len(sources) != 1 || sources[0] != honest {
		t.Errorf("%d sources and error %v, expected only the source of epoch 2", len(sources), err)
	}
	for _, epoch := range []uint64{2, 3} {
		_, err := selectCurrentSources([]*modelSource{forgeSource(epoch), honest})
		if _, isBranch := errors.AsType[*auditlog.BranchError](err); !isBranch {
			t.Errorf("error is %v for a forged epoch %d, expected a BranchError", err, epoch)
		}
	}
}
