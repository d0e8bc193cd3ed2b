// Package operator is what a hospital's operator does with a validator directory: it sends governance actions to the
// hospital's own validator, whose key it proves and whose answers it trusts, and it makes and restores backups.
package operator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/cli/founding"
	"tavora.example/fedledger/internal/client/apiclient"
	"tavora.example/fedledger/internal/config"
	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/keyfile"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/transport"
)

const pollInterval = 200 * time.Millisecond

var errNoAnswer = errors.New("no answer from the validator")

// Client talks to one hospital's validator. It is not safe for concurrent use.
type Client struct {
	// Directory is the validator directory.
	Directory string
	// OnActionLimit, if not nil, is called when SubmitAction must wait for the end of round.
	OnActionLimit func(round uint64)
	// OnLeadChangeQueued, if not nil, is called when SubmitLeadChange begins to wait for the end of round.
	OnLeadChangeQueued func(round uint64)
	// OnSlowRequest, if not nil, is called on another goroutine with what a request awaits after slowRequestDelay.
	OnSlowRequest func(awaited string)

	dialer   transport.Dialer
	address  string
	endpoint *apiclient.Endpoint
	// study is the one that overviews describe.
	study     membership.StudyID
	studyName string
	// member is nil unless the hospital has a gateway in place of a validator.
	member *memberClient
}

// NewClient returns a client of the validator in directory. An empty address selects its listen_address.
func NewClient(directory, address string) (*Client, error) {
	configuration, err := config.Load(directory)
	if err != nil {
		return nil, err
	}
	key, err := keyfile.LoadIdentity(config.GetKeyDirectory(directory))
	if err != nil {
		return nil, err
	}
	address = cmp.Or(address, config.GetLocalAddress(configuration.ListenAddress))
	// The default timeout is short so that a workstation fails over early. An operator has no other validator to ask.
	dialer := transport.Dialer{Key: key, SilenceTimeout: transport.StallTimeout}
	endpoint := apiclient.NewEndpoint(dialer, address, key.GetPublicKey())
	client := &Client{Directory: directory, dialer: dialer, address: address, endpoint: endpoint}
	role, err := founding.LoadRole(directory)
	if err != nil {
		return nil, err
	}
	if role == founding.RoleMember {
		gateway, err := client.NewReader()
		if err != nil {
			return nil, err
		}
		// The running gateway holds a lock on the key directory.
		lockDirectories := []string{directory, config.ResolvePath(directory, configuration.DataDirectory)}
		client.member = &memberClient{
			key: key, lockDirectories: lockDirectories, gateway: gateway, fetchLeadDecision: client.fetchLeadDecision,
		}
	}
	return client, nil
}

// NewReader returns a client of the same validator that verifies what it reads. The caller closes it.
func (client *Client) NewReader() (*apiclient.Client, error) {
	genesis, verifier, err := founding.LoadTrust(client.Directory)
	if err != nil {
		return nil, err
	}
	endpoint := apiclient.NewEndpoint(client.dialer, client.address, client.dialer.Key.GetPublicKey())
	return apiclient.NewFromVerifier(genesis, verifier, endpoint), nil
}

// Close closes the connection.
func (client *Client) Close() {
	client.endpoint.Close()
	if client.member != nil {
		client.member.gateway.Close()
	}
}

// sendRequest sends request with body, which may be nil. A refusal is returned as a *protocol.Refusal.
func (client *Client) sendRequest(
	ctx context.Context, request protocol.Request, body []byte,
) (*protocol.Response, error) {
	defer client.watchRequest(request)()
	switch {
	case client.member == nil, request.Operation == protocol.GetStatus, request.Operation == protocol.GetEntries,
		request.Operation == protocol.GetCheckpoint, request.Operation == protocol.GetResult:
	case request.Operation == protocol.GetGovernance:
		return client.member.getOverview(ctx, request)
	case request.Operation == protocol.SubmitAction && !request.Action.IsVote():
		return client.member.submitAction(ctx, request.Action)
	default:
		return nil, errors.New("this hospital is a member, and only hospitals with a validator propose and vote")
	}
	err := client.endpoint.Connect(ctx)
	if err != nil {
		return nil, fmt.Errorf("connect to the hospital's validator at %s: %w", client.address, err)
	}
	response, err := client.endpoint.Call(ctx, request, body)
	_, isRefusal := errors.AsType[*protocol.Refusal](err)
	if err != nil && !isRefusal {
		return nil, fmt.Errorf("%w at %s: %w", errNoAnswer, client.address, cmp.Or(context.Cause(ctx), err))
	}
	return response, err
}

// GetStatus returns the validator's view of the ledger, also while it catches up.
func (client *Client) GetStatus(ctx context.Context) (*protocol.Status, error) {
	response, err := client.sendRequest(ctx, protocol.Request{Operation: protocol.GetStatus}, nil)
	if err != nil {
		return nil, err
	}
	return response.Status, nil
}

// GetOverview returns the members, settings and proposals.
func (client *Client) GetOverview(ctx context.Context) (*governance.Overview, error) {
	return client.getOverview(ctx, 0)
}

func (client *Client) getOverview(ctx context.Context, proposalID uint64) (*governance.Overview, error) {
	request := protocol.Request{Operation: protocol.GetGovernance, Proposal: proposalID, Study: client.study}
	response, err := retryDuringStartup(ctx, func() (*protocol.Response, error) {
		return client.sendRequest(ctx, request, nil)
	})
	if err != nil {
		return nil, err
	}
	return response.Overview, nil
}

