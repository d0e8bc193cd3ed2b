package demo

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"tavora.example/fedledger/internal/cli/localcluster"
	"tavora.example/fedledger/internal/cli/synthetic"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/workstation"
)

const (
	dropoutFraction   = 0.05
	minSilenceTimeout = 10 * time.Second
	// trainersPerCore keeps the handshakes of round 1 from queuing behind all local training.
	trainersPerCore = 16
)

// fleet is the simulated workstations of the synthetic task.
type fleet struct {
	options  Options
	layout   localcluster.Layout
	progress *progress
	members  []*member
}

// member is one workstation. Its last five fields describe the current round.
type member struct {
	client                        *workstation.Client
	id, hospital, indexInHospital int

	round                              *workstation.Round
	update                             synthetic.ClippedUpdate
	isDropout, isMalicious, isCredited bool
}

// countDropouts returns 0 for a cohort, whose rounds a dropout would abort.
func (options Options) countDropouts(workstationCount int) int {
	if options.Settings["privacy"] == string(membership.PrivacyCohort) {
		return 0
	}
	return int(math.Round(dropoutFraction * float64(workstationCount)))
}

// newFleet returns the workstations of hospitals, for the study with that name. Without hospitals it returns all.
func newFleet(
	options Options, layout localcluster.Layout, submitTimeout time.Duration, progress *progress,
	study string, hospitals []int,
) (*fleet, error) {
	genesisFile, err := os.ReadFile(layout.GetGenesisPath())
	if err != nil {
		return nil, err
	}
	// Validators share the cores, so on a small machine a heartbeat can be late by as long as a phase takes.
	config := workstation.Config{Study: study, SilenceTimeout: max(minSilenceTimeout, submitTimeout)}
	if config.Genesis, err = workstation.ParseGenesis(genesisFile); err != nil {
		return nil, err
	}
	fleet := &fleet{options: options, layout: layout, progress: progress}
	endID := 0
	for hospital := range options.countHospitals() {
		firstID := endID
		endID += options.countWorkstations(hospital)
		if hospitals != nil && !slices.Contains(hospitals, hospital) {
			continue
		}
		for index := range options.countWorkstations(hospital) {
			if config.Key, err = workstation.LoadKey(layout.GetWorkstationDirectory(firstID + index)); err != nil {
				return nil, err
			}
			client, err := workstation.NewClient(config)
			if err != nil {
				return nil, err
			}
			fleet.members = append(fleet.members,
				&member{client: client, id: firstID + index, hospital: hospital, indexInHospital: index})
		}
	}
	return fleet, nil
}

func (fleet *fleet) closeClients() {
	for _, member := range fleet.members {
		member.client.Close()
	}
}

// runRound takes all workstations through one round. Unlike real ones they train before their check-in, so that
// training, which shares the cores with the validators, does not count against a deadline.
func (fleet *fleet) runRound(ctx context.Context, number uint64) (*roundRecord, error) {
	startTime, memberCount := time.Now(), len(fleet.members)
	random := rand.New(rand.NewPCG(fleet.options.Seed, number))
	honestCount := memberCount
	// A conviction removes the attacker's hospital from the members.
	if fleet.options.HasMaliciousWorkstation && number >= attackRound && memberCount == fleet.options.WorkstationCount {
		honestCount--
		fleet.members[honestCount].isMalicious = true
		fleet.members[honestCount].isDropout = false
	}
	for rank, index := range random.Perm(honestCount) {
		fleet.members[index].isMalicious = false
		fleet.members[index].isDropout = rank < fleet.options.countDropouts(memberCount)
	}
	seed := random.Uint64()
	for _, step := range []step{
		{
			"training", trainersPerCore * runtime.GOMAXPROCS(0), func(member *member, ctx context.Context) error {
				return member.trainModel(ctx, number, seed)
			},
		},
		{"checking in", memberCount, (*member).checkIn},
		{"masking and submitting", memberCount, (*member).submitUpdate},
	} {
		fleet.progress.startStep(fmt.Sprintf("round %d: %s", number, step.name), memberCount)
		if err := fleet.runStep(ctx, step); err != nil {
			return nil, fmt.Errorf("%s: %w", step.name, err)
		}
	}
	fleet.progress.startStep(fmt.Sprintf("round %d: waiting for the deadline, then unmasking", number), 0)
	record, err := fetchRoundRecord(ctx, fleet.members, number)
	if err != nil {
		return nil, err
	}
	record.duration = time.Since(startTime)
	return record, nil
}

// step is what each workstation does in one phase.
type step struct {
	name string
	// maxConcurrency bounds the workstations in progress. Pacing a ledger phase would only spread it over more blocks.
	maxConcurrency int
	run            func(*member, context.Context) error
}

func (fleet *fleet) runStep(ctx context.Context, step step) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(step.maxConcurrency)
	for _, member := range fleet.members {
		group.Go(func() error {
			if err := ctx.Err(); err != nil {
				return err
			}
			if err := step.run(member, ctx); err != nil {
				return fmt.Errorf("%s: %w", localcluster.GetWorkstationName(member.id), err)
			}
			fleet.progress.countCompletion()
			return nil
		})
	}
	return group.Wait()
}

func (member *member) trainModel(ctx context.Context, roundNumber, seed uint64) (err error) {
	member.isCredited = false
	if member.round, err = member.client.WaitForRound(ctx, roundNumber); err != nil {
		return err
	}
	globalModel, err := member.round.GetModel(ctx)
	if err != nil {
		return err
	}
	member.update.Trained, err = synthetic.TrainLocal(globalModel, member.hospital, member.indexInHospital, seed)
	return err
}

func (member *member) checkIn(ctx context.Context) error {
	return member.round.CheckIn(ctx, synthetic.SampleCount)
}

// submitUpdate accepts a missed deadline, which on a busy machine makes one more dropout.
func (member *member) submitUpdate(ctx context.Context) error {
	if member.isDropout {
		return nil
	}
	var err error
	if member.isMalicious {
		_, err = member.submitGarbage(ctx)
	} else {
		err = member.submitTrainedModel(ctx)
	}
	// An attacker that missed the deadline has sent nothing.
	member.isMalicious = member.isMalicious && err == nil
	member.isCredited = err == nil
	if outcome := workstation.GetOutcome(err); outcome == workstation.OutcomeLate ||
		outcome == workstation.OutcomeRoundAborted {
		return nil
	}
	return err
}

func (member *member) submitTrainedModel(ctx context.Context) error {
	if _, err := member.round.WaitForRoster(ctx); err != nil {
		return err
	}
	update, err := member.round.Mask(member.update.Trained)
	if err != nil {
		return err
	}
	defer update.Release()
	member.update.TensorFactors = update.GetClipping().TensorFactors
	_, err = update.Submit(ctx)
	return err
}
