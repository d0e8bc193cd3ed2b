package doctor

import (
	"errors"
	"slices"
	"testing"
	"time"

	"tavora.example/fedledger/internal/node/artifact"
	"tavora.example/fedledger/internal/testing/knownissue"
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
		isReported := slices.ContainsFunc(checkPeers(localValidator{}, probes, ""), func(finding Finding) bool {
			return finding.Check == "model" && finding.Severity == SeverityFailure
		})
		if expected := index == 3; isReported != expected {
			t.Errorf("with %d validators without the model: isReported=%t, expected %t", index+1, isReported, expected)
		}
	}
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
	knownissue.ExpectFailure(t, "doctor does not verify that a validator has the model", checkFailure)
}
