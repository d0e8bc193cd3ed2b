package simulation

import (
	"log/slog"
	"slices"
	"time"

	"tavora.example/fedledger/internal/core"
	"tavora.example/fedledger/internal/host"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/light"
	"tavora.example/fedledger/internal/node"
	"tavora.example/fedledger/internal/secagg/escrow"
	"tavora.example/fedledger/internal/testing/byzantine"
	"tavora.example/fedledger/internal/testing/memoryspool"
	"tavora.example/fedledger/internal/testing/memorystore"
	"tavora.example/fedledger/internal/testing/nodetest"
	"tavora.example/fedledger/internal/testing/ratednet"
	"tavora.example/fedledger/internal/testing/virtualtime"
	"tavora.example/fedledger/internal/wire"
)

// maxTimerDelay bounds how late a timer fires. It also shuffles timers that are due together.
const maxTimerDelay = 50 * time.Microsecond

// validator is one machine: what survives a crash.
type validator struct {
	world    *world
	index    int
	hospital *Hospital
	name     string
	key      *identity.PrivateKey
	// shareKeys, like key, survives the loss of disk. firstShareKey is the one that the validator joins with.
	shareKeys     []*escrow.PrivateShareKey
	firstShareKey *escrow.PrivateShareKey
	disk          *memorystore.Store
	// trustStore and releaseStore also survive the loss of disk.
	trustStore   nodetest.MemoryTrustStore
	releaseStore nodetest.MemoryReleaseStore
	// backups holds a copy of disk from the start of each phase.
	backups []*memorystore.Store
	// syncedBlobs holds the content of each blob that any process of this validator has written.
	syncedBlobs [][]byte
	// trueShards has an element for each batch that was delivered, and receivedShards for each body.
	trueShards     map[wire.Digest]committedShard
	receivedShards map[committedShard]bool
	// site is nil, except for a standby gateway, where it is the validator of its hospital.
	site *validator
	// isCutOff is the side of the validator in a flapping partition.
	isCutOff bool
	// disturbedUntil is when the validator has settled after the faults that have begun so far.
	disturbedUntil time.Duration
	// endpoint is nil before its first use. Its link also carries the wide-area traffic of the site's workstations.
	endpoint *ratednet.Endpoint
	// running is nil while the validator is down.
	running *process
}

// process is one run of a validator's node. It implements host.Host.
type process struct {
	virtualtime.Host
	*validator
	node   node.Core
	access *core.Access
	// heldEvents holds the events that became due during a pause.
	heldEvents []func()
	// sender is the source of the message that the current event handles, or nil.
	sender *validator
	// outbox holds the messages of the current event, and hasWritten reports that it changed the records.
	outbox     []outgoingMessage
	hasWritten bool
	// hasSynced reports that the current job has synced the disk.
	hasSynced bool
	// checkedLogSize is the number of log entries that were compared with the history.
	checkedLogSize int64
	// crashedAt is the elapsed time at the crash, or 0.
	crashedAt time.Duration
}

type outgoingMessage struct {
	to      identity.PublicKey
	message wire.Message
}

func (validator *validator) start() {
	if validator.hospital.IsDown {
		return
	}
	world, started := validator.world, &process{validator: validator}
	started.Host = virtualtime.Host{
		Clock:               &world.Clock,
		StartTime:           startTime.Add(validator.hospital.ClockOffset),
		RunEvent:            started.runEvent,
		DrawWorkDelay:       started.drawJobDuration,
		DrawCompletionDelay: started.drawCompletionDelay,
	}
	config := core.Config{
		Host:       validator.addBehaviors(started),
		Store:      observedStore{validator.disk, started},
		Key:        validator.key,
		Genesis:    world.genesis,
		ShareKeys:  slices.Clone(validator.shareKeys),
		Logger:     slog.New(logHandler{started}),
		TrustStore: &validator.trustStore,
		SetAccess:  started.setAccess,
	}
	// Every second gateway has no memory for updates, and spools them all.
	if validator.index%2 == 1 {
		config.Spool = &memoryspool.Spool{}
	}
	// Every third validator has no memory for shards, and reads them from its disk.
	if validator.index%3 == 2 {
		config.ShardMemoryBytes = 1
	}
	// Twins would replace each other's share keys without end.
	if !validator.hospital.IsTwin {
		config.ShareKeyStore, config.ShareKeyLifetime = validator, world.schedule.ShareKeyLifetime
		config.ReleaseStore = &validator.releaseStore
	}
	// The first f+1 validators include a correct one, from which the others can fetch the model.
	if validator.index <= len(world.schedule.Hospitals)/3 || world.random.IntN(4) > 0 ||
		world.schedule.BodyScale > 0 {
		config.InitialModel = world.initialModel
	}
	started.node = validator.newCore(config)
	validator.running = started
	started.runEvent(func() {
		world.recordEvent("validator %d starts", validator.index)
		requireNoError(started.node.Start(), "start a validator")
		started.connectPeers()
	})
}

