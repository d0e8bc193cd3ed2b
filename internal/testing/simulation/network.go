package simulation

import (
	"math/rand/v2"
	"slices"
	"time"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/wire"
)

func (world *world) drawLatency() time.Duration {
	return drawDuration(world.random, world.schedule.MaxLatency/8, world.schedule.MaxLatency)
}

// isPartitioned reports whether a partition drops what from sends to to.
func (world *world) isPartitioned(sender, receiver *validator) bool {
	from := sender.getSite()
	to := receiver.getSite()
	return slices.ContainsFunc(world.activeFaults, func(fault *Fault) bool {
		return fault.Kind == FaultPartition && fault.hasTarget(from) != fault.hasTarget(to) ||
			fault.Kind == FaultFlappingPartition && from.isCutOff != to.isCutOff ||
			fault.Kind == FaultOneWayPartition && fault.hasTarget(from) && !fault.hasTarget(to) ||
			fault.Kind == FaultInboundPartition && !fault.hasTarget(from) && fault.hasTarget(to) ||
			fault.Kind == FaultOneWayLinks && fault.hasTarget(from) != fault.hasTarget(to) &&
				fault.isSelected(from.index<<16|to.index)
	})
}

// isSelected holds for a share Rate of all values of item, and does not change during the fault.
func (fault *Fault) isSelected(item int) bool {
	return rand.New(rand.NewPCG(uint64(fault.Delay), uint64(item))).Float64() < fault.Rate
}

// transmit sends message to each instance with key to. A twin misses a quarter of its messages, so the two diverge.
func (world *world) transmit(from *validator, to identity.PublicKey, message wire.Message) {
	message = from.exaggerateStatus(message)
	if message.Kind == wire.KindShardDelivery {
		world.history.noteBatch(message) // Its child may arrive first.
	}
	if message.Kind == wire.KindFragment {
		world.countFragment(from, message)
	}
	for _, receiver := range world.validatorsByKey[to] {
		world.checkLeak(from, receiver, message)
		if world.isPartitioned(from, receiver) || receiver.hospital.IsTwin && world.random.IntN(4) == 0 {
			continue
		}
		copyCount, extraDelay := world.applyMessageFaults(from, receiver, message.Kind)
		for copyIndex := range copyCount {
			delay := world.drawLatency() + extraDelay
			if copyIndex > 0 {
				delay += drawDuration(world.random, time.Millisecond, maxFaultDelay)
			}
			transit := world.trackRecordTransit(from, receiver, message, delay)
			deliver := func() {
				if transit != nil {
					transit.arrivedAt = world.Elapsed
				}
				receiver.receive(from, message)
			}
			world.transferMessage(from, receiver, message, delay, deliver)
		}
	}
}

func (world *world) applyMessageFaults(from, to *validator, kind wire.Kind) (copyCount int, extraDelay time.Duration) {
	copyCount = 1
	for _, fault := range world.activeFaults {
		switch {
		case fault.Kind == FaultIsolation && (fault.hasTarget(from) || fault.hasTarget(to)),
			fault.Kind == FaultSendFailure && fault.hasTarget(from):
			return 0, 0
		case fault.Kind == FaultSelectiveLoss:
			if fault.hasTarget(to) && fault.isSelected(int(kind)) {
				return 0, 0
			}
		case fault.Kind == FaultSlowLink && (fault.hasTarget(from) || fault.hasTarget(to)):
			extraDelay += fault.Slowdown
		case !fault.hasTarget(from) && !fault.hasTarget(to) || world.random.Float64() >= fault.Rate:
		case fault.Kind == FaultLoss:
			return 0, 0
		case fault.Kind == FaultDuplication:
			copyCount++
		case fault.Kind == FaultDelay:
			extraDelay += drawDuration(world.random, 10*time.Millisecond, maxFaultDelay)
		}
	}
	return copyCount, extraDelay
}

// receive hands message to the running process, which need not be the one that ran when it was sent.
func (validator *validator) receive(from *validator, message wire.Message) {
	if validator.world.coalition.isCensored(from, validator, message.Kind) {
		return
	}
	isAnswered := validator.answerWithForgery(from, message)
	if process := validator.running; process != nil && !isAnswered {
		process.runEvent(func() {
			validator.world.recordEvent("validator %d receives kind %d from %d, %d bytes",
				validator.index, int(message.Kind), from.index, len(message.Header)+len(message.Body))
			if process.sender = from; message.Kind == wire.KindShardDelivery {
				validator.noteShardDelivery(message)
			}
			if message.Kind == wire.KindPeerStatus {
				validator.world.recordHeartbeat(from, validator, message.Header)
			}
			process.node.HandleMessage(from.key.GetPublicKey(), message)
			process.sender = nil
		})
	}
}

// connectPeers tells the started process and each reachable peer about their new connection.
func (process *process) connectPeers() {
	world := process.world
	for _, peer := range world.listMachines() {
		if other := peer.running; other != nil && peer.key != process.key &&
			!world.isPartitioned(peer, process.validator) {
			process.PostEvent(world.drawLatency(), func() { process.node.HandlePeerConnected(peer.key.GetPublicKey()) })
			other.PostEvent(world.drawLatency(), func() { other.node.HandlePeerConnected(process.key.GetPublicKey()) })
		}
	}
}
