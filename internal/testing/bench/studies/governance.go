// Package studies runs the studies of a scenario as their hospitals would: operators create and join them, and
// workstations train them through the public package workstation. It also asks for each study's data from outside.
package studies

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/cli/localcluster"
	"tavora.example/fedledger/internal/cli/operator"
	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/model"
	"tavora.example/fedledger/internal/testing/bench/scenario"
)

// Consortium is a running consortium whose keys are all on this machine.
type Consortium struct {
	Scenario *scenario.Scenario
	Genesis  *membership.Genesis
	Layout   localcluster.Layout
	// Logger receives each failed attempt of a workstation.
	Logger *slog.Logger
}

// motion is a change with the model file that it carries, or nil.
type motion struct {
	change    governance.Change
	modelFile []byte
}

func (consortium *Consortium) runAsOperator(hospital int, run func(*operator.Client) error) error {
	client, err := operator.NewClient(consortium.Layout.GetValidatorDirectory(hospital), "")
	if err != nil {
		return err
	}
	defer client.Close()
	if err := run(client); err != nil {
		return fmt.Errorf("the operator of hospital %d: %w", hospital, err)
	}
	return nil
}

// forEachOperator runs the operators of hospitals concurrently.
func (consortium *Consortium) forEachOperator(
	ctx context.Context, hospitals []int, run func(ctx context.Context, hospital int, client *operator.Client) error,
) error {
	group, ctx := errgroup.WithContext(ctx)
	for _, hospital := range hospitals {
		group.Go(func() error {
			return consortium.runAsOperator(hospital, func(client *operator.Client) error {
				return run(ctx, hospital, client)
			})
		})
	}
	return group.Wait()
}

// Create returns once all studies exist, are joined and are paused, so that they can start together.
func (consortium *Consortium) Create(ctx context.Context) (lastRound int, err error) {
	input := consortium.Scenario
	motions := []motion{{change: governance.Change{Kind: governance.PauseTraining}}}
	for _, study := range input.ListCreatedStudies() {
		motions = append(motions, consortium.newStudyMotion(study))
	}
	// A hospital may have one open proposal with a model.
	for wave := range slices.Chunk(motions, input.CountValidators()) {
		if lastRound, err = consortium.decideMotions(ctx, wave); err != nil {
			return 0, err
		}
	}
	rounds := make([]uint64, len(input.Hospitals))
	err = consortium.forEachOperator(ctx, input.ListHospitals(),
		func(ctx context.Context, hospital int, client *operator.Client) error {
			rounds[hospital] = uint64(lastRound)
			return consortium.joinStudies(ctx, hospital, client, &rounds[hospital])
		})
	if err != nil {
		return 0, err
	}
	return int(slices.Max(rounds)), consortium.forEachOperator(ctx, input.ListHospitals(),
		func(ctx context.Context, _ int, client *operator.Client) error {
			return client.WaitForRoundEnd(ctx, slices.Max(rounds))
		})
}

func (consortium *Consortium) newStudyMotion(study *scenario.Study) motion {
	plan := membership.Plan{
		Name: study.Name, Lead: localcluster.GetHospitalName(study.Hospitals[0]),
		CollusionLimit: study.CollusionLimit, RoundLimit: uint64(study.RoundLimit),
	}
	for _, hospital := range slices.Concat(study.Hospitals, study.InvitedHospitals) {
		plan.Participants = append(plan.Participants, localcluster.GetHospitalName(hospital))
	}
	manifest, file := model.NewFlatModel(study.ParameterCount)
	settings := consortium.Scenario.ListStudySettings(study)
	return motion{governance.NewStudyChange(plan, manifest, file, settings, nil), file}
}

