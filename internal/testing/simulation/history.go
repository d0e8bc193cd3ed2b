package simulation

import (
	"bytes"
	"encoding/json"
	"slices"
	"time"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/model"
	"tavora.example/fedledger/internal/secagg/field"
	"tavora.example/fedledger/internal/wire"
)

// history is the one audit log that all validators must hold, and what an observer with every plaintext expects of it.
type history struct {
	world *world
	// committees holds the validators of each epoch. epochStartRound is the first round of the last one, or 0.
	committees      []*identity.Committee
	epochStartRound uint64
	entries         [][]byte
	// rounds holds the rounds that have opened, from round 1.
	rounds    []*roundHistory
	milestone milestone
	// updates holds the plaintext of each masked update, by its digest.
	updates map[wire.Digest]plainUpdate
	// batchSums and batchShards hold the true content of each batch.
	batchSums   map[wire.Digest][]uint32
	batchShards map[wire.Digest][][]uint32
	// artifacts holds the expected content of each model and aggregate.
	artifacts map[wire.Digest][]byte
	// artifactStudies holds the studies whose readers may get each of artifacts.
	artifactStudies map[wire.Digest][]*studyHistory
	// studies is indexed by ID. plannedStudies starts with those of the schedule, and includes any that was refused.
	studies, plannedStudies []*studyHistory
	// lastStudyRound is the first round at whose opening no study was waiting, or 0.
	lastStudyRound uint64
	signedConsents []identity.Signature
	// acceptedPolicies holds the logged acceptances by hospital, and signedAcceptances all that operators have made.
	acceptedPolicies  map[string]membership.Policy
	signedAcceptances []membership.Acceptance
	// proposedChanges is indexed by proposal ID.
	proposedChanges map[uint64]*governance.Change
	// addedValidatorCount is negative after more removals than additions.
	addedValidatorCount int
	// haltedRound is 0 before the halt. haltVoters holds the validators whose operators have asked to end it.
	haltedRound uint64
	haltVoters  map[*validator]bool
}

type plainUpdate struct {
	workstation *workstation
	round       uint64
	values      []int32
	masked      []uint32
	weight      uint64
	sampleCount uint32
	// sums is nil except in an exact query.
	sums []int64
}

type roundHistory struct {
	opening  *auditlog.RoundOpen
	openedAt time.Duration
	roundTimes
	study *studyHistory
	// joined holds the result of listJoined at the opening, by study ID. leftHospitals have left before the roster.
	joined        []map[string]bool
	leftHospitals []string
	// agreedOpenedAt is the agreed time of the previous result.
	agreedOpenedAt time.Time
	// With hasDeadline, check_in_timeout starts at most maxWait after the opening, also without a check-in.
	hasDeadline bool
	maxWait     time.Duration
	// actionCount counts the actions that the operators of policies and studies have submitted.
	actionCount int
	// totals adds up plainUpdate.sums.
	totals []int64
	// hospitalCount is the number of validators in the round.
	hospitalCount int
	roster        *auditlog.Roster
	credits       map[*workstation]bool
	// weights, encoding and noiseVariances are as the workstations have read them from the roster.
	weights        map[*workstation]uint32
	encoding       model.Encoding
	noiseVariances map[*workstation]uint64
	// clippings holds what the real encoder has reported.
	clippings map[*workstation]model.Clipping
	// sum and sampleCount add up the plaintexts of the credited workstations.
	sum         []int32
	sampleCount uint64
	// hasReleasedShares is set when the first recovery message of an honest validator is sent.
	hasReleasedShares bool
	result            *auditlog.RoundResult
	// poisoning is nil without a malicious member.
	poisoning  *poisoning
	hasVerdict bool
	// isRolledBack reports that a quorum's rollback follows the result.
	isRolledBack bool
}

