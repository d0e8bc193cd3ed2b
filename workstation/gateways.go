package workstation

// Only openings name the gateways. This file keeps them current for a client whose study has no round.

import (
	"context"
	"fmt"
	"time"

	"tavora.example/fedledger/internal/protocol"
)

// callFollowingGateways is call for a request that may wait or be refused for many rounds. After each change of the
// gateways it verifies and saves the public opening, and repeats request.
func (attempt *attempt) callFollowingGateways(
	ctx context.Context, request protocol.Request,
) (*protocol.Response, error) {
	trust := attempt.client.trust
	for {
		request.KnownGateways = trust.GetKnownGateways()
		response, err := attempt.call(ctx, request)
		if err != nil || !response.HasNewGateways {
			return response, err
		}
		// Each repetition needs a later certified opening, so a gateway that lies cannot keep the client busy.
		minRound := max(request.KnownGateways.Round+1, trust.GetLatestRound())
		response, err = attempt.call(ctx,
			protocol.Request{Operation: protocol.GetOpening, Round: minRound, IsAnyStudy: true})
		if err == nil {
			_, err = trust.VerifyOpening(response, minRound)
		}
		if err != nil {
			return nil, fmt.Errorf("get the opening with the new gateways: %w", err)
		}
		_ = attempt.client.saveTrust() // WaitForRound tries again, and reports a failure before the next check-in.
		attempt.client.pool.reportEvent(func(time.Time) {})
	}
}

// AdoptGateways gives the client the validators, standbys and addresses that related has verified, if those are more
// recent. related is the same workstation's client for another study.
func (client *Client) AdoptGateways(related *Client) error {
	hasChanged, err := client.trust.AdoptGateways(related.trust)
	if hasChanged {
		client.pool.reportEvent(func(time.Time) {})
	}
	return err
}
