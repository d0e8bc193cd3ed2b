// Package checkpoint collects a quorum of signatures on each head of the audit log.
//
// A head comes from the state machine after its block is finalized and synced, never from the log on disk, so a
// validator cannot sign for a corrupt log or ahead of finality.
package checkpoint

import (
	"slices"
	"time"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/host"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/node/logstore"
	"tavora.example/fedledger/internal/parallel"
	"tavora.example/fedledger/internal/store"
	"tavora.example/fedledger/internal/wire"
)

const (
	// retryInterval separates the repeats of a signature on a head that is not certified.
	retryInterval = time.Second
	// broadcastPeriod is the longest time for which only gateways get a signature. It is below retryInterval.
	broadcastPeriod = 500 * time.Millisecond
	// maxHeadCount bounds the uncertified heads, and the signatures kept for each peer.
	maxHeadCount = 32
)

var latestKey = store.NewKey("checkpoint/v1/latest")

// Config holds the dependencies of a Certifier.
type Config struct {
	Host  host.Host
	Store store.Store
	Log   *logstore.Log
	Key   *identity.PrivateKey
	// OnCertified is called on the event loop when the latest checkpoint has changed.
	OnCertified func()
	// OnEpochProven is called on the event loop when ListEpochs has grown, before anything depends on the new epoch.
	OnEpochProven func()
}

// Signature is the header of wire.KindCheckpointSignature.
type Signature struct {
	_         struct{} `cbor:",toarray"`
	Epoch     uint64
	Size      int64
	Signature identity.Signature
	// IsRetry asks a validator that has a checkpoint of Size or more to send it.
	IsRetry bool
}

// Certifier signs the heads of the local log and holds the latest checkpoint.
type Certifier struct {
	Config
	latest     string
	latestSize int64
	// epochs holds the proof of each epoch entry, from epoch 2 on.
	epochs []auditlog.Proof
	// verifier has followed epochs. It is nil before Start.
	verifier *auditlog.Verifier
	// pending lists the uncertified heads by increasing size.
	pending []*pendingHead
	// signatures holds each peer's latest signatures, which may be ahead of the local log. None is verified yet.
	signatures map[identity.PublicKey][]Signature
	retriedAt  time.Time
	// deferred is the latest head if its signature is not broadcast yet, and broadcastAt is when that is due.
	deferred    *pendingHead
	broadcastAt time.Time
}

type pendingHead struct {
	head      auditlog.Head
	committee *identity.Committee
	// epochIndex is the log index of the epoch entry that this head must certify, or 0.
	epochIndex int64
	signature  Signature
	// isValid holds the verdict on the signature of each validator that has been checked.
	isValid      map[int]bool
	attestations []identity.Attestation
	isVerifying  bool
	// isAdopting marks the validators whose checkpoint of this head has been or is being checked.
	isAdopting map[identity.PublicKey]bool
}

// New loads the stored checkpoints.
func New(config Config) *Certifier {
	certifier := &Certifier{Config: config, signatures: map[identity.PublicKey][]Signature{}}
	if text, isFound := config.Store.Get(latestKey); isFound {
		head, err := auditlog.ParseHead(string(text))
		if err != nil {
			panic(&store.Failure{Operation: "read the latest checkpoint", Cause: err})
		}
		certifier.latest, certifier.latestSize = string(text), head.Size
	}
	certifier.loadEpochs()
	return certifier
}

// GetLatest returns the latest checkpoint and its size, or 0 if there is none.
func (certifier *Certifier) GetLatest() (text string, size int64) {
	return certifier.latest, certifier.latestSize
}

// SignHead signs the log at frontier, which committee finalized. epochIndex is the index of the epoch entry if the
// head is the last of committee, and 0 otherwise.
func (certifier *Certifier) SignHead(committee *identity.Committee, frontier *auditlog.Frontier, epochIndex int64) {
	entry := certifier.addHead(committee, frontier, epochIndex)
	if entry != nil {
		certifier.deferred = nil
		certifier.sendSignature(committee.Keys, entry.signature)
	}
}

