package gateway

import (
	"time"

	"tavora.example/fedledger/internal/core/peers"
	"tavora.example/fedledger/internal/core/relay"
	"tavora.example/fedledger/internal/host"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/round"
	"tavora.example/fedledger/internal/wire"
)

// Config is all that a Gateway needs from the process that runs it. That process need not be a validator.
type Config struct {
	// Host sends to the validators. Their replies go to Gateway.HandleReply and Gateway.HandleShardResponse.
	Host     host.Host
	Ledger   Ledger
	Progress Progress
	Timer    Timer
	Peers    Peers
	// Relays serves the gateway's round. The owner passes it the validators' replies too.
	Relays *relay.Sender
	// RequestUpdate asks the owner to call Update after delay. The owner also calls it after each change of Progress,
	// and several times a second.
	RequestUpdate func(delay time.Duration)
	// TimeoutFactor multiplies local timeouts and retry intervals.
	TimeoutFactor host.TimeoutFactor
	// RunClock, if not nil, measures all timeouts and intervals of the gateway.
	RunClock *host.RunClock
	// Spool takes the updates that exceed UpdateMemoryBytes. With nil, all updates are kept in memory.
	Spool             Spool
	UpdateMemoryBytes int64

	Round *round.Context
	// Phase is PhaseCheckIn or PhaseSubmit. Roster is nil in the former.
	Phase  protocol.Phase
	Roster *round.Roster
	// Index names the gateway in its groups and batches.
	Index identity.GatewayIndex
	// Hospital is the index of the gateway's own hospital. The workstations of all others are remote workstations.
	Hospital identity.HospitalIndex
}

// Ledger orders the gateway's certificates.
type Ledger interface {
	// Submit signs body as a payload, and repeats it until it is finalized. It returns the payload's digest.
	Submit(kind protocol.PayloadKind, body []byte) wire.Digest
}

// Progress is what the ledger has finalized in the gateway's phase. A *round.State and a *round.HospitalView implement
// it. Stale answers cost time, never a wrong credit.
type Progress interface {
	round.ChainView
	// HasCompleted reports whether workstation is admitted (PhaseCheckIn) or credited (PhaseSubmit).
	HasCompleted(phase protocol.Phase, workstation uint32) bool
	// GetCheckInDigest returns the digest of the check-in of workstation, which must be admitted.
	GetCheckInDigest(workstation uint32) wire.Digest
	// CountExpected returns how many workstations of hospital the phase started with.
	CountExpected(hospital identity.HospitalIndex) int
	// CountMissing returns how many of those have not completed it.
	CountMissing(hospital identity.HospitalIndex) int
}

// Timer is the local deadline of the gateway's phase.
type Timer interface {
	// GetWindow returns the start and the deadline of the phase.
	GetWindow() (start, deadline time.Time)
	// GetDueTime returns when the deadline passed, or zero.
	GetDueTime() time.Time
	// GetBound returns for how long after that the validators wait for this gateway's batches.
	GetBound() time.Duration
	// AwaitsRepeatedUploads reports that the process has just restarted, lagged or was suspended, so punctual
	// workstations may have to upload again. They may do so after the deadline.
	AwaitsRepeatedUploads() bool
}

// Peers is what the validators state in their heartbeats. A *peers.Table implements it.
type Peers interface {
	IsReachable(validator identity.PublicKey) bool
	GetStatus(validator identity.PublicKey) peers.Status
	IsHeardByQuorum(committee *identity.Committee) bool
	GetReceiveRate(validator identity.PublicKey) host.Rate
	GetQuorumReceiveRate(committee *identity.Committee) host.Rate
	FindSlowestSendRate(committee *identity.Committee, round uint64) host.Rate
	FindDueTime(committee *identity.Committee, round uint64, phase protocol.Phase) (dueAt time.Time, isFound bool)
	IsWorkWidespread(committee *identity.Committee, round uint64, phase protocol.Phase) bool
	CountUsedSlots(committee *identity.Committee, round uint64, phase protocol.Phase, isRemote bool) int
}
