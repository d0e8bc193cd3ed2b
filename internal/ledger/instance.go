package ledger

import (
	"log/slog"

	"tavora.example/fedledger/internal/host"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/ledger/consensus"
	"tavora.example/fedledger/internal/ledger/mempool"
	"tavora.example/fedledger/internal/store"
	"tavora.example/fedledger/internal/wire"
)

// instance is the ledger's state from one Start or epoch change to the next. Callbacks of an ended instance do nothing.
type instance struct {
	ledger      *Ledger
	host        host.Host
	application Application
	logger      *slog.Logger
	writer      *writer
	committee   *identity.Committee
	self        int // -1 outside the committee
	archive     archive

	replica    *consensus.Replica
	pool       *mempool.Pool
	round      uint64 // of the pool
	chain      chain
	pacemaker  pacemaker
	roundTrips roundTripMeter
	fetcher    fetcher
	burst      burstDetector
	gossip     gossip
	validation validationQueue
	accuser    accuser
	loss       lossDetector
	// readyHeight is the commit height at the end of the restart rule.
	readyHeight *uint64
}

// enterEpoch starts an instance after the block at start, and one more for each epoch that stored blocks end.
func (ledger *Ledger) enterEpoch(committee *identity.Committee, start position) {
	for {
		instance := ledger.replaceInstance(committee, start)
		if committee = instance.replayStoredBlocks(); committee == nil {
			instance.discardForeignCertificates()
			instance.replica.Retransmit()
			instance.advance()
			return
		}
		start = newRootPosition(committee, instance.chain.executed.Height)
	}
}

// replaceInstance keeps the replica within one epoch, and with it the safety state that is not synced yet.
func (ledger *Ledger) replaceInstance(committee *identity.Committee, start position) *instance {
	config, previous := ledger.config, ledger.instance
	instance := &instance{
		ledger:      ledger,
		host:        config.Host,
		application: config.Application,
		logger:      config.Logger.With("epoch", committee.Epoch),
		writer:      &ledger.writer,
		committee:   committee,
		self:        committee.FindIndex(ledger.self),
		archive:     archive{config.Store, committee},
		round:       config.Application.GetRound(),
		chain:       newChain(start),
		roundTrips:  newRoundTripMeter(len(committee.Keys), config.Host.Now()),
		burst:       burstDetector{arrivals: make([]arrival, len(committee.Keys))},
		gossip:      gossip{offers: make([][]wire.Digest, len(committee.Keys))},
		accuser:     accuser{cases: make([]accusation, len(committee.Keys))},
	}
	ledger.instance = instance
	instance.fetcher.blocks.requests = instance.newFetcher(KindBlocks, false)
	instance.fetcher.payloads.requests = instance.newFetcher(KindPayloads, true)
	instance.pool = mempool.NewPool(instance.self, instance.round)
	instance.pool.GetQuota = instance.getQuota
	if previous != nil && previous.committee.Epoch == committee.Epoch {
		instance.replica = previous.replica
	} else {
		instance.replica = instance.loadReplica()
		if previous != nil {
			ledger.earlierViewChangeCount += previous.replica.GetViewChangeCount()
		}
	}
	instance.pacemaker = newPacemaker(instance.replica, config.Host.Now())
	instance.restoreFinalizedPayloads()
	if previous != nil {
		for entry := range previous.getPool().IteratePending() {
			if entry.IsOwn {
				instance.submitPayload(entry.Payload.Kind, entry.Payload.Body)
			}
		}
	}
	return instance
}

// loadReplica returns a replica that continues from the stored safety state.
func (instance *instance) loadReplica() *consensus.Replica {
	config := consensus.Config{
		Committee: instance.committee, Key: instance.ledger.config.Key, RootHeight: instance.chain.executed.RootHeight,
		Policy: instance.ledger.config.Options.LeaderPolicy, IsRestored: instance.ledger.isRestored,
	}
	config.State, config.Terms = instance.archive.readState(config.RootHeight)
	instance.host.ReadRandom(config.Nonce[:])
	return consensus.NewReplica(config)
}

func (instance *instance) isActive() bool { return instance.ledger.instance == instance }

// wrapEvent returns a callback that runs handle and then advance, unless the instance has ended.
func (instance *instance) wrapEvent(handle func()) func() {
	return func() {
		if instance.isActive() {
			handle()
			instance.advance()
		}
	}
}

// getPool returns the pool in the application's current round, which may change during ExecuteBlock.
func (instance *instance) getPool() *mempool.Pool {
	if round := instance.application.GetRound(); round != instance.round {
		instance.round = round
		instance.pool.SetRound(round)
	}
	return instance.pool
}

// advance does all that the last event has made possible. Every event ends with it.
func (instance *instance) advance() {
	if !instance.isActive() {
		return
	}
	instance.getPool()
	instance.replica.SetExecutedHeight(instance.chain.executed.Height)
	instance.forgetAbandonedCommits()
	for _, block := range instance.replica.TakeBlocks() {
		instance.trackBlock(block)
	}
	instance.decideBlocks()
	instance.updateRequiredPayloads()
	storedCount := instance.storeDecidedBlocks()
	for _, block := range instance.chain.certified {
		// A validator that has not voted stores the block too, so that its disk holds what its certificate names.
		if instance.collectPayloads(block) {
			instance.storeBlock(block)
		}
	}
	instance.voteOnProposal()
	instance.proposeBlock()
	instance.updateDataLoss()
	instance.startValidation()
	instance.fetchBlocks()
	instance.fetchPayloads()
	instance.fetchOffers()
	instance.performOutput(storedCount)
	instance.updatePacemaker()
	instance.updateReadiness()
}

// performOutput puts the safety state, the voted block and the storedCount decided blocks of one event into one sync.
func (instance *instance) performOutput(storedCount int) {
	output := instance.replica.TakeOutput()
	if output.State != nil {
		instance.writer.getBatch().Set(store.NewKey(safetyTable, instance.committee.Epoch), wire.Encode(output.State))
	}
	for _, evidence := range output.Evidence {
		instance.recordEvidence(evidence)
	}
	instance.sendMessages(output.Messages)
	if len(output.SignedMessages) > 0 || storedCount > 0 {
		replica := instance.replica
		instance.writer.runAfterSync(func() {
			if current := instance.ledger.instance; current.replica == replica {
				current.wrapEvent(func() {
					current.sendMessages(output.SignedMessages)
					if current == instance {
						instance.executeStoredBlocks(storedCount)
					}
				})()
			}
		})
	}
}

func (instance *instance) sendMessages(messages []consensus.Outgoing) {
	for _, outgoing := range messages {
		switch outgoing.To {
		case consensus.AllPeers:
			host.Broadcast(instance.host, instance.committee.Keys, instance.ledger.self, outgoing.Message)
		case instance.self:
			if err := instance.replica.HandleMessage(instance.self, outgoing.Message); err != nil {
				instance.logger.Error("own consensus message rejected", "error", err)
			}
		default:
			instance.host.Send(instance.committee.Keys[outgoing.To], outgoing.Message)
		}
	}
}

func (instance *instance) updateReadiness() {
	if instance.ledger.isReady || !instance.replica.IsRecovered() {
		return
	}
	if instance.readyHeight == nil {
		instance.readyHeight = new(instance.replica.GetCommitHeight())
	}
	instance.ledger.isReady = instance.chain.executed.Height >= *instance.readyHeight
}
