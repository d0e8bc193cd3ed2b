package checkpoint

import (
	"math"
	"slices"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/store"
	"tavora.example/fedledger/internal/wire"
)

const epochTable = "checkpoint/v1/epoch"

func (certifier *Certifier) loadEpochs() {
	certifier.Store.Scan(store.NewKey(epochTable, 0), store.NewKey(epochTable, math.MaxUint64),
		func(_, value []byte) bool {
			proof, err := wire.Decode[auditlog.Proof](value)
			if err != nil {
				panic(&store.Failure{Operation: "read an epoch proof", Cause: err})
			}
			certifier.epochs = append(certifier.epochs, *proof)
			return true
		})
}

// GetProvenEpoch returns the latest epoch whose validators this validator can prove to a client.
func (certifier *Certifier) GetProvenEpoch() uint64 {
	return membership.FirstEpoch + uint64(len(certifier.epochs))
}

// ListEpochs returns the proofs of the epochs after knownEpoch. The caller must not modify them.
func (certifier *Certifier) ListEpochs(knownEpoch uint64) []auditlog.Proof {
	start := min(max(knownEpoch, membership.FirstEpoch), certifier.GetProvenEpoch()) - membership.FirstEpoch
	return slices.Clip(certifier.epochs[start:])
}

// Start verifies the stored epochs against those of trusted, and stores the later ones that trusted has.
func (certifier *Certifier) Start(trusted *auditlog.Verifier) error {
	verifier, err := trusted.Extend(certifier.epochs)
	if err != nil {
		return err
	}
	certifier.storeEpochs(verifier)
	return nil
}

// GetVerifier returns the verifier of the proven epochs.
func (certifier *Certifier) GetVerifier() *auditlog.Verifier { return certifier.verifier }

// JumpToSnapshot forgets the uncertified heads and accepts the epochs of verifier, which extends GetVerifier.
func (certifier *Certifier) JumpToSnapshot(verifier *auditlog.Verifier) {
	certifier.pending = nil
	if verifier.GetEpoch() > certifier.GetProvenEpoch() {
		certifier.storeEpochs(verifier)
		certifier.OnEpochProven()
	}
}

// appendEpoch accepts the next epoch from a proof that this validator has made from its own log.
func (certifier *Certifier) appendEpoch(proof auditlog.Proof) {
	verifier, err := certifier.verifier.Extend([]auditlog.Proof{proof})
	if err != nil {
		panic(&store.Failure{Operation: "prove an epoch", Cause: err})
	}
	certifier.storeEpochs(verifier)
	certifier.OnEpochProven()
}

func (certifier *Certifier) storeEpochs(verifier *auditlog.Verifier) {
	epoch := certifier.GetProvenEpoch()
	for _, proof := range verifier.ListEpochProofs(epoch) {
		epoch++
		certifier.Store.Write(new(store.Batch).Set(store.NewKey(epochTable, epoch), wire.Encode(proof)))
	}
	certifier.verifier = verifier
	certifier.epochs = verifier.ListEpochProofs(0)
}

// sendCheckpoint answers a retried signature: with the last checkpoint of its epoch if that has ended, or with the
// latest.
func (certifier *Certifier) sendCheckpoint(to identity.PublicKey, signature *Signature) {
	text := certifier.latest
	if ended := certifier.ListEpochs(signature.Epoch); len(ended) > 0 {
		text = ended[0].GetCheckpoint()
	} else if certifier.latestSize < signature.Size {
		return
	}
	certifier.Host.Send(to, wire.NewMessage(wire.KindCheckpoint, text))
}