func (validator *validator) newCore(config core.Config) node.Core {
	if validator.site != nil {
		return light.New(config, node.MessageTypes)
	}
	return node.New(config)
}

func (validator *validator) addBehaviors(inner host.Host) host.Host {
	if validator.hospital.IsColluding {
		inner = colludingHost{inner, validator}
	}
	if validator.hospital.IsFlooding {
		inner = &floodingHost{inner, validator, map[identity.PublicKey]int{}}
	}
	if validator.hospital.ProposesStaleParent {
		inner = staleProposer{inner, validator}
	}
	if validator.hospital.Stall != "" {
		inner = &stallingHost{Host: inner, validator: validator}
	}
	if len(validator.hospital.Behaviors) == 0 {
		return inner
	}
	workstationKeys := map[uint32]*identity.PrivateKey{}
	for _, workstation := range validator.world.workstations {
		if workstation.home.name == validator.name {
			workstationKeys[uint32(workstation.id)] = workstation.key
		}
	}
	adversary := byzantine.New(validator.world.genesis, validator.key, workstationKeys)
	if validator.hospital.DelaysClose {
		return adversary.WrapHost(&closeAttacker{Host: inner, validator: validator, adversary: adversary})
	}
	adversary.SetFaults(validator.hospital.Behaviors)
	return adversary.WrapHost(inner)
}

func (validator *validator) crash() {
	if validator.running == nil {
		return
	}
	world, unsyncedCount := validator.world, validator.disk.GetUnsyncedCount()
	keptCount := drawElement(world.random, 0, world.random.IntN(unsyncedCount+1), unsyncedCount)
	world.count("crashes")
	world.result.Counts["unsynced writes lost"] += unsyncedCount - keptCount
	validator.disk.CrashKeeping(keptCount)
	validator.running.crashedAt = world.Elapsed
	validator.running = nil
	if world.schedule.CancelsTransfersOnCrash {
		for _, peer := range world.listMachines() {
			validator.getEndpoint().CancelTransfers(peer.getEndpoint())
		}
	}
}

// isResponsive reports whether the process is alive and not paused.
func (process *process) isResponsive() bool {
	return process != nil && process.running == process && process.findFault(FaultPause) == nil
}

// runEvent runs handle on the process's event loop, checks its effects, and sends its messages.
func (process *process) runEvent(handle func()) {
	if !process.isResponsive() {
		process.heldEvents = append(process.heldEvents, handle)
		return
	}
	handle()
	if conflict := process.trustStore.Conflict; conflict != nil {
		process.world.fail("validator %d has halted: %s", process.index, conflict.Reason)
	}
	if process.hasWritten {
		process.hasWritten = false
		process.checkLog()
	}
	for index, outgoing := range process.outbox {
		// The copies of a broadcast share their header.
		if index == 0 || &outgoing.message.Header[0] != &process.outbox[index-1].message.Header[0] {
			process.checkMessage(outgoing.message)
		}
		if _, isPeer := process.access.Peers[outgoing.to]; isPeer {
			process.world.transmit(process.validator, outgoing.to, outgoing.message)
		}
	}
	process.outbox = process.outbox[:0]
}

func (process *process) resume() {
	events := process.heldEvents
	process.heldEvents = nil
	for _, handle := range events {
		process.runEvent(handle)
	}
}

// After implements host.Host. The timer is late by a random delay.
func (process *process) After(delay time.Duration, callback func()) (cancel func()) {
	extraDelay := drawDuration(process.world.random, time.Microsecond, maxTimerDelay)
	return process.Host.After(max(0, delay)+extraDelay, func() {
		process.world.recordEvent("validator %d runs a timer", process.index)
		callback()
	})
}

// Go implements host.Host.
func (process *process) Go(work func() (completion func())) {
	process.Host.Go(func() func() {
		process.world.recordEvent("validator %d runs a job", process.index)
		process.hasSynced = false
		completion := work()
		if completion == nil {
			return nil
		}
		// A block is executed in the completion of its sync, and need not write anything itself.
		hasWritten := process.hasWritten
		return func() {
			process.hasWritten = hasWritten
			completion()
		}
	})
}

func (process *process) drawJobDuration() time.Duration {
	world := process.world
	if fault := process.findFault(FaultSlowJobs); fault != nil && world.random.Float64() < fault.Rate {
		return drawDuration(world.random, 10*time.Millisecond, maxFaultDelay)
	}
	return drawDuration(world.random, 10*time.Microsecond, world.schedule.MaxJobDuration/2)
}

func (process *process) drawCompletionDelay() time.Duration {
	delay := process.drawJobDuration()
	if fault := process.findFault(FaultSlowDisk); fault != nil && process.hasSynced {
		delay += fault.Slowdown
	}
	return delay
}

// Send implements host.Host.
func (process *process) Send(to identity.PublicKey, message wire.Message) {
	process.outbox = append(process.outbox, outgoingMessage{to, message})
}

// ReadRandom implements host.Host.
func (process *process) ReadRandom(buffer []byte) {
	_, _ = randomReader{process.world.random}.Read(buffer) // It never fails.
}
