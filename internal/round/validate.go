package round

import (
	"bytes"
	"fmt"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/secagg/escrow"
	"tavora.example/fedledger/internal/wire"
)

// maxEvidenceBytes keeps an equivocation entry, in base64, below the 65,535 bytes of a log tile's entry.
const maxEvidenceBytes = 32 << 10

// ValidatePayload checks all of payload that does not depend on the state. A certificate's quorum includes honest
// validators, which have checked its workstations' signatures and enrollment, so those are not checked again.
func ValidatePayload(committee *identity.Committee, payload *protocol.Payload) error {
	author := payload.Author.GetGateway()
	isMemberAction := payload.Kind == protocol.PayloadGovernance && !author.IsStandby()
	if committee.IsLightGateway(author) && !payload.Kind.IsCertificate() && !isMemberAction {
		return fmt.Errorf("light gateway %d submits kind %d, expected a certificate", payload.Author, payload.Kind)
	}
	domain := committee.GetDomain(payload.Round)
	switch payload.Kind {
	case protocol.PayloadUpgrade:
		return validateBody(payload, func(*protocol.Upgrade) error { return nil })
	case protocol.PayloadCheckIns:
		return validateBody(payload, func(certificate *protocol.CheckInCertificate) error {
			group := &certificate.Group
			if err := CheckGroupShape(committee, group); err != nil {
				return err
			}
			return protocol.VerifyAcknowledgements(committee, payload.Round, group.ComputeDigest(domain),
				certificate.Acknowledgements)
		})
	case protocol.PayloadBatch:
		return validateBody(payload, func(certificate *protocol.BatchCertificate) error {
			if err := certificate.Manifest.ValidateReport(); err != nil {
				return err
			}
			return protocol.VerifyAcknowledgements(committee, payload.Round, certificate.Manifest.ComputeDigest(domain),
				certificate.Acknowledgements)
		})
	case protocol.PayloadEarlyNotice, protocol.PayloadRosterNotice, protocol.PayloadDropoutNotice,
		protocol.PayloadIdleNotice, protocol.PayloadFailureNotice:
		return validateBody(payload, func(notice *protocol.Notice) error {
			if notice.UnixMillis < 0 || notice.UnixMillis > auditlog.MaxUnixMillis {
				return fmt.Errorf("notice time is %d ms, expected 0 to %d",
					notice.UnixMillis, int64(auditlog.MaxUnixMillis))
			}
			if count := len(notice.AwaitedStudies); count > 1+membership.MaxActiveStudies {
				return fmt.Errorf("notice names %d studies, expected at most %d", count, 1+membership.MaxActiveStudies)
			}
			return notice.NormLevels.Validate()
		})
	case protocol.PayloadFindings:
		return validateBody(payload, func(*protocol.Findings) error { return nil })
	case protocol.PayloadRecovery, protocol.PayloadLayerShares:
		return validateBody(payload, func(*protocol.Recovery) error { return nil })
	case protocol.PayloadResult:
		return validateBody(payload, func(*protocol.Result) error { return nil })
	case protocol.PayloadEquivocation:
		return validateBody(payload, func(equivocation *protocol.Equivocation) error {
			if int(equivocation.Offender) >= len(committee.Keys) || len(equivocation.Evidence) > maxEvidenceBytes {
				return fmt.Errorf("equivocation has offender %d and %d bytes of evidence, expected below %d and at "+
					"most %d",
					equivocation.Offender, len(equivocation.Evidence), len(committee.Keys), maxEvidenceBytes)
			}
			return nil
		})
	case protocol.PayloadGovernance:
		return validateBody(payload, func(submission *governance.Submission) error {
			return submission.Action.Validate()
		})
	default:
		return fmt.Errorf("payload kind %d is unknown", payload.Kind)
	}
}

func validateBody[T any](payload *protocol.Payload, validate func(*T) error) error {
	body, err := wire.DecodeWithin[T](payload.Body, payload.Kind.GetBodyLimits())
	if err != nil {
		return err
	}
	// What else the CBOR library accepts, and how it reads that, may change with its version.
	if !bytes.Equal(wire.Encode(body), payload.Body) {
		return fmt.Errorf("payload body of kind %d is not the deterministic encoding of its value", payload.Kind)
	}
	return validate(body)
}

// CheckGroupShape checks the sizes and indexes in group.
func CheckGroupShape(committee *identity.Committee, group *protocol.CheckInGroup) error {
	count := len(group.CheckIns)
	if count == 0 || count > protocol.MaxGroupSize || group.Hospital > identity.RemoteHospitals {
		return fmt.Errorf("group has %d check-ins of hospital %d, expected 1 to %d of a hospital up to %d",
			count, group.Hospital, protocol.MaxGroupSize, identity.RemoteHospitals)
	}
	if len(group.BudgetReports) > count {
		return fmt.Errorf("group has %d budget reports, expected at most %d", len(group.BudgetReports), count)
	}
	// GetCheckInClaim requires the exact length, which depends on the round.
	scheme := escrow.Scheme{Threshold: committee.GetThreshold(), MaskLayerCount: escrow.MaxMaskLayerCount}
	for _, checkIn := range group.CheckIns {
		if len(checkIn.Commitments) > scheme.GetCommitmentsLength() {
			return fmt.Errorf("check-in of workstation %d has %d bytes of commitments, expected at most %d",
				checkIn.Workstation, len(checkIn.Commitments), scheme.GetCommitmentsLength())
		}
	}
	return nil
}

// GetCheckInClaim checks checkIn, which is in group, against the enrollment and returns the signature to verify.
func (context *Context) GetCheckInClaim(
	group *protocol.CheckInGroup, checkIn *protocol.CheckIn,
) (identity.Claim, error) {
	if context.Directory.GetEligibleHospital(checkIn.Workstation) < 0 ||
		group.Gateway.GetBundleHospital(context.getHospital(checkIn.Workstation)) != group.Hospital {
		return identity.Claim{}, fmt.Errorf("workstation %d is not an eligible workstation of hospital %d",
			checkIn.Workstation, group.Hospital)
	}
	if expected := context.Scheme.GetCommitmentsLength(); len(checkIn.Commitments) != expected {
		return identity.Claim{}, fmt.Errorf("the check-in has %d bytes of commitments, expected %d for %d mask layers",
			len(checkIn.Commitments), expected, context.Scheme.MaskLayerCount)
	}
	workstation := &context.Membership.Workstations[checkIn.Workstation]
	if checkIn.SampleCount == 0 || checkIn.SampleCount > workstation.MaxSampleCount {
		return identity.Claim{}, fmt.Errorf("sample count is %d, expected 1 to %d",
			checkIn.SampleCount, workstation.MaxSampleCount)
	}
	return identity.Claim{
		Key: workstation.Key, Digest: checkIn.ComputeDigest(context.Domain), Signature: checkIn.Signature,
	}, nil
}
