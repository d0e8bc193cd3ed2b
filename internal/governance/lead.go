package governance

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/wire"
)

// maxLeadRollbackCount bounds the disk and snapshot space that one hospital can claim, because validators keep the
// replaced and the restored model of each rollback for ever.
const maxLeadRollbackCount = 32

// leadChange waits for the end of the round, where it follows the proposals and is checked again.
type leadChange struct {
	hospital string
	change   *Change
}

// NewLeadRollback returns the value of Action.Lead that restores target, which must have the current manifest.
func NewLeadRollback(study membership.StudyID, target ModelReference) Change {
	return Change{
		Kind: RollBack, Study: study, Round: target.Round, Model: target.Model, ManifestDigest: target.Manifest,
	}
}

func (executor *Executor) queueLeadChange(hospital string, change *Change) error {
	_, err := executor.applyLeadChange(executor.next, hospital, change)
	if err == nil {
		executor.leadChanges = append(executor.leadChanges, leadChange{hospital, change})
	}
	return err
}

// applyLeadChange returns a copy of members with a change that hospital makes without a vote.
func (executor *Executor) applyLeadChange(
	members *membership.Membership, hospital string, change *Change,
) (*membership.Membership, error) {
	view, err := selectStudy(members, change.Study)
	if err != nil {
		return nil, err
	}
	study := *members.GetStudy(change.Study)
	switch {
	case hospital != study.Terms.Lead:
		err = fmt.Errorf("the lead of study %q is %q, expected hospital %q",
			study.GetName(), study.Terms.Lead, hospital)
	case !view.HasJoined(hospital) || view.Hospitals[membership.FindHospital(view.Hospitals, hospital)].IsSuspended:
		err = fmt.Errorf("the lead %q is suspended, or has not joined the current terms of study %q",
			hospital, study.GetName())
	case change.Kind == CreateStudy:
		return executor.createLeadQuery(view, change)
	case study.IsEnded:
		err = fmt.Errorf("study %q has ended", study.GetName())
	case change.Kind == SetConfiguration:
		err = cmp.Or(study.Terms.CheckDelegated(change.Settings), change.applyConfiguration(&study))
		err = cmp.Or(err, study.Configuration.Validate())
	case change.Kind == ResumeTraining && study.IsPaused:
		err = fmt.Errorf("a quorum has paused study %q, so only a quorum can resume it", study.GetName())
	case change.Kind == PauseTraining || change.Kind == ResumeTraining:
		study.IsPausedByLead = change.Kind == PauseTraining
	case change.Kind == RollBack && study.GetQuery() == nil:
		err = executor.checkLeadRollback(&study, change)
		study.RollbackCount++
	case change.Kind == EndStudy && study.GetQuery() != nil:
		study.IsEnded = true
	default:
		err = fmt.Errorf("the change %q of study %q needs a quorum", change.Kind, study.GetName())
	}
	if err != nil {
		return nil, err
	}
	return replaceStudy(members, study), nil
}

// checkLeadRollback keeps the settings and the terms, which a quorum's rollback may change.
func (executor *Executor) checkLeadRollback(study *membership.Study, change *Change) error {
	if len(change.Settings) > 0 || change.ManifestDigest != study.Terms.Manifest {
		return errors.New("the rollback changes a setting or the manifest, which needs a quorum")
	}
	if study.RollbackCount >= maxLeadRollbackCount {
		return fmt.Errorf("the lead has rolled study %q back %d times, and another needs a quorum",
			study.GetName(), study.RollbackCount)
	}
	return executor.checkRollback(change)
}

