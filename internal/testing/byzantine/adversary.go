// Package byzantine turns the product's validator into a faulty one from outside. It wraps the validator's host
// and listener, and drops, alters and signs again what the honest code sends. The product never links it.
//
// The adversary holds the keys of one hospital: its validator's and its workstations'.
package byzantine

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fxamacker/cbor/v2"

	"tavora.example/fedledger/internal/core/peers"
	"tavora.example/fedledger/internal/host"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/ledger"
	"tavora.example/fedledger/internal/ledger/consensus"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/secagg/dispersal"
	"tavora.example/fedledger/internal/testing/bench/record"
	"tavora.example/fedledger/internal/testing/bench/scenario"
	"tavora.example/fedledger/internal/wire"
)

// Actions holds the counters of each behavior.
type Actions map[scenario.ValidatorFaultKind]record.ActionCounts

// Add increases one counter.
func (actions Actions) Add(kind scenario.ValidatorFaultKind, counter string, count int64) {
	if actions[kind] == nil {
		actions[kind] = record.ActionCounts{}
	}
	actions[kind][counter] += count
}

// Adversary is honest until SetFaults is called.
type Adversary struct {
	genesis   *membership.Genesis
	committee *identity.Committee
	layout    dispersal.Layout
	key       *identity.PrivateKey
	// self is the hospital's validator, and author differs from it if key is that of the standby.
	self, author identity.ValidatorIndex
	// workstationKeys holds the keys of the own hospital's workstations, by ID.
	workstationKeys map[uint32]*identity.PrivateKey
	// status is the validator's latest heartbeat.
	status atomic.Pointer[peers.Status]

	mutex           sync.Mutex
	faults          []scenario.ValidatorFaultKind
	actions         Actions
	orderedPayloads []ledger.Locator
}

// New returns the adversary of the validator or standby with key. After a change of validators it can only be silent.
func New(
	genesis *membership.Genesis, key *identity.PrivateKey, workstationKeys map[uint32]*identity.PrivateKey,
) *Adversary {
	committee := genesis.GetCommittee()
	adversary := &Adversary{
		genesis:         genesis,
		committee:       committee,
		layout:          dispersal.NewLayout(genesis.Membership.Manifest.CountParameters(), len(committee.Keys)),
		key:             key,
		self:            identity.ValidatorIndex(committee.FindIndex(key.GetPublicKey())),
		workstationKeys: workstationKeys,
		actions:         Actions{},
	}
	adversary.findRole()
	adversary.status.Store(&peers.Status{Epoch: committee.Epoch, Round: 1})
	return adversary
}

// SetFaults enables exactly the behaviors in faults.
func (adversary *Adversary) SetFaults(faults []scenario.ValidatorFaultKind) {
	adversary.mutex.Lock()
	defer adversary.mutex.Unlock()
	adversary.faults = faults
}

// TakeActions returns what the behaviors have done since the last call.
func (adversary *Adversary) TakeActions() Actions {
	adversary.mutex.Lock()
	defer adversary.mutex.Unlock()
	actions := maps.Clone(adversary.actions)
	clear(adversary.actions)
	return actions
}

func (adversary *Adversary) isEnabled(kind scenario.ValidatorFaultKind) bool {
	adversary.mutex.Lock()
	defer adversary.mutex.Unlock()
	return slices.Contains(adversary.faults, kind)
}

// takeOpportunity reports whether kind is enabled, and if so counts that it is expected to act.
func (adversary *Adversary) takeOpportunity(kind scenario.ValidatorFaultKind) bool {
	isEnabled := adversary.isEnabled(kind)
	if isEnabled {
		adversary.countAction(kind, record.OpportunityCounter)
	}
	return isEnabled
}

func (adversary *Adversary) countAction(kind scenario.ValidatorFaultKind, action string) {
	adversary.mutex.Lock()
	defer adversary.mutex.Unlock()
	adversary.actions.Add(kind, action, 1)
}