func newHistory(world *world) history {
	founding := newStudyHistory(Study{Name: membership.FoundingStudyName})
	founding.settings = &world.schedule.Settings
	founding.manifest = &world.genesis.Membership.Manifest
	founding.initialModel = world.initialModel
	founding.model = world.genesis.Model
	founding.workstations = world.workstations
	for _, workstation := range world.workstations {
		workstation.study = founding
	}
	return history{
		studies:          []*studyHistory{founding},
		artifactStudies:  map[wire.Digest][]*studyHistory{founding.model: {founding}},
		world:            world,
		proposedChanges:  map[uint64]*governance.Change{},
		haltVoters:       map[*validator]bool{},
		acceptedPolicies: map[string]membership.Policy{},
		committees:       []*identity.Committee{world.genesis.GetCommittee()},
		updates:          map[wire.Digest]plainUpdate{},
		batchSums:        map[wire.Digest][]uint32{},
		batchShards:      map[wire.Digest][][]uint32{},
		artifacts:        map[wire.Digest][]byte{world.genesis.Model: world.initialModel},
	}
}

func parseEntry[T any](entry []byte) *T {
	value := new(T)
	requireNoError(json.Unmarshal(entry, value), "parse a log entry")
	return value
}

// recordEntry requires that entry equals the one that any other validator holds at index, or checks it if it is new.
func (history *history) recordEntry(source *validator, index int64, entry []byte) {
	world := history.world
	if index < int64(len(history.entries)) {
		if expected := history.entries[index]; !bytes.Equal(entry, expected) {
			world.fail("fork: validator %d holds %s at index %d, expected %s", source.index, entry, index, expected)
		}
		return
	}
	header := parseEntry[auditlog.Header](entry)
	world.recordEvent("log entry %d, %d bytes", int(index), len(entry))
	world.printTrace("entry: %s", entry)
	if header.Type == auditlog.TypeRoundOpen {
		history.openRound(parseEntry[auditlog.RoundOpen](entry))
	}
	isInOrder := header.Round == uint64(len(history.rounds)) || auditlog.IsOfEarlierRound(header.Type)
	if index != int64(len(history.entries)) || !isInOrder {
		world.fail("validator %d appends %s at index %d, expected index %d and round %d",
			source.index, entry, index, len(history.entries), len(history.rounds))
	}
	history.entries = append(history.entries, entry)
	if len(history.rounds) > 0 {
		history.checkHaltedEntry(header.Type)
	}
	switch header.Type {
	case auditlog.TypeRoster:
		history.getCurrentRound().roster = parseEntry[auditlog.Roster](entry)
		history.checkAgreedTime(history.getCurrentRound().roster.Time)
		history.checkTaskIsUnused(history.getCurrentRound())
	case auditlog.TypeContribution:
		history.checkContribution(parseEntry[auditlog.Contribution](entry))
	case auditlog.TypeRoundResult:
		history.checkResult(parseEntry[auditlog.RoundResult](entry))
		history.checkPoisoning()
	case auditlog.TypeProposal:
		proposal := parseEntry[auditlog.Proposal](entry)
		history.proposedChanges[proposal.Proposal] = parseEntry[governance.Change](proposal.Change)
	case auditlog.TypeDecision:
		history.recordDecision(parseEntry[auditlog.Decision](entry))
	case auditlog.TypeAcceptance:
		history.recordAcceptance(parseEntry[auditlog.Acceptance](entry))
	case auditlog.TypeConsent:
		history.recordConsent(parseEntry[auditlog.Consent](entry))
	case auditlog.TypeStudy:
		history.recordStudy(parseEntry[auditlog.Study](entry))
	case auditlog.TypeLeadChange:
		history.recordLeadChange(parseEntry[auditlog.LeadChange](entry))
	case auditlog.TypeTask:
		history.recordTask(parseEntry[auditlog.Task](entry))
	case auditlog.TypeVerdict:
		history.checkVerdict(parseEntry[auditlog.Verdict](entry))
	case auditlog.TypeInvestigationEnd:
		history.checkInvestigationEnd(parseEntry[auditlog.InvestigationEnd](entry))
	case auditlog.TypeEpoch:
		history.checkEpoch(parseEntry[auditlog.Epoch](entry))
	case auditlog.TypeEquivocation:
		history.checkAccusation(parseEntry[auditlog.Equivocation](entry))
	}
}

