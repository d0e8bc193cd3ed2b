package custody

import (
	"tavora.example/fedledger/internal/parallel"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/round"
	"tavora.example/fedledger/internal/round/investigation"
	"tavora.example/fedledger/internal/secagg/escrow"
	"tavora.example/fedledger/internal/store"
	"tavora.example/fedledger/internal/wire"
)

// The two functions of this file are the only ways for a share to leave the validator. Of a credited workstation they
// release the self-mask seed and, in a round with two mask layers, at most one mask key. Of any other workstation they
// release all mask keys and never the self-mask seed. Their arguments come from finalized and synced blocks, so all
// honest validators make the same choice, and make it again after a restart.

// shareIndex holds the shares by the digest of their check-in. Those that the validator lacks read as zero.
type shareIndex map[wire.Digest]escrow.Shares

func (index shareIndex) addRecord(stored *record) {
	for position, entry := range stored.Shares {
		shares := escrow.Shares{escrow.MaskKey: entry.MaskKey, escrow.SelfMaskSeed: entry.SelfMaskSeed}
		if len(stored.SecondKeyShares) > 0 {
			shares[escrow.SecondMaskKey] = stored.SecondKeyShares[position]
		}
		index[entry.CheckIn] = shares
	}
}

// ReleaseShares passes use this validator's shares of the secrets that unmask the sum of closure.
func (custodian *Custodian) ReleaseShares(closure *round.Closure, use func(*protocol.Recovery)) {
	isApproved := custodian.ApproveRelease == nil || custodian.ApproveRelease(closure)
	var records []*record
	for _, held := range custodian.deliveries {
		if held.stored != nil && isApproved {
			records = append(records, held.stored)
		}
	}
	custodian.Host.Go(func() func() {
		index := shareIndex{}
		for _, stored := range records {
			index.addRecord(stored)
		}
		roster := closure.Roster
		references := roster.Graph.ListPublishedSecrets(closure.IsCredited)
		recovery := &protocol.Recovery{Shares: make([]byte, len(references)*escrow.ScalarLength)}
		parallel.ForEachRange(len(references), 256, func(start, end int) {
			for offset, reference := range references[start:end] {
				shares := index[roster.CheckIns[reference.Position].ComputeDigest(roster.Domain)]
				copy(recovery.Shares[(start+offset)*escrow.ScalarLength:], shares[reference.Secret][:])
			}
		})
		return func() { use(recovery) }
	})
}

// ReleaseLayer returns this validator's shares of the secrets that open the layer of subject. It reads the disk.
func ReleaseLayer(blobs store.Store, subject *investigation.Subject) *protocol.Recovery {
	index := shareIndex{}
	visitRecords(blobs, subject.Roster.Domain.Round, index.addRecord)
	recovery := &protocol.Recovery{}
	for _, member := range subject.Members {
		shares := index[member.CheckIn]
		if shares[escrow.SecondMaskKey] == (escrow.Scalar{}) {
			// Whatever the ledger states, a workstation that has shared only one mask key has no second layer to hide
			// it.
			shares = escrow.Shares{}
		}
		for _, secret := range []escrow.Secret{escrow.SelectMaskKey(subject.Layer), escrow.SelfMaskSeed} {
			recovery.Shares = append(recovery.Shares, shares[secret][:]...)
		}
	}
	return recovery
}
