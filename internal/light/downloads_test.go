package light_test

import (
	"maps"
	"slices"
	"testing"
	"time"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/core"
	"tavora.example/fedledger/internal/core/artifact"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/model"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/testing/memorystore"
	"tavora.example/fedledger/internal/testing/nodetest"
	"tavora.example/fedledger/internal/wire"
)

// The model and the aggregate of newDownloadFixture have 4 pieces.
const downloadParameterCount, downloadPieceCount = 200_000, 4

func newDownloadFixture(t *testing.T, adjustments ...func(*membership.Settings)) *fixture {
	return newDownloadFixtureOfSize(t, downloadParameterCount, adjustments...)
}

func newDownloadFixtureOfSize(t *testing.T, parameterCount int, adjustments ...func(*membership.Settings)) *fixture {
	cluster := nodetest.NewClusterWithMembers(t, validatorCount, 1, 1, parameterCount, adjustments...)
	created := &fixture{
		Cluster: cluster, member: cluster.Validators[memberIndex],
		own: cluster.Workstations[memberIndex:], others: cluster.Workstations[:memberIndex],
	}
	created.startMember().requireModel(t, cluster.Genesis.Model)
	created.Delivered = nil
	return created
}

// requirePieces compares the number of pieces of each artifact that the member has received since the last call.
func (fixture *fixture) requirePieces(t *testing.T, expected map[wire.Digest]int) {
	t.Helper()
	actual := map[wire.Digest]int{}
	for _, envelope := range fixture.Delivered {
		if envelope.To == memberIndex && envelope.Message.Kind == wire.KindArtifact && len(envelope.Message.Body) > 0 {
			if request := nodetest.Decode[artifact.Answer](envelope.Message.Header).Request; request.Number >= 0 {
				actual[request.Digest]++
			}
		}
	}
	fixture.Delivered = nil
	if !maps.Equal(actual, expected) {
		t.Errorf("the member has received the pieces %v, expected %v", actual, expected)
	}
}

func (fixture *fixture) runRounds(count int) (results []*auditlog.RoundResult) {
	for range count {
		results = append(results, fixture.RunRound(fixture.others...))
	}
	return results
}

func selectFedAdam(settings *membership.Settings) { settings.ServerOptimizer = string(model.FedAdam) }

func select15Bits(settings *membership.Settings) { settings.UpdateBits = 15 }

func TestGatewayDownloadsOnlyTheAggregate(t *testing.T) {
	for name, adjust := range map[string]func(*membership.Settings){
		"FedAvg": func(*membership.Settings) {}, "FedAdam": selectFedAdam,
		"15 bits": select15Bits,
	} {
		t.Run(name, func(t *testing.T) {
			fixture := newDownloadFixture(t, adjust)
			for range 2 {
				result := fixture.RunRound(fixture.others...)
				fixture.RunFor(time.Second) // No workstation waits.
				fixture.requirePieces(t, map[wire.Digest]int{result.AggregateDigest: downloadPieceCount})
				fixture.requireModel(t, result.ModelDigest)
				fixture.member.Stop()
				fixture.startMember()
			}
			if names := fixture.member.Disk.ListBlobs("artifacts-v1"); len(names) > 2 {
				t.Errorf("the gateway stores %v, expected only the model and the optimizer's state", names)
			}
		})
	}
}

func TestGatewayThatIsBehindTakesTheCheaperWay(t *testing.T) {
	fixture := newDownloadFixture(t, select15Bits)
	fixture.member.Stop()
	results := fixture.runRounds(2)
	fixture.startMember().requireModel(t, results[1].ModelDigest)
	fixture.requirePieces(t, map[wire.Digest]int{
		results[0].AggregateDigest: downloadPieceCount, results[1].AggregateDigest: downloadPieceCount,
	})
	fixture.RunFor(time.Second)
	fixture.member.Stop()
	last := fixture.runRounds(protocol.MaxModelStepCount)[protocol.MaxModelStepCount-1]
	fixture.startMember().requireModel(t, last.ModelDigest)
	fixture.requirePieces(t, map[wire.Digest]int{last.ModelDigest: downloadPieceCount})
}

func TestGatewayWithoutTheOptimizerStateGetsItAfterTheModel(t *testing.T) {
	fixture := newDownloadFixture(t, selectFedAdam)
	fixture.member.Stop()
	last := fixture.runRounds(2)[1]
	fixture.member.Disk = memorystore.New()
	fixture.member.AdjustConfig = func(config *core.Config) { config.InitialModel = nil }
	fixture.startMember().RunFor(time.Second)
	fixture.requirePieces(t, map[wire.Digest]int{last.ModelDigest: downloadPieceCount, last.OptimizerStateDigest: 7})
	next := fixture.RunRound(fixture.others...)
	fixture.requireModel(t, next.ModelDigest)
	fixture.requirePieces(t, map[wire.Digest]int{next.AggregateDigest: downloadPieceCount})
}