func (history *history) getCurrentRound() *roundHistory { return history.rounds[len(history.rounds)-1] }

func (history *history) openRound(opening *auditlog.RoundOpen) {
	world, study := history.world, history.studies[opening.Study]
	round := &roundHistory{
		opening: opening, study: study, openedAt: world.Elapsed, hospitalCount: len(history.getCurrentCommittee().Keys),
		credits: map[*workstation]bool{}, sum: make([]int32, study.getUpdateLength()),
		weights: map[*workstation]uint32{}, noiseVariances: map[*workstation]uint64{},
		clippings: map[*workstation]model.Clipping{},
	}
	if len(history.rounds) > 0 {
		if history.getCurrentRound().result == nil {
			world.fail("round %d opens before the previous one has a result", opening.Round)
		}
		round.agreedOpenedAt = history.getCurrentRound().result.Time
	}
	history.checkStudyOpening(round)
	history.rounds = append(history.rounds, round)
	study.rounds = append(study.rounds, round)
	history.checkBudget(round, opening.Budget)
	history.checkTurn(round)
	for _, workstation := range study.workstations {
		workstation.promiseCredit(round)
	}
}

// checkAgreedTime requires a time that an honest clock has shown during the round.
func (history *history) checkAgreedTime(agreed time.Time) {
	low := startTime.Add(history.getCurrentRound().openedAt - maxClockSkew).Truncate(time.Millisecond)
	if high := startTime.Add(history.world.Elapsed + maxClockSkew); agreed.Before(low) || agreed.After(high) {
		history.world.fail("the agreed time is %v, expected %v to %v", agreed, low, high)
	}
}

func (history *history) checkContribution(contribution *auditlog.Contribution) {
	world, round, update := history.world, history.getCurrentRound(), history.updates[contribution.UpdateDigest]
	switch author := update.workstation; {
	case author == nil || update.round != contribution.Round || author.name != contribution.Workstation ||
		author.home.name != contribution.Hospital || update.sampleCount != contribution.SampleCount:
		world.fail("no workstation made the contribution %+v", contribution)
	case !round.isEligible(author) || contribution.Study != round.study.id:
		world.fail("%s of %s has the credit %+v, expected a joined workstation of %s",
			author.name, author.study.Name, contribution, round.study.Name)
	case round.credits[author]:
		world.fail("%s is credited twice in round %d", author.name, contribution.Round)
	case round.hasReleasedShares || round.result != nil:
		world.fail("%s is credited after the close of round %d", author.name, contribution.Round)
	}
	world.count("credits")
	history.checkAcceptance(round, contribution.Hospital)
	history.recordWeight(round, update)
	round.credits[update.workstation], round.sampleCount = true, round.sampleCount+uint64(contribution.SampleCount)
	for index, value := range update.values {
		round.sum[index] += value
	}
	round.carryDigits()
	if round.totals == nil && update.sums != nil {
		round.totals = make([]int64, len(update.sums))
	}
	for index, value := range update.sums {
		round.totals[index] += value
	}
}

