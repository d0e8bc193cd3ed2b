package workstation

import (
	"errors"
	"fmt"
	"testing"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/testing/ledgertest"
)

func TestGatewayCannotHideARewriteByWithholdingThePrefix(t *testing.T) {
	runSimulated(t, "faulty own validator", func(t *testing.T) {
		original, rewritten := newCluster(t, 4, 2), newCluster(t, 4, 2)
		config := Config{LastReceipt: original.creditRound(1, original.newClient(0, Config{}))[0]}
		rewritten.creditRound(1, rewritten.newClient(1, Config{}))
		checkConflict := func() error {
			_, err := rewritten.newClient(0, config).WaitForRound(t.Context(), 2)
			if err == nil {
				return errors.New("WaitForRound enters round 2, expected a *ConflictError")
			}
			if _, isConflict := errors.AsType[*ConflictError](err); !isConflict {
				t.Fatalf("WaitForRound returns %v, expected a *ConflictError", err)
			}
			return nil
		}
		if err := checkConflict(); err != nil {
			t.Fatalf("with the prefix: %v", err)
		}
		rewritten.setBehavior(omitPrefixes(), ledgertest.FormatHospital(0))
		if err := checkConflict(); err != nil {
			t.Errorf("without the prefix: %v", err)
		}
	})
}

func omitPrefixes() behavior {
	return editResponse(func(response *protocol.Response) { response.Prefixes = nil })
}

// saveTrustInto returns a configuration that continues from *state and keeps it current.
func saveTrustInto(state *[]byte) Config {
	return Config{Trust: *state, SaveTrust: func(trust []byte) error {
		*state = trust
		return nil
	}}
}

// The counts exceed one request and the number of pins that keep their signatures. The client restarts in each round.
func TestWithheldPrefixesAreCheckedAtTheNextHonestAnswer(t *testing.T) {
	for _, withheldCount := range []uint64{1, 30} {
		for _, isRewritten := range []bool{false, true} {
			name := fmt.Sprintf("%d rounds, rewritten=%t", withheldCount, isRewritten)
			runFirewalled(t, name, func(t *testing.T, cluster firewalledCluster) {
				checkWithheldPrefixes(t, cluster, withheldCount, isRewritten)
			})
		}
	}
}

func checkWithheldPrefixes(t *testing.T, cluster firewalledCluster, withheldCount uint64, isRewritten bool) {
	var state []byte
	original := cluster.cluster
	if isRewritten {
		original = newCluster(t, 10, 11)
		cluster.creditRound(1, cluster.newClient(10, Config{}))
	}
	original.creditRound(1, original.newClient(0, saveTrustInto(&state)))
	cluster.setBehavior(omitPrefixes(), cluster.ownHospital)
	for round := uint64(2); round < 2+withheldCount; round++ {
		client := cluster.newClient(0, saveTrustInto(&state))
		cluster.creditRound(round, client)
		if actual := client.GetUnverifiedRound(); actual != 1 {
			t.Fatalf("in round %d the history is unverified since round %d, expected 1", round, actual)
		}
	}
	cluster.setBehavior(nil, cluster.ownHospital)
	client := cluster.newClient(0, saveTrustInto(&state))
	_, err := client.WaitForRound(t.Context(), 2+withheldCount)
	if _, isConflict := errors.AsType[*ConflictError](err); isConflict != isRewritten || !isConflict && err != nil {
		t.Fatalf("WaitForRound returns %v, expected a conflict only for a rewritten log", err)
	}
	if sizes := client.trust.ListPinnedSizes(); !isRewritten && (client.GetUnverifiedRound() != 0 || len(sizes) != 1) {
		t.Errorf("round %d is unverified and sizes %v are pinned, expected 0 and one size",
			client.GetUnverifiedRound(), sizes)
	}
}

// The gateway proves the opening of round 2 in the true log, and then serves a receipt of another.
func TestReceiptOfARewrittenLogDoesNotReplaceThePinOfItsOpening(t *testing.T) {
	runSimulated(t, "faulty own validator", func(t *testing.T) {
		original, rewritten := newCluster(t, 4, 2), newCluster(t, 4, 2)
		var state []byte
		client := original.newClient(0, saveTrustInto(&state))
		original.creditRound(1, client)
		requireValue(client.WaitForRound(t.Context(), 2))
		rewritten.creditRound(1, rewritten.newClient(1, Config{}))
		receipt := rewritten.creditRound(2, rewritten.newClient(0, Config{}))[0]
		original.EndRound(auditlog.OutcomePublished)
		original.substituteReceipt(receipt)
		requireValue(client.GetReceipt(t.Context(), 2))
		_, err := rewritten.newClient(0, saveTrustInto(&state)).WaitForRound(t.Context(), 3)
		if _, isConflict := errors.AsType[*ConflictError](err); !isConflict {
			t.Errorf("WaitForRound returns %v, expected a *ConflictError", err)
		}
	})
}

func TestHonestGatewayVerifiesTheHistoryWithOneRequestInEachRound(t *testing.T) {
	runSimulated(t, "honest validators", func(t *testing.T) {
		const roundCount = 6
		cluster := newCluster(t, 4, 2)
		client := cluster.newClient(0, Config{})
		for round := range uint64(roundCount) {
			cluster.creditRound(round+1, client)
		}
		requestCount, sizes := len(cluster.listReceivers(protocol.GetOpening)), client.trust.ListPinnedSizes()
		if requestCount != roundCount || len(sizes) != 2 || client.GetUnverifiedRound() != 0 {
			t.Errorf("%d requests leave the sizes %v pinned, expected %d and two", requestCount, sizes, roundCount)
		}
	})
}
