package relay

import (
	"fmt"
	"slices"
	"time"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/round"
	"tavora.example/fedledger/internal/secagg/field"
	"tavora.example/fedledger/internal/transfer"
	"tavora.example/fedledger/internal/wire"
)

const (
	// maxAssemblyCount lets the shards of a batch and of its child arrive at once from one hospital.
	maxAssemblyCount = 2
	// reportDelay collects the fragments that one report lists.
	reportDelay = reportTimeout / 4
)

// Custodian stores the validator's shards.
type Custodian interface {
	CheckDelivery(from identity.GatewayIndex, delivery *protocol.ShardDelivery) error
	HandleShard(from identity.GatewayIndex, delivery *protocol.ShardDelivery, shard []byte) error
	IsHeld(batch wire.Digest) bool
}

// Assembler joins the fragments of a validator's shards. It passes on only the bytes that their gateway has announced,
// so no relay can spend a gateway's slot or make its delivery invalid.
type Assembler struct {
	Config
	// OnAbandoned, if not nil, is called for an incomplete batch that its gateway has replaced.
	OnAbandoned func(batch wire.Digest)

	plan      *plan
	state     *round.State
	custodian Custodian
	// assemblies is in order of announcement.
	assemblies []*assembly
	// fullShare is the part of the recent time until sampledAt in which the downlink was full.
	fullShare float64
	sampledAt time.Time
}

// assembly is an incomplete shard.
type assembly struct {
	batch    wire.Digest
	delivery *protocol.ShardDelivery
	// fragments is by piece. A missing one is nil.
	fragments     [][]byte
	receivedBytes int
	// isReportDue is set while a report is scheduled. wasDownlinkFull is what the last one has stated.
	isReportDue, wasDownlinkFull bool
}

func (partial *assembly) getGateway() identity.GatewayIndex {
	return partial.delivery.Manifest.Commitment.Gateway
}

// NewAssembler returns the assembler of the round of state.
func NewAssembler(config Config, state *round.State, custodian Custodian) *Assembler {
	return &Assembler{Config: config, plan: newPlan(config.Round), state: state, custodian: custodian}
}

// HandleAnnouncement takes a delivery of the current round that has FragmentDigests in place of its shard.
func (assembler *Assembler) HandleAnnouncement(from identity.GatewayIndex, delivery *protocol.ShardDelivery) error {
	digestCount := len(delivery.FragmentDigests)
	named := delivery.Manifest.Commitment.Gateway
	switch {
	case !assembler.plan.isRelayed[from.GetHospital()]:
		return fmt.Errorf("gateway %d announces fragments, but its approved link rate permits no relays", from)
	case named != from || digestCount != assembler.plan.pieceCount:
		return fmt.Errorf("the announcement names gateway %d and %d fragments, expected %d and %d",
			named, digestCount, from, assembler.plan.pieceCount)
	}
	if err := assembler.custodian.CheckDelivery(from, delivery); err != nil {
		return err
	}
	batch := delivery.Manifest.ComputeDigest(assembler.Round.Domain)
	if assembler.findAssembly(from, batch) != nil || assembler.custodian.IsHeld(batch) {
		return nil
	}
	assembler.removeSiblings(&delivery.Manifest.Commitment)
	assembler.limitAssemblies(from)
	added := &assembly{batch: batch, delivery: delivery, fragments: make([][]byte, digestCount)}
	assembler.assemblies = append(assembler.assemblies, added)
	return nil
}

// removeSiblings drops the batches that commitment replaces. The ledger accepts only one child of a parent.
func (assembler *Assembler) removeSiblings(commitment *protocol.BatchCommitment) {
	assembler.assemblies = slices.DeleteFunc(assembler.assemblies, func(partial *assembly) bool {
		earlier := &partial.delivery.Manifest.Commitment
		isAbandoned := earlier.Gateway == commitment.Gateway && earlier.Hospital == commitment.Hospital &&
			earlier.Parent == commitment.Parent && assembler.state.GetVerdict(partial.batch) != round.VerdictAccepted
		if isAbandoned && assembler.OnAbandoned != nil {
			assembler.OnAbandoned(partial.batch)
		}
		return isAbandoned
	})
}

// limitAssemblies makes room for a shard of gateway. The other gateway of its hospital keeps one while it is reachable.
func (assembler *Assembler) limitAssemblies(gateway identity.GatewayIndex) {
	earlier := slices.DeleteFunc(slices.Clone(assembler.assemblies), func(partial *assembly) bool {
		return partial.getGateway().GetHospital() != gateway.GetHospital()
	})
	if len(earlier) < maxAssemblyCount {
		return
	}
	index := slices.IndexFunc(earlier, func(partial *assembly) bool {
		return !assembler.IsReachable(assembler.Round.GetGatewayKey(partial.getGateway()))
	})
	if index < 0 {
		index = slices.IndexFunc(earlier, func(partial *assembly) bool { return partial.getGateway() == gateway })
	}
	assembler.removeAssembly(earlier[max(index, 0)])
}

func (assembler *Assembler) findAssembly(gateway identity.GatewayIndex, batch wire.Digest) *assembly {
	for _, partial := range assembler.assemblies {
		if partial.batch == batch && partial.getGateway() == gateway {
			return partial
		}
	}
	return nil
}

