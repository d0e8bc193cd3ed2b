package simulation

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"time"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/core/artifact"
	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/model"
	"tavora.example/fedledger/internal/wire"
)

// This file lets a quorum change and delete studies, and halt the ledger.

const maxHaltTime = 12 * time.Second

// DrawStudyChanges follows DrawStudies. It adds votes on the studies, a halt, and collusion limits that a removal of a
// validator must lower.
func (schedule *Schedule) DrawStudyChanges() {
	const stream = 46
	random := rand.New(rand.NewPCG(schedule.Seed, stream))
	if random.IntN(3) > 0 {
		schedule.HaltRound = 2 + random.Uint64N(minStudyRoundCount-4)
		schedule.HaltTime = drawDuration(random, operatorInterval, maxHaltTime)
	}
	for index := range schedule.Studies {
		study := &schedule.Studies[index]
		study.IsDeleted = random.IntN(2) == 0
		if study.IsQuery {
			continue
		}
		study.Votes = []governance.Kind{governance.SetModel, governance.RollBack, governance.SetSettings}
		random.Shuffle(len(study.Votes), func(left, right int) {
			study.Votes[left], study.Votes[right] = study.Votes[right], study.Votes[left]
		})
		study.Votes = study.Votes[:random.IntN(3)]
		permanentCount := len(slices.DeleteFunc(slices.Clone(study.Participants), func(site int) bool {
			return !schedule.isPermanent(site)
		}))
		maxLimit := min(permanentCount-membership.MinSurvivorCount, identity.GetFaultLimit(schedule.countFounders()))
		if maxLimit > schedule.getMinFaultLimit() {
			study.CollusionLimit = maxLimit
		}
	}
}

func (schedule *Schedule) hasStudyDeletions() bool {
	return slices.ContainsFunc(schedule.Studies, func(study Study) bool { return study.IsDeleted })
}

// findStudyVote returns the next of the study's Votes once it has had a round, then its end and its deletion, or nil.
func (history *history) findStudyVote(study *studyHistory) (change *governance.Change, body []byte) {
	isDue := !study.isEnded && study.servedCount > 0
	isEvaluated := slices.ContainsFunc(history.studies, func(other *studyHistory) bool {
		return other.IsQuery && !other.isEnded && other.terms.Query.EvaluatedStudy == study.id
	})
	switch {
	case study.terms == nil || study.isDeleted:
		return nil, nil
	case isDue && study.voteCount < len(study.Votes):
		change, body = study.newVote(study.Votes[study.voteCount])
	case isDue && study.IsDeleted && study.servedCount >= minServedCount:
		change = &governance.Change{Kind: governance.EndStudy}
	case study.isEnded && study.IsDeleted && !isEvaluated:
		change = &governance.Change{Kind: governance.DeleteStudy}
	default:
		return nil, nil
	}
	change.Study = study.id
	return change, body
}

// newVote replaces the model by one with other tensors, restores the first model, or changes the policy.
func (study *studyHistory) newVote(kind governance.Kind) (change *governance.Change, body []byte) {
	switch kind {
	case governance.SetModel:
		manifest := study.newSecondManifest()
		body = manifest.NewZeroFile()
		return new(governance.NewModelChange(manifest, body)), body
	case governance.RollBack:
		optimizer := study.settings.GetOptimizer()
		return new(governance.NewRollbackChange(study.firstModel, study.firstManifest, optimizer)), nil
	}
	values := map[string]string{"privacy": string(membership.PrivacyExact)}
	if study.Privacy == membership.PrivacyExact {
		values = study.newPolicyValues(membership.PrivacyDifferential, "")
	}
	return &governance.Change{Kind: kind, Settings: values}, nil
}

// newSecondManifest keeps the tensor's name, which is one of the study's secrets.
func (study *studyHistory) newSecondManifest() *model.Manifest {
	manifest := model.NewFlatManifest(1 + study.ParameterCount%40)
	manifest.Tensors[0].Name = study.firstManifest.Tensors[0].Name
	return manifest
}

