package runner

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/client/apiclient"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/testing/bench/monitor"
	"tavora.example/fedledger/internal/testing/bench/record"
	"tavora.example/fedledger/internal/wire"
)

const exportRetryInterval = 200 * time.Millisecond

// exporter reads the aggregates and the log of one validator through the public API. It verifies nothing, so that
// the merge sees exactly what this validator serves.
type exporter struct {
	plan   *plan
	client *apiclient.Endpoint
	store  *record.ContentStore
	export record.Export
	// nextRound is the first round whose aggregate has not been read, and lastRound the last one to read.
	nextRound, lastRound int
}

func newExporter(plan *plan, validator int, store *record.ContentStore) *exporter {
	return &exporter{
		plan: plan, client: plan.newClient(validator), store: store, nextRound: 1, lastRound: plan.scenario.RoundCount,
		export: record.Export{Validator: validator, Aggregates: map[int]wire.Digest{}, Models: map[int]wire.Digest{}},
	}
}

// exporterSet holds the exporters of several validators, by index.
type exporterSet struct {
	exporters map[int]*exporter
	// stopFollowing ends the exporters' background work and waits for it.
	stopFollowing func()
}

// startExporters reads, in the background, the aggregates that validators would prune before the run ends. All
// others are read by finish, so that a short run is not disturbed. store may be nil.
func startExporters(ctx context.Context, plan *plan, validators []int, store *record.ContentStore) *exporterSet {
	set, group := &exporterSet{exporters: map[int]*exporter{}}, &sync.WaitGroup{}
	ctx, cancel := context.WithCancel(ctx)
	set.stopFollowing = func() { cancel(); group.Wait() }
	lastPrunedRound := plan.scenario.RoundCount + 2 - plan.genesis.Membership.Settings.RetainedRounds
	for _, index := range slices.DeleteFunc(slices.Clone(validators), plan.scenario.IsLightGateway) {
		exporter := newExporter(plan, index, store)
		set.exporters[index] = exporter
		// After an error, finish tries again and reports it if the validator must be exported.
		group.Go(func() { _ = exporter.readAggregates(ctx, min(lastPrunedRound, plan.scenario.RoundCount)) })
	}
	return set
}

// finish completes the exports of those of validators that are healthy at the end.
func (set *exporterSet) finish(ctx context.Context, validators []*record.Validator) ([]record.Export, error) {
	set.stopFollowing()
	var group errgroup.Group
	group.SetLimit(max(2, runtime.GOMAXPROCS(0)/2))
	var finished []*exporter
	for _, validator := range validators {
		if exporter := set.exporters[validator.Index]; validator.MustExport() {
			finished = append(finished, exporter)
			group.Go(func() error {
				defer exporter.client.Close()
				if err := exporter.readAll(ctx); err != nil {
					validator.IsUnfinished = true
					return fmt.Errorf("export validator %d: %w", validator.Index, err)
				}
				return nil
			})
		}
	}
	err := group.Wait()
	var exports []record.Export
	for _, exporter := range finished {
		exports = append(exports, exporter.export)
	}
	return exports, err
}

// call repeats request until the validator answers it or refuses it for good.
func (exporter *exporter) call(ctx context.Context, request protocol.Request) (*protocol.Response, error) {
	for {
		response, err := exporter.client.Call(ctx, request, nil)
		if refusal, isRefusal := errors.AsType[*protocol.Refusal](err); err == nil ||
			isRefusal && refusal.Code != protocol.RefusalUnavailable {
			return response, err
		}
		if monitor.Sleep(ctx, exportRetryInterval) != nil {
			return nil, fmt.Errorf("%w; last error: %w", context.Cause(ctx), err)
		}
	}
}

func (exporter *exporter) readAggregates(ctx context.Context, lastRound int) error {
	for ; exporter.nextRound <= lastRound; exporter.nextRound++ {
		if err := exporter.readAggregate(ctx, exporter.nextRound); err != nil {
			return fmt.Errorf("aggregate of round %d: %w", exporter.nextRound, err)
		}
	}
	return nil
}

func (exporter *exporter) readResult(ctx context.Context, round int) (*auditlog.RoundResult, error) {
	response, err := exporter.call(ctx, protocol.Request{Operation: protocol.GetResult, Round: uint64(round)})
	if err != nil {
		return nil, err
	}
	if response.Proof == nil {
		return nil, errors.New("the response has no result entry")
	}
	return auditlog.ParseEntry[auditlog.RoundResult]([]byte(response.Proof.Entry), auditlog.TypeRoundResult)
}

func (exporter *exporter) readAggregate(ctx context.Context, round int) error {
	result, err := exporter.readResult(ctx, round)
	if err != nil || result.Outcome != auditlog.OutcomePublished {
		return err
	}
	exporter.export.Aggregates[round], err = exporter.readArtifact(ctx, result.Study, result.AggregateDigest)
	if err == nil && result.Budget != nil {
		exporter.export.Models[round], err = exporter.readArtifact(ctx, result.Study, result.ModelDigest)
	}
	return err
}

// readArtifact returns the digest of what the validator serves. The auditor may read only study 0.
func (exporter *exporter) readArtifact(
	ctx context.Context, study membership.StudyID, digest wire.Digest,
) (wire.Digest, error) {
	reader := *exporter
	if study != 0 {
		var err error
		if reader.client, err = exporter.plan.newStudyClient(study, exporter.export.Validator); err != nil {
			return digest, err
		}
		defer reader.client.Close()
	}
	response, err := reader.call(ctx, protocol.Request{Operation: protocol.GetArtifact, Study: study, Digest: &digest})
	if err != nil {
		return digest, err
	}
	return exporter.store.Add(response.Body)
}

func (exporter *exporter) readAll(ctx context.Context) error {
	if err := exporter.readAggregates(ctx, exporter.lastRound); err != nil {
		return err
	}
	response, err := exporter.call(ctx, protocol.Request{Operation: protocol.GetCheckpoint})
	if err != nil {
		return fmt.Errorf("checkpoint: %w", err)
	}
	exporter.export.Checkpoint = response.Checkpoint
	head, err := auditlog.ParseHead(response.Checkpoint)
	if err != nil {
		return err
	}
	var text []byte
	for start := int64(0); start < head.Size; start += int64(len(response.Entries)) {
		if response, err = exporter.call(ctx, protocol.Request{
			Operation: protocol.GetEntries, Start: start, End: head.Size,
		}); err != nil {
			return fmt.Errorf("entries from %d: %w", start, err)
		}
		if len(response.Entries) == 0 {
			return fmt.Errorf("no entries from %d, expected up to %d", start, head.Size)
		}
		for _, entry := range response.Entries {
			text = append(append(text, entry...), '\n')
		}
	}
	exporter.export.LogBytes = len(text)
	exporter.export.LogDigest, err = exporter.store.Add(text)
	return err
}
