package demo

import (
	"context"
	"fmt"
	"io"
	"maps"
	"time"

	"golang.org/x/sync/errgroup"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/cli/localcluster"
	"tavora.example/fedledger/internal/cli/operator"
	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/membership"
)

const (
	studyCollusionLimit = 1
	studyRowFormat      = "%-9v" + tableRowFormat
	// governanceTimeout is the lifetime of the demo's proposals.
	governanceTimeout = time.Hour
)

func getStudyName(index int) string { return fmt.Sprint("study-", index+1) }

// listStudyHospitals returns about half of the hospitals, from a start that differs between the studies.
func (options Options) listStudyHospitals(study int) (hospitals []int) {
	count := options.countHospitals()
	for offset := range max(studyCollusionLimit+membership.MinSurvivorCount, count/2) {
		hospitals = append(hospitals, (study*count/options.StudyCount+offset)%count)
	}
	return hospitals
}

// operators holds a client for each hospital.
type operators []*operator.Client

// applyChange has the first hospital propose change and a quorum approve it, and returns the round that applied it.
func (clients operators) applyChange(
	ctx context.Context, quorum int, change governance.Change, file []byte,
) (round uint64, err error) {
	motion := &governance.Motion{Change: change, ExpiresUnixMillis: time.Now().Add(governanceTimeout).UnixMilli()}
	outcome, err := clients[0].SubmitAction(ctx, &governance.Action{Propose: motion}, file)
	if err != nil {
		return 0, err
	}
	proposal, _, err := clients[0].GetProposal(ctx, outcome.Proposal, false)
	if err != nil {
		return 0, err
	}
	var approvals errgroup.Group
	for _, client := range clients[1:quorum] {
		approvals.Go(func() error {
			if err := client.WaitForRoundEnd(ctx, outcome.Round-1); err != nil {
				return err
			}
			return client.ApproveProposal(ctx, proposal.ID, new(proposal.ComputeDigest()))
		})
	}
	if err := approvals.Wait(); err != nil {
		return 0, err
	}
	if proposal, _, err = clients[0].GetProposal(ctx, proposal.ID, true); err != nil {
		return 0, err
	}
	if proposal.Outcome != auditlog.OutcomeApplied {
		return 0, fmt.Errorf("the proposal is %s: %s", proposal.Outcome, proposal.Reason)
	}
	return proposal.Round, nil
}

// joinStudy has hospitals join the study with name, once round has ended.
func (clients operators) joinStudy(ctx context.Context, name string, hospitals []int, round uint64) error {
	var joins errgroup.Group
	for _, hospital := range hospitals {
		joins.Go(func() error {
			client := clients[hospital]
			if err := client.WaitForRoundEnd(ctx, round); err != nil {
				return err
			}
			overview, err := client.SelectGovernedStudy(ctx, name)
			if err == nil {
				_, err = client.SubmitConsent(ctx, overview.Study, membership.Consent{})
			}
			return err
		})
	}
	return joins.Wait()
}

// createStudies returns the round after which all studies are joined, and study 0 is paused.
func (clients operators) createStudies(ctx context.Context, options Options, task task) (lastRound uint64, err error) {
	quorum := identity.GetQuorum(options.ValidatorCount)
	settings := map[string]string{"privacy": string(demoPrivacy), "metrics": task.metrics}
	maps.Copy(settings, options.Settings)
	maps.DeleteFunc(settings, func(name, _ string) bool { return !membership.IsStudySetting(name) })
	file, err := task.manifest.Canonicalize(task.initialModel)
	if err != nil {
		return 0, err
	}
	for study := range options.StudyCount {
		plan := membership.Plan{Name: getStudyName(study), CollusionLimit: studyCollusionLimit}
		for _, hospital := range options.listStudyHospitals(study) {
			plan.Participants = append(plan.Participants, localcluster.GetHospitalName(hospital))
		}
		change := governance.NewStudyChange(plan, task.manifest, file, settings, nil)
		round, err := clients.applyChange(ctx, quorum, change, file)
		if err == nil {
			err = clients.joinStudy(ctx, plan.Name, options.listStudyHospitals(study), round)
		}
		if err != nil {
			return 0, fmt.Errorf("create %s: %w", plan.Name, err)
		}
	}
	// This comes last, because a vote ends an idle round at once, and a consent only after a growing timeout.
	return clients.applyChange(ctx, quorum, governance.Change{Kind: governance.PauseTraining}, nil)
}

// trainStudies takes the workstations of each study through the rounds that the ledger gives it.
func trainStudies(
	ctx context.Context, options Options, layout localcluster.Layout, task task, progress *progress, output io.Writer,
) error {
	var clients operators
	for hospital := range options.countHospitals() {
		client, err := operator.NewClient(layout.GetValidatorDirectory(hospital), "")
		if err != nil {
			return err
		}
		defer client.Close()
		clients = append(clients, client)
	}
	progress.startStep("creating and joining the studies", 0)
	round, err := clients.createStudies(ctx, options, task)
	if err != nil {
		return err
	}
	progress.clearLine()
	fleets := map[string]*fleet{}
	for study := range options.StudyCount {
		name, hospitals := getStudyName(study), options.listStudyHospitals(study)
		if fleets[name], err = newFleet(options, layout, task.submitTimeout, progress, name, hospitals); err != nil {
			return err
		}
		defer fleets[name].closeClients()
		fmt.Fprintf(output, "%s has the hospitals %v.\n", name, hospitals)
	}
	fmt.Fprintf(output, "\n"+studyRowFormat, append([]any{"study"}, tableHeadings...)...)
	for range options.StudyCount * options.RoundCount {
		if err := clients[0].WaitForRoundEnd(ctx, round); err != nil {
			return err
		}
		status, err := clients[0].GetStatus(ctx)
		if err != nil {
			return err
		}
		round = status.Round
		if fleets[status.Study] == nil {
			return fmt.Errorf("round %d is of no study of the demo, because none has enough workstations", round)
		}
		_, cells, err := fleets[status.Study].runCheckedRound(ctx, round)
		if err != nil {
			return err
		}
		fmt.Fprintf(output, studyRowFormat, append([]any{status.Study}, cells...)...)
	}
	return nil
}
