package catchup

import (
	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/round"
	"tavora.example/fedledger/internal/round/migration"
	"tavora.example/fedledger/internal/wire"
)

// newUncertifiedHeader describes a snapshot that no checkpoint covers. Protocol version 1 replaced its stored snapshot
// before it stored the checkpoint, so after a crash the upgraded validators may hold no certified one.
func (local localHistory) newUncertifiedHeader(snapshot *round.Snapshot, request HistoryRequest) SnapshotHeader {
	local.certifiedHead = auditlog.Head{Size: snapshot.Frontier.Size, Root: snapshot.Frontier.GetRoot()}
	history := local.answerRequest(request)
	return SnapshotHeader{Epochs: history.Epochs, Prefix: history.Prefix}
}

// handleUncertifiedSnapshot installs a snapshot of version 1 once f+1 validators of the latest known epoch have sent
// it. One of them is honest and has derived it from finalized blocks.
func (service *Service) handleUncertifiedSnapshot(from identity.PublicKey, header *SnapshotHeader, body []byte) {
	local := service.getLocalHistory()
	service.checkAnswer(&service.snapshots, from, func() func() {
		extended, err := local.trusted.Extend(header.Epochs)
		if err != nil {
			return nil
		}
		digest := wire.HashBytes(body)
		return func() {
			service.snapshots.cursor++
			service.uncertifiedDigests[from] = digest
			verifier, conflict := mergeEpochs(service.reported, extended)
			if conflict == nil && service.GetState().IsMigrating() && service.hasThreshold(verifier, digest) {
				service.installUncertifiedSnapshot(verifier, header.Prefix, body)
			}
		}
	})
}

func (service *Service) hasThreshold(verifier *auditlog.Verifier, digest wire.Digest) bool {
	senderCount := 0
	for _, key := range verifier.GetCommittee().Keys {
		if service.uncertifiedDigests[key] == digest {
			senderCount++
		}
	}
	// If the epoch has ended, f+1 of its keys may all be faulty. Each connected peer is asked for later epochs first,
	// so misleading this validator takes a quorum, as it does with a checkpoint. The ledger needs one to resume anyway.
	return senderCount >= verifier.GetCommittee().GetThreshold() && service.Peers.HasQuorum(verifier.GetCommittee())
}

func (service *Service) installUncertifiedSnapshot(verifier *auditlog.Verifier, prefix *auditlog.Prefix, body []byte) {
	snapshot, err := round.DecodeSnapshot(body)
	if err != nil || snapshot.Version != migration.Version || snapshot.Domain.Epoch != verifier.GetEpoch() {
		return
	}
	head := auditlog.Head{Size: snapshot.Frontier.Size, Root: snapshot.Frontier.GetRoot()}
	isExtension, _ := auditlog.IsExtension(head, service.getLocalHistory().head, prefix) // False after an error.
	if isExtension && !service.isHistoryAwaited() && snapshot.Domain.Round > service.GetState().Domain.Round {
		service.InstallSnapshot(snapshot, verifier)
	}
}