func TestBrokenDownloadResumes(t *testing.T) {
	fixture := newDownloadFixture(t)
	fixture.Intercept = func(envelope *nodetest.Envelope) {
		if envelope.Message.Kind == wire.KindArtifact {
			envelope.IsDropped = nodetest.Decode[artifact.Answer](envelope.Message.Header).Request.Number > 1
		}
	}
	result := fixture.RunRound(fixture.others...)
	fixture.RunFor(time.Minute)
	fixture.requirePieces(t, map[wire.Digest]int{result.AggregateDigest: 2})
	transfers := fixture.member.Core.GetStatus().Transfers
	if len(transfers) != 1 || transfers[0].Subject != protocol.TransferAggregate ||
		100*transfers[0].DoneBytes/transfers[0].TotalBytes != 65 {
		t.Errorf("the status lists the transfers %v, expected 65%% of the aggregate", transfers)
	}
	fixture.Intercept = nil
	fixture.requireModel(t, result.ModelDigest)
	fixture.requirePieces(t, map[wire.Digest]int{result.AggregateDigest: downloadPieceCount - 2})
}

func TestGatewayDownloadsTheModelIfItsAggregateIsLost(t *testing.T) {
	fixture := newDownloadFixture(t)
	fixture.Intercept = func(envelope *nodetest.Envelope) {
		if envelope.Message.Kind == wire.KindArtifact &&
			nodetest.Decode[artifact.Answer](envelope.Message.Header).Request.IsPacked {
			envelope.Message.Body = nil
		}
	}
	result := fixture.RunRound(fixture.others...)
	fixture.requireModel(t, result.ModelDigest)
	fixture.requirePieces(t, map[wire.Digest]int{result.ModelDigest: downloadPieceCount})
}

func TestFaultySourceDelaysTheModelByAtMostOneTimeout(t *testing.T) {
	flipByte := func(envelope *nodetest.Envelope) {
		envelope.Message.Body = slices.Clone(envelope.Message.Body)
		envelope.Message.Body[len(envelope.Message.Body)/2] ^= 1
	}
	fixture := newDownloadFixture(t)
	for _, fault := range []struct {
		name    string
		isIndex bool
		falsify func(*nodetest.Envelope)
	}{
		{"wrong index", true, flipByte},
		{"no index", true, func(envelope *nodetest.Envelope) { envelope.IsDropped = true }},
		{"wrong piece", false, flipByte},
		{"denied piece", false, func(envelope *nodetest.Envelope) { envelope.Message.Body = nil }},
		{"no piece", false, func(envelope *nodetest.Envelope) { envelope.IsDropped = true }},
	} {
		faultCount := 0
		fixture.Intercept = func(envelope *nodetest.Envelope) {
			if envelope.Message.Kind != wire.KindArtifact || envelope.From != 0 || len(envelope.Message.Body) == 0 {
				return
			}
			request := nodetest.Decode[artifact.Answer](envelope.Message.Header).Request
			if isIndex := request.Number == artifact.IndexNumber; isIndex == fault.isIndex {
				envelope.Delay = 0
				fault.falsify(envelope)
				faultCount++
			}
		}
		result := fixture.RunRound(fixture.others...)
		start := fixture.GetTime()
		fixture.requireModel(t, result.ModelDigest)
		if delay := fixture.GetTime().Sub(start); delay > 2*time.Second || faultCount != 1 {
			t.Errorf("%s: the model takes %v after %d faulty answers, expected at most 2s after 1",
				fault.name, delay, faultCount)
		}
	}
}

func TestStatusShowsTheBatchInTransit(t *testing.T) {
	fixture := newDownloadFixture(t)
	fixture.Intercept = func(envelope *nodetest.Envelope) {
		envelope.IsDropped = envelope.From == memberIndex && envelope.To > 0 &&
			envelope.Message.Kind.GetLane() == wire.LaneBulk
	}
	fixture.CheckIn(fixture.Workstations...)
	fixture.Mask(fixture.Workstations...)
	fixture.own[0].StartUpload(fixture.member)
	fixture.RunFor(2 * time.Second)
	const shardBytes = 4 * downloadParameterCount / 2
	transfers := fixture.member.Core.GetStatus().Transfers
	if len(transfers) != 1 || transfers[0].Subject != protocol.TransferBatch ||
		transfers[0].DoneBytes < shardBytes || transfers[0].TotalBytes != 3*transfers[0].DoneBytes {
		t.Errorf("the status lists the transfers %v, expected one of the three shards that a quorum needs", transfers)
	}
}
