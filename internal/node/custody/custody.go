// Package custody is a validator's role as the custodian of other gateways' data. It verifies, stores and acknowledges
// the secret shares of check-ins and the shards of batches, and releases them when the ledger calls for it.
package custody

import (
	"errors"
	"fmt"
	"time"

	"tavora.example/fedledger/internal/core/gateway"
	"tavora.example/fedledger/internal/host"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/round"
	"tavora.example/fedledger/internal/secagg/escrow"
	"tavora.example/fedledger/internal/store"
	"tavora.example/fedledger/internal/wire"
)

// ErrEarly reports a delivery for a phase that this validator has not reached. The caller may offer it again.
var ErrEarly = errors.New("delivery is for a later phase")

// Config holds the dependencies of a Custodian.
type Config struct {
	Host  host.Host
	Store store.Store
	Key   *identity.PrivateKey
	// ShareKey is the private key for the round's share key, or nil if it is lost.
	ShareKey *escrow.PrivateShareKey
	State    *round.State
	// Self is this validator's index.
	Self identity.ValidatorIndex
	// OnStored is called on the event loop after a shard is stored.
	OnStored func()
	// ApproveRelease, if not nil, is called on the event loop. If it refuses, the validator acts as if it held no
	// shares.
	ApproveRelease func(closure *round.Closure) (isApproved bool)
	// MeasureFreeDiskBytes is nil for a Store without a size.
	MeasureFreeDiskBytes func() (uint64, error)
	// ShardMemoryBytes, or core.DefaultShardMemoryBytes if it is 0, decides KeepsShardsOnDisk.
	ShardMemoryBytes int
}

// Custodian holds the shares and shards of one round, on the disk and, if they fit, in memory.
type Custodian struct {
	Config
	deliveries map[wire.Digest]*storedDelivery
	// liveBatches lists the deliveries whose shard is in memory, in order of arrival, as of updatedHeight.
	liveBatches   []*storedDelivery
	updatedHeight uint64
	// invalidCounts counts the deliveries that failed verification. An honest gateway makes none.
	invalidCounts   map[gateway.Account]int
	repairAccounts  map[identity.GatewayIndex]repairAccount
	splitDeliveries map[identity.GatewayIndex]splitDelivery
	// deliveredCounts counts the check-ins from each gateway.
	deliveredCounts map[identity.GatewayIndex]int
	// unsynced holds the verified records that wait for the segment in progress, if isSyncing.
	unsynced  []*record
	isSyncing bool
	isClosed  bool
	// diskAnswers is used only if keepsShardsOnDisk.
	keepsShardsOnDisk bool
	diskAnswers       map[identity.GatewayIndex][]*diskAnswer
	// deferred lists the batches whose acknowledgement waits for one of reservations.
	reservations map[identity.GatewayIndex]reservation
	deferred     []*storedDelivery
}

// storedDelivery is one delivery. stored is nil until it is verified and synced.
type storedDelivery struct {
	subject wire.Digest
	account gateway.Account
	stored  *record
	// isAcknowledged is also set for a delivery that an earlier process may have acknowledged.
	isAcknowledged bool
	// group is set from the delivery of check-ins until their first certificate.
	group *protocol.CheckInGroup

	// The other fields describe a batch. unverified is set while its shard waits for that of its parent.
	commitment *protocol.BatchCommitment
	unverified *record
	// verifyingSince is when a worker got the shard, or zero.
	verifyingSince time.Time
	// reportAt is zero unless a reservation has deferred the acknowledgement. It is when to report that next.
	reportAt time.Time
	// isUnacceptable is set once the ledger cannot accept the batch, and isReleased once its shard is freed.
	isUnacceptable, isReleased bool
	spill                      spillState
	// lightAnswers, if not nil, withdraws the answers to a light gateway that share the memory of the shard.
	lightAnswers *wire.Transfer
}

// New returns the custodian of config.State, with what an earlier process stored for that round.
func New(config Config) *Custodian {
	custodian := &Custodian{
		Config: config, deliveries: map[wire.Digest]*storedDelivery{}, invalidCounts: map[gateway.Account]int{},
		splitDeliveries: map[identity.GatewayIndex]splitDelivery{},
	}
	custodian.deliveredCounts = map[identity.GatewayIndex]int{}
	custodian.reservations = map[identity.GatewayIndex]reservation{}
	custodian.diskAnswers = map[identity.GatewayIndex][]*diskAnswer{}
	hospitalCount := len(config.State.Membership.Hospitals)
	custodian.keepsShardsOnDisk = custodian.countMemoryShards() < min(hospitalCount, memberPoolShardCount)
	hasBlob := map[string]bool{}
	for _, name := range config.Store.ListBlobs(BlobDirectory) {
		hasBlob[BlobDirectory+"/"+name] = true
	}
	visitRecords(config.Store, config.State.Domain.Round, func(stored *record) {
		held := &storedDelivery{subject: stored.Subject, account: stored.Account, stored: stored, isAcknowledged: true}
		custodian.deliveries[stored.Subject] = held
		if stored.Manifest != nil {
			held.commitment = &stored.Manifest.Commitment
			stored.hasOwnSegment = stored.hasOwnSegment && custodian.keepsShardsOnDisk
			custodian.detachShard(held, hasBlob[custodian.formatSpillName(held)])
			custodian.liveBatches = append(custodian.liveBatches, held)
		}
	})
	return custodian
}