// GetProposedModel returns the checked file of the open proposal id.
func (client *Client) GetProposedModel(ctx context.Context, id uint64) ([]byte, error) {
	response, err := client.sendRequest(ctx, protocol.Request{Operation: protocol.GetProposedModel, Proposal: id}, nil)
	if err != nil {
		return nil, err
	}
	return response.Body, nil
}

// SubmitAction waits until the ledger has executed action. modelFile is the canonical file of a proposed model, or nil.
func (client *Client) SubmitAction(
	ctx context.Context, action *governance.Action, modelFile []byte,
) (*governance.Outcome, error) {
	if err := action.Validate(); err != nil {
		return nil, err
	}
	if err := client.checkAddresses(ctx, action); err != nil {
		return nil, err
	}
	action, err := client.attachAcceptance(ctx, action)
	if err != nil {
		return nil, err
	}
	if client.OnActionLimit != nil {
		overview, err := client.GetOverview(ctx)
		if err != nil {
			return nil, err
		}
		if overview.IsActionLimitReached {
			client.OnActionLimit(overview.Round)
		}
	}
	request := protocol.Request{Operation: protocol.SubmitAction, Action: action}
	if modelFile != nil {
		if _, err := client.sendRequest(ctx, protocol.Request{Operation: protocol.BeginModelUpload, Action: action},
			nil); err != nil {
			return nil, err
		}
		request = protocol.Request{Operation: protocol.FinishUpload}
	}
	response, err := client.sendRequest(ctx, request, modelFile)
	if errors.Is(err, errNoAnswer) {
		return nil, fmt.Errorf("%w; the ledger may still execute the action, and 'fedledger governance show' tells",
			err)
	}
	if err != nil {
		return nil, err
	}
	if response.Outcome.Refusal != "" {
		return nil, &protocol.Refusal{Code: protocol.RefusalInvalid, Reason: response.Outcome.Refusal}
	}
	return response.Outcome, nil
}

// pollUntilSuccess repeats check, which returns what is still missing, until it returns nil or ctx ends.
func pollUntilSuccess(ctx context.Context, check func() error) error {
	var missing error
	for {
		err := check()
		if err == nil {
			return nil
		}
		if ctx.Err() == nil || missing == nil {
			missing = err
		}
		if cause := waitForDelay(ctx, pollInterval); cause != nil {
			return fmt.Errorf("%w: %w", cause, missing)
		}
	}
}

// WaitUntilReady waits until the validator serves clients, and until publishedCount rounds that open after that are
// published. A round counts only if the validator has its share key.
func (client *Client) WaitUntilReady(ctx context.Context, publishedCount int) (status *protocol.Status, err error) {
	var firstRound uint64
	wasShareKeyMissing := false
	published := map[uint64]bool{}
	err = pollUntilSuccess(ctx, func() (err error) {
		if status, err = client.GetStatus(ctx); err != nil {
			return err
		}
		if !status.IsReady {
			return errors.New("the validator is catching up, lacks a quorum of peers, or is not in the committee")
		}
		firstRound = cmp.Or(firstRound, status.Round+1)
		if wasShareKeyMissing {
			firstRound = max(firstRound, status.Round)
			clear(published)
		}
		wasShareKeyMissing = status.IsShareKeyMissing
		if wasShareKeyMissing && publishedCount > 0 {
			return fmt.Errorf("the validator has no share key for round %d; its log says if it cannot store one",
				status.Round)
		}
		for _, round := range status.Rounds {
			if round.Round >= firstRound && round.Outcome == auditlog.OutcomePublished && !round.ServedAt.IsZero() {
				published[round.Round] = true
			}
		}
		if len(published) < publishedCount {
			return fmt.Errorf("%d rounds from round %d on are published, expected %d",
				len(published), firstRound, publishedCount)
		}
		return nil
	})
	return status, err
}

// WaitForRoundEnd waits until round has ended.
func (client *Client) WaitForRoundEnd(ctx context.Context, round uint64) error {
	return pollUntilSuccess(ctx, func() error {
		status, err := client.GetStatus(ctx)
		if err == nil && status.Round <= round {
			return fmt.Errorf("round %d is still in progress", status.Round)
		}
		return err
	})
}

// GetProposal returns proposal id and its overview. If waitsForDecision, it first waits until the proposal is closed.
func (client *Client) GetProposal(
	ctx context.Context, id uint64, waitsForDecision bool,
) (proposal *governance.Proposal, overview *governance.Overview, err error) {
	check := func() (err error) {
		overview, err = client.getOverview(ctx, id)
		if err != nil {
			return err
		}
		proposal = governance.FindProposal(overview.Proposals, id)
		if proposal == nil {
			return fmt.Errorf("proposal %d is neither open nor recently closed; the audit log holds all earlier ones",
				id)
		}
		if waitsForDecision && proposal.Round == 0 {
			return fmt.Errorf("proposal %d is open with %d of %d approvals in round %d",
				id, len(proposal.Approvers), overview.Quorum, overview.Round)
		}
		return nil
	}
	if waitsForDecision {
		err = pollUntilSuccess(ctx, check)
	} else {
		err = check()
	}
	return proposal, overview, err
}
