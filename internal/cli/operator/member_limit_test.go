package operator

import (
	"testing"

	"tavora.example/fedledger/internal/client/apiclient"
	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/testing/ledgertest"
	"tavora.example/fedledger/internal/transport"
)

func TestMemberDecodesALargeOverviewOnlyIfAnHonestValidatorSendsIt(t *testing.T) {
	const validatorCount, largeCount = 4, 15_000
	for oversizedCount, expectedCount := range map[int]int{1: 0, validatorCount: largeCount} {
		ledger := ledgertest.New(validatorCount, 1, 10)
		genesis := ledgertest.New(validatorCount, 1, 10).Genesis
		hospitals := genesis.Membership.Hospitals
		for index := range hospitals {
			overview := &governance.Overview{}
			if index < oversizedCount {
				overview.Workstations = make([]membership.Workstation, largeCount)
			}
			hospitals[index].Key = hospitals[0].Key // Each test server has this key.
			hospitals[index].Address = ledger.StartServer(t, func(response *protocol.Response) {
				*response = protocol.Response{Overview: overview}
			})
		}
		key := ledgertest.DeriveKey(ledgertest.FormatWorkstation(0))
		client := &memberClient{key: key, gateway: apiclient.New(genesis, transport.Dialer{}, "", hospitals[0].Key)}
		response, err := repeatUntilAgreed(t.Context(), client.getRound, func() (*protocol.Response, error) {
			return client.askValidators(t.Context(), protocol.Request{Operation: protocol.GetGovernance}, true)
		})
		if err != nil {
			t.Fatal(err)
		}
		isRaised := client.limitDoublingCount.Load() > 0
		if count := len(response.Overview.Workstations); count != expectedCount || isRaised != (expectedCount > 0) {
			t.Errorf("oversizedCount=%d: %d workstations and isRaised=%t, expected %d and %t",
				oversizedCount, count, isRaised, expectedCount, expectedCount > 0)
		}
	}
}