// SignHeadForGateways is SignHead after a block for which only the workstations of gateways wait. The other validators
// get the latest such signature at the next multiple of broadcastPeriod, so that a burst of blocks costs them one
// checkpoint.
func (certifier *Certifier) SignHeadForGateways(
	committee *identity.Committee, frontier *auditlog.Frontier, gateways []identity.PublicKey,
) {
	entry := certifier.addHead(committee, frontier, 0)
	if entry == nil {
		return
	}
	if certifier.deferred == nil {
		// Add keeps the monotonic reading that Truncate strips, so a step of the wall clock delays nothing.
		now := certifier.Host.Now()
		certifier.broadcastAt = now.Add(broadcastPeriod - now.Sub(now.Truncate(broadcastPeriod)))
	}
	certifier.deferred = entry
	certifier.sendSignature(gateways, entry.signature)
}

// addHead signs a head and adds it to the pending ones. It returns nil if no validator needs the signature.
func (certifier *Certifier) addHead(
	committee *identity.Committee, frontier *auditlog.Frontier, epochIndex int64,
) *pendingHead {
	if frontier.Size <= certifier.latestSize {
		return nil
	}
	if committee.Epoch < certifier.GetProvenEpoch() {
		epochIndex = 0
	}
	entry := &pendingHead{
		head: auditlog.Head{
			Ledger: committee.Ledger, Epoch: committee.Epoch, Size: frontier.Size, Root: frontier.GetRoot(),
		},
		committee: committee, epochIndex: epochIndex,
		isValid: map[int]bool{}, isAdopting: map[identity.PublicKey]bool{},
	}
	entry.signature = Signature{Epoch: committee.Epoch, Size: frontier.Size, Signature: entry.head.Sign(certifier.Key)}
	if len(certifier.pending) == 0 {
		certifier.retriedAt = certifier.Host.Now()
	}
	if index := slices.IndexFunc(certifier.pending, func(other *pendingHead) bool {
		return other.epochIndex == 0
	}); index >= 0 && len(certifier.pending) >= maxHeadCount {
		certifier.pending = slices.Delete(certifier.pending, index, index+1)
	}
	certifier.pending = append(certifier.pending, entry)
	if committee.FindIndex(certifier.Key.GetPublicKey()) < 0 {
		// This signature counts nowhere, and serves only to ask for the checkpoint in a retry.
		certifier.verifyIfCertifiable(frontier.Size)
		return nil
	}
	return entry
}

func (certifier *Certifier) sendSignature(recipients []identity.PublicKey, signature Signature) {
	message := wire.NewMessage(wire.KindCheckpointSignature, signature)
	for _, key := range recipients {
		certifier.Host.Send(key, message)
	}
}

// RetrySignatures broadcasts a deferred signature that is due, and repeats the signature on the head that is needed
// next, if it stays uncertified.
func (certifier *Certifier) RetrySignatures() {
	if entry := certifier.deferred; entry != nil && !certifier.Host.Now().Before(certifier.broadcastAt) {
		certifier.deferred = nil
		certifier.sendSignature(entry.committee.Keys, entry.signature)
	}
	heads := certifier.listCertifiable()
	if now := certifier.Host.Now(); len(heads) > 0 && now.Sub(certifier.retriedAt) >= retryInterval {
		certifier.retriedAt = now
		signature := heads[len(heads)-1].signature
		signature.IsRetry = true
		certifier.sendSignature(heads[len(heads)-1].committee.Keys, signature)
	}
}

// listCertifiable returns the pending heads up to the first that ends an epoch. No client could verify a later one.
func (certifier *Certifier) listCertifiable() []*pendingHead {
	if index := slices.IndexFunc(certifier.pending, func(entry *pendingHead) bool {
		return entry.epochIndex != 0
	}); index >= 0 {
		return certifier.pending[:index+1]
	}
	return certifier.pending
}

