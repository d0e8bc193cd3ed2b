package workstation

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/client/submission"
	"tavora.example/fedledger/internal/protocol"
)

// An attempt that is still open after minRollbackInterval is checked, at intervals that double up to the maximum.
const (
	minRollbackInterval = 10 * time.Second
	maxRollbackInterval = time.Minute
)

// rollbackState tracks whether the validators have returned to older backups. They then hold the requests for the lost
// rounds without end.
type rollbackState struct {
	// isExcluded is true from a check that finds the gateway current until the next failed or stalled attempt. No
	// validator returns to a backup without ending its connections.
	isExcluded atomic.Bool
	conflict   atomic.Pointer[ConflictError]
}

// watchForRollback checks the status of target from time to time, until ctx ends.
func (client *Client) watchForRollback(ctx context.Context, target validator) {
	for interval := minRollbackInterval; ; {
		// The statuses must be later than what they are compared with, and so must the heartbeats in them.
		progress := client.trust.GetProgress()
		select {
		case <-time.After(interval):
		case <-ctx.Done():
			return
		}
		if progress.LogSize == 0 || client.rollback.isExcluded.Load() {
			continue
		}
		interval = min(2*interval, maxRollbackInterval)
		status := client.fetchGatewayStatus(ctx, target)
		switch {
		case status == nil:
		case suggestsRollback(status, progress):
			if client.isRollbackConfirmed(ctx, progress) {
				client.recordRollback(progress)
				return
			}
		case status.IsReady && status.Round >= progress.Round:
			client.rollback.isExcluded.Store(true)
		}
	}
}

// suggestsRollback includes a halted light gateway, which stays in the lost round.
func suggestsRollback(status *protocol.Status, progress submission.Progress) bool {
	return status.ContinuesWithout(progress.Round, progress.LogSize) || status.IsLightGateway && status.Conflict != ""
}

// findMemberGateway returns the gateway of the own hospital if that is a member. Once it has halted it refuses every
// request, so no attempt lasts long enough to be checked.
func (client *Client) findMemberGateway() (gateway validator, isFound bool) {
	own, isKnown := client.findOwnValidator()
	return own, isKnown && !slices.Contains(client.trust.GetValidators(), own)
}

// fetchGatewayStatus returns nil if target does not answer.
func (client *Client) fetchGatewayStatus(ctx context.Context, target validator) *protocol.Status {
	ctx, cancel := context.WithTimeout(ctx, client.pool.silenceTimeout)
	defer cancel()
	opened, err := client.pool.dial(ctx, target)
	if err != nil {
		return nil
	}
	defer opened.Close()
	opened.SetMaxResponseBodyBytes(0)
	response, err := opened.CallWithBody(ctx, &protocol.Request{Operation: protocol.GetStatus}, 0, nil)
	if err != nil {
		return nil
	}
	return response.Status
}

// isRollbackConfirmed reports whether a quorum of validators continues without progress. If no other gateway answers,
// as behind a firewall, the client believes what that of its own hospital says about them.
func (client *Client) isRollbackConfirmed(ctx context.Context, progress submission.Progress) bool {
	validators := client.trust.GetValidators()
	isRemote := func(gateway validator) bool { return gateway.Hospital != client.hospital }
	gateways := slices.Concat(validators, slices.DeleteFunc(slices.Clone(client.trust.GetStandbys()), isRemote))
	statuses := make([]*protocol.Status, len(gateways))
	var group sync.WaitGroup
	for index, gateway := range gateways {
		group.Go(func() { statuses[index] = client.fetchGatewayStatus(ctx, gateway) })
	}
	group.Wait()
	own, _ := client.findOwnValidator()
	confirmingCount, relayedCount := 0, 0
	isOwnGatewayBelieved := true
	for index, status := range statuses {
		if status == nil {
			continue
		}
		isConfirming := suggestsRollback(status, progress)
		if isConfirming && index < len(validators) {
			confirmingCount++
		}
		if !isConfirming || isRemote(gateways[index]) {
			isOwnGatewayBelieved = false
		} else if gateways[index] == own {
			relayedCount = countPeersBehind(status, progress)
		}
	}
	threshold := client.trust.GetVerifier().GetDenialThreshold()
	return confirmingCount >= threshold || isOwnGatewayBelieved && relayedCount >= threshold
}

// countPeersBehind counts the connected validators that lack progress according to status. Only a validator knows their
// heights, and so can tell that of those in the same round.
func countPeersBehind(status *protocol.Status, progress submission.Progress) (count int) {
	for _, peer := range status.Peers {
		isBehind := peer.Round < progress.Round || !status.IsLightGateway && peer.Height <= status.Height
		if peer.IsConnected && isBehind {
			count++
		}
	}
	return count
}

// recordRollback ends all current and later calls.
func (client *Client) recordRollback(progress submission.Progress) {
	evidence := &auditlog.Conflict{
		Reason: fmt.Sprintf("a quorum of validators continues from a shorter log than the certified one of round %d, "+
			"which has %d entries", progress.Round, progress.LogSize),
		OwnCheckpoint: progress.Checkpoint, OwnEpochs: client.trust.ListEpochProofs(),
	}
	conflict := &ConflictError{Reason: evidence.Reason, Evidence: auditlog.FormatEntry(evidence)}
	client.pool.reportEvent(func(time.Time) { client.rollback.conflict.Store(conflict) })
}
