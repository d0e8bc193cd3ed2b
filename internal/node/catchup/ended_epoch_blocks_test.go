package catchup_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/testing/nodetest"
	"tavora.example/fedledger/internal/wire"
)

// saveValidators returns the function that restarts validators from their present data and trust.
func saveValidators(validators []*nodetest.Validator) (restore func()) {
	var saved []nodetest.Validator
	for _, validator := range validators {
		saved = append(saved, nodetest.Validator{Disk: validator.Disk.Clone(), TrustStore: validator.TrustStore})
	}
	return func() {
		for index, validator := range validators {
			validator.Disk = saved[index].Disk
			validator.TrustStore = saved[index].TrustStore
			validator.Start()
		}
	}
}

// proposeWhenReady submits a proposal, which appends a log entry, as soon as validator is ready.
func proposeWhenReady(cluster *nodetest.Cluster, validator *nodetest.Validator) {
	if !validator.Node.GetStatus().IsReady {
		cluster.RunAfter(nodetest.Latency, func() { proposeWhenReady(cluster, validator) })
		return
	}
	motion := &governance.Motion{
		Change:            governance.Change{Kind: governance.PauseTraining},
		ExpiresUnixMillis: cluster.GetTime().Add(time.Hour).UnixMilli(),
	}
	request := &protocol.Request{Operation: protocol.SubmitAction, Action: &governance.Action{Propose: motion}}
	validator.Node.OpenSession(validator.Key.GetPublicKey()).HandleRequest(request, func(*protocol.Response) {})
}

// The faulty founders continue epoch 2, in which they form a quorum with the vote of the returning validator. Its one
// honest peer answers within the documented time, but later than they do.
func TestReturningValidatorFinalizesNoBlockOfAnEndedEpoch(t *testing.T) {
	t.Parallel()
	const honestLatency = 450 * time.Millisecond
	cluster := nodetest.NewCluster(t, founderCount, 1)
	cluster.AddHospital()
	cluster.RunFor(auditlog.TrustPeriod)
	restoreFounders := saveValidators(cluster.Validators[:faultyFounderCount])
	offline := cluster.Validators[faultyFounderCount]
	offline.Stop()
	growCluster(cluster)
	expected := readLog(cluster.Validators[founderCount])
	cluster.Intercept = func(envelope *nodetest.Envelope) {
		if max(envelope.From, envelope.To) > offline.Index {
			envelope.IsDropped = min(envelope.From, envelope.To) < offline.Index
			envelope.Delay = honestLatency
		}
	}
	cluster.RunFor(time.Second)
	restoreFounders()
	offline.Start()
	proposeWhenReady(cluster, cluster.Validators[0])
	cluster.RunFor(2 * attackDuration)
	requireTrueEntries(t, offline, expected)
}

// Validators 0 and 1 stand for a replaced key and one faulty validator, which form a quorum of epoch 1 with the lagging
// validator. That one has the proof of epoch 2 from validator 2, but not yet its blocks.
func TestLaggingValidatorDoesNotVoteInAnEpochProvenToHaveEnded(t *testing.T) {
	t.Parallel()
	const faultyCount = 2
	cluster := nodetest.NewCluster(t, founderCount, 1)
	restoreFaulty := saveValidators(cluster.Validators[:faultyCount])
	lagging := cluster.Validators[3]
	lagging.Stop()
	cluster.AddHospital()
	expected := readLog(cluster.Validators[2])
	var hasAttackStarted, hasAttackEnded bool
	cluster.Intercept = func(envelope *nodetest.Envelope) {
		switch involvesLagging := envelope.From == lagging.Index || envelope.To == lagging.Index; {
		case min(envelope.From, envelope.To) >= faultyCount:
			envelope.IsDropped = !hasAttackEnded && isStateTransfer(envelope.Message.Kind)
		case max(envelope.From, envelope.To) >= faultyCount:
			envelope.IsDropped = !involvesLagging || !hasAttackStarted
		}
	}
	lagging.Start()
	cluster.RunFor(attackDuration)
	hasAttackStarted = true
	restoreFaulty()
	proposeWhenReady(cluster, cluster.Validators[0])
	cluster.RunFor(attackDuration)
	hasAttackEnded = true
	cluster.RunFor(attackDuration)
	requireTrueEntries(t, lagging, expected)
}

func isStateTransfer(kind wire.Kind) bool { return kind.IsLedger() || kind == wire.KindSnapshot }

func requireTrueEntries(t *testing.T, validator *nodetest.Validator, expected [][]byte) {
	t.Helper()
	conflict := validator.Node.GetStatus().Conflict
	if actual := readLog(validator); conflict != "" || !slices.EqualFunc(actual, expected, bytes.Equal) {
		t.Fatalf("validator %d has conflict=%q and %d entries, expected the true %d entries",
			validator.Index, conflict, len(actual), len(expected))
	}
}