// faultyHost intercepts Send. Its state is used only on the validator's event loop.
type faultyHost struct {
	host.Host
	*Adversary
	// replacements holds the proposal that went out in each recent view whose honest proposal was rewritten.
	// The value is nil if none did.
	replacements map[uint64]*consensus.Proposal
	// reviewedView is the last view for which the adversary has decided on its proposal.
	reviewedView  uint64
	hasEpochEnded bool
	// ownPayloads and batches belong to round.
	round       uint64
	ownPayloads map[wire.Digest]payloadSubstitute
	batches     map[wire.Digest]*batchState
	// draftShards holds the body of the latest draft for each peer.
	draftShards map[int][]byte
	// trickledUntil holds when the latest trickled fragment leaves for each peer.
	trickledUntil map[int]time.Time
	// unsentFlood holds the costly messages of the current round, in the order in which they are sent.
	unsentFlood []wire.Message
}

// WrapHost returns a host that sends through inner what the enabled behaviors make of each message.
func (adversary *Adversary) WrapHost(inner host.Host) host.Host {
	return &faultyHost{
		Host: inner, Adversary: adversary, replacements: map[uint64]*consensus.Proposal{},
		ownPayloads: map[wire.Digest]payloadSubstitute{}, batches: map[wire.Digest]*batchState{},
		draftShards: map[int][]byte{}, trickledUntil: map[int]time.Time{},
	}
}

// Send implements host.Host.
func (faulty *faultyHost) Send(to identity.PublicKey, message wire.Message) {
	if faulty.takeOpportunity(scenario.Silent) {
		faulty.countAction(scenario.Silent, "dropped_messages")
		return
	}
	peer := faulty.committee.FindIndex(to)
	if message.Kind.IsLedger() && !faulty.hasEpochEnded {
		faulty.hasEpochEnded = decodeOwn[consensus.Envelope[cbor.RawMessage]](message.Header).
			Epoch > faulty.committee.Epoch
	}
	isData := slices.Contains(dataKinds, message.Kind)
	if isData && !faulty.hasEpochEnded {
		faulty.serveData(to, message)
		return
	}
	if peer < 0 || faulty.hasEpochEnded {
		faulty.Host.Send(to, message)
		return
	}
	switch message.Kind {
	case consensus.KindProposal:
		faulty.sendProposal(peer, decodeEnvelope[consensus.Proposal](message))
	case wire.KindPeerStatus:
		faulty.sendStatus(peer, message)
		faulty.impersonateValidator(peer)
	case consensus.KindVote:
		faulty.sendVote(peer, message)
	case consensus.KindTimeout:
		faulty.sendTimeout(peer, decodeEnvelope[consensus.Timeout](message))
	case ledger.KindPayloads:
		faulty.sendPayloads(peer, message)
	case wire.KindPiece, wire.KindFragment:
		faulty.sendRelayedData(peer, message)
	case wire.KindShardDelivery:
		faulty.sendShardDelivery(peer, message)
	default:
		faulty.Host.Send(to, message)
	}
}

func (faulty *faultyHost) sendTo(peer int, message wire.Message) {
	faulty.Host.Send(faulty.committee.Keys[peer], message)
}

func (faulty *faultyHost) sendEnvelope(peer int, kind wire.Kind, value any) {
	faulty.sendTo(peer, consensus.NewMessage(kind, faulty.committee.Epoch, value))
}

// enterRound forgets the payloads and batches of earlier rounds.
func (faulty *faultyHost) enterRound(round uint64) {
	if round > faulty.round {
		faulty.round = round
		clear(faulty.ownPayloads)
		clear(faulty.batches)
	}
}

// decodeOwn parses bytes that the honest code has encoded. It panics if this package assumes another format.
func decodeOwn[T any](data []byte) *T {
	value, err := wire.Decode[T](data)
	if err != nil {
		panic(err)
	}
	return value
}

func decodeEnvelope[T any](message wire.Message) *T {
	return &decodeOwn[consensus.Envelope[T]](message.Header).Value
}

// selectVersions tells an equivocator what peer gets: the honest version, the conflicting one, or both.
func selectVersions(peer int, sequence uint64) (isHonestSent, isConflictSent bool) {
	choice := (uint64(peer) + sequence) % 3
	return choice != 0, choice != 1
}
