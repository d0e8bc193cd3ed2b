package simulation

import (
	"math/rand/v2"
	"slices"
	"time"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/testing/bench/scenario"
)

// maxClockSkew bounds the offset of an honest clock.
const maxClockSkew = 2 * time.Second

// Schedule is the whole input of a run. Seed determines the remaining choices, such as the delay of each message.
type Schedule struct {
	Seed uint64
	// Hospitals holds the founders, then the validators that Changes add.
	Hospitals []Hospital
	// Members describes the gateway of each hospital without a validator as if it were one.
	Members        []Hospital
	RoundCount     uint64
	ParameterCount int
	Settings       membership.Settings
	// MaxLatency bounds the delay of a message, and MaxJobDuration that of a worker's job, while no fault applies.
	MaxLatency, MaxJobDuration time.Duration
	// BodyScale, if not 0, makes the links treat the model as that many times larger, and pace bulk messages.
	BodyScale int
	// CancelsTransfersOnCrash discards bulk messages that a crashed process has queued. Otherwise they still use its
	// link and arrive, as if a buffer outside the process held them.
	CancelsTransfersOnCrash bool
	// SynchronizesCrashDetection fails all pending calls to a process heartbeatTimeout after its crash. Otherwise each
	// fails at its own time within that interval, whereas the kernel closes all sockets of a process at once.
	SynchronizesCrashDetection bool
	// WorkstationFaultRate is the probability that a workstation misbehaves in a round.
	WorkstationFaultRate float64
	// UsesClientTimeouts gives workstations the stall timeouts of the product. It also lets those that are promised a
	// credit reach other hospitals, which could otherwise hide a fault of their own gateway.
	UsesClientTimeouts bool
	// WorkstationStartDelay is the time from the start of the validators to the workstations' first requests.
	WorkstationStartDelay time.Duration
	// RollsBackModel restores the first trained model once there is a second. It requires that Changes is empty.
	RollsBackModel bool
	// Policy is empty, or the argument of DrawPolicy.
	Policy PolicyCase
	// Studies is the result of DrawStudies.
	Studies []Study
	// HasLongTrainingTimes is set by DrawLongTrainingTimes.
	HasLongTrainingTimes bool
	// HaltRound, unless 0, is the round from which a quorum halts a ledger with studies. Its operators end the halt
	// within HaltTime.
	HaltRound uint64
	HaltTime  time.Duration
	// BurstDistribution, if not empty, is that of each burst of the coalition, whose plans then have full intensity.
	BurstDistribution Distribution
	// ShareKeyLifetime is that of core.Config.
	ShareKeyLifetime time.Duration
	Changes          []Change
	Faults           []Fault
}

// Hospital describes one validator and its workstations.
type Hospital struct {
	WorkstationCount int
	ClockOffset      time.Duration
	// IsDown keeps the validator from ever starting, and IsTwin runs it as two nodes with one key.
	IsDown, IsTwin bool
	// IsColluding makes the validator a member of the coalition, which alters its messages by a shared plan.
	IsColluding bool
	// IsFlooding makes a member exceed its quota of actions.
	IsFlooding bool
	// ForgesHistories makes the validator serve snapshots and checkpoints that the keys of ended epochs sign.
	ForgesHistories bool
	// Behaviors are active for the whole run.
	Behaviors []scenario.ValidatorFaultKind
	// ProposesStaleParent makes the validator, as leader, try to replace a finalized block after each timeout.
	ProposesStaleParent bool
	// DelaysClose makes the hospital, one of the first f, force repairs and save its Behaviors for the close.
	DelaysClose bool
	// Stall, if not empty, is active for the whole run.
	Stall Stall
	// RestartInterval, if not 0, separates crashes of the validator, which restarts at once.
	RestartInterval time.Duration
	// CountersignInterval, if not 0, makes all workstations but the first stagger their countersignatures.
	CountersignInterval time.Duration
	// CheckInDelays, if not empty, holds for each workstation the time from the opening to its check-in.
	CheckInDelays []time.Duration
	// UploadLeads, if not empty, holds for each workstation how long before the deadline it starts its upload.
	UploadLeads []time.Duration
	// IsMalicious makes the workstations take turns to upload oversized updates. The validator stays correct.
	IsMalicious bool
	// MayLoseDisk makes the validator a possible target of FaultWipe and FaultRollback.
	MayLoseDisk bool
	// Standby, if not nil, describes the standby gateway of a founder as if it were a validator.
	Standby *Hospital
	// IsFirewalled keeps the correct requests of the workstations from all other validators.
	IsFirewalled bool
	// LinkBytesPerSecond, if not 0, limits each direction of the site's wide-area link. Of a client's request or
	// response, only the body counts.
	LinkBytesPerSecond int
	// ApprovedMbitPerSecond is membership.Hospital.LinkMbitPerSecond.
	ApprovedMbitPerSecond uint32
}