// checkResult requires the plaintext sum of the credited updates, or an abort that has exposed no share.
func (history *history) checkResult(result *auditlog.RoundResult) {
	world, round := history.world, history.getCurrentRound()
	history.checkAgreedTime(result.Time)
	world.count("rounds " + result.Outcome)
	if round.result != nil || result.Study != round.study.id || result.ContributionCount != len(round.credits) ||
		result.SampleCount != round.sampleCount {
		world.fail("result is %+v, expected the first, with %d contributions and %d samples",
			result, len(round.credits), round.sampleCount)
	}
	round.result = result
	history.checkBudget(round, result.Budget)
	history.checkRepetition(round)
	history.recordTurn(round)
	history.checkTrainingTimes()
	world.checkCloseBound()
	world.checkCredits(round)
	if result.Outcome == auditlog.OutcomeFailed {
		world.fail("round %d fails within the fault limit", result.Round)
	}
	if result.Outcome == auditlog.OutcomeAborted {
		if round.hasReleasedShares || result.ModelDigest != round.opening.ModelDigest {
			world.fail("round %d aborts after shares were released or with another model", result.Round)
		}
		return
	}
	history.checkEvaluation(round)
	aggregate := round.encodeSum()
	nextModel, isApplied := history.computeNextModel(round)
	if result.AggregateDigest != wire.HashBytes(aggregate) || result.ModelDigest != wire.HashBytes(nextModel) ||
		result.IsModelApplied != isApplied {
		world.fail("the aggregate or the model of round %d differs from that of the %d credited plaintexts",
			result.Round, len(round.credits))
	}
	study := round.study
	history.addArtifact(study, aggregate)
	if isApplied {
		history.checkTotals(round, nextModel)
		history.addArtifact(study, nextModel)
		study.model = result.ModelDigest
		reference := governance.ModelReference{
			Round: result.Round, Model: study.model, Manifest: wire.HashBytes(wire.Encode(study.manifest)),
		}
		study.models = append(study.models, appliedModel{reference, study.optimizerState})
	}
}

func (history *history) checkAccusation(equivocation *auditlog.Equivocation) {
	history.world.count("equivocations proven")
	for _, validator := range history.world.validators {
		isMember := history.getCommittee(equivocation.Epoch).FindIndex(validator.key.GetPublicKey()) >= 0
		if isMember && validator.name == equivocation.Hospital && validator.hospital.isHonest() {
			history.world.fail("the honest %s is accused of equivocation in view %d", validator.name, equivocation.View)
		}
	}
}

// recordWeight requires the sample count within the roster's cap or floor, unless checkCohort requires a frozen weight.
func (history *history) recordWeight(round *roundHistory, update plainUpdate) {
	expected := min(update.sampleCount, round.roster.WeightCap)
	if update.weight > uint64(update.sampleCount) {
		expected = round.roster.WeightFloor
	}
	if update.weight != uint64(expected) && round.study.cohortWeights == nil {
		history.world.fail("%s has the weight %d, expected %d", update.workstation.name, update.weight, expected)
	}
	round.weights[update.workstation] = uint32(update.weight)
}

// getWeight returns 0 for a workstation without a credit.
func (round *roundHistory) getWeight(credited *workstation) uint32 { return round.weights[credited] }

func (round *roundHistory) encodeSum() []byte { return field.AsBytes(round.sum) }

// checkAbortRule requires credits in more than m hospitals, without which some update has too few neighbors.
// It also requires that another honest update of comparable weight hides the heaviest honest one.
func (history *history) checkAbortRule(round *roundHistory) {
	history.checkCohort(round)
	history.checkNoise(round)
	hospitals := map[string]bool{}
	colluders := map[string]bool{}
	var honestWeights []uint32
	for workstation := range round.credits {
		hospitals[workstation.home.name] = true
		// More than f hospitals may have a faulty gateway, but the workstations of members keep their updates secret.
		if workstation.home.hospital.isHonest() || workstation.home.isMember() {
			honestWeights = append(honestWeights, round.getWeight(workstation))
		} else {
			colluders[workstation.home.name] = true
		}
	}
	study := round.study
	expected := study.CollusionLimit + membership.MinSurvivorCount
	if study.id == 0 {
		expected = study.settings.GetMinNeighborHospitals(round.hospitalCount) + 1
	}
	if len(hospitals) < expected {
		history.world.fail("shares of round %d are released with credits in %d hospitals, expected at least %d",
			round.opening.Round, len(hospitals), expected)
	}
	if study.id != 0 && len(colluders) > study.CollusionLimit {
		return // The study promises no privacy.
	}
	slices.Sort(honestWeights)
	if count := len(honestWeights); count < 2 ||
		round.opening.Budget == nil && honestWeights[count-1] > 32*honestWeights[count-2] {
		history.world.fail("shares of round %d are released with honest weights %v", round.opening.Round, honestWeights)
	}
}