// Close stops storing deliveries, once the round has ended or a snapshot has replaced it.
func (custodian *Custodian) Close() { custodian.isClosed = true }

// IsHeld reports whether the delivery with digest subject is stored or is being verified.
func (custodian *Custodian) IsHeld(subject wire.Digest) bool {
	return custodian.deliveries[subject] != nil
}

// reserveSlot returns a new storedDelivery for subject. It answers a repeated or refused delivery, and returns nil.
// commitment is nil for a group.
func (custodian *Custodian) reserveSlot(
	account gateway.Account, subject wire.Digest, commitment *protocol.BatchCommitment,
) *storedDelivery {
	if held := custodian.deliveries[subject]; held != nil {
		custodian.acknowledge(held)
		return nil
	}
	// A finalized batch is needed for the sum even if this validator saw other batches of its gateway first.
	// Invalid deliveries are limited in any case: each costs a verification, during which the batch is not repaired.
	usage := custodian.computeUsage(account)
	usage.IsSlotShared = custodian.replacesMemberBatch(account, commitment)
	isFinalized := custodian.State.GetVerdict(subject) == round.VerdictAccepted
	if custodian.invalidCounts[account] >= usage.SlotLimit || usage.CountFreeSlots() <= 0 && !isFinalized {
		refusal := fmt.Sprintf("the limit of %d deliveries is reached", usage.SlotLimit)
		custodian.sendReply(account.Gateway, protocol.DeliveryReply{Subject: subject, Refusal: refusal})
		return nil
	}
	if err := custodian.checkDiskReserve(account, usage.DeliveryCount); err != nil {
		reply := protocol.DeliveryReply{Subject: subject, Refusal: err.Error(), IsMissing: true}
		custodian.sendReply(account.Gateway, reply)
		return nil
	}
	held := &storedDelivery{subject: subject, account: account}
	custodian.deliveries[subject] = held
	return held
}

// verifyAndStore runs verify outside the event loop, syncs what it returns, and only then acknowledges.
func (custodian *Custodian) verifyAndStore(held *storedDelivery, verify func() (*record, error)) {
	subject := held.subject
	account := held.account
	custodian.Host.Go(func() func() {
		verified, err := verify()
		if err != nil {
			return func() {
				delete(custodian.deliveries, subject)
				custodian.invalidCounts[account]++
				custodian.sendReply(account.Gateway,
					protocol.DeliveryReply{Subject: subject, Refusal: err.Error()})
			}
		}
		verified.Subject = subject
		verified.Account = account
		verified.ShardSizeBytes = len(verified.shard)
		verified.hasOwnSegment = custodian.keepsShardsOnDisk && verified.Manifest != nil
		return func() {
			custodian.unsynced = append(custodian.unsynced, verified)
			custodian.syncRecords()
		}
	})
}

// syncRecords writes one segment at a time, so that a burst of deliveries costs a few syncs.
func (custodian *Custodian) syncRecords() {
	records := custodian.unsynced
	if custodian.isSyncing || len(records) == 0 || custodian.isClosed {
		return
	}
	custodian.isSyncing, custodian.unsynced = true, nil
	custodian.Host.Go(func() func() {
		names := writeSegments(custodian.Store, custodian.State.Domain.Round, records)
		return func() {
			if custodian.isClosed {
				custodian.deleteLateBlobs(names...)
				return
			}
			custodian.isSyncing = false
			custodian.syncRecords()
			for _, stored := range records {
				held := custodian.deliveries[stored.Subject]
				held.stored = stored
				custodian.acknowledge(held)
			}
			custodian.updateBatches()
			custodian.OnStored()
		}
	})
}

// deleteLateBlobs deletes blobs that may have reached the disk after the deletion at the end of the round.
func (custodian *Custodian) deleteLateBlobs(names ...string) {
	custodian.Host.Go(func() func() {
		for _, name := range names {
			custodian.Store.DeleteBlob(name)
		}
		return nil
	})
}

// HandleProbe answers a gateway that has no reply to a delivery.
func (custodian *Custodian) HandleProbe(from identity.GatewayIndex, probe *protocol.DeliveryProbe) {
	held := custodian.deliveries[probe.Subject]
	switch {
	case probe.Round != custodian.State.Domain.Round:
	case held == nil:
		custodian.sendReply(from, protocol.DeliveryReply{Subject: probe.Subject, IsMissing: true})
	case held.account.Gateway == from:
		custodian.acknowledge(held)
	}
}

// acknowledge signs for a delivery that is synced. One that is not yet gets its reply later.
func (custodian *Custodian) acknowledge(held *storedDelivery) {
	stored := held.stored
	if stored == nil || custodian.deferAcknowledgement(held) {
		return
	}
	held.isAcknowledged = true
	signature := custodian.Key.Sign(protocol.ComputeAcknowledgementDigest(custodian.State.Domain, stored.Subject,
		stored.Accepted))
	custodian.sendReply(held.account.Gateway,
		protocol.DeliveryReply{Subject: stored.Subject, Acknowledgement: &protocol.Acknowledgement{
			Attestation: identity.Attestation{Signer: custodian.Self, Signature: signature},
			Accepted:    stored.Accepted,
		}})
}

func (custodian *Custodian) sendReply(gateway identity.GatewayIndex, reply protocol.DeliveryReply) {
	custodian.Host.Send(custodian.State.GetGatewayKey(gateway), wire.NewMessage(wire.KindAcknowledgement, reply))
}