// applyStudyVote follows the decision for change, which a quorum has approved for a study other than 0.
func (history *history) applyStudyVote(change *governance.Change, round uint64) {
	study := history.studies[change.Study]
	previousManifest := wire.HashBytes(wire.Encode(study.manifest))
	switch change.Kind {
	case governance.SetTerms:
		study.hasNextTerms = true
		study.CollusionLimit = change.Plan.CollusionLimit
	case governance.SetModel:
		study.manifest = study.newSecondManifest()
		history.addArtifact(study, study.manifest.NewZeroFile())
		study.restoreModel(change, round)
	case governance.RollBack:
		study.manifest = study.firstManifest
		study.restoreModel(change, round)
	case governance.SetSettings:
		// Earlier rounds keep their settings.
		study.settings = new(*study.settings)
		requireNoError(study.settings.UpdateExplicitly(change.Settings), "apply the settings of a study")
		study.Privacy = study.settings.Privacy
		study.cohortWeights = nil
	case governance.EndStudy:
		study.isEndApproved = true
		return
	default:
		study.isDeletionApproved = change.Kind == governance.DeleteStudy
		return
	}
	if change.Kind != governance.SetTerms {
		study.voteCount++
		study.servedCount = 0
	}
	if !change.ReplacesModel() || change.ManifestDigest != previousManifest {
		study.revisionCount++
	}
	history.world.count("studies: votes: " + string(change.Kind))
}

// lowerCollusionLimit expects new terms if f has fallen below the limit of study. The epoch's entry follows its own.
func (history *history) lowerCollusionLimit(study *studyHistory) {
	if faultLimit := history.getNextFaultLimit(); study.CollusionLimit > faultLimit {
		study.CollusionLimit = faultLimit
		study.revisionCount++
		history.world.count("studies: lowered collusion limits")
	}
}

func (history *history) getNextFaultLimit() int {
	return identity.GetFaultLimit(history.world.schedule.countFounders() + history.addedValidatorCount)
}

func (history *history) recordDeletion(entry *auditlog.Study) {
	study := history.studies[entry.Study]
	if !study.isEnded || !study.isDeletionApproved {
		history.world.fail("%s is deleted, expected that only after its end and a vote", study.Name)
	}
	study.isDeleted = true
	clear(study.consents)
	history.world.count("studies: deleted")
}

// hasDeletedFiles reports whether target still stores a file that only study, which is deleted, has had.
func (history *history) hasDeletedFiles(target *validator, study *studyHistory) bool {
	for digest, owners := range history.artifactStudies {
		isOwn := !slices.ContainsFunc(owners, func(owner *studyHistory) bool { return owner != study })
		if isOwn && bytes.Equal(artifact.Load(target.disk, digest), history.artifacts[digest]) {
			return true
		}
	}
	return false
}

// needsHalt reports whether the schedule's halt is due, and has not been applied.
func (history *history) needsHalt() bool {
	haltRound := history.world.schedule.HaltRound
	return haltRound != 0 && history.haltedRound == 0 && uint64(len(history.rounds)) >= haltRound
}

func (history *history) isHalted() bool {
	return history.haltedRound != 0 && history.haltedRound == uint64(len(history.rounds))
}

// selectHaltVote returns the vote to end the halt once that is due. The operators vote in four steps.
func (operator *studyOperator) selectHaltVote() *governance.Action {
	history := &operator.history
	delay := operator.schedule.HaltTime * time.Duration(1+operator.machine.index%4) / 4
	if !history.isHalted() || operator.machine.isMember() ||
		operator.Elapsed < history.getCurrentRound().openedAt+delay {
		return nil
	}
	history.haltVoters[operator.machine] = true
	return &governance.Action{EndHalt: true}
}

// checkHaltedEntry requires that a halted round logs only its abort, after the votes of a quorum, of which f may be
// faulty validators without an operator.
func (history *history) checkHaltedEntry(entryType string) {
	current := history.getCurrentRound()
	if !history.isHalted() || current.result != nil || entryType == auditlog.TypeRoundOpen {
		return
	}
	minVoteCount := identity.GetQuorum(current.hospitalCount) - identity.GetFaultLimit(current.hospitalCount)
	if entryType != auditlog.TypeRoundResult || len(history.haltVoters) < minVoteCount {
		history.world.fail("the halted round logs a %s entry after %d votes, expected only its result after %d",
			entryType, len(history.haltVoters), minVoteCount)
	}
	history.world.count("halts")
}
