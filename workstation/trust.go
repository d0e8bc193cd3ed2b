package workstation

import (
	"errors"
	"fmt"
	"sync"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/client/submission"
	"tavora.example/fedledger/internal/protocol"
)

// ConflictError reports that a quorum has certified a log that has lost one of this workstation's receipts, or
// continues from one that is shorter than the client has verified. The client takes part in no round of such a log.
type ConflictError struct {
	Reason string
	// Evidence is JSON with the client's checkpoint and, if one contradicts it, that one and the proof.
	Evidence []byte
}

func (conflict *ConflictError) Error() string {
	return "the ledger has been rewritten: " + conflict.Reason
}

// ErrDamagedTrust reports that Config.Trust or Config.LastReceipt does not verify. A client can start without it.
var ErrDamagedTrust = submission.ErrDamagedTrust

// loadTrust returns all that the genesis file, the saved state and the last receipt of config prove.
func loadTrust(config Config) (*submission.Trust, error) {
	trust := config.Genesis.newTrust()
	if config.RelatedTrust != nil {
		// The client that owns that state reports its damage.
		if err := trust.AdoptValidators(config.RelatedTrust); err != nil && !errors.Is(err, ErrDamagedTrust) {
			return nil, fmt.Errorf("adopt the trust of another study: %w", err)
		}
	}
	if config.Trust != nil {
		err := trust.RestoreState(config.Trust)
		if err != nil {
			return nil, fmt.Errorf("restore the saved trust (an agent continues from its last receipt if you move "+
				"its trust.json away): %w", err)
		}
	}
	if receipt := config.LastReceipt; receipt != nil {
		err := errors.Join(
			trust.FollowEpochs(receipt.listEpochProofs()),
			trust.PinStoredReceipt(receipt.Round, auditlog.Proof{Entry: receipt.Entry, Text: receipt.Proof}),
		)
		if err != nil {
			return nil, fmt.Errorf("restore the trust of the receipt of round %d: %w",
				receipt.Round, submission.DescribeDamage(err))
		}
	}
	return trust, nil
}

// RestoreCredit gives the client a receipt from an earlier process, with which GetReceipt recognizes those of
// earlier keys of its name. The error reports a receipt that is invalid or another key's.
func (client *Client) RestoreCredit(receipt *Receipt) error {
	proof := auditlog.Proof{Entry: receipt.Entry, Text: receipt.Proof}
	head, _ := auditlog.ParseHead(proof.GetCheckpoint()) // VerifyReceipt reports a malformed checkpoint.
	trust := submission.NewTrustFromVerifier(client.trust.GetVerifier().Rewind(head.Epoch), nil)
	entry, err := trust.VerifyReceipt(&protocol.Response{Proof: &proof}, receipt.Round, client.key.GetPublicKey())
	if err != nil {
		return fmt.Errorf("verify the receipt of round %d: %w", receipt.Round, err)
	}
	client.recordCredit(entry)
	return nil
}

// GetLastReceiptRound returns the round of the latest receipt that the client's trust holds, or 0.
func (client *Client) GetLastReceiptRound() uint64 { return client.trust.GetPinnedRound() }

// trustSaver passes each change of a client's trust to Config.SaveTrust, in order.
type trustSaver struct {
	mutex         sync.Mutex
	save          func([]byte) error
	savedRevision uint64
}

func (client *Client) saveTrust() error {
	saver := &client.trustSaver
	if saver.save == nil {
		return nil
	}
	saver.mutex.Lock()
	defer saver.mutex.Unlock()
	state, revision := client.trust.MarshalState(saver.savedRevision)
	if state == nil {
		return nil
	}
	err := saver.save(state)
	if err != nil {
		return fmt.Errorf("save the verified epochs: %w", err)
	}
	saver.savedRevision = revision
	return nil
}
