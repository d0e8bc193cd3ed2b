package ledger

import (
	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/ledger/mempool"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
)

// Upper bounds on the parts of a member's payloads. Its quota follows its workstations, so that all members together
// can order only a small multiple of what they need.
const (
	acknowledgementBytes = 96
	certificateBaseBytes = 1024
	// Each of 16 groups has up to three certificates, and each batch one. Only the limit of groups falls as members
	// join.
	groupCertificateCount = 48
)

func (instance *instance) computeCertificateBytes(certificateCount, workstationCount int) int {
	validatorCount := len(instance.committee.Keys)
	return certificateCount*(certificateBaseBytes+validatorCount*acknowledgementBytes) +
		workstationCount*membership.ComputeWorkstationPayloadBytes(validatorCount)
}

// getQuota returns the quota to which payload is charged. It is zero for a payload that no honest author makes now.
func (instance *instance) getQuota(payload *protocol.Payload) mempool.Quota {
	committee := instance.committee
	author := payload.Author.GetGateway()
	hospitals := instance.ledger.config.GetHospitals()
	switch {
	case payload.Kind.IsLegacy():
		return mempool.Quota{} // The pool holds it only while a block requires it.
	case !committee.IsLightGateway(author):
		return mempool.ValidatorQuota
	case committee.HasValidator(author.GetHospital()):
		quota := mempool.Quota{PayloadCount: mempool.StandbyQuotaPayloadCount, BodyBytes: mempool.StandbyQuotaBodyBytes}
		if index := int(author.GetHospital()); index < len(hospitals) {
			requiredBytes := instance.computeCertificateBytes(quota.PayloadCount, hospitals[index].Quota)
			quota.BodyBytes = min(max(quota.BodyBytes, requiredBytes), mempool.QuotaBodyBytes)
		}
		return quota
	case payload.Round != instance.round || int(author.GetHospital()) >= len(hospitals):
		return mempool.Quota{} // The index may be another member's in the next round.
	}
	hospital := &hospitals[author.GetHospital()]
	quota := mempool.Quota{IsMember: true}
	if payload.Kind == protocol.PayloadGovernance {
		// Enrollments have their own quota, or they could cost the member the round's credit.
		quota.IsSeparate = true
		limit := governance.ComputeMemberQuota(hospitals, author.GetHospital())
		quota.PayloadCount = limit.PayloadCount
		quota.BodyBytes = limit.BodyBytes
	} else if !hospital.IsSuspended {
		quota.PayloadCount = membership.ScaleLimit(hospitals, groupCertificateCount) + mempool.MaxLightBatchCount
		quota.BodyBytes = instance.computeCertificateBytes(quota.PayloadCount, hospital.Quota)
	}
	if len(payload.Body) > quota.BodyBytes {
		return mempool.Quota{}
	}
	return quota
}
