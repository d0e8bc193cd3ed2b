package main

import (
	"bytes"
	"crypto/ed25519"
	"encoding/json"
	"maps"
	"math"
	"slices"
	"time"

	"golang.org/x/mod/sumdb/tlog"
)

const (
	promiseOrder      = "rounds follow each other, each with one opening, roster and result"
	promiseOnce       = "a workstation is credited at most once in a round"
	promiseSignature  = "a credit bears an enrolled workstation's signature for that ledger and round"
	promiseGovernance = "members change only between rounds, and validators only by a quorum's decision"
	promiseAccusation = "the log accuses only equivocators"
)

// entry has the fields of all entry types.
type entry struct {
	member
	Type, Workstation, Outcome string
	Round                      int
	Epoch, Proposal            uint64
	Ledger, Signature          hexBytes
	UpdateDigest               hexBytes `json:"declared_update_digest"`
	Version1UpdateDigest       hexBytes `json:"update_digest"`
	BatchBinding               hexBytes `json:"batch_binding"`
	SampleCount                uint64   `json:"sample_count"`
	WorkstationCount           int      `json:"workstation_count"`
	ContributionCount          int      `json:"contribution_count"`
	DropoutCount               int      `json:"dropout_count"`
	AggregateDigest            string   `json:"aggregate_digest"`
	ModelDigest                string   `json:"model_digest"`
	IsModelApplied             bool     `json:"model_applied"`
	MaskLayerCount             int      `json:"mask_layer_count"`
	UpdateBits                 int      `json:"update_bits"`
	ScaleLimit                 float64  `json:"scale_limit"`
	NormLimit                  float64  `json:"norm_limit,string"`
	Verdict                    string
	Time                       time.Time
	AbortReason                string `json:"abort_reason"`
	Change                     change
	Study                      int
	Terms                      terms
	TermsDigest                hexBytes `json:"terms_digest"`
	Consent                    consent
	Budget                     budget   `json:"privacy_budget"`
	NoiseCoverage              float64  `json:"noise_coverage,string"`
	HospitalRosterCount        int      `json:"hospital_roster_count"`
	IsClipped                  bool     `json:"is_clipped"`
	TrainerDigest              hexBytes `json:"trainer_digest"`
	DataVersion                string   `json:"data_version"`
	Approvers                  []string
	Validators                 []member
}

type change struct {
	Kind  string
	Study int
}

type roundLog struct {
	opening, roster, result *entry
	// study is as of the opening, without the hospitals that have left before the roster.
	study studyLog
	// departurePhase is that in which a hospital has left the study, or empty.
	departurePhase string
	// rosterCounts holds the hospital_roster_count of each contribution by workstation name.
	rosterCounts map[string]int
	// resultIndex is the index of result, and credits holds the index of each contribution by workstation name.
	resultIndex             int
	credits                 map[string]int
	sampleCount             uint64
	hospitals, workstations map[string]member
	// validators holds the hospitals that have one.
	validators map[string]member
	// hasGenesisSettings is false once a proposal has changed the settings.
	hasGenesisSettings bool
	maskLayerCount     int
	isPacked           bool
	isInvestigated     bool
	// isInterrupted marks a round with an upgrade entry, and isReopened one that opened again after it.
	isInterrupted, isReopened bool
	epoch                     int
}

// epochLog holds the validators that may sign a log of minSize to maxSize entries.
type epochLog struct {
	validators       []member
	minSize, maxSize int64
}

// replayedLog is the longest log with the state after its last entry.
type replayedLog struct {
	ledger                          []byte
	hashes                          hashStore
	rounds                          []*roundLog
	epochs                          []*epochLog
	hospitals, workstations         map[string]member
	verdicts                        []loggedVerdict
	changes                         map[uint64]change
	studies                         map[int]*studyLog
	hasGenesisSettings, hasDecision bool
	checkpointSizes                 map[string]int64
}

type hashStore []tlog.Hash

func (store hashStore) ReadHashes(indexes []int64) (hashes []tlog.Hash, err error) {
	for _, index := range indexes {
		hashes = append(hashes, store[index])
	}
	return hashes, nil
}

func (store *hashStore) appendEntry(index int, text []byte) {
	hashes, _ := tlog.StoredHashes(int64(index), text, store) // ReadHashes never fails.
	*store = append(*store, hashes...)
}

func getFaultLimit(validatorCount int) int { return (validatorCount - 1) / 3 }

// getQuorum returns the least size at which two sets share an honest validator.
func getQuorum(validatorCount int) int { return (validatorCount+getFaultLimit(validatorCount))/2 + 1 }

