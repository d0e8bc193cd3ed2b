package doctor

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"tavora.example/fedledger/internal/core/artifact"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/testing/nodetest"
	"tavora.example/fedledger/internal/wire"
)

func TestModelThatEveryValidatorLacksIsAFailure(t *testing.T) {
	cluster := nodetest.NewCluster(t, 4, 1)
	cluster.RunRound(cluster.Workstations...)
	cluster.RunFor(time.Second)
	cluster.Intercept = func(envelope *nodetest.Envelope) {
		envelope.IsDropped = envelope.Message.Kind == wire.KindArtifact
	}
	for index, validator := range cluster.Validators {
		validator.Stop()
		artifact.NewCache(nil, validator.Disk).Retain(nil)
		validator.Start()
		cluster.RunFor(10 * time.Second)
		var probes []probe
		for _, probed := range cluster.Validators {
			probes = append(probes, probe{status: probed.Node.GetStatus()})
		}
		requireModelFailure(t, probes, []string{
			"", "", "3 ready validators lack the current model", "none of the 4 ready validators has the current model",
		}[index])
	}
}

// requireModelFailure requires exactly one failure whose detail starts with expected, or none if that is empty.
func requireModelFailure(t *testing.T, probes []probe, expected string) {
	t.Helper()
	failures := slices.DeleteFunc(checkPeers(localValidator{}, probes, ""), func(finding Finding) bool {
		return finding.Check != "model" || finding.Severity != SeverityFailure
	})
	if len(failures) != min(1, len(expected)) || len(failures) > 0 && !strings.HasPrefix(failures[0].Detail, expected) {
		t.Errorf("the failures are %+v, expected %q", failures, expected)
	}
}

func TestOptimizerStateThatEveryValidatorLacksIsAFailure(t *testing.T) {
	cluster := nodetest.NewCluster(t, 4, 1, func(settings *membership.Settings) {
		settings.ServerOptimizer = "fedavgm"
	})
	listProbes := func() (probes []probe) {
		cluster.RunFor(10 * time.Second)
		for _, validator := range cluster.Validators {
			probes = append(probes, probe{status: validator.Node.GetStatus()})
		}
		return probes
	}
	requireModelFailure(t, listProbes(), "")
	cluster.RunRound(cluster.Workstations...)
	requireModelFailure(t, listProbes(), "")
	models := cluster.Validators[0].Node.Inspect().Models
	for _, validator := range cluster.Validators {
		validator.Stop()
		artifact.NewCache(nil, validator.Disk).Retain([]wire.Digest{models[len(models)-1].Digest})
	}
	for _, validator := range cluster.Validators {
		validator.Start()
	}
	requireModelFailure(t, listProbes(), "none of the 4 ready validators has the optimizer's state")
}

func TestFaultyValidatorCannotHideALostModel(t *testing.T) {
	cluster := nodetest.NewCluster(t, 4, 1)
	cluster.RunRound(cluster.Workstations...)
	var probes []probe
	for _, validator := range cluster.Validators {
		status := validator.Node.GetStatus()
		status.IsModelMissing = true
		probes = append(probes, probe{status: status})
	}
	checkFailure := func() error {
		if !slices.ContainsFunc(checkPeers(localValidator{}, probes, ""), func(finding Finding) bool {
			return finding.Check == "model" && finding.Severity == SeverityFailure
		}) {
			return errors.New("no failure reports the lost model")
		}
		return nil
	}
	cluster.RequireNoError(checkFailure())
	probes[3].status.IsModelMissing = false
	cluster.RequireNoError(checkFailure())
}

// The proposal alone supplies the model, and its approval would discard the rounds published since.
func TestFixOfALostModelWithdrawsTheProposal(t *testing.T) {
	probes := slices.Repeat([]probe{{status: &protocol.Status{IsReady: true, IsModelMissing: true}}}, 4)
	findings := checkLostModel(probes)
	if len(findings) != 1 || !strings.Contains(findings[0].Fix, "governance withdraw") ||
		strings.Contains(findings[0].Fix, "quorum approve") {
		t.Errorf("the findings are %+v, expected one that asks for a withdrawal and no approval", findings)
	}
}
