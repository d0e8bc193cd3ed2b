package workstation

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"tavora.example/fedledger/internal/client/failover"
	"tavora.example/fedledger/internal/core/artifact"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/model"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/secagg/field"
	"tavora.example/fedledger/internal/wire"
)

// remoteFixture is a workstation whose own gateway is dead. The others serve the ranges of one step.
type remoteFixture struct {
	*cluster
	round           *Round
	base, next      []byte
	aggregate       []byte
	requestedStarts map[wire.Digest][]int64
}

func newRemoteFixture(t *testing.T, parameterCount int) *remoteFixture {
	fixture := &remoteFixture{cluster: newCluster(t, 4, 1), requestedStarts: map[wire.Digest][]int64{}}
	fixture.round = requireValue(fixture.newClient(0, Config{}).WaitForRound(t.Context(), 1))
	manifest, base := model.NewFlatModel(parameterCount)
	sums := make([]int32, parameterCount)
	sums[0], sums[parameterCount-1] = 5, -7
	step := protocol.ModelStep{
		Encoding: model.Encoding{NormLimit: 1, MemberCount: 2},
		Credited: model.Weight{SampleCount: 1, TotalSampleCount: 1},
		Test:     model.NewNormTest(9, 9, 1),
	}
	fixture.base = base
	fixture.aggregate = field.AsBytes(sums)
	fixture.next, _ = manifest.ApplyAggregate(base, sums, step.Encoding, step.Credited, step.Test)
	step.Base, step.Model = wire.HashBytes(base), wire.HashBytes(fixture.next)
	step.Aggregate = wire.HashBytes(fixture.aggregate)
	opening := fixture.round.opening
	opening.Manifest = *manifest
	opening.Model = step.Model
	opening.Steps = []protocol.ModelStep{step}
	fixture.setBehavior(restrictTo(fixture.serveRange, protocol.GetArtifact), fixture.listOrder()...)
	fixture.setBehavior(beDead, fixture.listOrder()[0])
	return fixture
}

func (fixture *remoteFixture) serveRange(
	_ context.Context, request *protocol.Request, _ func() *protocol.Response,
) (*protocol.Response, error) {
	fixture.requestedStarts[*request.Digest] = append(fixture.requestedStarts[*request.Digest], request.Start)
	content := fixture.aggregate
	if *request.Digest == fixture.round.opening.Model {
		content = fixture.next
	}
	if content == nil {
		return protocol.Refuse(protocol.RefusalUnavailable, "not retained"), nil
	}
	return &protocol.Response{Body: artifact.EncodePiece(content[request.Start:request.End], request.IsPacked)}, nil
}

func (fixture *remoteFixture) falsifyFirstSource() {
	lie := func(
		ctx context.Context, request *protocol.Request, serve func() *protocol.Response,
	) (*protocol.Response, error) {
		response, err := fixture.serveRange(ctx, request, serve)
		response.Body = artifact.EncodePiece(make([]byte, request.End), true)
		return response, err
	}
	fixture.setBehavior(restrictTo(lie, protocol.GetArtifact), fixture.listSpreadOrder(0, failover.DownloadSpread)[1])
}

func (fixture *remoteFixture) requireModel(t *testing.T, aggregateStarts, modelStarts []int64) {
	t.Helper()
	if actual := requireValue(fixture.round.GetModel(t.Context())); !bytes.Equal(actual, fixture.next) {
		t.Errorf("the model has %d bytes that differ from the expected ones", len(actual))
	}
	step := fixture.round.opening.Steps[0]
	if !slices.Equal(fixture.requestedStarts[step.Aggregate], aggregateStarts) ||
		!slices.Equal(fixture.requestedStarts[fixture.round.opening.Model], modelStarts) {
		t.Errorf("the ranges start at %v, expected %v of the aggregate and %v of the model",
			fixture.requestedStarts, aggregateStarts, modelStarts)
	}
}

