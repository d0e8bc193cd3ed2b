package gateway_test

import (
	"testing"
	"time"

	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/testing/nodetest"
	"tavora.example/fedledger/internal/wire"
)

// retryLastBatch restarts a member's gateway during its last batch, of two updates. It returns the first refusal of
// the retryCount workstations that upload again.
func retryLastBatch(t *testing.T, retryCount int) error {
	const validatorCount, hospitalSize = 4, 3
	cluster := nodetest.NewClusterWithMembers(t, validatorCount, 1, hospitalSize, nodetest.ParameterCount,
		usePhaseLength(time.Minute), func(settings *membership.Settings) { settings.OwnBatchLimit = 2 })
	member := cluster.Validators[validatorCount]
	member.Start()
	cluster.WaitUntil("the member's readiness", member.Core.IsReady)
	own := cluster.Workstations[validatorCount*hospitalSize:]
	cluster.CheckIn(cluster.Workstations...)
	cluster.Mask(own...)
	cluster.Upload(own[0])
	cluster.Intercept = func(envelope *nodetest.Envelope) {
		envelope.IsDropped = envelope.Message.Kind == wire.KindAcknowledgement
	}
	own[1].StartUpload(member)
	own[2].StartUpload(member)
	cluster.RunFor(time.Second)
	member.Stop()
	cluster.Intercept = nil
	member.Start()
	cluster.WaitUntil("the member's readiness", member.Core.IsReady)
	retrying := own[1:][:retryCount]
	for _, workstation := range retrying {
		workstation.StartUpload(member)
		cluster.RunFor(3 * time.Second)
	}
	cluster.WaitForResponses(retrying...)
	for _, workstation := range retrying {
		if refusal := workstation.Response.Refusal; refusal != nil {
			return refusal
		}
	}
	return nil
}

func TestRestartDuringTheLastBatchOfAMemberCostsNoCredit(t *testing.T) {
	err := retryLastBatch(t, 2)
	if err != nil {
		t.Error(err)
	}
}

func TestChangedLastBatchOfARestartedMemberIsCredited(t *testing.T) {
	err := retryLastBatch(t, 1)
	if err != nil {
		t.Error(err)
	}
}
