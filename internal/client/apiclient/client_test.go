package apiclient

import (
	"bytes"
	"errors"
	"testing"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/testing/ledgertest"
	"tavora.example/fedledger/internal/transport"
)

// startClient returns a client of a ledger that has ended two rounds and an epoch.
func startClient(t *testing.T, edit func(*protocol.Response)) (*ledgertest.Ledger, *Client) {
	ledger := ledgertest.New(4, 1, 10)
	ledger.EndEpoch()
	ledger.EndRound(auditlog.OutcomeAborted)
	dialer := transport.Dialer{Key: ledgertest.DeriveKey(ledgertest.FormatWorkstation(0))}
	client := New(ledger.Genesis, dialer, ledger.StartServer(t, edit), ledger.Genesis.Membership.Hospitals[0].Key)
	t.Cleanup(client.Close)
	return ledger, client
}

func TestVerifiedReads(t *testing.T) {
	ledger, client := startClient(t, func(*protocol.Response) {})
	ctx := t.Context()
	_, head, err := client.GetCheckpoint(ctx)
	if err != nil || head.Epoch != 2 {
		t.Fatalf("head is %v with error %v, expected epoch 2", head, err)
	}
	if entries, err := client.GetEntries(ctx, head); err != nil || len(entries) != 7 {
		t.Errorf("%d entries with error %v, expected 7", len(entries), err)
	}
	if result, err := client.GetResult(ctx, 2); err != nil || result.Outcome != auditlog.OutcomeAborted {
		t.Errorf("result is %v with error %v, expected an abort", result, err)
	}
	if opening, err := client.GetOpening(ctx, 0); err != nil || opening.Domain.Round != 3 {
		t.Errorf("opening is %v with error %v, expected round 3", opening, err)
	}
	if model, err := client.GetArtifact(ctx, ledger.Genesis.Model); err != nil || !bytes.Equal(model, ledger.Model) {
		t.Errorf("the model differs, with error %v", err)
	}
	client.endpoint.idle.Close()
	if status, err := client.GetStatus(ctx, 0, 0); err != nil || status.Round != 3 {
		t.Errorf("after a lost connection, status is %v with error %v, expected round 3", status, err)
	}
}

func TestFalseAnswersAreErrors(t *testing.T) {
	ledger, client := startClient(t, func(response *protocol.Response) {
		switch {
		case response.Entries != nil:
			response.Entries[0] = []byte("{}")
		case response.Body != nil:
			response.Body[len(response.Body)-1]++
		case response.Proof != nil:
			response.Proof.Entry += " "
		case response.Status != nil:
			*response = *protocol.Refuse(protocol.RefusalUnavailable, "catching up")
		}
	})
	ctx := t.Context()
	_, head, err := client.GetCheckpoint(ctx)
	if err != nil {
		t.Fatal(err)
	}
	getError := func(_ any, err error) error { return err }
	for name, err := range map[string]error{
		"entries": getError(client.GetEntries(ctx, head)),
		"model":   getError(client.GetArtifact(ctx, ledger.Genesis.Model)),
		"result":  getError(client.GetResult(ctx, 1)),
		"opening": getError(client.GetOpening(ctx, 1)),
	} {
		if err == nil {
			t.Errorf("false %s accepted", name)
		}
	}
	if refusal, isRefusal := errors.AsType[*protocol.Refusal](getError(client.GetStatus(ctx, 0, 0))); !isRefusal ||
		refusal.Code != protocol.RefusalUnavailable {
		t.Errorf("refusal is %v, expected unavailable", refusal)
	}
}
