package ledger

import (
	"strings"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/ledger/consensus"
	"tavora.example/fedledger/internal/ledger/safety"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/store"
	"tavora.example/fedledger/internal/wire"
)

type signerView struct {
	signer      identity.PublicKey
	epoch, view uint64
}

func decodeEnvelope[T any](message wire.Message) *consensus.Envelope[T] {
	envelope, err := wire.Decode[consensus.Envelope[T]](message.Header)
	if err != nil {
		panic(err)
	}
	return envelope
}

// getDurableArchive returns what node would hold for epoch after a power loss.
func (node *node) getDurableArchive(epoch uint64) archive {
	disk := node.disk
	if disk.GetUnsyncedCount() > 0 {
		disk = disk.Clone()
		disk.Crash()
	}
	return archive{disk, &identity.Committee{Ledger: node.state.committee.Ledger, Epoch: epoch}}
}

// checkMessage requires that an honest node has synced what it signs, and signs one header per view.
func (cluster *cluster) checkMessage(sender *node, message wire.Message) {
	if sender.isByzantine || len(sender.checkedHeader) > 0 && &sender.checkedHeader[0] == &message.Header[0] {
		return
	}
	sender.checkedHeader = message.Header
	switch message.Kind {
	case consensus.KindProposal:
		envelope := decodeEnvelope[consensus.Proposal](message)
		cluster.checkVote(sender, envelope.Epoch, envelope.Value.Block.Header)
	case consensus.KindVote:
		if envelope := decodeEnvelope[safety.Vote](message); int(envelope.Value.Signer) == sender.ledger.instance.self {
			cluster.checkVote(sender, envelope.Epoch, envelope.Value.Header)
		}
	case consensus.KindTimeout:
		envelope := decodeEnvelope[consensus.Timeout](message)
		if state, _ := sender.getDurableArchive(envelope.Epoch).readState(0); state.TimeoutView <
			envelope.Value.Certificates.GetView() {
			cluster.test.Fatalf("node %d sent a timeout of view %d before the sync",
				sender.index, envelope.Value.Certificates.GetView())
		}
	}
}

func (cluster *cluster) checkVote(sender *node, epoch uint64, header safety.Header) {
	archive := sender.getDurableArchive(epoch)
	digest := header.ComputeDigest(archive.committee)
	state, _ := archive.readState(0)
	if state.LastVote == nil || state.LastVote.Header.View < header.View ||
		state.Certificates.Highest.Header.View < header.ParentView {
		cluster.test.Fatalf("node %d sent a vote of view %d before the sync", sender.index, header.View)
	}
	if header.Height > sender.state.height {
		cluster.requireStoredPayloads(sender, archive, archive.readBlock(header.Height, digest))
	}
	key := signerView{sender.key.GetPublicKey(), epoch, header.View}
	if previous, isSigned := cluster.signedHeaders[key]; isSigned && previous != digest {
		cluster.test.Fatalf("node %d signed two headers in view %d of epoch %d", sender.index, header.View, epoch)
	}
	cluster.signedHeaders[key] = digest
}

func (cluster *cluster) requireStoredPayloads(node *node, archive archive, block *safety.Block) {
	if block == nil {
		cluster.test.Fatalf("node %d voted for a block that is not synced", node.index)
		return
	}
	for _, reference := range block.References {
		if _, isFound := archive.records.Get(newContentKey(payloadTable, block.Header.Height, archive.committee.Epoch,
			reference.Digest)); !isFound {
			cluster.test.Fatalf("node %d has not synced a payload of height %d", node.index, block.Header.Height)
		}
	}
}

// checkExecution requires the next height, synced, with valid payloads and no accusation of an honest validator.
func (cluster *cluster) checkExecution(node *node, block *protocol.FinalizedBlock) {
	archive := node.getDurableArchive(node.state.committee.Epoch)
	record := readRecord[finalizedRecord](archive.records,
		store.NewKey(finalizedTable, block.Height, archive.committee.Epoch))
	if block.Height != node.state.height+1 || record == nil {
		cluster.test.Fatalf("node %d executes height %d after %d, with synced record %v",
			node.index, block.Height, node.state.height, record)
		return
	}
	cluster.requireStoredPayloads(node, archive, &record.Block)
	if block.Height <= cluster.getHeight() {
		return
	}
	for _, payload := range block.Payloads {
		cluster.orderedCounts[payload.ComputeDigest(archive.committee.Ledger)]++
		if strings.HasPrefix(string(payload.Body), bodyInvalid) {
			cluster.test.Fatalf("height %d holds an invalid payload", block.Height)
		}
		if payload.Kind == protocol.PayloadEquivocation {
			body, err := wire.Decode[protocol.Equivocation](payload.Body)
			if err != nil || !cluster.nodesByKey[node.state.committee.Keys[body.Offender]][0].isByzantine {
				cluster.test.Fatalf("height %d accuses an honest validator: %+v, %v", block.Height, body, err)
			}
			cluster.accusations = append(cluster.accusations, *body)
		}
	}
}

// checkAgreement requires that all nodes execute the same block at each height.
func (cluster *cluster) checkAgreement(node *node) {
	if node.state.height > cluster.getHeight() {
		cluster.history = append(cluster.history, node.state)
	} else if cluster.history[node.state.height].blockDigest != node.state.blockDigest {
		cluster.test.Fatalf("fork: node %d executed another block at height %d", node.index, node.state.height)
	}
}
