package agent

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"tavora.example/fedledger/internal/cli/localcluster"
	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/testing/knownissue"
)

func TestRevocationDuringAHaltReplacesTheStateOfAStudy(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		cluster := newStudyCluster(t)
		cluster.applyChange(governance.Change{Kind: governance.PauseTraining})
		cluster.createStudy(membership.Plan{Name: "lung"}, nil, nil, 0, 1, 2)
		cluster.firewalls[0].AllowedAddresses = cluster.testCluster.addresses
		cluster.startStudyAgent(0, Options{Study: "lung"})
		cluster.waitForState(0, "lung", stateActive)
		cluster.applyChange(governance.Change{Kind: governance.HaltLedger})
		cluster.waitForState(0, "lung", stateHalted)
		cluster.submitAction(0, governance.Action{Revoke: []string{localcluster.GetWorkstationName(0)}})
		cluster.endHalt()
		cluster.waitForState(0, "lung", "is not enrolled")
	})
}

func TestRevocationIsTheStateOfTheFoundingStudyUntilAnEnrollment(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		cluster := newTestCluster(t, 1, longTimeout, longTimeout)
		loadState := func() string {
			state, err := cluster.getDirectory(0).LoadStudyState()
			requireNoError(t, err)
			return state
		}
		cluster.submitAction(0, governance.Action{Revoke: []string{localcluster.GetWorkstationName(0)}})
		cluster.firewalls[0].AllowedAddresses = cluster.addresses
		cluster.startAgent(0)
		waitUntil(t, "the state is a refusal", func() bool { return strings.Contains(loadState(), "is not enrolled") })
		cluster.enrollWorkstation(0)
		cluster.trainUntilCredited(0)
		if state := loadState(); state != "" {
			t.Errorf("the state is %q after a credit, expected none", state)
		}
	})
}

func TestRevocationBehindAFirewallIsTheStateOfTheFoundingStudy(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		cluster := newTestCluster(t, 1, longTimeout, longTimeout)
		cluster.submitAction(0, governance.Action{Revoke: []string{localcluster.GetWorkstationName(0)}})
		cluster.startAgent(0)
		cluster.waitForLog(0, "is not enrolled")
		time.Sleep(time.Minute)
		state, err := cluster.getDirectory(0).LoadStudyState()
		requireNoError(t, err)
		knownissue.ExpectFailure(t, "the client returns no refusal of a single gateway", func() error {
			if !strings.Contains(state, "is not enrolled") {
				return fmt.Errorf("the state is %q, expected the refusal", state)
			}
			return nil
		})
	})
}

func TestInterruptedDownloadStatesItsLastFailure(t *testing.T) {
	ctx, cancel := context.WithCancelCause(t.Context())
	cancel(errRoundEnded)
	failure := fmt.Errorf("%w (last failure: not_joined)", errRoundEnded)
	err := describeDownloadFailure(ctx, "model", failure)
	if !errors.Is(err, errRoundEnded) || !strings.Contains(err.Error(), "not_joined") {
		t.Errorf("the error is %q, expected errRoundEnded and the refusal", err)
	}
}
