package main

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"
)

const (
	promiseConsent = "a hospital joins or leaves a study only by its signature of that study's terms"
	promiseJoined  = "a study credits only its joined workstations, and no other study's contribution"
	promiseLineage = "each round continues the model of its own study, which is all that its workstations receive"

	foundingStudyName = "default"
)

// studyPlan is one element of the scenario's studies.
type studyPlan struct {
	Name               string
	Hospitals          []int
	WorkstationLimit   int `json:"workstation_limit"`
	CollusionLimit     int `json:"collusion_limit"`
	Parameters, Rounds int
	IsOffline          bool    `json:"offline"`
	DropoutFraction    float64 `json:"dropout_fraction"`
	Settings           struct {
		Privacy               string
		ServerOptimizer       string   `json:"server_optimizer"`
		CheckInTimeout        duration `json:"check_in_timeout"`
		SubmitTimeout         duration `json:"submit_timeout"`
		TrainingTime          duration `json:"training_time"`
		ClipNorm              float64  `json:"clip_norm,string"`
		RoundRho              float64  `json:"round_rho,string"`
		MaxRho                float64  `json:"max_rho,string"`
		NoiseSurvivorFraction float64  `json:"noise_survivor_fraction,string"`
	}
	Departure *struct {
		Hospital, Release int
		Phase             string
	}
	Expect struct {
		Published  int
		MaxAborted int `json:"max_aborted"`
	}
}

type consent struct {
	Study        int
	TermsDigest  hexBytes `json:"terms_digest"`
	Workstations []string
	HasLeft      bool `json:"left"`
	Sequence     uint64
	Signature    hexBytes
}

type terms struct {
	Name         string
	Participants []string
}

// studyLog is the state of one study. Study 0 has no terms and no consents.
type studyLog struct {
	terms
	termsDigest []byte
	// modelDigest is empty after a decision to replace the model.
	modelDigest string
	// consents is by hospital.
	consents map[string]consent
}

// hasJoined reports whether hospital has joined with the workstation of that name, or with any if the name is empty.
func (study *studyLog) hasJoined(hospital, workstation string) bool {
	if study.consents == nil {
		return true
	}
	signed, isFound := study.consents[hospital]
	return isFound && !signed.HasLeft && bytes.Equal(signed.TermsDigest, study.termsDigest) &&
		(workstation == "" || len(signed.Workstations) == 0 || slices.Contains(signed.Workstations, workstation))
}

// openStudyRound gives round the state of its study as of opening.
func (check *checker) openStudyRound(log *replayedLog, round *roundLog, opening *entry) {
	study := log.studies[opening.Study]
	if !check.require(promiseOrder, study != nil, "round %d is of the unknown study %d", opening.Round, opening.Study) {
		study = &studyLog{consents: map[string]consent{}}
		log.studies[opening.Study] = study
	}
	promise := promiseOrder
	if len(log.studies) > 1 {
		promise = promiseLineage
	}
	check.require(promise, study.modelDigest == "" || opening.ModelDigest == study.modelDigest,
		"round %d opens with model %s, expected %s", opening.Round, opening.ModelDigest, study.modelDigest)
	study.modelDigest = opening.ModelDigest
	round.opening = opening
	round.study = *study
	round.study.consents = maps.Clone(study.consents)
}

func (check *checker) replayStudy(log *replayedLog, index int, parsed *entry) {
	study := log.studies[parsed.Study]
	if study == nil {
		check.require(promiseGovernance, log.hasDecision, "entry %d creates a study without a decision", index)
		study = &studyLog{modelDigest: parsed.ModelDigest, consents: map[string]consent{}}
		log.studies[parsed.Study] = study
	}
	study.terms = parsed.Terms
	study.termsDigest = parsed.TermsDigest
}

func (check *checker) replayConsent(log *replayedLog, round *roundLog, index int, parsed *entry) {
	signed := parsed.Consent
	study, key := cmp.Or(log.studies[signed.Study], &studyLog{}), log.hospitals[parsed.Hospital].Key
	if !check.require(promiseConsent, slices.Contains(study.Participants, parsed.Hospital) &&
		bytes.Equal(signed.TermsDigest, study.termsDigest) &&
		signed.Sequence > study.consents[parsed.Hospital].Sequence &&
		len(key) == ed25519.PublicKeySize &&
		ed25519.Verify(ed25519.PublicKey(key), hashConsent(log.ledger, signed), signed.Signature),
		"entry %d is no new consent by the participant %s to the terms of study %d",
		index, parsed.Hospital, signed.Study) {
		return
	}
	study.consents[parsed.Hospital] = signed
	if !signed.HasLeft || signed.Study != round.opening.Study || round.result != nil {
		return
	}
	// Leaving applies from the next roster.
	round.departurePhase = "submit"
	if round.roster == nil {
		round.departurePhase = "check_in"
		round.study.consents[parsed.Hospital] = signed
	}
}

