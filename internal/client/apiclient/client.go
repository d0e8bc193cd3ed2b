// Package apiclient reads from one validator with any enrolled key. It verifies all that the ledger certifies and
// follows changes of validators. It does not fail over: an error is about that one validator, and a refusal is a
// *protocol.Refusal. After a failed call, the next one connects again.
package apiclient

import (
	"context"
	"errors"
	"fmt"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/client/submission"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/transport"
	"tavora.example/fedledger/internal/wire"
)

// ErrLogOnly reports a response that has no opening.
var ErrLogOnly = errors.New("the response has no opening, as for an auditor that may read only the log; " +
	"'fedledger governance propose add-auditor --models' grants more")

// Client is safe for concurrent use. Concurrent calls use separate connections.
type Client struct {
	endpoint *Endpoint
	trust    *submission.Trust
	// study is set by SelectStudy.
	study membership.StudyID
}

// New returns a client of the validator with serverKey at address, which need not be a founder. It connects on
// the first call.
func New(genesis *membership.Genesis, dialer transport.Dialer, address string, serverKey identity.PublicKey) *Client {
	trust := submission.NewTrust(genesis.GetCommittee(), genesis.Membership.Hospitals)
	return &Client{endpoint: NewEndpoint(dialer, address, serverKey), trust: trust}
}

// NewFromVerifier returns a client of endpoint that has followed the epochs of verifier, which starts at genesis.
func NewFromVerifier(genesis *membership.Genesis, verifier *auditlog.Verifier, endpoint *Endpoint) *Client {
	return &Client{endpoint: endpoint, trust: submission.NewTrustFromVerifier(verifier, genesis.Membership.Hospitals)}
}

// Close closes the idle connection now, and that of each call when the call ends.
func (client *Client) Close() { client.endpoint.Close() }

// GetTrust returns the epochs and validators that the client has verified.
func (client *Client) GetTrust() *submission.Trust { return client.trust }

// Call sends a request that is safe to repeat, and follows the epochs of its response. It verifies nothing else.
func (client *Client) Call(ctx context.Context, request protocol.Request) (*protocol.Response, error) {
	request.KnownEpoch = client.trust.GetEpoch()
	idle := client.endpoint.takeIdleConnection()
	response, err := client.endpoint.sendRequest(ctx, idle, &request, nil)
	// An idle connection may have ended with a restart of the validator.
	if idle != nil && err != nil && ctx.Err() == nil {
		response, err = client.endpoint.sendRequest(ctx, nil, &request, nil)
	}
	if err != nil {
		return nil, err
	}
	if err := client.trust.FollowEpochsStrict(response.Epochs); err != nil {
		return nil, err
	}
	if response.Refusal != nil {
		return nil, response.Refusal
	}
	return response, nil
}

// GetStatus waits until the validator has reached phase of round, and returns its own, unverified view.
// Round 0 does not wait.
func (client *Client) GetStatus(ctx context.Context, round uint64, phase protocol.Phase) (*protocol.Status, error) {
	request := protocol.Request{Operation: protocol.GetStatus, Round: round, Phase: phase}
	return client.endpoint.extractStatus(client.Call(ctx, request))
}

// GetOpening waits until a round of at least minRound is open, and returns the latest. In a round of another study than
// 0, that is the public opening.
func (client *Client) GetOpening(ctx context.Context, minRound uint64) (*submission.Opening, error) {
	minRound = max(minRound, client.trust.GetLatestRound())
	request := protocol.Request{Operation: protocol.GetOpening, Round: minRound, IsAnyStudy: true}
	response, err := client.Call(ctx, request)
	if err != nil {
		return nil, err
	}
	if len(response.Opening) == 0 {
		return nil, ErrLogOnly
	}
	return client.trust.VerifyOpening(response, minRound)
}

// GetResult waits for the result of round.
func (client *Client) GetResult(ctx context.Context, round uint64) (*auditlog.RoundResult, error) {
	response, err := client.Call(ctx, protocol.Request{Operation: protocol.GetResult, Round: round})
	if err != nil {
		return nil, err
	}
	return client.trust.VerifyResult(response, round)
}

// GetArtifact returns the model or aggregate that has digest.
func (client *Client) GetArtifact(ctx context.Context, digest wire.Digest) ([]byte, error) {
	request := protocol.Request{Operation: protocol.GetArtifact, Digest: &digest, Study: client.study}
	response, err := client.Call(ctx, request)
	if err != nil {
		return nil, err
	}
	if err := submission.VerifyContent("artifact", response.Body, digest); err != nil {
		return nil, err
	}
	return response.Body, nil
}

// GetCheckpoint returns the validator's latest checkpoint and its verified head.
func (client *Client) GetCheckpoint(ctx context.Context) (checkpoint string, head auditlog.Head, err error) {
	response, err := client.Call(ctx, protocol.Request{Operation: protocol.GetCheckpoint})
	if err != nil {
		return "", auditlog.Head{}, err
	}
	if head, err = client.trust.GetVerifier().VerifyCheckpoint(response.Checkpoint); err != nil {
		return "", auditlog.Head{}, err
	}
	return response.Checkpoint, head, nil
}

// GetEntries returns all entries under head, verified against its root.
func (client *Client) GetEntries(ctx context.Context, head auditlog.Head) ([][]byte, error) {
	var entries [][]byte
	err := client.ScanEntries(ctx, new(auditlog.Frontier), head, func(entry []byte) error {
		entries = append(entries, entry)
		return nil
	})
	if err != nil {
		return nil, err
	}
	return entries, nil
}

// ScanEntries visits the entries from frontier up to head, and advances frontier to head. The entries are verified
// only once it returns nil; after an error frontier is unchanged.
func (client *Client) ScanEntries(
	ctx context.Context, frontier *auditlog.Frontier, head auditlog.Head, visit func(entry []byte) error,
) error {
	extended := frontier.Clone()
	for extended.Size < head.Size {
		response, err := client.Call(ctx, protocol.Request{
			Operation: protocol.GetEntries, Start: extended.Size, End: head.Size,
		})
		if err != nil {
			return err
		}
		if count := int64(len(response.Entries)); count < 1 || count > head.Size-extended.Size {
			return fmt.Errorf("validator %s sent %d entries from index %d, expected 1 to %d",
				client.endpoint.address, count, extended.Size, head.Size-extended.Size)
		}
		for _, entry := range response.Entries {
			extended.Append(entry)
			if err := visit(entry); err != nil {
				return err
			}
		}
	}
	if root := extended.GetRoot(); extended.Size != head.Size || root != head.Root {
		return fmt.Errorf("the %d entries have root %s, but the checkpoint has %d with root %s",
			extended.Size, root, head.Size, head.Root)
	}
	*frontier = extended
	return nil
}