// decideMotions has validator i propose motions[i], and returns the round whose end applies the last one.
func (consortium *Consortium) decideMotions(ctx context.Context, motions []motion) (lastRound int, err error) {
	approvals := make([]*governance.Action, len(motions))
	for proposer, each := range motions {
		err := consortium.runAsOperator(proposer, func(client *operator.Client) error {
			outcome, err := client.SubmitAction(ctx, &governance.Action{Propose: &governance.Motion{
				Change: each.change, ExpiresUnixMillis: time.Now().Add(time.Hour).UnixMilli(),
			}}, each.modelFile)
			if err != nil {
				return err
			}
			proposal, _, err := client.GetProposal(ctx, outcome.Proposal, false)
			if err == nil {
				approvals[proposer] = proposal.NewApproval()
			}
			return err
		})
		if err != nil {
			return 0, err
		}
	}
	// Studies get their IDs in the order in which their proposals reach a quorum, if a round ends in between.
	validatorCount := consortium.Scenario.CountValidators()
	for proposer, approval := range approvals {
		// A vote beyond the quorum could arrive after the decision.
		var approvers []int
		for distance := 1; distance < identity.GetQuorum(validatorCount); distance++ {
			approvers = append(approvers, (proposer+distance)%validatorCount)
		}
		err := consortium.forEachOperator(ctx, approvers,
			func(ctx context.Context, _ int, client *operator.Client) error {
				return client.ApproveProposal(ctx, approval.Approve, &approval.ProposalDigest)
			})
		if err != nil {
			return 0, err
		}
	}
	err = consortium.runAsOperator(0, func(client *operator.Client) error {
		// The overview lists only the latest closed proposals, and each earlier one was approved before the last.
		proposal, _, err := client.GetProposal(ctx, approvals[len(approvals)-1].Approve, true)
		if err != nil {
			return err
		}
		overview, err := client.GetOverview(ctx)
		if err != nil {
			return err
		}
		for _, decided := range overview.Proposals {
			if decided.Outcome != auditlog.OutcomeApplied {
				err = errors.Join(err, fmt.Errorf("proposal %d is %q: %s", decided.ID, decided.Outcome, decided.Reason))
			}
		}
		lastRound = int(proposal.Round)
		return err
	})
	return lastRound, err
}

// joinStudies waits for the end of round, and then sets it to the round of the hospital's last action.
func (consortium *Consortium) joinStudies(
	ctx context.Context, hospital int, client *operator.Client, round *uint64,
) error {
	if err := client.WaitForRoundEnd(ctx, *round); err != nil {
		return err
	}
	for _, study := range consortium.Scenario.ListCreatedStudies() {
		if !slices.Contains(study.Hospitals, hospital) {
			continue
		}
		var consent membership.Consent
		for _, workstation := range consortium.Scenario.ListJoinedWorkstations(study) {
			if workstation.Hospital == hospital && study.WorkstationLimit > 0 {
				consent.Workstations = append(consent.Workstations, localcluster.GetWorkstationName(workstation.Index))
			}
		}
		outcome, err := submitConsent(ctx, client, study, consent)
		if err == nil && hospital == study.Hospitals[0] {
			outcome, err = consortium.submitLeadChange(ctx, client, study, governance.PauseTraining)
		}
		if err != nil {
			return fmt.Errorf("join study %s: %w", study.Name, err)
		}
		*round = outcome.Round
	}
	return nil
}

func submitConsent(
	ctx context.Context, client *operator.Client, study *scenario.Study, consent membership.Consent,
) (*governance.Outcome, error) {
	if err := client.SelectStudy(ctx, study.Name); err != nil {
		return nil, err
	}
	overview, err := client.GetOverview(ctx)
	if err != nil {
		return nil, err
	}
	return client.SubmitConsent(ctx, overview.Study, consent)
}

func (consortium *Consortium) submitLeadChange(
	ctx context.Context, client *operator.Client, study *scenario.Study, kind governance.Kind,
) (*governance.Outcome, error) {
	change := &governance.Change{Kind: kind, Study: consortium.Scenario.GetStudyID(study)}
	return client.SubmitAction(ctx, &governance.Action{Lead: change}, nil)
}

// Resume ends the pause of each study that the scenario lists.
func (consortium *Consortium) Resume(ctx context.Context) error {
	input := consortium.Scenario
	err := consortium.forEachOperator(ctx, input.ListHospitals(),
		func(ctx context.Context, hospital int, client *operator.Client) error {
			for _, study := range input.ListCreatedStudies() {
				if study.Hospitals[0] != hospital {
					continue
				}
				if _, err := consortium.submitLeadChange(ctx, client, study, governance.ResumeTraining); err != nil {
					return fmt.Errorf("resume study %s: %w", study.Name, err)
				}
			}
			return nil
		})
	if err == nil && input.FindStudy(0) != nil {
		_, err = consortium.decideMotions(ctx, []motion{{change: governance.Change{Kind: governance.ResumeTraining}}})
	}
	return err
}
