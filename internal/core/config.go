// Package core has what the logic of a validator (package node) and that of a light gateway (package light) share:
// their dependencies, who may connect, the messages of a round, and what monitoring reads.
package core

import (
	"fmt"
	"log/slog"
	"time"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/core/gateway"
	"tavora.example/fedledger/internal/core/statistics"
	"tavora.example/fedledger/internal/host"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/secagg/escrow"
	"tavora.example/fedledger/internal/store"
	"tavora.example/fedledger/internal/wire"
)

// Config holds the dependencies of a validator or of a light gateway.
type Config struct {
	Host    host.Host
	Store   store.Store
	Key     *identity.PrivateKey
	Genesis *membership.Genesis
	// TrustStore outlives Store, so that a wiped validator still knows the epochs after Genesis.
	TrustStore TrustStore
	// ShareKeys holds the private share keys, oldest first.
	ShareKeys []*escrow.PrivateShareKey
	// ShareKeyStore makes and deletes share keys. Without it they do not rotate.
	ShareKeyStore ShareKeyStore
	// ReleaseStore, if not nil, outlives Store, so that a lost round's check-ins are not opened again.
	ReleaseStore ReleaseStore
	// ShareKeyLifetime is the agreed time after which the share key rotates. With 0 only a missing one is replaced.
	ShareKeyLifetime time.Duration
	// BootstrapPeer, if not nil, is a current validator. It is needed if none that the stored state names is reachable.
	BootstrapPeer *auditlog.EpochValidator
	// InitialModel is the canonical file of the genesis model. Without it, the validator fetches it from its peers.
	InitialModel []byte
	Logger       *slog.Logger
	// Tasks, if not nil, gets the result of each run of a background task.
	Tasks *host.TaskMonitor
	// TimeoutFactor multiplies local timeouts, retry intervals and heartbeat intervals.
	TimeoutFactor host.TimeoutFactor
	// RunClock, if not nil, lengthens the timeouts of the ledger, the gateway and a due phase during an overload.
	RunClock *host.RunClock
	// Spool, if not nil, takes the updates with which a round would need more memory than WorkingSetBytes.
	Spool           gateway.Spool
	WorkingSetBytes int64
	// ShardMemoryBytes, if not 0, replaces the default of the memory beyond which a validator keeps shards on its disk.
	ShardMemoryBytes int
	// IsFirstStartForbidden makes an empty Store mean lost data: the validator then does not begin the ledger.
	IsFirstStartForbidden bool
	// ForbidFirstStart, if not nil, is called once on the event loop when the ledger has a block.
	ForbidFirstStart func() error
	// IsDiskStalled, if not nil, reports that no synced write has ended for statistics.DiskStallTime.
	IsDiskStalled func() bool
	// ReadCPUTimes, if not nil, is called on the event loop at the start and the end of each round.
	ReadCPUTimes func() statistics.CPUTimes
	// MeasureFreeDiskBytes, if not nil, limits the batches of members to what the disk of Store holds.
	MeasureFreeDiskBytes func() (uint64, error)
	// SetAccess is called on the event loop at the start of each round, and when the access changes within one.
	SetAccess func(*Access)
	// ReportReadiness, if not nil, gets the result of IsReady several times a second.
	ReportReadiness func(isReady bool)
}

// bootstrapPeriodSeconds is how long each of two addresses of the bootstrap peer is tried.
const bootstrapPeriodSeconds = 3

// IsBootstrapAddressPreferred alternates between the configured address of the bootstrap peer and that on the ledger,
// because either may be outdated.
func IsBootstrapAddressPreferred(now time.Time) bool { return now.Unix()/bootstrapPeriodSeconds%2 == 1 }

// TrustStore keeps what a validator must not forget when its Store is wiped or rolled back. What a Save method was
// given is durable when it returns.
type TrustStore interface {
	// LoadEpochs returns the last argument of SaveEpochs: the proofs of all accepted epochs after the first.
	LoadEpochs() ([]auditlog.Proof, error)
	SaveEpochs(proofs []auditlog.Proof) error
	// LoadConflict returns the argument of SaveConflict until the operator removes it, and otherwise nil.
	LoadConflict() (*auditlog.Conflict, error)
	SaveConflict(conflict *auditlog.Conflict) error
}

// LoadVerifier returns the verifier of the latest epoch that genesis or trusted proves.
func LoadVerifier(genesis *membership.Genesis, trusted []auditlog.Proof) (*auditlog.Verifier, error) {
	verifier, err := auditlog.NewGenesisVerifier(genesis)
	if err != nil {
		return nil, err
	}
	verifier, err = verifier.Extend(trusted)
	if err != nil {
		return nil, fmt.Errorf("the trust file contradicts the genesis file: %w", err)
	}
	return verifier, nil
}

// ShareKeyStore holds the private share keys. A rotation calls it outside the event loop, one call at a time.
type ShareKeyStore interface {
	// CreateKey returns a fresh random key that survives a power loss.
	CreateKey() (*escrow.PrivateShareKey, error)
	// DeleteKey removes the key whose public half is publicKey.
	DeleteKey(publicKey escrow.PublicShareKey) error
}

// ReleaseStore keeps the last release of secret shares. Each change is durable when its method returns.
type ReleaseStore interface {
	// LoadRelease returns the last arguments of SaveRelease. The error wraps fs.ErrNotExist without a usable record.
	LoadRelease() (round uint64, closure wire.Digest, err error)
	SaveRelease(round uint64, closure wire.Digest) error
	DeleteRelease() error
}