func indexByName(members []member) map[string]member {
	byName := map[string]member{}
	for _, each := range members {
		byName[each.Name] = each
	}
	return byName
}

func (round *roundLog) isEligible(name string) bool {
	workstation, isEnrolled := round.workstations[name]
	hospital, isMember := round.hospitals[workstation.Hospital]
	return isEnrolled && isMember && !workstation.Revoked && !hospital.Suspended
}

func (check *checker) replayLog() *replayedLog {
	founders := check.genesis.Membership
	log := &replayedLog{
		epochs:       []*epochLog{{check.genesis.validators, 1, math.MaxInt64}},
		hospitals:    indexByName(founders.Hospitals),
		workstations: indexByName(founders.Workstations),
		changes:      map[uint64]change{},
		studies: map[int]*studyLog{
			0: {terms: terms{Name: foundingStudyName}, modelDigest: check.genesis.ModelDigest},
		},
		hasGenesisSettings: true,
		checkpointSizes:    map[string]int64{},
	}
	for index, text := range check.entries {
		log.hashes.appendEntry(index, text)
		var parsed entry
		err := json.Unmarshal(text, &parsed)
		switch {
		case !check.require(promiseOrder, err == nil && (index == 0) == (parsed.Type == "genesis"),
			"entry %d of type %q is malformed or misplaced (%v)", index, parsed.Type, err):
		case index == 0:
			log.ledger = parsed.Ledger
		case parsed.Type == "round_open":
			check.openRound(log, &parsed)
			log.rounds[len(log.rounds)-1].maskLayerCount = parsed.MaskLayerCount
			log.rounds[len(log.rounds)-1].isPacked = parsed.UpdateBits == 15
		case slices.Contains(earlierRoundTypes, parsed.Type):
			check.replayInvestigationEntry(log, index, &parsed)
		case check.require(promiseOrder, parsed.Round == len(log.rounds) && parsed.Round > 0,
			"entry %d is of round %d, expected %d", index, parsed.Round, len(log.rounds)):
			check.replayRoundEntry(log, index, &parsed)
		}
	}
	return log
}

func (check *checker) openRound(log *replayedLog, opening *entry) {
	isReopened := check.discardReopenedRound(log, opening)
	count := len(log.rounds)
	check.require(promiseOrder, opening.Round == count+1 && (count == 0 || log.rounds[count-1].result != nil),
		"round %d opens, expected the result of round %d and then the next", opening.Round, count)
	validators := log.epochs[len(log.epochs)-1].validators
	voters := maps.Clone(log.hospitals)
	maps.DeleteFunc(voters, func(_ string, hospital member) bool { return hospital.HasNoValidator })
	check.require(promiseGovernance,
		opening.Epoch == uint64(len(log.epochs)) && len(validators) == len(voters) &&
			!slices.ContainsFunc(validators, func(validator member) bool {
				return !bytes.Equal(validator.Key, voters[validator.Name].Key)
			}),
		"round %d opens in epoch %d, expected epoch %d with the keys of the current hospitals",
		opening.Round, opening.Epoch, len(log.epochs))
	log.hasDecision = false
	log.rounds = append(log.rounds, &roundLog{
		credits:            map[string]int{},
		rosterCounts:       map[string]int{},
		hospitals:          maps.Clone(log.hospitals),
		validators:         voters,
		workstations:       maps.Clone(log.workstations),
		hasGenesisSettings: log.hasGenesisSettings,
		isReopened:         isReopened,
		epoch:              len(log.epochs),
	})
	check.openStudyRound(log, log.rounds[count], opening)
}

func (check *checker) replayRoundEntry(log *replayedLog, index int, parsed *entry) {
	round := log.rounds[parsed.Round-1]
	study := log.studies[round.opening.Study]
	switch parsed.Type {
	case "roster":
		check.require(promiseOrder, round.roster == nil && round.result == nil, "entry %d is a second or late roster",
			index)
		round.roster = parsed
	case "contribution":
		check.require(promiseOrder, round.roster != nil && round.result == nil,
			"entry %d is a contribution outside the submit phase", index)
		check.replayContribution(log, round, index, parsed)
	case "round_result":
		check.require(promiseOrder, round.result == nil && parsed.Study == round.opening.Study,
			"entry %d is a second result, or that of another study", index)
		check.require(promiseAbort, parsed.Outcome == "published" || parsed.ModelDigest == study.modelDigest,
			"aborted round %d changes the model", parsed.Round)
		check.require(promiseSkip, parsed.IsModelApplied || parsed.ModelDigest == study.modelDigest,
			"round %d changes the model without model_applied", parsed.Round)
		round.result, round.resultIndex, study.modelDigest = parsed, index, parsed.ModelDigest
	case "upgrade":
		check.replayUpgrade(log, round, index)
	case "investigation":
		round.isInvestigated = check.require(promiseOrder, round.result != nil && round.result.Outcome == "published",
			"entry %d investigates a round that is not published", index)
	case "equivocation":
		validator := slices.IndexFunc(check.genesis.validators, func(hospital member) bool {
			return hospital.Name == parsed.Hospital
		})
		check.require(promiseAccusation, slices.Contains(check.assumedFaulty, validator) ||
			check.hasFault(validator, func(period faultPeriod) bool { return period.Kind == "equivocate" }),
			"entry %d accuses %s", index, parsed.Hospital)
	case "proposal":
		log.changes[parsed.Proposal] = parsed.Change
	case "consent":
		check.replayConsent(log, round, index, parsed)
	case "decision", "hospital", "workstation", "epoch", "study", "lead_change":
		check.require(promiseGovernance, round.result != nil, "entry %d of type %s precedes the result of round %d",
			index, parsed.Type, parsed.Round)
		check.replayChange(log, round, index, parsed)
	}
}