// isHonest reports whether the validator signs only what one instance of the product signs.
func (hospital *Hospital) isHonest() bool {
	return !hospital.IsTwin && !hospital.ProposesStaleParent && len(hospital.Behaviors) == 0 &&
		hospital.Stall == "" && !hospital.IsColluding && !hospital.IsFlooding
}

// isCorrect reports whether the validator does not count toward f.
func (hospital *Hospital) isCorrect() bool {
	return hospital.isHonest() && !hospital.IsDown && !hospital.MayLoseDisk &&
		hospital.ClockOffset.Abs() <= maxClockSkew
}

// NewSchedule returns a schedule of one round without any fault.
func NewSchedule(seed uint64, validatorCount int) *Schedule {
	settings := membership.GetDefaultSettings(membership.PrivacyExact)
	settings.RoundPeriod, settings.RetainedRounds = 0, 2
	settings.CheckInTimeout, settings.SubmitTimeout = membership.Duration(4*time.Second),
		membership.Duration(4*time.Second)
	return &Schedule{
		Seed:           seed,
		Hospitals:      slices.Repeat([]Hospital{{WorkstationCount: 1}}, validatorCount),
		RoundCount:     1,
		ParameterCount: 19,
		Settings:       settings,
		MaxLatency:     20 * time.Millisecond,
		MaxJobDuration: 2 * time.Millisecond,
	}
}

// GenerateSchedule draws a schedule from seed. At most f of its validators are Byzantine, lose their disk or have a
// false clock.
func GenerateSchedule(seed uint64, validatorCount int) *Schedule {
	return generateSchedule(seed, validatorCount, false)
}

// GenerateShortSchedule is GenerateSchedule with all faults in one round and no change of validators.
func GenerateShortSchedule(seed uint64, validatorCount int) *Schedule {
	return generateSchedule(seed, validatorCount, true)
}

func generateSchedule(seed uint64, validatorCount int, isShort bool) *Schedule {
	schedule, random := NewSchedule(seed, validatorCount), rand.New(rand.NewPCG(seed, 1))
	// Pruning needs more than three rounds.
	schedule.RoundCount = drawElement[uint64](random, 1, 1, 1, 1, 1, 1, 2, 2, 2, 2, 3, 3, 5)
	schedule.ParameterCount = 1 + random.IntN(40)
	schedule.MaxLatency = drawDuration(random, time.Millisecond, 100*time.Millisecond)
	schedule.MaxJobDuration = drawDuration(random, 100*time.Microsecond, 30*time.Millisecond)
	schedule.WorkstationFaultRate = drawElement(random, 0, 0.1, 0.2, 0.5)
	schedule.Settings.RoundPeriod = membership.Duration(drawElement(random, 0, 0, 0, 0, 0, 6*time.Second))
	schedule.Settings.MaxBatchSize = drawElement(random, 1, 2, membership.MaxBatchSize, membership.MaxBatchSize)
	for index := range schedule.Hospitals {
		schedule.Hospitals[index] = Hospital{
			WorkstationCount: drawElement(random, 1, 1, 1, 1, 1, 2, 3),
			ClockOffset:      time.Duration(random.Int64N(int64(2*maxClockSkew))) - maxClockSkew,
		}
	}
	schedule.ShareKeyLifetime = drawElement(random, 0, 0, 0, 0, time.Second)
	changeCount := drawElement(random, 0, 0, 0, 0, 0, 0, 0, 0, 1, 2)
	if isShort {
		schedule.RoundCount = 1
		changeCount = 0
	}
	faultLimit := identity.GetFaultLimit(schedule.drawChanges(random, changeCount))
	for _, index := range random.Perm(validatorCount)[:drawElement(random, 0, random.IntN(faultLimit+1), faultLimit,
		faultLimit)] {
		schedule.Hospitals[index].drawMisbehavior(random)
		if hospital := &schedule.Hospitals[index]; len(schedule.Changes) > 0 && len(hospital.Behaviors) > 0 {
			hospital.Behaviors, hospital.IsTwin = nil, true // Package byzantine needs a fixed committee.
		}
	}
	for range drawElement(random, 0, 1, 2, 3, 4, 6, 8, 12) {
		schedule.Faults = append(schedule.Faults, schedule.drawFault(random))
	}
	schedule.drawFirewalls()
	return schedule
}

