package workstation

import (
	"context"
	"testing"
	"time"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/testing/ledgertest"
)

// creditRound credits clients in the round with number, ends it, and returns their receipts.
func (cluster *cluster) creditRound(number uint64, clients ...*Client) (receipts []*Receipt) {
	for _, round := range cluster.joinRound(number, clients...) {
		receipts = append(receipts, requireValue(round.Submit(cluster.t.Context(), cluster.Model)))
	}
	cluster.EndRound(auditlog.OutcomePublished)
	return receipts
}

func (cluster *cluster) swapNames(firstID, secondID int) {
	for id, otherID := range map[int]int{firstID: secondID, secondID: firstID} {
		name := ledgertest.FormatWorkstation(otherID)
		cluster.EditWorkstation(id, func(enrolled *membership.Workstation) { enrolled.Name = name })
	}
}

// substituteReceipt makes the validator of hospital 0 answer each GetReceipt with receipt.
func (cluster *cluster) substituteReceipt(receipt *Receipt) {
	cluster.setBehavior(restrictTo(editResponse(func(response *protocol.Response) {
		*response = protocol.Response{Proof: &auditlog.Proof{Entry: receipt.Entry, Text: receipt.Proof}}
	}), protocol.GetReceipt), ledgertest.FormatHospital(0))
}

func TestRenamedKeyRejectsAnEarlierReceiptOfItsNewName(t *testing.T) {
	runSimulated(t, "faulty own validator", func(t *testing.T) {
		cluster := newCluster(t, 10, 11)
		client := cluster.newClient(0, Config{})
		receipts := cluster.creditRound(1, client, cluster.newClient(10, Config{}))
		cluster.swapNames(0, 10)
		cluster.creditRound(2, client)
		cluster.substituteReceipt(receipts[1])
		if actual := requireValue(client.GetReceipt(t.Context(), 1)); actual.Entry != receipts[0].Entry {
			t.Errorf("the receipt credits %q, expected %q", actual.Workstation, receipts[0].Workstation)
		}
	})
}

func TestRenamedKeyRejectsALaterReceiptOfItsFormerName(t *testing.T) {
	runSimulated(t, "faulty own validator", func(t *testing.T) {
		cluster := newCluster(t, 10, 11)
		client := cluster.newClient(0, Config{})
		cluster.creditRound(1, client)
		cluster.swapNames(0, 10)
		cluster.substituteReceipt(cluster.creditRound(2, cluster.newClient(10, Config{}))[0])
		if _, err := client.GetReceipt(t.Context(), 2); GetOutcome(err) != OutcomeLate {
			t.Errorf("error is %v, expected outcome %s", err, OutcomeLate)
		}
	})
}

func TestOwnValidatorProvesTheReceiptOfAReplacedKey(t *testing.T) {
	runFirewalled(t, "honest own validator", func(t *testing.T, cluster firewalledCluster) {
		expected := cluster.creditRound(1, cluster.newClient(0, Config{}))[0]
		key := NewKeyFromSeed(ledgertest.DeriveSeed("replacement"))
		cluster.EditWorkstation(0, func(enrolled *membership.Workstation) { enrolled.Key = key.private.GetPublicKey() })
		client := cluster.connectClient(Config{Key: key, Hospital: cluster.ownHospital})
		cluster.creditRound(2, client)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		if actual := requireValue(client.GetReceipt(ctx, 1)); actual.Entry != expected.Entry {
			t.Errorf("the entry is %s, expected %s", actual.Entry, expected.Entry)
		}
	})
}

func TestValidatorCannotDenyTheCreditOfAReplacedKey(t *testing.T) {
	runSimulated(t, "faulty own validator", func(t *testing.T) {
		cluster := newCluster(t, 10, 11)
		key := NewKeyFromSeed(ledgertest.DeriveSeed("replacement"))
		opening := cluster.OpenSession(key.private.GetPublicKey()).
			HandleRequest(t.Context(), &protocol.Request{Operation: protocol.GetOpening}, nil).Proof
		cluster.creditRound(1, cluster.newClient(0, Config{}))
		cluster.EditWorkstation(0, func(enrolled *membership.Workstation) { enrolled.Key = key.private.GetPublicKey() })
		client := cluster.connectClient(Config{Key: key, Hospital: ledgertest.FormatHospital(0)})
		cluster.creditRound(2, client)
		cluster.setBehavior(restrictTo(editResponse(func(response *protocol.Response) {
			*response = protocol.Response{Refusal: &protocol.Refusal{Code: protocol.RefusalLate}, Proof: opening}
		}), protocol.GetReceipt), client.hospital)
		if _, err := client.GetReceipt(t.Context(), 1); err != nil {
			t.Errorf("error is %v, expected the receipt", err)
		}
		restarted := cluster.connectClient(Config{Key: key, Hospital: client.hospital})
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		if _, err := restarted.GetReceipt(ctx, 1); isFinalFailure(err) {
			t.Errorf("error before the first opening is %v, expected no final failure", err)
		}
	})
}

// denyReplacedCredit credits workstation 0 in round 1 and replaces its key. It returns a client with the new key, whose
// own validator denies that credit and misstates the workstation's name.
func (cluster *cluster) denyReplacedCredit() *Client {
	key := NewKeyFromSeed(ledgertest.DeriveSeed("replacement"))
	opening := cluster.OpenSession(key.private.GetPublicKey()).
		HandleRequest(cluster.t.Context(), &protocol.Request{Operation: protocol.GetOpening}, nil).Proof
	cluster.creditRound(1, cluster.newClient(0, Config{}))
	cluster.EditWorkstation(0, func(enrolled *membership.Workstation) { enrolled.Key = key.private.GetPublicKey() })
	client := cluster.connectClient(Config{Key: key, Hospital: ledgertest.FormatHospital(0)})
	cluster.setBehavior(func(
		_ context.Context, request *protocol.Request, serve func() *protocol.Response,
	) (*protocol.Response, error) {
		if request.Operation == protocol.GetReceipt {
			return &protocol.Response{Refusal: &protocol.Refusal{Code: protocol.RefusalLate}, Proof: opening}, nil
		}
		response := serve()
		if response != nil && response.Enrollment != nil {
			response.Enrollment.Name = "misstated"
		}
		if request.Operation == protocol.ListEnrollments {
			response.Workstations[0].Name = "misstated"
		}
		return response, nil
	}, client.hospital)
	return client
}

