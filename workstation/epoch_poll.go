package workstation

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/protocol"
)

// confirmEpoch precedes an exchange with another hospital's validator. A client that has been out of contact may trust
// an epoch that has ended, and whose quorum may be faulty by now. It therefore first asks all validators of that epoch
// for later ones, so that one honest answer is enough.
func (client *Client) confirmEpoch(ctx context.Context) error {
	// The wall clock also counts the time for which the machine was suspended.
	age := time.Since(time.Unix(0, client.epochConfirmedUnixNanos.Load()))
	if age.Abs() < auditlog.TrustPeriod {
		return nil
	}
	client.isConfirmationPending.Store(true)
	return client.waitForPoll(ctx)
}

// waitForPoll joins or starts a poll, which costs a TLS handshake with each validator. It outlives the attempt that
// starts it, so that attempts which are concurrent, or canceled during an overload, do not multiply that cost.
func (client *Client) waitForPoll(ctx context.Context) error {
	poll := client.epochPoll.DoChan("", func() (any, error) { return nil, client.followLatestEpoch(client.pool.ctx) })
	select {
	case result := <-poll:
		return result.Err
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (client *Client) followLatestEpoch(ctx context.Context) error {
	isAnyAnswered := false
	for polledEpoch := uint64(0); polledEpoch < client.trust.GetEpoch(); {
		polledEpoch = client.trust.GetEpoch()
		verifier, isAnswered, err := client.pollEpochs(ctx)
		if err != nil {
			return err
		}
		isAnyAnswered = isAnyAnswered || isAnswered
		err = client.trust.FollowEpochs(verifier.ListEpochProofs(0))
		if err != nil {
			return err
		}
	}
	if isAnyAnswered {
		client.recordPoll()
	}
	// A background poll may have run in a partition, so it does not replace the one before a failover.
	if client.isConfirmationPending.Swap(false) {
		client.recordEpochConfirmation()
	}
	return nil
}

func (client *Client) recordEpochConfirmation() {
	client.epochConfirmedUnixNanos.Store(time.Now().UnixNano())
}

// recordStatus lets a gateway of the own hospital confirm the epoch before it is ready. It has asked the same
// validators, and after a restart of many hospitals the polls of all their workstations would delay the recovery.
func (client *Client) recordStatus(gateway validator, status *protocol.Status) {
	if gateway.Hospital == client.hospital && status.ConfirmedEpoch == client.trust.GetEpoch() {
		client.recordEpochConfirmation()
	}
}

// pollEpochs returns the longest chain of epochs that any validator or own gateway proves within the silence timeout.
// Two chains that contradict each other are an error, and the client follows neither.
func (client *Client) pollEpochs(ctx context.Context) (longest *auditlog.Verifier, isAnswered bool, err error) {
	trusted := client.trust.GetVerifier()
	validators := slices.DeleteFunc(slices.Clone(client.trust.GetStandbys()), func(standby validator) bool {
		return standby.Hospital != client.hospital
	})
	validators = append(validators, client.trust.GetValidators()...)
	answers := make([]*auditlog.Verifier, len(validators))
	var group sync.WaitGroup
	for index, target := range validators {
		// A validator that fails or sends an invalid proof counts as silent.
		group.Go(func() { answers[index], _ = client.fetchEpochs(ctx, target, trusted) })
	}
	group.Wait()
	longest = trusted
	if offered := client.offeredEpochs.Swap(nil); offered != nil {
		longest = offered
		isAnswered = true
	}
	for index, answer := range answers {
		if answer == nil {
			continue
		}
		longest, err = longest.Extend(answer.ListEpochProofs(0))
		if err != nil {
			return nil, false, fmt.Errorf("hospital %q and another contradict each other, so this workstation needs "+
				"a recent genesis file: %w", validators[index].Hospital, err)
		}
	}
	isAnswered = isAnswered ||
		slices.ContainsFunc(answers, func(answer *auditlog.Verifier) bool { return answer != nil })
	return longest, isAnswered, ctx.Err()
}

func (client *Client) fetchEpochs(
	ctx context.Context, target validator, trusted *auditlog.Verifier,
) (*auditlog.Verifier, error) {
	ctx, cancel := context.WithTimeout(ctx, client.pool.silenceTimeout)
	defer cancel()
	// An honest hospital may have replaced its key. Its answer is verified, whoever sends it.
	opened, _, err := client.dialAnyKey(ctx, target)
	if err != nil {
		return nil, err
	}
	defer opened.Close()
	opened.SetMaxResponseBodyBytes(0)
	request := &protocol.Request{Operation: protocol.GetCheckpoint, KnownEpoch: trusted.GetEpoch()}
	response, err := opened.CallWithBody(ctx, request, 0, nil)
	if err != nil {
		return nil, err
	}
	return trusted.ExtendStrict(response.Epochs)
}
