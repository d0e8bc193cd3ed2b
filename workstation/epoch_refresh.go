package workstation

import (
	"context"
	"time"

	"tavora.example/fedledger/internal/auditlog"
)

// epochCheckInterval separates the checks of whether a background poll is due.
const epochCheckInterval = auditlog.TrustPeriod / 12

// requireRecentPoll precedes the use of each response, also of the own gateway, which could otherwise hide the end of
// an epoch. It waits only after a start or a suspension, because later polls run in the background.
func (client *Client) requireRecentPoll(ctx context.Context, proofs []auditlog.Proof) error {
	if client.getPollAge() >= auditlog.TrustPeriod {
		offered, err := client.trust.GetVerifier().ExtendStrict(proofs)
		if err != nil {
			return err
		}
		client.offeredEpochs.Store(offered)
		err = client.waitForPoll(ctx)
		if err != nil {
			return err
		}
		// The response shows that the network is up, so a poll without any answer indicates a firewall.
		client.recordPoll()
	}
	client.refreshStart.Do(func() { go client.refreshEpochs(client.pool.ctx) })
	return nil
}

// getCallTimeout returns the timeout of a single call, which includes that of a poll that its response must wait for.
func (client *Client) getCallTimeout() time.Duration {
	if client.getPollAge() >= auditlog.TrustPeriod {
		return 2 * client.pool.silenceTimeout
	}
	return client.pool.silenceTimeout
}

func (client *Client) refreshEpochs(ctx context.Context) {
	for ctx.Err() == nil {
		if client.getPollAge() >= auditlog.TrustPeriod/2 {
			_ = client.waitForPoll(ctx) // requireRecentPoll reports a failure that lasts.
		}
		select {
		case <-time.After(epochCheckInterval):
		case <-ctx.Done():
		}
	}
}

// getPollAge uses the wall clock, which also counts the time for which the machine was suspended.
func (client *Client) getPollAge() time.Duration {
	return time.Since(time.UnixMilli(client.epochPolledUnixMillis.Load())).Abs()
}

func (client *Client) recordPoll() { client.epochPolledUnixMillis.Store(time.Now().UnixMilli()) }