// HandleSignature records a signature of validator from.
func (certifier *Certifier) HandleSignature(from identity.PublicKey, signature *Signature) {
	if signature.IsRetry {
		certifier.sendCheckpoint(from, signature)
	}
	held := certifier.signatures[from]
	if signature.Size <= certifier.latestSize ||
		slices.ContainsFunc(held, func(other Signature) bool { return other.Size == signature.Size }) {
		return
	}
	certifier.signatures[from] = append(held[max(0, len(held)-maxHeadCount+1):], *signature)
	certifier.verifyIfCertifiable(signature.Size)
}

func (certifier *Certifier) verifyIfCertifiable(size int64) {
	for _, entry := range certifier.listCertifiable() {
		if entry.head.Size == size {
			certifier.verifySignatures(entry)
		}
	}
}

// verifySignatures checks just enough signatures to complete a quorum, once that many have arrived.
func (certifier *Certifier) verifySignatures(entry *pendingHead) {
	neededCount := entry.committee.GetQuorum() - len(entry.attestations)
	if entry.isVerifying {
		return
	}
	var candidates []identity.Attestation
	for index, key := range entry.committee.Keys {
		held := certifier.signatures[key]
		position := slices.IndexFunc(held, func(signature Signature) bool { return signature.Size == entry.head.Size })
		if _, isChecked := entry.isValid[index]; !isChecked && position >= 0 && len(candidates) < neededCount {
			candidates = append(candidates,
				identity.Attestation{Signer: identity.ValidatorIndex(index), Signature: held[position].Signature})
		}
	}
	if len(candidates) < neededCount {
		return
	}
	entry.isVerifying = true
	certifier.Host.Go(func() func() {
		verdicts := make([]bool, len(candidates))
		parallel.ForEach(len(candidates), func(position int) {
			verdicts[position] = entry.head.VerifySignature(entry.committee.Keys[candidates[position].Signer],
				candidates[position].Signature)
		})
		return func() {
			entry.isVerifying = false
			for position, candidate := range candidates {
				if entry.isValid[int(candidate.Signer)] = verdicts[position]; verdicts[position] {
					entry.attestations = append(entry.attestations, candidate)
				}
			}
			if len(entry.attestations) < entry.committee.GetQuorum() {
				certifier.verifySignatures(entry)
				return
			}
			certifier.adopt(entry, entry.head.FormatCheckpoint(entry.committee, entry.attestations))
		}
	})
}

// HandleCheckpoint adopts a peer's checkpoint of a head that this validator has reached itself.
func (certifier *Certifier) HandleCheckpoint(from identity.PublicKey, text string) error {
	head, err := auditlog.ParseHead(text)
	if err != nil {
		return err
	}
	for _, entry := range certifier.listCertifiable() {
		if entry.head != head || entry.isAdopting[from] {
			continue
		}
		entry.isAdopting[from] = true
		certifier.Host.Go(func() func() {
			if _, err := auditlog.OpenCheckpointStrict(entry.committee, text); err != nil {
				return nil
			}
			return func() { certifier.adopt(entry, text) }
		})
	}
	return nil
}

func (certifier *Certifier) adopt(entry *pendingHead, text string) {
	index := slices.Index(certifier.pending, entry)
	if index < 0 {
		return
	}
	certifier.pending = slices.Delete(certifier.pending, 0, index+1)
	if entry.epochIndex != 0 {
		certifier.appendEpoch(*certifier.Log.RequireProof(entry.epochIndex, text))
	}
	certifier.latest, certifier.latestSize, certifier.retriedAt = text, entry.head.Size, certifier.Host.Now()
	certifier.Store.Write(new(store.Batch).Set(latestKey, []byte(text)))
	for _, later := range certifier.listCertifiable() {
		certifier.verifySignatures(later)
	}
	certifier.OnCertified()
}
