package main

import (
	"fmt"
	"slices"
	"strings"
)

const (
	promiseOutsider = "a workstation, member or auditor outside a study is refused its task, model and aggregate"
	promiseInsider  = "a joined workstation or member is served its study's task, model and aggregate"
	promiseFiles    = "a member that has never joined a study stores none of its models and aggregates"
)

// probe is one request for an item of a study, and its answer.
type probe struct {
	Study, Item, Client string
	Round, Server       int
	NamedStudy          int `json:"named_study"`
	Refusal, Failure    string
	BodyDigest          string `json:"body_digest"`
}

// checkAccess checks the probes of plan, which were sent after the last round.
func (check *checker) checkAccess(log *replayedLog, plan *studyPlan) {
	id, study := -1, &studyLog{}
	for each, logged := range log.studies {
		if logged.Name == plan.Name {
			id, study = each, logged
		}
	}
	// probedItems holds the items that an outsider, and those that a reader, has asked for.
	probedItems := map[bool][]string{}
	for _, each := range check.probes {
		if each.Study != plan.Name {
			continue
		}
		hospital, workstation := each.Client, ""
		if enrolled, isWorkstation := log.workstations[each.Client]; isWorkstation {
			hospital, workstation = enrolled.Hospital, each.Client
		}
		isReader := study.hasJoined(hospital, workstation)
		subject := fmt.Sprintf("%+v", each)
		switch {
		case !isReader && each.NamedStudy != id:
			check.require(promiseOutsider, each.Refusal != "", "%s is not refused", subject)
		case !isReader:
			check.require(promiseOutsider, each.Refusal == "not_joined", "%s is not refused as not_joined", subject)
		case each.NamedStudy == id:
			check.require(promiseInsider, each.Refusal+each.Failure == "" && each.hasCertifiedBody(log),
				"%s is not served", subject)
		}
		probedItems[isReader] = append(probedItems[isReader], each.Item)
	}
	items := []string{"task", "model", "aggregate"}
	if plan.Expect.Published == 0 {
		items = items[:1]
	}
	for _, item := range items {
		check.require(promiseOutsider, slices.Contains(probedItems[false], item),
			"no outsider has asked for the %s of study %s", item, plan.Name)
		check.require(promiseInsider, slices.Contains(probedItems[true], item),
			"no reader has asked for the %s of study %s", item, plan.Name)
	}
}

func (each probe) hasCertifiedBody(log *replayedLog) bool {
	if each.Item != "model" && each.Item != "aggregate" {
		return true
	}
	if each.Round < 1 || each.Round > len(log.rounds) || !log.rounds[each.Round-1].isPublished() {
		return false
	}
	result := log.rounds[each.Round-1].result
	if each.Item == "model" {
		return each.BodyDigest == result.ModelDigest
	}
	return each.BodyDigest == result.AggregateDigest
}

// checkMemberFiles relies on file names that hold the digest of their content, so some joined member must have one. It
// leaves out a study's first model, which others may have too.
func (check *checker) checkMemberFiles(log *replayedLog) {
	hasJoinedMember, hasJoinedHolder := false, false
	for _, round := range log.rounds[:check.scenario.Rounds] {
		plan := check.findPlan(round)
		if plan == nil || round.opening.Study == 0 || !round.isPublished() {
			continue
		}
		for index := len(check.genesis.validators); index < len(check.genesis.Membership.Hospitals); index++ {
			paths, isListed := check.memberFiles[index]
			isHolder := slices.ContainsFunc(paths, func(path string) bool {
				return strings.Contains(path, round.result.ModelDigest) ||
					strings.Contains(path, round.result.AggregateDigest)
			})
			if slices.Contains(plan.Hospitals, index) {
				hasJoinedMember = true
				hasJoinedHolder = hasJoinedHolder || isHolder
			} else {
				check.require(promiseFiles, isListed && !isHolder,
					"member %d has a file of round %d, or no list of its files", index, round.result.Round)
			}
		}
	}
	if hasJoinedMember {
		check.require(promiseFiles, hasJoinedHolder, "no file name of a joined member holds a digest of its study")
	}
}