func TestMisstatedNameDoesNotDenyTheCreditOfAReplacedKey(t *testing.T) {
	runSimulated(t, "before the first credit", func(t *testing.T) {
		client := newCluster(t, 10, 11).denyReplacedCredit()
		requireValue(client.WaitForRound(t.Context(), 2))
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		if _, err := client.GetReceipt(ctx, 1); isFinalFailure(err) {
			t.Errorf("error is %v, expected no final failure", err)
		}
	})
	runFirewalled(t, "after the first credit", func(t *testing.T, cluster firewalledCluster) {
		client := cluster.denyReplacedCredit()
		cluster.creditRound(2, client)
		if _, err := client.GetReceipt(cluster.ctx, 1); isFinalFailure(err) {
			t.Errorf("error is %v, expected no final failure", err)
		}
	})
}

func TestOnlyGatewayCannotDenyAReplacedKeysCreditBeforeTheFirstCredit(t *testing.T) {
	runFirewalled(t, "faulty own validator", func(t *testing.T, cluster firewalledCluster) {
		client := cluster.denyReplacedCredit()
		if _, err := client.GetReceipt(cluster.ctx, 1); GetOutcome(err) != OutcomeUnknown {
			t.Errorf("error is %v, expected outcome %s", err, OutcomeUnknown)
		}
	})
}

func TestNewKeyLearnsOfAMissingCreditBeforeItsFirstCredit(t *testing.T) {
	checkOutcome := func(t *testing.T, cluster *cluster, expected Outcome) {
		cluster.creditRound(1, cluster.newClient(10, Config{}))
		key := NewKeyFromSeed(ledgertest.DeriveSeed("replacement"))
		cluster.EditWorkstation(0, func(enrolled *membership.Workstation) { enrolled.Key = key.private.GetPublicKey() })
		client := cluster.connectClient(Config{Key: key, Hospital: ledgertest.FormatHospital(0)})
		ctx, cancel := context.WithTimeout(t.Context(), 2*silenceTimeout)
		defer cancel()
		if _, err := client.GetReceipt(ctx, 1); GetOutcome(err) != expected {
			t.Errorf("error is %v, expected outcome %s", err, expected)
		}
		cluster.creditRound(2, client)
		if _, err := client.GetReceipt(t.Context(), 1); GetOutcome(err) != OutcomeLate {
			t.Errorf("error after the first credit is %v, expected outcome %s", err, OutcomeLate)
		}
	}
	runSimulated(t, "open network", func(t *testing.T) { checkOutcome(t, newCluster(t, 10, 11), OutcomeLate) })
	runFirewalled(t, "firewall", func(t *testing.T, cluster firewalledCluster) {
		checkOutcome(t, cluster.cluster, OutcomeUnknown)
	})
}

// The key of workstation 0 takes the name of workstation 10, whose credit the gateway denies under the former name.
func TestGatewayCannotDenyTheCreditOfANameThatACertifiedKeyHasTaken(t *testing.T) {
	denyCredit := func(t *testing.T, cluster *cluster, isFounder bool) {
		key := NewKeyFromSeed(ledgertest.DeriveSeed(ledgertest.FormatWorkstation(0)))
		if !isFounder {
			key = NewKeyFromSeed(ledgertest.DeriveSeed("replacement"))
		}
		publicKey := key.private.GetPublicKey()
		cluster.EditWorkstation(0, func(enrolled *membership.Workstation) { enrolled.Key = publicKey })
		cluster.creditRound(1, cluster.newClient(10, Config{}))
		client := cluster.connectClient(Config{Key: key, Hospital: ledgertest.FormatHospital(0)})
		cluster.creditRound(2, client)
		opening := cluster.OpenSession(publicKey).
			HandleRequest(t.Context(), &protocol.Request{Operation: protocol.GetOpening}, nil).Proof
		colleagueRound := cluster.joinRound(3, cluster.newClient(10, Config{}))[0]
		requireValue(colleagueRound.Submit(t.Context(), cluster.Model))
		cluster.EditWorkstation(0, func(enrolled *membership.Workstation) { enrolled.Key[0]++ })
		cluster.EditWorkstation(10, func(enrolled *membership.Workstation) { enrolled.Key = publicKey })
		cluster.EndRound(auditlog.OutcomePublished)
		cluster.setBehavior(restrictTo(editResponse(func(response *protocol.Response) {
			*response = protocol.Response{Refusal: &protocol.Refusal{Code: protocol.RefusalLate}, Proof: opening}
		}), protocol.GetReceipt), client.hospital)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		if _, err := client.GetReceipt(ctx, 3); GetOutcome(err) != OutcomeUnknown {
			t.Errorf("error is %v, expected outcome %s", err, OutcomeUnknown)
		}
	}
	for name, isFounder := range map[string]bool{"founder": true, "credited key": false} {
		runSimulated(t, name, func(t *testing.T) { denyCredit(t, newCluster(t, 10, 11), isFounder) })
		runFirewalled(t, name, func(t *testing.T, cluster firewalledCluster) {
			denyCredit(t, cluster.cluster, isFounder)
		})
	}
}