func TestWorkstationWithThePreviousModelGetsOnlyTheAggregateFromAnotherHospital(t *testing.T) {
	for name, test := range map[string]struct {
		adjust                       func(*remoteFixture)
		aggregateStarts, modelStarts []int64
	}{
		"FedAvg": {func(*remoteFixture) {}, []int64{0}, nil},
		"another model": {
			func(fixture *remoteFixture) { fixture.round.client.modelDigest[0] ^= 1 }, nil, []int64{0},
		},
		"server optimizer": {
			func(fixture *remoteFixture) { fixture.round.opening.Steps[0].State[0] = 1 }, nil, []int64{0},
		},
		"changed base": {
			func(fixture *remoteFixture) { fixture.base[len(fixture.base)-5] = 1 }, []int64{0}, []int64{0},
		},
		"wrong aggregate": {(*remoteFixture).falsifyFirstSource, []int64{0, 0}, nil},
		"lost aggregate":  {func(fixture *remoteFixture) { fixture.aggregate = nil }, []int64{0, 0, 0}, []int64{0}},
	} {
		runSimulated(t, name, func(t *testing.T) {
			fixture := newRemoteFixture(t, 10_000)
			client := fixture.round.client
			client.model, client.modelDigest = fixture.base, wire.HashBytes(fixture.base)
			test.adjust(fixture)
			fixture.requireModel(t, test.aggregateStarts, test.modelStarts)
		})
	}
}

func TestRemoteDownloadResumesAtTheNextHospital(t *testing.T) {
	const second = protocol.MaxArtifactRangeBytes
	for isWrong, expectedStarts := range map[bool][]int64{false: {0, second}, true: {0, second, 0, second}} {
		synctest.Test(t, func(t *testing.T) {
			fixture := newRemoteFixture(t, second/4)
			breakOff := func(
				ctx context.Context, request *protocol.Request, serve func() *protocol.Response,
			) (*protocol.Response, error) {
				if request.Start > 0 {
					return nil, errors.New("connection reset")
				}
				response, err := fixture.serveRange(ctx, request, serve)
				if isWrong {
					response.Body = make([]byte, second)
				}
				return response, err
			}
			first := fixture.listSpreadOrder(0, failover.DownloadSpread)[1]
			fixture.setBehavior(restrictTo(breakOff, protocol.GetArtifact), first)
			fixture.requireModel(t, nil, expectedStarts)
		})
	}
}

// The call of each round ends after 3 s, in which the link carries an eighth of the file.
func TestDownloadOutlastsItsRound(t *testing.T) {
	const roundTime, parameterCount = 3 * time.Second, 1 << 20
	for name, download := range map[string]func(*Task, context.Context) ([]byte, error){
		"model": (*Task).GetModel, "evaluated model": (*Task).GetEvaluatedModel, "trainer": (*Task).GetTrainerArchive,
	} {
		runSimulated(t, name, func(t *testing.T) {
			fixture := newRemoteFixture(t, parameterCount)
			opening := fixture.round.opening
			opening.Terms = &membership.Terms{EvaluatedSizeBytes: len(fixture.next), Plan: membership.Plan{
				Trainer: opening.Model, TrainerSizeBytes: len(fixture.next),
				Query: &membership.Query{EvaluatedModel: opening.Model},
			}}
			serveSlowly := func(
				ctx context.Context, request *protocol.Request, serve func() *protocol.Response,
			) (*protocol.Response, error) {
				select {
				case <-time.After(8 * roundTime * time.Duration(request.End-request.Start) / (4 * parameterCount)):
					return fixture.serveRange(ctx, request, serve)
				case <-ctx.Done():
					return nil, ctx.Err()
				}
			}
			fixture.setBehavior(restrictTo(serveSlowly, protocol.GetArtifact), fixture.listOrder()[1:]...)
			var file []byte
			for roundCount := 0; file == nil && roundCount < 18; roundCount++ {
				ctx, cancel := context.WithTimeout(t.Context(), roundTime)
				file, _ = download(fixture.round.Task, ctx)
				cancel()
			}
			if !bytes.Equal(file, fixture.next) {
				t.Errorf("the file has %d bytes after 18 rounds, expected %d", len(file), len(fixture.next))
			}
		})
	}
}
