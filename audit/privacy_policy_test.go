package audit

import (
	"reflect"
	"slices"
	"strings"
	"testing"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/differential"
	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/model"
	"tavora.example/fedledger/internal/wire"
)

// policyLog is a testLog of protocol 5 that stands between two rounds.
type policyLog struct {
	*testLog
	model         wire.Digest
	proposalCount uint64
	// editEntry, unless nil, forges each entry of a round.
	editEntry func(entry any)
}

// newPolicyLog founds 8 workstations under privacy=exact, unless editGenesis changes that.
func newPolicyLog(editGenesis func(*membership.Genesis)) *policyLog {
	genesis := newTestGenesis(8)
	genesis.parsed.Version = membership.GenesisVersion
	genesis.parsed.Membership.Settings.Privacy = membership.PrivacyExact
	editGenesis(genesis.parsed)
	log := newTestLog(genesis)
	log.entries = log.entries[:1]
	log.domain.Round = 0
	return &policyLog{testLog: log, model: genesis.parsed.Model}
}

func (log *policyLog) appendEdited(entry any) {
	if log.editEntry != nil {
		log.editEntry(entry)
	}
	log.appendEntry(reflect.ValueOf(entry).Elem().Interface())
}

// runRound credits the workstations at indexes, and publishes nextModel or, if that is zero, aborts.
func (log *policyLog) runRound(nextModel wire.Digest, indexes ...int) *policyLog {
	log.domain.Round++
	log.appendEdited(&auditlog.RoundOpen{
		Header: log.newHeader(auditlog.TypeRoundOpen), Epoch: log.domain.Epoch, ModelDigest: log.model,
	})
	log.appendEdited(&auditlog.Roster{Header: log.newHeader(auditlog.TypeRoster), WorkstationCount: 8})
	result := &auditlog.RoundResult{
		Header: log.newHeader(auditlog.TypeRoundResult), Outcome: auditlog.OutcomeAborted,
		ContributionCount: len(indexes), DropoutCount: 8 - len(indexes),
		SampleCount: uint64(len(indexes)) * testSampleCount,
	}
	for _, index := range indexes {
		key := deriveKey(getWorkstationName(index))
		contribution := log.newContribution(getWorkstationName(index), getHospitalName(index%4), key)
		log.appendEdited(&contribution)
		result.AddContribution(&contribution)
	}
	if nextModel != (wire.Digest{}) {
		result.Outcome = auditlog.OutcomePublished
		result.IsModelApplied = true
		log.model = nextModel
	}
	result.ModelDigest = log.model
	log.appendEdited(result)
	return log
}

// vote applies change at the end of the last round.
func (log *policyLog) vote(change governance.Change) *policyLog {
	log.proposalCount++
	log.entries = slices.Insert(log.entries, len(log.entries)-1, auditlog.FormatEntry(auditlog.Proposal{
		Header: log.newHeader(auditlog.TypeProposal), Proposal: log.proposalCount, Change: auditlog.FormatEntry(change),
	}))
	log.appendEntry(auditlog.Decision{
		Header: log.newHeader(auditlog.TypeDecision), Proposal: log.proposalCount, Outcome: auditlog.OutcomeApplied,
		Approvers: log.signers[:3],
	})
	if change.ReplacesModel() {
		log.model = change.Model
	}
	return log
}

func (log *policyLog) voteSettings(values map[string]string) *policyLog {
	return log.vote(governance.Change{Kind: governance.SetSettings, Settings: values})
}

func (log *policyLog) accept(hospitalIndex int, privacy membership.Privacy) *policyLog {
	return log.acceptWithKey(hospitalIndex, getHospitalName(hospitalIndex), privacy, 1)
}

func (log *policyLog) acceptWithKey(index int, keyName string, privacy membership.Privacy, sequence uint64) *policyLog {
	name, policy := getHospitalName(index), membership.Policy{Privacy: privacy}
	acceptance := membership.SignAcceptance(deriveKey(keyName), log.domain.Ledger, policy, sequence)
	log.appendEdited(&auditlog.Acceptance{
		Header: log.newHeader(auditlog.TypeAcceptance), Hospital: name, Acceptance: *acceptance,
	})
	return log
}

func (log *policyLog) forge(editEntry func(entry any)) *policyLog {
	log.editEntry = editEntry
	return log
}

// requireVerdicts verifies each log, and requires that its error has the text of its key, unless that starts with
// "valid".
func requireVerdicts(t *testing.T, logs map[string]*policyLog) {
	for expected, log := range logs {
		t.Run(expected, func(t *testing.T) {
			_, err := Verify(t.Context(), log.genesis, log.writeDirectory(t))
			requireVerdict(t, err, expected)
		})
	}
}

func requireVerdict(t *testing.T, err error, expected string) {
	t.Helper()
	if strings.HasPrefix(expected, "valid") {
		requireSuccess(t, err)
	} else {
		requireError(t, err, ErrTampered, expected)
	}
}

var trainedModel = wire.Digest{1}

func newCohortLog() *policyLog {
	return newPolicyLog(func(genesis *membership.Genesis) {
		genesis.Model = wire.Digest{9}
		genesis.Membership.Settings.Privacy = membership.PrivacyCohort
		genesis.Membership.Settings.Cohort = "workstation-0,workstation-1,workstation-2"
	}).runRound(trainedModel, 0, 1, 2)
}

func TestCohortAndAcceptancesAreVerified(t *testing.T) {
	exact := map[string]string{"privacy": "exact"}
	requireVerdicts(t, map[string]*policyLog{
		"valid after an abort":       newCohortLog().runRound(wire.Digest{}, 0, 1).runRound(trainedModel, 2, 1, 0),
		"2 of the cohort's 3":        newCohortLog().runRound(trainedModel, 0, 1),
		"but is not in the cohort":   newCohortLog().runRound(trainedModel, 0, 1, 3),
		"valid with an acceptance":   newCohortLog().voteSettings(exact).accept(3, "exact").runRound(trainedModel, 3),
		`"hospital-2" is credited u`: newCohortLog().voteSettings(exact).accept(3, "exact").runRound(trainedModel, 2),
		"has accepted only": newCohortLog().voteSettings(map[string]string{"cohort": "workstation-0"}).
			runRound(trainedModel, 0),
		"other weights": newCohortLog().forge(func(entry any) {
			if contribution, isContribution := entry.(*auditlog.Contribution); isContribution {
				contribution.Weight = 7
			}
		}).runRound(trainedModel, 0, 1, 2),
	})
}

func TestOnlyItsHospitalSignsAnAcceptance(t *testing.T) {
	replaceKey := func(log *policyLog) *policyLog {
		log.appendEntry(auditlog.Hospital{
			Header: log.newHeader(auditlog.TypeHospital), Hospital: "hospital-3", Key: deriveKey("new").GetPublicKey(),
		})
		return log
	}
	raiseSequence := func(entry any) { entry.(*auditlog.Acceptance).Acceptance.Sequence++ }
	requireVerdicts(t, map[string]*policyLog{
		"is not signed":         newCohortLog().acceptWithKey(3, "hospital-2", "exact", 1),
		"not signed by the key": newCohortLog().forge(raiseSequence).accept(3, "exact"),
		"expected more than 2":  newCohortLog().acceptWithKey(3, "hospital-3", "cohort", 2).accept(3, "exact"),
		"signed by the key of":  replaceKey(newCohortLog()).runRound(wire.Digest{}).accept(3, "exact"),

		"valid in the key's last round": replaceKey(newCohortLog()).accept(3, "exact"),
		"valid with a new key": replaceKey(newCohortLog().accept(3, "cohort")).runRound(wire.Digest{}).
			acceptWithKey(3, "new", "exact", 1),
	})
}

// newRollback has the manifest of newTestGenesis.
func newRollback(round uint64, digest wire.Digest) governance.Change {
	return governance.Change{
		Kind: governance.RollBack, Round: round, Model: digest,
		ManifestDigest: wire.HashBytes(wire.Encode(&model.Manifest{})),
	}
}

func TestRollbackRestoresAnEarlierModelOfItsStudy(t *testing.T) {
	rollBack := func(change governance.Change) *policyLog {
		return newCohortLog().runRound(wire.Digest{2}, 0, 1, 2).vote(change).runRound(wire.Digest{})
	}
	otherManifest := newRollback(1, trainedModel)
	otherManifest.ManifestDigest = wire.Digest{5}
	logs := map[string]*policyLog{
		"valid to the founding model": rollBack(newRollback(0, wire.Digest{9})),
		"valid to a trained model":    rollBack(newRollback(1, trainedModel)),
		"has never had":               rollBack(newRollback(1, wire.Digest{3})),
		"of round 2 with":             rollBack(newRollback(2, trainedModel)),
		"with manifest 05":            rollBack(otherManifest),
	}
	requireVerdicts(t, logs)
	requireCachedVerdicts(t, logs)
}

// requireCachedVerdicts is requireVerdicts for a statement that continues from the cached state after each entry.
func requireCachedVerdicts(t *testing.T, logs map[string]*policyLog) {
	for expected, log := range logs {
		for end := 1; end < len(log.entries); end++ {
			useEmptyCache(t)
			directory := log.writeDirectory(t)
			splitEntries(t, directory, log.entries, []int{end})
			for range 2 {
				_, err := ComputeStatement(t.Context(), log.genesis, directory, Period{})
				requireVerdict(t, err, expected)
			}
		}
	}
}