func (assembler *Assembler) removeAssembly(removed *assembly) {
	assembler.assemblies = slices.DeleteFunc(assembler.assemblies, func(partial *assembly) bool {
		return partial == removed
	})
}

// HandleFragment takes a fragment from any sender. A wrong one is no error of that sender, because an honest relay
// forwards whatever a faulty gateway has given it.
func (assembler *Assembler) HandleFragment(header *protocol.Fragment, fragment []byte) {
	planned := assembler.plan
	index := header.Index
	partial := assembler.findAssembly(header.Gateway, header.Batch)
	isAwaited := partial != nil && index >= 0 && index < planned.pieceCount && partial.fragments[index] == nil
	if !isAwaited || len(fragment) != planned.getFragmentBytes(index) ||
		protocol.HashFragment(assembler.Round.Domain, fragment) != partial.delivery.FragmentDigests[index] {
		return
	}
	partial.fragments[index] = fragment
	partial.receivedBytes += len(fragment)
	if partial.receivedBytes == field.ElementSize*planned.shardLength {
		assembler.joinFragments(partial)
	}
	assembler.scheduleReport(partial)
}

func (assembler *Assembler) joinFragments(complete *assembly) {
	shardLength := assembler.plan.shardLength
	assembler.Host.Go(func() func() {
		shard := field.AsBytes(make([]uint32, shardLength))
		offset := 0
		for _, fragment := range complete.fragments {
			offset += copy(shard[offset:], fragment)
		}
		return func() {
			if slices.Contains(assembler.assemblies, complete) {
				assembler.removeAssembly(complete)
				// Only a faulty gateway's delivery is invalid, and its probe finds the shard missing.
				_ = assembler.custodian.HandleShard(complete.getGateway(), complete.delivery, shard)
			}
		}
	})
}

// HandleProbe answers a probe for an incomplete shard, and reports whether it was one.
func (assembler *Assembler) HandleProbe(from identity.GatewayIndex, probe *protocol.DeliveryProbe) (isAnswered bool) {
	partial := assembler.findAssembly(from, probe.Subject)
	if partial == nil || assembler.custodian.IsHeld(probe.Subject) {
		return false
	}
	assembler.sendReport(partial)
	return true
}

// scheduleReport tells the gateway of partial what has changed, without a probe, which would cross its slow uplink.
func (assembler *Assembler) scheduleReport(partial *assembly) {
	if partial.isReportDue {
		return
	}
	partial.isReportDue = true
	assembler.Host.After(reportDelay, func() {
		partial.isReportDue = false
		// The acknowledgement of a complete shard may take longer, for the verification and the sync.
		if slices.Contains(assembler.assemblies, partial) || assembler.custodian.IsHeld(partial.batch) {
			assembler.sendReport(partial)
		}
	})
}

func (assembler *Assembler) isDownlinkFull() bool { return assembler.fullShare > 0.5 }

func (assembler *Assembler) sendReport(partial *assembly) {
	partial.wasDownlinkFull = assembler.isDownlinkFull()
	report := protocol.FragmentReport{
		Batch: partial.batch, Missing: protocol.NewBitmap(len(partial.fragments)),
		IsDownlinkFull: partial.wasDownlinkFull,
	}
	for index, fragment := range partial.fragments {
		if fragment == nil {
			report.Missing.Set(index)
		}
	}
	gateway := assembler.Round.GetGatewayKey(partial.getGateway())
	assembler.Host.Send(gateway, wire.NewMessage(wire.KindFragmentReport, report))
}

// CountReceivedBytes returns the size of the fragments of batch, and false unless its shard is being assembled.
func (assembler *Assembler) CountReceivedBytes(batch *round.Batch) (sizeBytes int, isFound bool) {
	partial := assembler.findAssembly(batch.GetCommitment().Gateway, batch.Digest)
	if partial == nil {
		return 0, false
	}
	return partial.receivedBytes, true
}

// Update frees the shards that are no longer needed, and samples the downlink.
func (assembler *Assembler) Update() {
	assembler.assemblies = slices.DeleteFunc(assembler.assemblies, func(partial *assembly) bool {
		status := round.GetBatchStatus(assembler.state, partial.batch, &partial.delivery.Manifest.Commitment)
		isNeeded := status == round.BatchHead ||
			status == round.BatchPending && assembler.state.Phase == protocol.PhaseSubmit
		return !isNeeded || assembler.custodian.IsHeld(partial.batch)
	})
	if len(assembler.assemblies) == 0 {
		return
	}
	now := assembler.Host.Now()
	memoryTime := assembler.TimeoutFactor.Scale(transfer.StallTimeout)
	weight := min(now.Sub(assembler.sampledAt).Seconds()/memoryTime.Seconds(), 1)
	assembler.sampledAt = now
	assembler.fullShare *= 1 - weight
	// The state of the downlink is the same for each peer.
	peer := assembler.Round.GetGatewayKey(assembler.assemblies[0].getGateway())
	if assembler.Host.GetProgress(peer, wire.KindFragment).IsDownlinkFull {
		assembler.fullShare += weight
	}
	for _, partial := range assembler.assemblies {
		if partial.wasDownlinkFull != assembler.isDownlinkFull() {
			assembler.scheduleReport(partial)
		}
	}
}

// Close drops all incomplete shards, at the end of the round.
func (assembler *Assembler) Close() { assembler.assemblies = nil }