// checkStudyCredit checks a contribution in a ledger that has studies.
func (check *checker) checkStudyCredit(round *roundLog, index int, parsed *entry) {
	check.require(promiseJoined, parsed.Study == round.opening.Study &&
		round.study.hasJoined(parsed.Hospital, parsed.Workstation),
		"entry %d credits %s for study %d, expected a joined workstation and study %d",
		index, parsed.Workstation, parsed.Study, round.opening.Study)
}

// findPlan returns the scenario's study of round, or nil.
func (check *checker) findPlan(round *roundLog) *studyPlan {
	index := slices.IndexFunc(check.scenario.Studies,
		func(plan *studyPlan) bool { return plan.Name == round.study.Name })
	if index < 0 {
		return nil
	}
	return check.scenario.Studies[index]
}

// listPlannedWorkstations returns the indexes of the workstations with which the scenario joins plan.
func (scenario *scenarioFile) listPlannedWorkstations(plan *studyPlan) (joined []int) {
	hospitals := scenario.listHospitals()
	for workstation, hospital := range hospitals {
		rank := workstation - slices.Index(hospitals, hospital)
		isSelected := plan.WorkstationLimit == 0 || rank < plan.WorkstationLimit
		if plan.Name == foundingStudyName || slices.Contains(plan.Hospitals, hospital) && isSelected {
			joined = append(joined, workstation)
		}
	}
	return joined
}

// getRoundTerms returns the submit timeout and the number of parameters of round.
func (check *checker) getRoundTerms(round *roundLog) (submitTimeout time.Duration, parameterCount int) {
	plan := cmp.Or(check.findPlan(round), &studyPlan{})
	return time.Duration(cmp.Or(plan.Settings.SubmitTimeout, check.genesis.Membership.Settings.SubmitTimeout)),
		cmp.Or(plan.Parameters, check.scenario.Parameters)
}

// loadStudyRecord reads the files that only a scenario with studies has.
func (loaded *record) loadStudyRecord() error {
	loaded.scenario.Rounds = len(loaded.report.Rounds)
	if first := loaded.report.FirstRound; first < 1 || first > loaded.scenario.Rounds ||
		len(loaded.report.Studies) != len(loaded.scenario.Studies) {
		return fmt.Errorf("the report has first_round=%d and %d studies, expected 1 to %d and %d",
			first, len(loaded.report.Studies), loaded.scenario.Rounds, len(loaded.scenario.Studies))
	}
	for _, study := range loaded.report.Studies {
		if err := checkValueBits(study.ValueBits); err != nil {
			return err
		}
	}
	probes, err := os.ReadFile(filepath.Join(loaded.directory, "probes.jsonl"))
	for text := range bytes.Lines(probes) {
		var each probe
		err = cmp.Or(err, json.Unmarshal(text, &each))
		loaded.probes = append(loaded.probes, each)
	}
	return errors.Join(err, readJSON(filepath.Join(loaded.directory, "member_files.json"), &loaded.memberFiles))
}

// checkStudyRun takes the place of the checks that follow a scenario's numbered rounds.
func (check *checker) checkStudyRun(log *replayedLog) {
	last := check.scenario.Rounds
	if !check.require(promiseOutcome, last <= len(log.rounds) && log.rounds[last-1].result != nil,
		"round %d has no result", last) {
		return
	}
	check.checkStudyHistory(log)
	check.checkMemberFiles(log)
	for index, plan := range check.scenario.Studies {
		rounds := slices.DeleteFunc(slices.Clone(log.rounds[:last]), func(round *roundLog) bool {
			return round.study.Name != plan.Name || round.result == nil
		})
		check.checkOutcomes(plan, rounds)
		check.checkBudget(plan, rounds)
		check.checkTurns(log, plan, rounds)
		for _, round := range rounds {
			check.checkStudyResult(log, plan, round, check.report.Studies[index].ValueBits)
		}
		check.checkStudyStatements(log, plan)
		if plan.Name != foundingStudyName {
			check.checkAccess(log, plan)
		}
	}
}
