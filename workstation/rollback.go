package workstation

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/client/submission"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/membership"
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
	client.pollForRollback(ctx, func(submission.Progress) *protocol.Status {
		return client.fetchGatewayStatus(ctx, target)
	})
}

// watchForLostChanges is watchForRollback for an operation whose attempts fail. After the loss of a move or an epoch,
// none may last long enough to be checked.
func (client *Client) watchForLostChanges(ctx context.Context) {
	client.pollForRollback(ctx, func(progress submission.Progress) *protocol.Status {
		if progress.Epoch == membership.FirstEpoch && len(client.trust.GetFormerAddresses()) == 0 {
			return nil
		}
		if status := client.fetchReadyStatus(ctx); status != nil && suggestsRollback(status, progress) {
			return status
		}
		return nil // A random validator must not end the checks of the gateway in use.
	})
}

// fetchReadyStatus asks the own validator and then the others in random order, until one is ready. Else it returns nil.
func (client *Client) fetchReadyStatus(ctx context.Context) *protocol.Status {
	targets := slices.Clone(client.trust.GetValidators())
	swapTargets := func(left, right int) { targets[left], targets[right] = targets[right], targets[left] }
	rand.Shuffle(len(targets), swapTargets)
	own, _ := client.findOwnValidator()
	swapTargets(0, max(0, slices.Index(targets, own)))
	for _, target := range targets {
		if status := client.fetchGatewayStatus(ctx, target); status != nil && status.IsReady {
			return status
		}
	}
	return nil
}

// pollForRollback asks all validators whenever the result of fetchStatus, which may be nil, suggests a rollback.
func (client *Client) pollForRollback(ctx context.Context, fetchStatus func(submission.Progress) *protocol.Status) {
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
		status := fetchStatus(progress)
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
	return status.ContinuesWithout(progress.Round, progress.LogSize) ||
		submission.ContinuesBeforeEpoch(status, progress.Epoch) || status.IsLightGateway && status.Conflict != ""
}

// findMemberGateway returns the gateway of the own hospital if that is a member. Once it has halted it refuses every
// request, so no attempt lasts long enough to be checked.
func (client *Client) findMemberGateway() (gateway validator, isFound bool) {
	own, isKnown := client.findOwnValidator()
	return own, isKnown && !slices.Contains(client.trust.GetValidators(), own)
}

// fetchGatewayStatus returns nil if the key of target answers neither at its address nor at a former one.
func (client *Client) fetchGatewayStatus(ctx context.Context, target validator) *protocol.Status {
	for _, candidate := range slices.Backward(append(slices.Clone(client.trust.GetFormerAddresses()), target)) {
		if candidate.Key != target.Key || ctx.Err() != nil {
			continue
		}
		if status := client.fetchStatusAtAddress(ctx, candidate); status != nil {
			return status
		}
	}
	return nil
}

func (client *Client) fetchStatusAtAddress(ctx context.Context, target validator) *protocol.Status {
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
	statusesByKey := map[identity.PublicKey]*protocol.Status{}
	for index, status := range statuses {
		if status == nil {
			continue
		}
		statusesByKey[gateways[index].Key] = status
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
	verifier := client.trust.GetVerifier()
	threshold := verifier.GetDenialThreshold()
	return confirmingCount >= threshold || isOwnGatewayBelieved && relayedCount >= threshold ||
		verifier.GetEpoch() == progress.Epoch && submission.IsEpochLost(verifier, statusesByKey)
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
	_ = client.recordConflict(&auditlog.Conflict{
		Reason: fmt.Sprintf("a quorum of validators continues from a shorter log than the certified one of round %d, "+
			"which has %d entries", progress.Round, progress.LogSize),
		OwnCheckpoint: progress.Checkpoint, OwnEpochs: client.trust.ListEpochProofs(),
	})
}