func (hospital *Hospital) drawMisbehavior(random *rand.Rand) {
	switch random.IntN(10) {
	case 0:
		hospital.IsDown = true
	case 1:
		hospital.Behaviors = []scenario.ValidatorFaultKind{scenario.Silent}
	case 2, 3, 4:
		hospital.IsTwin = true
	case 5, 6, 7:
		for _, kind := range []scenario.ValidatorFaultKind{
			scenario.Equivocate, scenario.Censor, scenario.WithholdData, scenario.CorruptData, scenario.BadShares,
		} {
			if random.IntN(2) == 0 {
				hospital.Behaviors = append(hospital.Behaviors, kind)
			}
		}
	}
	hospital.MayLoseDisk, hospital.ProposesStaleParent = true, random.IntN(4) == 0
	if random.IntN(2) == 0 {
		isBehind := random.IntN(2) == 0
		if hospital.ClockOffset = drawDuration(random, 2*maxClockSkew, 1000*time.Hour); isBehind {
			hospital.ClockOffset = -hospital.ClockOffset
		}
	}
}

func (schedule *Schedule) drawFault(random *rand.Rand) Fault {
	fault := Fault{
		Kind: drawElement(random, FaultCrash, FaultCrash, FaultCrash, FaultWipe, FaultWipe, FaultRollback, FaultPause,
			FaultPartition,
			FaultPartition, FaultOneWayPartition, FaultLoss, FaultSelectiveLoss, FaultDuplication, FaultDelay,
			FaultSlowJobs,
			FaultCrashLoop, FaultCrashLoop, FaultFlappingPartition, FaultFlappingPartition),
		Round: 1 + random.Uint64N(schedule.RoundCount), Phase: protocol.PhaseCheckIn + protocol.Phase(random.IntN(3)),
		Delay: drawDuration(random, schedule.MaxLatency/4,
			drawElement(random, 8*schedule.MaxLatency, 4*time.Second)),
		Duration: drawDuration(random, drawElement(random, 10*time.Millisecond, time.Second), 16*time.Second),
		Rate:     0.05 + 0.6*random.Float64(),
	}
	if len(schedule.Changes) > 0 && random.IntN(2) == 0 {
		fault.Epoch = membership.FirstEpoch + 1 + random.Uint64N(uint64(len(schedule.Changes)))
		fault.Delay = drawDuration(random, schedule.MaxJobDuration/16, 8*schedule.MaxLatency+schedule.MaxJobDuration)
	}
	// Faults that overlap find more than faults that follow each other.
	if count := len(schedule.Faults); count > 0 && random.IntN(2) == 0 {
		previous := schedule.Faults[count-1]
		fault.Round, fault.Phase, fault.Epoch = previous.Round, previous.Phase, previous.Epoch
		fault.Delay += previous.Delay + drawElement(random, 0, previous.Duration)
	}
	hospitals := schedule.listInstances()
	candidates := random.Perm(len(hospitals))
	if fault.Kind == FaultWipe || fault.Kind == FaultRollback {
		candidates = slices.DeleteFunc(candidates, func(index int) bool {
			return !schedule.Hospitals[hospitals[index]].MayLoseDisk
		})
	}
	if len(candidates) == 0 {
		fault.Kind, candidates = FaultCrash, random.Perm(len(hospitals))
	}
	targetCount := drawElement(random, 1, 1+random.IntN(len(candidates)), 1+random.IntN(len(candidates)),
		len(candidates))
	if fault.Kind == FaultPartition || fault.Kind == FaultOneWayPartition {
		targetCount = 1 + random.IntN(len(candidates)-1)
	}
	fault.Targets = slices.Sorted(slices.Values(candidates[:targetCount]))
	return fault
}

func (schedule *Schedule) countFounders() int {
	count := len(schedule.Hospitals)
	for _, change := range schedule.Changes {
		if change.Joining >= 0 {
			count--
		}
	}
	return count
}

// listInstances returns the hospital index of each validator instance: all hospitals, then the twins again.
func (schedule *Schedule) listInstances() []int {
	var first, second []int
	for index, hospital := range schedule.Hospitals {
		if first = append(first, index); hospital.IsTwin {
			second = append(second, index)
		}
	}
	return append(first, second...)
}

func drawElement[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }
