package audit

import (
	"encoding/json"
	"reflect"

	"tavora.example/fedledger/internal/auditlog"
)

// bodyTypes holds the type of each entry that has a rule.
var bodyTypes = map[string]reflect.Type{
	auditlog.TypeGenesis:          reflect.TypeFor[auditlog.Genesis](),
	auditlog.TypeRoundOpen:        reflect.TypeFor[auditlog.RoundOpen](),
	auditlog.TypeRoster:           reflect.TypeFor[auditlog.Roster](),
	auditlog.TypeContribution:     reflect.TypeFor[auditlog.Contribution](),
	auditlog.TypeRoundResult:      reflect.TypeFor[auditlog.RoundResult](),
	auditlog.TypeProposal:         reflect.TypeFor[auditlog.Proposal](),
	auditlog.TypeAcceptance:       reflect.TypeFor[auditlog.Acceptance](),
	auditlog.TypeConsent:          reflect.TypeFor[auditlog.Consent](),
	auditlog.TypeLeadChange:       reflect.TypeFor[auditlog.LeadChange](),
	auditlog.TypeStudy:            reflect.TypeFor[auditlog.Study](),
	auditlog.TypeTask:             reflect.TypeFor[auditlog.Task](),
	auditlog.TypeDecision:         reflect.TypeFor[auditlog.Decision](),
	auditlog.TypeHospital:         reflect.TypeFor[auditlog.Hospital](),
	auditlog.TypeWorkstation:      reflect.TypeFor[auditlog.Workstation](),
	auditlog.TypeUpgrade:          reflect.TypeFor[auditlog.Upgrade](),
	auditlog.TypeEpoch:            reflect.TypeFor[auditlog.Epoch](),
	auditlog.TypeInvestigation:    reflect.TypeFor[auditlog.Investigation](),
	auditlog.TypeEvidence:         reflect.TypeFor[auditlog.Evidence](),
	auditlog.TypeHospitalSketch:   reflect.TypeFor[auditlog.HospitalSketch](),
	auditlog.TypeAnswer:           reflect.TypeFor[auditlog.Answer](),
	auditlog.TypeRefutation:       reflect.TypeFor[auditlog.Refutation](),
	auditlog.TypeDisputeEnd:       reflect.TypeFor[auditlog.DisputeEnd](),
	auditlog.TypeClearance:        reflect.TypeFor[auditlog.Clearance](),
	auditlog.TypeVerdict:          reflect.TypeFor[auditlog.Verdict](),
	auditlog.TypeInvestigationEnd: reflect.TypeFor[auditlog.InvestigationEnd](),
}

// entry is a parsed line of the log. body points to the auditlog type that Type names, and is nil for a type without
// a rule, which only the Merkle root covers.
type entry struct {
	auditlog.Header
	body any
}

func parseEntry(line []byte) (parsed entry, err error) {
	// Nearly every entry is a contribution, which this decodes in one pass instead of two.
	if contribution := new(auditlog.Contribution); json.Unmarshal(line, contribution) == nil &&
		contribution.Type == auditlog.TypeContribution {
		return entry{contribution.Header, contribution}, nil
	}
	if err := json.Unmarshal(line, &parsed.Header); err != nil {
		return entry{}, err
	}
	bodyType, hasRule := bodyTypes[parsed.Type]
	if !hasRule {
		return parsed, nil
	}
	parsed.body = reflect.New(bodyType).Interface()
	return parsed, json.Unmarshal(line, parsed.body)
}
