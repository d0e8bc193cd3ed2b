package workstation

import (
	"context"
	"strings"
	"testing"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/testing/ledgertest"
)

func TestRestoredCreditAvoidsTheSearchForRefusals(t *testing.T) {
	runFirewalled(t, "honest own validator", func(t *testing.T, cluster firewalledCluster) {
		replaced := cluster.creditRound(1, cluster.newClient(0, Config{}))[0]
		key := NewKeyFromSeed(ledgertest.DeriveSeed("replacement"))
		cluster.EditWorkstation(0, func(enrolled *membership.Workstation) { enrolled.Key = key.private.GetPublicKey() })
		config := Config{Key: key, Hospital: cluster.ownHospital}
		config.SaveTrust = func(trust []byte) error {
			config.Trust = trust
			return nil
		}
		cluster.EndRound(auditlog.OutcomeAborted) // The test ledger states an edit in the next opening.
		stored := cluster.creditRound(3, cluster.connectClient(config))[0]
		cluster.EndRound(auditlog.OutcomeAborted)
		cluster.EndEpoch()

		restarted := cluster.connectClient(config)
		requireValue(restarted.WaitForRound(cluster.ctx, 5))
		altered := *stored
		altered.Entry = strings.Replace(stored.Entry, stored.Workstation, "altered", 1)
		if restarted.RestoreCredit(replaced) == nil || restarted.RestoreCredit(&altered) == nil ||
			restarted.latestCredit.Load() != nil {
			t.Fatal("RestoreCredit accepts another key's or an altered receipt, expected an error")
		}
		if err := restarted.RestoreCredit(stored); err != nil {
			t.Fatal(err)
		}
		if credit := restarted.latestCredit.Load(); credit == nil || credit.Round != stored.Round {
			t.Fatalf("the restored credit is %v, expected that of round %d", credit, stored.Round)
		}
		ctx, cancel := context.WithTimeout(t.Context(), silenceTimeout/2)
		defer cancel()
		if _, err := restarted.GetReceipt(ctx, 4); GetOutcome(err) != OutcomeRoundAborted {
			t.Errorf("error is %v, expected outcome %s", err, OutcomeRoundAborted)
		}
	})
}

func TestOnlyGatewayCannotDenyAReplacedKeysCreditAfterARestoredCredit(t *testing.T) {
	runFirewalled(t, "faulty own validator", func(t *testing.T, cluster firewalledCluster) {
		stored := cluster.creditRound(2, cluster.denyReplacedCredit())[0]
		key := NewKeyFromSeed(ledgertest.DeriveSeed("replacement"))
		restarted := cluster.connectClient(Config{Key: key, Hospital: cluster.ownHospital})
		if err := restarted.RestoreCredit(stored); err != nil {
			t.Fatal(err)
		}
		if _, err := restarted.GetReceipt(cluster.ctx, 1); isFinalFailure(err) {
			t.Errorf("error is %v, expected no final failure", err)
		}
	})
}
