package aggregator

import (
	"fmt"
	"slices"
	"time"

	"tavora.example/fedledger/internal/host"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/secagg/field"
	"tavora.example/fedledger/internal/secagg/sketch"
	"tavora.example/fedledger/internal/wire"
)

// sketchCollector derives the hospitals' sketches for the result vote of an investigated round.
type sketchCollector struct {
	code sketchCode
	// sketcher is set once the secrets are recovered.
	sketcher *maskSketcher
	// vote is the result that waits for the sketches. aggregate is nil once a worker has it.
	vote      *protocol.Result
	aggregate []int32
	// ownShard, the sketch of each hospital's masks and that of the aggregate are set as workers finish.
	ownShard                         []uint32
	maskSketches                     []sketch.Sketch
	aggregateSketch                  *sketch.Sketch
	isShardStarted, isSketchingMasks bool

	// received and sentAt are by validator.
	received    [][]uint32
	sentAt      []time.Time
	requestedAt time.Time
	// attemptedCount is the receivedCount of the last attempt to decode.
	receivedCount, attemptedCount int
	isDecoding                    bool
	maskedSketches                []sketch.Sketch
}

func newSketchCollector(code sketchCode) sketchCollector {
	count := code.update.ShardCount
	return sketchCollector{
		code:     code,
		received: make([][]uint32, count), sentAt: make([]time.Time, count),
	}
}

// submitVote votes for result, after adding the hospitals' sketches if the round is investigated.
func (aggregator *Aggregator) submitVote(result protocol.Result, aggregate []int32) {
	if aggregator.closure.FindTrigger(&result) == "" {
		aggregator.submit(protocol.PayloadResult, result)
		return
	}
	collector := &aggregator.sketches
	collector.vote = &result
	collector.aggregate = aggregate
}

func (aggregator *Aggregator) updateSketches() {
	collector := &aggregator.sketches
	if aggregator.State.Result != nil {
		return
	}
	aggregator.updateMaskSketches()
	if collector.vote == nil {
		return
	}
	if collector.aggregate != nil {
		aggregator.sketchAggregate()
	}
	if aggregator.ownSum.isComplete && !collector.isShardStarted {
		aggregator.computeSketchShard()
	}
	switch {
	case collector.maskedSketches == nil:
		aggregator.decodeSketches()
		aggregator.requestSketchShards()
	case collector.maskSketches != nil && collector.aggregateSketch != nil:
		aggregator.submitVoteWithSketches()
	}
}

func (aggregator *Aggregator) sketchAggregate() {
	collector := &aggregator.sketches
	matrix := sketch.NewMatrix(collector.vote.Seed)
	aggregate := collector.aggregate
	collector.aggregate = nil
	// The wait counts from the close, like that for the shard sums. A validator that has restarted has lost both
	// broadcasts, and with one wait after the other it could restart again before it ever votes.
	collector.requestedAt = aggregator.closedAt
	aggregator.runWork(func() func() {
		source := func(tile []uint32, offset int) { field.ReduceSigned(tile, aggregate[offset:][:len(tile)]) }
		sketches := matrix.ComputeSketches([]sketch.Source{source}, 0, len(aggregate))
		return func() { collector.aggregateSketch = &sketches[0] }
	})
}

func (aggregator *Aggregator) computeSketchShard() {
	collector := &aggregator.sketches
	matrix := sketch.NewMatrix(collector.vote.Seed)
	headShards := aggregator.listShardsByHospital()
	collector.isShardStarted = true
	aggregator.runWork(func() func() {
		shard := collector.code.computeShard(matrix, headShards)
		return func() {
			collector.ownShard = shard
			for offset := range collector.sentAt {
				aggregator.HandleSketchShardRequest(identity.ValidatorIndex((int(aggregator.Self) + offset) %
					len(collector.sentAt)))
			}
		}
	})
}

// HandleSketchShardRequest sends this validator's shard of the sketches to validator to, unless it has just done so.
func (aggregator *Aggregator) HandleSketchShardRequest(to identity.ValidatorIndex) {
	collector, now := &aggregator.sketches, aggregator.Host.Now()
	if collector.ownShard == nil || aggregator.State.Result != nil || now.Sub(collector.sentAt[to]) < minRetryDelay {
		return
	}
	collector.sentAt[to] = now
	reference := protocol.SketchShardReference{Round: aggregator.State.Domain.Round}
	message := wire.NewMessage(wire.KindSketchShard, reference).WithBody(field.AsBytes(collector.ownShard))
	aggregator.Host.Send(aggregator.State.Committee.Keys[to], message)
}

// HandleSketchShard keeps the first shard of the sketches from validator from.
func (aggregator *Aggregator) HandleSketchShard(from identity.ValidatorIndex, body []byte) error {
	collector := &aggregator.sketches
	if expected := protocol.ComputeSketchShardBytes(aggregator.State.Layout); len(body) != expected {
		return fmt.Errorf("shard of the sketches has %d bytes, expected %d", len(body), expected)
	}
	if collector.received[from] == nil {
		collector.received[from] = field.AsVector[uint32](body)
		collector.receivedCount++
		aggregator.RequestUpdate(0)
	}
	return nil
}

func (aggregator *Aggregator) decodeSketches() {
	collector := &aggregator.sketches
	count := collector.receivedCount
	if collector.isDecoding || count == collector.attemptedCount || count < 2*collector.code.update.RowCount-1 {
		return
	}
	collector.isDecoding = true
	collector.attemptedCount = count
	shards := slices.Clone(collector.received)
	var secret wire.Digest
	aggregator.Host.ReadRandom(secret[:])
	aggregator.runWork(func() func() {
		sketches := collector.code.decodeSketches(shards, secret)
		return func() {
			collector.isDecoding = false
			collector.maskedSketches = sketches
		}
	})
}

func (aggregator *Aggregator) requestSketchShards() {
	collector, now := &aggregator.sketches, aggregator.Host.Now()
	sizeBytes := protocol.ComputeSketchShardBytes(aggregator.State.Layout) * len(collector.received)
	retryDelay := aggregator.TimeoutFactor.Scale(minRetryDelay) + host.ComputeSlowLinkTime(sizeBytes)
	if now.Sub(collector.requestedAt) < retryDelay {
		return
	}
	collector.requestedAt = now
	reference := protocol.SketchShardReference{Round: aggregator.State.Domain.Round}
	for index, key := range aggregator.State.Committee.Keys {
		if collector.received[index] == nil {
			aggregator.Host.Send(key, wire.NewMessage(wire.KindSketchShardRequest, reference))
		}
	}
}

func (aggregator *Aggregator) submitVoteWithSketches() {
	collector := &aggregator.sketches
	expectedSum := *collector.aggregateSketch
	collector.aggregateSketch = nil
	sketches := make([]sketch.Sketch, len(collector.maskedSketches))
	var sum sketch.Sketch
	for hospital, masked := range collector.maskedSketches {
		sketches[hospital] = masked.Add(collector.maskSketches[hospital])
		sum = sum.Add(sketches[hospital])
	}
	if sum != expectedSum {
		// More than f validators are Byzantine, or this one is corrupt. A wrong sketch would frame an honest hospital.
		aggregator.Logger.Error("the hospitals' sketches do not add up to that of the aggregate",
			"round", aggregator.State.Domain.Round)
		return
	}
	collector.vote.HospitalSketches = protocol.NewSketchList(sketches)
	aggregator.submit(protocol.PayloadResult, collector.vote)
}