func (check *checker) replayContribution(log *replayedLog, round *roundLog, index int, parsed *entry) {
	name := parsed.Workstation
	_, isRepeated := round.credits[name]
	check.require(promiseOnce, !isRepeated, "entry %d credits %s again in round %d", index, name, parsed.Round)
	round.credits[name] = index
	round.sampleCount += parsed.SampleCount
	round.rosterCounts[name] = parsed.HospitalRosterCount
	if len(log.studies) > 1 || parsed.Study != 0 {
		check.checkStudyCredit(round, index, parsed)
	}
	enrolled := round.workstations[name]
	digest := hashContribution(log.ledger, uint64(len(log.epochs)), uint64(parsed.Round), parsed.SampleCount,
		log.getUpdateDigest(parsed), parsed.BatchBinding)
	digest = hashDeclarations(log.ledger, uint64(len(log.epochs)), digest, parsed)
	check.require(promiseSignature, round.isEligible(name) && enrolled.Hospital == parsed.Hospital &&
		parsed.SampleCount <= enrolled.MaxSampleCount &&
		len(enrolled.Key) == ed25519.PublicKeySize &&
		ed25519.Verify(ed25519.PublicKey(enrolled.Key), digest, parsed.Signature),
		"entry %d credits %s of %s with %d samples, against its enrollment or without its signature",
		index, name, parsed.Hospital, parsed.SampleCount)
}

func (log *replayedLog) applyChange(applied change) {
	if study := log.studies[applied.Study]; study != nil &&
		(applied.Kind == "set_model" || applied.Kind == "roll_back") {
		study.modelDigest = ""
	}
	log.hasGenesisSettings = log.hasGenesisSettings && applied.Kind != "set_settings"
}

func (check *checker) replayChange(log *replayedLog, round *roundLog, index int, parsed *entry) {
	switch parsed.Type {
	case "decision":
		if parsed.Outcome != "applied" {
			return
		}
		approvers := maps.Clone(round.validators)
		maps.DeleteFunc(approvers, func(name string, _ member) bool { return !slices.Contains(parsed.Approvers, name) })
		quorum := getQuorum(len(round.validators))
		log.hasDecision = check.require(promiseGovernance, len(approvers) >= quorum,
			"entry %d applies a proposal with %d approvers, expected %d", index, len(approvers), quorum)
		log.applyChange(log.changes[parsed.Proposal])
	case "lead_change":
		if parsed.Outcome == "applied" {
			log.applyChange(change{parsed.Change.Kind, parsed.Study})
		}
	case "study":
		check.replayStudy(log, index, parsed)
	case "workstation":
		log.workstations[parsed.Workstation] = parsed.member
	case "hospital":
		check.require(promiseGovernance, log.hasDecision || log.isPenalty(parsed),
			"entry %d changes %s without a decision or a guilty verdict", index, parsed.Hospital)
		if log.hospitals[parsed.Hospital] = parsed.member; parsed.Removed {
			delete(log.hospitals, parsed.Hospital)
		}
	case "epoch":
		check.require(promiseGovernance, log.hasDecision && parsed.Epoch == uint64(len(log.epochs)+1),
			"entry %d starts epoch %d out of order or without a decision", index, parsed.Epoch)
		for position, validator := range parsed.Validators {
			parsed.Validators[position].Name = validator.Hospital
		}
		// The previous validators also sign the opening that follows this entry.
		log.epochs[len(log.epochs)-1].maxSize = int64(index) + 2
		log.epochs = append(log.epochs, &epochLog{parsed.Validators, int64(index) + 2, math.MaxInt64})
	}
}