// createLeadQuery admits no query that reaches further than the terms of parent, or holds the ledger for longer.
func (executor *Executor) createLeadQuery(
	parent *membership.Membership, change *Change,
) (*membership.Membership, error) {
	plan, terms := change.Plan, parent.Terms
	hasName := func(proposal Proposal) bool {
		return proposal.Outcome == "" && proposal.Change.Plan != nil && proposal.Change.Plan.Name == plan.Name
	}
	var err error
	switch query := plan.Query; {
	case query == nil:
		err = errors.New("a lead creates only queries, and another study needs a quorum")
	case slices.ContainsFunc(executor.state.Open, hasName):
		err = fmt.Errorf("the name %q belongs to an open proposal, expected another one", plan.Name)
	case parent.QueryCount >= terms.QueryLimit:
		err = fmt.Errorf("the lead has created %d queries, the most that the terms of study %q allow; "+
			"another needs a quorum", parent.QueryCount, terms.Name)
	case plan.Lead != terms.Lead || plan.CollusionLimit < terms.CollusionLimit:
		err = fmt.Errorf("the query has lead %q and collusion_limit=%d, expected %q and at least %d",
			plan.Lead, plan.CollusionLimit, terms.Lead, terms.CollusionLimit)
	case plan.TrainerSizeBytes != 0 &&
		(plan.Trainer != terms.Trainer || plan.TrainerSizeBytes != terms.TrainerSizeBytes):
		err = fmt.Errorf("the query has trainer %v, expected none or that of study %q", plan.Trainer, terms.Name)
	case query.EvaluatedModel != wire.Digest{} && query.EvaluatedStudy != terms.Study:
		err = fmt.Errorf("the query evaluates study %d, expected %d", query.EvaluatedStudy, terms.Study)
	case parent.Settings.IsDifferential() && len(query.Workstations) > 0:
		err = fmt.Errorf("study %q has privacy=differential, so an exact query needs a quorum", terms.Name)
	default:
		err = cmp.Or(checkParticipantsWithin(plan, parent), checkLeadSettings(change.Settings),
			terms.CheckDelegated(change.Configuration), checkZeroModel(change))
	}
	if err != nil {
		return nil, err
	}
	created := *change
	created.Settings = map[string]string{
		"check_in_timeout": parent.Settings.CheckInTimeout.String(),
		"submit_timeout":   parent.Settings.SubmitTimeout.String(),
	}
	maps.Copy(created.Settings, change.Settings)
	created.Configuration, _ = parent.Configuration.MergeChanges(change.Configuration) // It removes no key.
	study := *parent.GetStudy(terms.Study)
	study.QueryCount++
	policy, _ := change.GetPolicy()
	if !executor.isBeforeProtocol6 {
		study.QueryRho += policy.MaxRho
		err = parent.Settings.CheckLeadQueryRho(policy.MaxRho, parent.QueryRho)
	}
	members, creationErr := executor.createStudy(replaceStudy(parent.GetConsortium(), study), &created)
	if err := cmp.Or(creationErr, err); err != nil {
		return nil, err
	}
	if executor.isBeforeProtocol6 {
		return members, nil
	}
	query := *members.GetStudy(membership.StudyID(len(members.Studies)))
	query.LeadStudy = terms.Study
	return replaceStudy(members, query), nil
}

// checkLeadSettings leaves the timeouts, and all that the terms of a query do not show, to a quorum.
func checkLeadSettings(values map[string]string) error {
	allowed := []string{"privacy", "privacy_unit", "clip_norm", "round_rho", "max_rho", "delta", "training_time"}
	for _, name := range slices.Sorted(maps.Keys(values)) {
		if !slices.Contains(allowed, name) {
			return fmt.Errorf("the query sets %q, expected only %q without a quorum", name, allowed)
		}
	}
	return nil
}

// maxLeadQueryBytes bounds the file that checkZeroModel hashes on the event loop.
const maxLeadQueryBytes = 1 << 20

// checkZeroModel requires the model that each validator can build, because no approver has fetched the file. Another
// digest could also name a model of another study, which the query's participants would then receive.
func checkZeroModel(change *Change) error {
	if sizeBytes := change.Manifest.GetFileSize(); sizeBytes > maxLeadQueryBytes {
		return fmt.Errorf("the query's tables have %d bytes, expected at most %d without a quorum",
			sizeBytes, maxLeadQueryBytes)
	}
	if expected := wire.HashBytes(change.Manifest.NewZeroFile()); change.Model != expected {
		return fmt.Errorf("the query's model is %v, expected the file of zeros %v", change.Model, expected)
	}
	return nil
}

// applyLeadChanges follows the proposals, so a lead can neither undo nor delay a quorum's replacement of the model.
func (executor *Executor) applyLeadChanges(transition *Transition) {
	for _, pending := range executor.leadChanges {
		change := pending.change
		entry := auditlog.LeadChange{
			Header: executor.newHeader(auditlog.TypeLeadChange), Study: change.Study, Hospital: pending.hospital,
			Change: auditlog.FormatEntry(change), Outcome: auditlog.OutcomeApplied,
		}
		members, err := executor.applyLeadChange(transition.Membership, pending.hospital, change)
		if err == nil && change.ReplacesModel() && transition.Replacements[change.Study] != nil {
			err = errors.New("another change has replaced the model at the end of this round")
		}
		if err == nil {
			transition.adoptChange(members, change)
		} else {
			entry.Outcome = auditlog.OutcomeRejected
			entry.Reason = truncateReason(formatReason(err))
		}
		transition.Entries = append(transition.Entries, entry)
	}
}
