package audit

import "tavora.example/fedledger/internal/auditlog"

// Findings is what the norm test and the investigations say about a hospital's published credit in a period.
type Findings struct {
	// Skipped credit is that of rounds whose aggregate was not applied, whoever caused that.
	SkippedContributions uint64 `json:"skipped_contributions"`
	SkippedSamples       uint64 `json:"skipped_samples"`
	// Unverified credit is that of investigated rounds in which the hospital is guilty or has no clearance, and
	// unconfirmed credit. Only rounds of format 2 have those two, and overdue verdicts.
	UnverifiedContributions uint64 `json:"unverified_contributions"`
	UnverifiedSamples       uint64 `json:"unverified_samples"`
	GuiltyVerdicts          uint64 `json:"guilty_verdicts"`
	OverdueVerdicts         uint64 `json:"overdue_verdicts"`
	// Unconfirmed credit has its clearance, but another hospital has not completed its answers for that round. The
	// clearance then rests on edges whose other end has not confirmed them, and those can hide any update.
	UnconfirmedContributions uint64 `json:"unconfirmed_contributions"`
	UnconfirmedSamples       uint64 `json:"unconfirmed_samples"`
}

// RoundNorm is the norm test of one published round.
type RoundNorm struct {
	Round uint64 `json:"round"`
	// NormLimit is the decimal limit on the L2 norm of each update, in the model's units.
	NormLimit string `json:"norm_limit"`
	// Honest updates cannot raise AggregateNorm above NormBudget. Both are in the units of the encoding.
	AggregateNorm  uint64 `json:"aggregate_norm"`
	NormBudget     uint64 `json:"norm_budget"`
	IsSkipped      bool   `json:"skipped"`
	IsInvestigated bool   `json:"investigated"`
}

type caseKey struct {
	round    uint64
	hospital string
}

// caseCredit is a hospital's credit in an investigated round.
type caseCredit struct {
	contributionCount, sampleCount uint64
	isCleared, isGuilty            bool
}

// recordNormTest takes the result of a round of the period.
func (builder *statementBuilder) recordNormTest(result *auditlog.RoundResult) {
	if result.NormBudget == 0 {
		return
	}
	builder.statement.Rounds = append(builder.statement.Rounds, RoundNorm{
		Round: result.Round, NormLimit: string(result.NormLimit),
		AggregateNorm: result.AggregateNorm, NormBudget: result.NormBudget,
		IsSkipped: result.IsSkipped(), IsInvestigated: result.IsInvestigated,
	})
	for _, contribution := range builder.pending {
		if result.IsSkipped() {
			credit := getOrCreate(builder.credits, contribution.Hospital)
			credit.SkippedContributions++
			credit.SkippedSamples += uint64(contribution.SampleCount)
		}
		if result.IsInvestigated {
			investigated := getOrCreate(builder.cases, caseKey{result.Round, contribution.Hospital})
			investigated.contributionCount++
			investigated.sampleCount += uint64(contribution.SampleCount)
		}
	}
}

// recordFinding ignores the entries of rounds outside the period.
func (builder *statementBuilder) recordFinding(entry entry) {
	switch body := entry.body.(type) {
	case *auditlog.Investigation:
		if body.Layer != nil {
			builder.hasEvidence[body.Round] = true
		}
	case *auditlog.Clearance:
		if cleared := builder.cases[caseKey{body.Round, body.Hospital}]; cleared != nil {
			cleared.isCleared = true
		}
	case *auditlog.Verdict:
		judged := builder.cases[caseKey{body.Round, body.Hospital}]
		if judged == nil {
			return
		}
		judged.isCleared = false
		credit := getOrCreate(builder.credits, body.Hospital)
		if body.Verdict == auditlog.VerdictGuilty {
			judged.isGuilty = true
			credit.GuiltyVerdicts++
		} else {
			credit.OverdueVerdicts++
		}
	}
}

func (builder *statementBuilder) sumUnverifiedCredit() {
	// One missing answer affects every hospital, because accomplices can pass an excess to the hospital with the edge.
	hasMissingAnswers := map[uint64]bool{}
	for key, investigated := range builder.cases {
		if !investigated.isCleared && !investigated.isGuilty {
			hasMissingAnswers[key.round] = true
		}
	}
	for key, investigated := range builder.cases {
		if builder.hasEvidence[key.round] || investigated.isCleared && !hasMissingAnswers[key.round] {
			continue
		}
		credit := getOrCreate(builder.credits, key.hospital)
		credit.UnverifiedContributions += investigated.contributionCount
		credit.UnverifiedSamples += investigated.sampleCount
		if investigated.isCleared {
			credit.UnconfirmedContributions += investigated.contributionCount
			credit.UnconfirmedSamples += investigated.sampleCount
		}
	}
}