func TestRollbackSetsOnlyWhatItsProtocolAllows(t *testing.T) {
	rollBack := func(protocol int, name, value string) *policyLog {
		change := newRollback(0, wire.Digest{})
		change.Settings = map[string]string{name: value}
		return newPolicyLog(func(genesis *membership.Genesis) { genesis.Version = protocol }).
			runRound(wire.Digest{}).vote(change)
	}
	requireVerdicts(t, map[string]*policyLog{
		"valid with the optimizer":   rollBack(6, "server_optimizer", "fedavg"),
		"valid in protocol 5":        rollBack(5, "norm_limit", "8"),
		`rollback sets "norm_limit"`: rollBack(6, "norm_limit", "8"),
		"rollback sets privacy":      rollBack(5, "privacy", "exact"),
	})
}

func TestHospitalAcceptsThePolicyOfTheDecisionThatAdmitsIt(t *testing.T) {
	const cohort = "joiner,workstation-0"
	admission := governance.Change{Kind: governance.AddMember, Name: "member"}
	creditJoiner := func(log *policyLog) *policyLog {
		log.appendEntry(auditlog.Hospital{
			Header: log.newHeader(auditlog.TypeHospital), Hospital: "member", IsMember: true,
		})
		log.changeWorkstation("joiner", "member", "joiner", false)
		log.runRound(wire.Digest{}).voteSettings(map[string]string{"cohort": "joiner"})
		log.domain.Round++
		log.appendEntry(auditlog.RoundOpen{
			Header: log.newHeader(auditlog.TypeRoundOpen), Epoch: log.domain.Epoch, ModelDigest: log.model,
		})
		log.sealRoster().creditWorkstation("joiner", "member", "joiner")
		return log
	}
	newLog := func() *policyLog { return newPolicyLog(func(*membership.Genesis) {}).runRound(wire.Digest{}) }
	policy := map[string]string{"privacy": "cohort", "cohort": cohort}
	logs := map[string]*policyLog{
		"valid if admitted first": creditJoiner(newLog().vote(admission).voteSettings(policy)),
		"has accepted only":       creditJoiner(newLog().voteSettings(policy).vote(admission)),
	}
	requireVerdicts(t, logs)
	requireCachedVerdicts(t, logs)
}

func TestModelChangesOnlyByAggregateOrDecision(t *testing.T) {
	requireVerdicts(t, map[string]*policyLog{
		"round 2 has the model 02": newCohortLog().forge(func(entry any) {
			if opening, isOpening := entry.(*auditlog.RoundOpen); isOpening {
				opening.ModelDigest = wire.Digest{2}
			}
		}).runRound(trainedModel, 0, 1, 2),
		"round 2 has the model 03": newCohortLog().forge(func(entry any) {
			if result, isResult := entry.(*auditlog.RoundResult); isResult {
				result.ModelDigest = wire.Digest{3}
			}
		}).runRound(wire.Digest{}),
	})
}

func TestNewPrivacyTermsEqualTheProposal(t *testing.T) {
	newLog := func(statedMaxRho differential.Decimal) *policyLog {
		log := newPolicyLog(func(*membership.Genesis) {}).runRound(wire.Digest{}).voteSettings(map[string]string{
			"privacy": "differential", "privacy_unit": "patient", "round_rho": "0.5", "max_rho": "1",
		})
		budget := &differential.Budget{Unit: differential.Patient, RoundRho: differential.One / 2, MaxRho: statedMaxRho}
		return log.forge(func(entry any) {
			switch entry := entry.(type) {
			case *auditlog.RoundOpen:
				entry.Budget = budget
			case *auditlog.RoundResult:
				entry.Budget = budget
			}
		}).runRound(wire.Digest{})
	}
	requireVerdicts(t, map[string]*policyLog{
		"valid": newLog(differential.One), "without a vote for them": newLog(2 * differential.One),
	})
}

func TestVoteOfTheRoundThatTheUpgradeEndsKeepsItsOldRules(t *testing.T) {
	log := newPolicyLog(func(genesis *membership.Genesis) {
		genesis.Version = firstPolicyProtocol - 1
		genesis.Membership.Settings.Privacy = ""
	}).runRound(wire.Digest{}, 0)
	upgrade := auditlog.Upgrade{Header: log.newHeader(auditlog.TypeUpgrade), Protocol: firstPolicyProtocol}
	log.entries = slices.Insert(log.entries, len(log.entries)-1, auditlog.FormatEntry(upgrade))
	log.voteSettings(map[string]string{"noise_ratio": "0"}).runRound(trainedModel, 0, 1)
	requireVerdicts(t, map[string]*policyLog{"valid": log})
}
