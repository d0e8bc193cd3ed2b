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

// session is the ledger's state from one Start or epoch change to the next. Callbacks of an ended session do nothing.
type session struct {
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
	fetcher    fetcher
	gossip     gossip
	validation validationQueue
	accuser    accuser
	// readyHeight is the commit height at the end of the restart rule.
	readyHeight *uint64
}

// enterEpoch starts a session after the block at start, and one more for each epoch that stored blocks end.
func (ledger *Ledger) enterEpoch(committee *identity.Committee, start position) {
	for {
		session := ledger.replaceSession(committee, start)
		if committee = session.replayStoredBlocks(); committee == nil {
			session.replica.Retransmit()
			session.advance()
			return
		}
		start = newRootPosition(committee, session.chain.executed.Height)
	}
}

// replaceSession keeps the replica within one epoch, and with it the safety state that is not synced yet.
func (ledger *Ledger) replaceSession(committee *identity.Committee, start position) *session {
	config, previous := ledger.config, ledger.session
	session := &session{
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
		gossip:      gossip{offers: make([][]wire.Digest, len(committee.Keys))},
		accuser:     accuser{cases: make([]accusation, len(committee.Keys))},
	}
	ledger.session = session
	session.pool = mempool.NewPool(len(committee.Keys), session.self, session.round)
	if previous != nil && previous.committee.Epoch == committee.Epoch {
		session.replica = previous.replica
	} else {
		replicaConfig := consensus.Config{
			Committee: committee, Key: config.Key, RootHeight: start.RootHeight, Policy: config.Options.LeaderPolicy,
		}
		replicaConfig.State, replicaConfig.Terms = session.archive.readState(start.RootHeight)
		config.Host.ReadRandom(replicaConfig.Nonce[:])
		session.replica = consensus.NewReplica(replicaConfig)
		if previous != nil {
			ledger.earlierViewChangeCount += previous.replica.GetViewChangeCount()
		}
	}
	session.pacemaker = newPacemaker(session.replica, config.Host.Now())
	session.fetcher.cursor = session.self
	session.restoreFinalizedPayloads()
	if previous != nil {
		for entry := range previous.getPool().IteratePending() {
			if entry.IsOwn {
				session.submitPayload(entry.Payload.Kind, entry.Payload.Body)
			}
		}
	}
	return session
}

func (session *session) isActive() bool { return session.ledger.session == session }

// wrapEvent returns a callback that runs handle and then advance, unless the session has ended.
func (session *session) wrapEvent(handle func()) func() {
	return func() {
		if session.isActive() {
			handle()
			session.advance()
		}
	}
}

// getPool returns the pool in the application's current round, which may change during ExecuteBlock.
func (session *session) getPool() *mempool.Pool {
	if round := session.application.GetRound(); round != session.round {
		session.round = round
		session.pool.SetRound(round)
	}
	return session.pool
}

// advance does all that the last event has made possible. Every event ends with it.
func (session *session) advance() {
	if !session.isActive() {
		return
	}
	session.getPool()
	for _, block := range session.replica.TakeBlocks() {
		session.trackBlock(block)
	}
	session.decideBlocks()
	session.updateRequiredPayloads()
	storedCount := session.storeDecidedBlocks()
	session.voteOnProposal()
	session.proposeBlock()
	session.startValidation()
	session.fetchMissing()
	session.performOutput(storedCount)
	session.updatePacemaker()
	session.updateReadiness()
}

// performOutput puts the safety state, the voted block and the storedCount decided blocks of one event into one sync.
func (session *session) performOutput(storedCount int) {
	output := session.replica.TakeOutput()
	if output.State != nil {
		session.writer.getBatch().Set(store.NewKey(safetyTable, session.committee.Epoch), wire.Encode(output.State))
	}
	for _, evidence := range output.Evidence {
		session.recordEvidence(evidence)
	}
	session.sendMessages(output.Messages)
	if len(output.SignedMessages) > 0 || storedCount > 0 {
		replica := session.replica
		session.writer.runAfterSync(func() {
			if current := session.ledger.session; current.replica == replica {
				current.wrapEvent(func() {
					current.sendMessages(output.SignedMessages)
					if current == session {
						session.executeStoredBlocks(storedCount)
					}
				})()
			}
		})
	}
}

func (session *session) sendMessages(messages []consensus.Outgoing) {
	for _, outgoing := range messages {
		switch outgoing.To {
		case consensus.AllPeers:
			host.Broadcast(session.host, session.committee.Keys, session.ledger.self, outgoing.Message)
		case session.self:
			if err := session.replica.HandleMessage(session.self, outgoing.Message); err != nil {
				session.logger.Error("own consensus message rejected", "error", err)
			}
		default:
			session.host.Send(session.committee.Keys[outgoing.To], outgoing.Message)
		}
	}
}

func (session *session) updateReadiness() {
	if session.ledger.isReady || !session.replica.IsRecovered() {
		return
	}
	if session.readyHeight == nil {
		session.readyHeight = new(session.replica.GetCommitHeight())
	}
	session.ledger.isReady = session.chain.executed.Height >= *session.readyHeight
}
