package byzantine

import (
	"time"

	"tavora.example/fedledger/internal/ledger"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/testing/bench/scenario"
	"tavora.example/fedledger/internal/wire"
)

const (
	shareSizeBytes   = 32
	noticeTimeOffset = 24 * time.Hour
)

// payloadSubstitute is what peers got in place of an own payload.
type payloadSubstitute struct {
	digest     wire.Digest
	isWithheld bool
}

func (faulty *faultyHost) sendPayloads(peer int, message wire.Message) {
	var sent []protocol.Payload
	for _, payload := range *decodeEnvelope[[]protocol.Payload](message) {
		if payload.Author != faulty.author || payload.Round < faulty.round {
			sent = append(sent, payload)
			continue
		}
		faulty.enterRound(payload.Round)
		versions, digest := faulty.rewritePayload(peer, payload), payload.ComputeDigest(faulty.committee.Ledger)
		hasShares := payload.Kind == protocol.PayloadRecovery || payload.Kind == protocol.PayloadLayerShares
		substitute := payloadSubstitute{digest: digest, isWithheld: len(versions) == 0}
		if hasShares && len(versions) > 0 {
			substitute.digest = versions[0].ComputeDigest(faulty.committee.Ledger)
		}
		faulty.ownPayloads[digest], sent = substitute, append(sent, versions...)
	}
	if len(sent) > 0 {
		faulty.sendEnvelope(peer, ledger.KindPayloads, sent)
	}
}

// rewritePayload returns the versions of an own payload that peer gets.
func (faulty *faultyHost) rewritePayload(peer int, payload protocol.Payload) []protocol.Payload {
	switch payload.Kind {
	case protocol.PayloadEarlyNotice, protocol.PayloadRosterNotice, protocol.PayloadDropoutNotice:
		if faulty.takeOpportunity(scenario.Equivocate) {
			return faulty.listNoticeVersions(peer, payload)
		}
	case protocol.PayloadBatch:
		return faulty.listBatchVersions(payload)
	case protocol.PayloadFindings:
		if faulty.takeOpportunity(scenario.BadShares) {
			findings := decodeOwn[protocol.Findings](payload.Body)
			for index := range findings.Parts {
				// Each part accuses the first credited workstation, and no other.
				findings.Parts[index].Faults = []protocol.Fault{{}}
			}
			return []protocol.Payload{faulty.signPayload(payload, findings)}
		}
	case protocol.PayloadRecovery, protocol.PayloadLayerShares:
		if faulty.takeOpportunity(scenario.WithholdData) {
			faulty.countAction(scenario.WithholdData, "withheld_recovery_messages")
			return nil
		}
		if faulty.takeOpportunity(scenario.BadShares) {
			return []protocol.Payload{faulty.corruptShares(payload)}
		}
	}
	return []protocol.Payload{payload}
}

func (adversary *Adversary) signPayload(payload protocol.Payload, body any) protocol.Payload {
	payload.Body = wire.Encode(body)
	payload.Signature = adversary.key.Sign(payload.ComputeDigest(adversary.committee.Ledger))
	return payload
}

func (faulty *faultyHost) listNoticeVersions(peer int, payload protocol.Payload) (versions []protocol.Payload) {
	isHonestSent, isConflictSent := selectVersions(peer, payload.Round)
	if isConflictSent {
		notice := decodeOwn[protocol.Notice](payload.Body)
		notice.UnixMillis += noticeTimeOffset.Milliseconds()
		versions = append(versions, faulty.signPayload(payload, notice))
		faulty.countAction(scenario.Equivocate, "conflicting_notices")
	}
	if isHonestSent {
		versions = append(versions, payload)
	}
	return versions
}

// corruptShares overwrites the low bytes of two shares in three. The result is well formed, and a second pass, when
// the validator serves the finalized payload, leaves it as it is.
func (faulty *faultyHost) corruptShares(payload protocol.Payload) protocol.Payload {
	recovery := decodeOwn[protocol.Recovery](payload.Body)
	for position := range len(recovery.Shares) / shareSizeBytes {
		if (position+int(faulty.self))%3 != 0 || position == 0 {
			copy(recovery.Shares[position*shareSizeBytes:], "wrong share")
		}
	}
	faulty.countAction(scenario.BadShares, "wrong_recovery_messages")
	return faulty.signPayload(payload, recovery)
}

// listBatchVersions tries to order, ahead of a certified batch, the same certificate with one more member.
func (faulty *faultyHost) listBatchVersions(payload protocol.Payload) []protocol.Payload {
	certificate := decodeOwn[protocol.BatchCertificate](payload.Body)
	batch := faulty.getBatch(payload.Round, &certificate.Manifest)
	batch.isCertified = true
	if batch.padded == nil {
		return []protocol.Payload{payload}
	}
	certificate.Manifest = *batch.padded
	faulty.countAction(scenario.WithholdData, "certificates_with_absent_member")
	return []protocol.Payload{faulty.signPayload(payload, certificate), payload}
}
