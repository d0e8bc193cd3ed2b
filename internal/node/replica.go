package node

import (
	"time"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/core"
	"tavora.example/fedledger/internal/core/artifact"
	"tavora.example/fedledger/internal/core/peers"
	"tavora.example/fedledger/internal/core/session"
	"tavora.example/fedledger/internal/core/statistics"
	"tavora.example/fedledger/internal/host"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/ledger"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/node/catchup"
	"tavora.example/fedledger/internal/node/checkpoint"
	"tavora.example/fedledger/internal/node/logstore"
	"tavora.example/fedledger/internal/round"
	"tavora.example/fedledger/internal/wire"
)

// replica is this validator's copy of the ledger, with the services around it. Each part of a Node embeds it, and so
// reaches no other part except through a field of its own. Only Node assigns the fields.
type replica struct {
	core.Config
	self      identity.PublicKey
	updates   *host.Debouncer
	ledger    *ledger.Ledger
	log       *logstore.Log
	certifier *checkpoint.Certifier
	artifacts *artifact.Cache
	catchup   *catchup.Service
	peers     *peers.Table
	recorder  *statistics.Recorder
	access    *validatorAccess
	sessions  *session.Manager
	state     *round.State
	retained  artifactIndex
	// listMissingArtifacts returns those of retained that are not stored.
	listMissingArtifacts func() []wire.Digest
	taskClock            *core.TaskClock
	// encodedTasks holds those that clients have asked for during the round.
	encodedTasks map[membership.StudyID][]byte
	// participations serves only monitoring.
	participations *statistics.HistoryFetcher
	reportLimiter  statistics.ReportLimiter
	// openedAt is when this process opened the round of state.
	openedAt time.Time
}

// requestUpdate makes update run within delay. A burst of events costs one pass.
func (replica *replica) requestUpdate(delay time.Duration) { replica.updates.Request(delay) }

// isCertified reports whether the latest checkpoint covers the log entry at index, and is not of an ended epoch.
func (replica *replica) isCertified(index int64) bool {
	_, size := replica.certifier.GetLatest()
	epochStart, _ := replica.certifier.GetVerifier().GetEpochStart()
	return index < size && size >= epochStart.Size && size <= replica.state.Frontier.Size
}

// isEpochUnproven reports that the previous validators have not yet certified the current ones.
func (replica *replica) isEpochUnproven() bool {
	return replica.certifier.GetProvenEpoch() < replica.state.Domain.Epoch
}

// isEpochEnded reports whether the state is of an epoch before the trusted one, as after a wipe or a rollback. Only
// that epoch's keys could vouch for its blocks, so the validator needs a snapshot.
func (replica *replica) isEpochEnded() bool {
	return replica.state.Domain.Epoch < replica.certifier.GetProvenEpoch()
}

func (replica *replica) isStateStale() bool {
	return replica.Host.Now().Sub(replica.state.GetTime()).Abs() > auditlog.TrustPeriod
}
