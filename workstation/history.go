package workstation

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/client/submission"
	"tavora.example/fedledger/internal/protocol"
)

// historySourceCount is the number of other hospitals that a client asks in each round with an unverified history. If a
// third of them is faulty, 96% of the rounds include an honest one.
const historySourceCount = 3

// GetUnverifiedRound returns 0 if the latest opening is proven to extend the log of each receipt. Otherwise the history
// is unverified since the returned round: no reachable gateway has supplied that proof, so the log may have been
// rewritten unnoticed. The client keeps earning credit, and asks again in each round.
func (client *Client) GetUnverifiedRound() uint64 { return client.trust.GetUnverifiedRound() }

// fetchOpening returns the verified opening of at least request.Round, or a *ConflictError if its log has lost a
// receipt. Without request.IsAnyStudy, that of another study may be earlier.
func (attempt *attempt) fetchOpening(
	ctx context.Context, request protocol.Request,
) (*submission.Opening, *protocol.Response, error) {
	trust := attempt.client.trust
	request.Operation = protocol.GetOpening
	request.KnownSizes = trust.ListPinnedSizes()
	response, err := attempt.callForStudy(ctx, request)
	if err != nil {
		return nil, nil, err
	}
	opening, err := trust.VerifyOpening(response, 0)
	if err != nil {
		return nil, nil, err
	}
	if opening.Domain.Round < request.Round && (request.IsAnyStudy || opening.IsOfStudy(attempt.client.study)) {
		return nil, nil, fmt.Errorf("the opening is of round %d, expected at least %d",
			opening.Domain.Round, request.Round)
	}
	if evidence := trust.FindConflict(response, opening.Domain.Round); evidence != nil {
		return nil, nil, attempt.client.recordConflict(evidence)
	}
	return opening, response, nil
}

// recordConflict ends all current and later calls.
func (client *Client) recordConflict(evidence *auditlog.Conflict) *ConflictError {
	conflict := &ConflictError{Reason: evidence.Reason, Evidence: auditlog.FormatEntry(evidence)}
	client.pool.reportEvent(func(time.Time) { client.rollback.conflict.Store(conflict) })
	return conflict
}

// verifyHistory asks further gateways for the proofs that the opening of round has lacked. It does so once, and leaves
// most of the check-in phase, because a workstation behind a firewall reaches none while its validator refills its log.
func (client *Client) verifyHistory(ctx context.Context, opening *submission.Opening) error {
	round := opening.Domain.Round
	if client.GetUnverifiedRound() != 0 && client.historyCheckRound.Swap(round) != round {
		timeout := min(client.pool.silenceTimeout, time.Duration(opening.Settings.CheckInTimeout)/4)
		ctx, release := client.pool.bindContext(ctx)
		defer release()
		ctx, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		var group sync.WaitGroup
		for _, source := range client.selectHistorySources() {
			group.Go(func() {
				// The own gateway may not have been asked yet, as for a receipt that came during the request.
				if source.Hospital != client.hospital {
					select {
					case <-time.After(timeout / 8):
					case <-ctx.Done():
						return
					}
				}
				client.fetchPrefixes(ctx, source, round)
				if client.GetUnverifiedRound() == 0 || client.rollback.conflict.Load() != nil {
					cancel()
				}
			})
		}
		group.Wait()
	}
	if conflict := client.rollback.conflict.Load(); conflict != nil {
		return conflict
	}
	return nil
}

// selectHistorySources returns the gateways of the own hospital, and random validators of others.
func (client *Client) selectHistorySources() []validator {
	isOwn := func(gateway validator) bool { return gateway.Hospital == client.hospital }
	others := slices.DeleteFunc(slices.Clone(client.trust.GetValidators()), isOwn)
	rand.Shuffle(len(others), func(left, right int) { others[left], others[right] = others[right], others[left] })
	return append(others[:min(len(others), historySourceCount)], client.getTopology().LocalGateways...)
}

// fetchPrefixes repeats its request for as long as source proves further pins. It bypasses the failover, because a
// gateway that lacks a prefix still earns credit.
func (client *Client) fetchPrefixes(ctx context.Context, source validator, round uint64) {
	single, err := client.dialSingleAttempt(ctx, source)
	if err != nil {
		return
	}
	defer single.connection.Close()
	for err == nil && client.GetUnverifiedRound() != 0 {
		sizes := client.trust.ListPinnedSizes()
		_, _, err = single.fetchOpening(ctx, protocol.Request{Round: round, IsAnyStudy: true})
		if slices.Equal(sizes, client.trust.ListPinnedSizes()) {
			return
		}
	}
}
