package simulation

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/secagg/escrow"
)

const (
	operatorInterval = 100 * time.Millisecond
	// maxExtraRoundCount bounds the rounds that may pass before all changes are applied.
	maxExtraRoundCount = 100
)

var validatorKinds = []governance.Kind{governance.AddHospital, governance.RemoveHospital, governance.ReplaceKey}

// Change is a change of the validators. The operators propose and approve it once the previous one is applied.
type Change struct {
	// Kind is governance.AddHospital, governance.RemoveHospital or governance.ReplaceKey.
	Kind governance.Kind
	// Leaving and Joining are indexes in Schedule.Hospitals, or -1.
	Leaving, Joining int
}

// AddChange appends a change of kind, and the hospital that it needs. leaving is ignored for governance.AddHospital.
func (schedule *Schedule) AddChange(kind governance.Kind, leaving int) {
	change := Change{Kind: kind, Leaving: leaving, Joining: -1}
	if kind == governance.AddHospital {
		change.Leaving = -1
	}
	if kind != governance.RemoveHospital {
		change.Joining, schedule.Hospitals = len(schedule.Hospitals), append(schedule.Hospitals, Hospital{})
	}
	schedule.Changes = append(schedule.Changes, change)
}

// drawChanges adds changeCount changes, and returns the size of the smallest committee.
func (schedule *Schedule) drawChanges(random *rand.Rand, changeCount int) (minSize int) {
	size := len(schedule.Hospitals)
	minSize = size
	for _, leaving := range random.Perm(size)[:changeCount] {
		kind := drawElement(random, validatorKinds...)
		switch {
		case kind == governance.RemoveHospital && size > membership.MinValidators:
			size--
		case kind == governance.AddHospital && size < membership.MaxValidators:
			size++
		default:
			kind = governance.ReplaceKey
		}
		schedule.AddChange(kind, leaving)
		minSize = min(minSize, size)
	}
	return minSize
}

func (schedule *Schedule) findJoiningChange(hospitalIndex int) *Change {
	if index := slices.IndexFunc(schedule.Changes, func(change Change) bool {
		return change.Joining == hospitalIndex
	}); index >= 0 {
		return &schedule.Changes[index]
	}
	return nil
}

// isPermanent reports whether the hospital's validator is in every committee.
func (schedule *Schedule) isPermanent(hospitalIndex int) bool {
	return !slices.ContainsFunc(schedule.Changes, func(change Change) bool {
		return change.Leaving == hospitalIndex || change.Joining == hospitalIndex
	})
}

// getLastRound returns the last round in which workstations take part. It follows the last change.
func (history *history) getLastRound() uint64 {
	if len(history.committees) <= len(history.world.schedule.Changes) ||
		len(history.world.schedule.Studies) > 0 && history.lastStudyRound == 0 {
		return math.MaxUint64
	}
	return max(history.world.schedule.RoundCount, history.epochStartRound, history.lastStudyRound)
}

func (history *history) getCommittee(epoch uint64) *identity.Committee {
	return history.committees[epoch-membership.FirstEpoch]
}

func (history *history) getCurrentCommittee() *identity.Committee {
	return history.committees[len(history.committees)-1]
}

// checkEpoch requires the validators that the next change of the schedule leaves, and starts the faults at the
// boundary.
func (history *history) checkEpoch(entry *auditlog.Epoch) {
	world, previous := history.world, history.getCurrentCommittee()
	change := world.schedule.Changes[len(history.committees)-1]
	next := &identity.Committee{Ledger: previous.Ledger, Epoch: previous.Epoch + 1, Keys: slices.Clone(previous.Keys)}
	position := len(next.Keys)
	if change.Leaving >= 0 {
		position = previous.FindIndex(world.validators[change.Leaving].key.GetPublicKey())
		next.Keys = slices.Delete(next.Keys, position, position+1)
	}
	if change.Joining >= 0 {
		joining := world.validators[change.Joining]
		next.Keys = slices.Insert(next.Keys, position, joining.key.GetPublicKey())
		// Its first contact is now. Like a founder with a stale genesis file, it then waits for proofs of later epochs.
		if delay := world.schedule.getStartDelay(); delay > 0 {
			joining.disturbedUntil = max(joining.disturbedUntil, world.Elapsed+delay)
		}
	}
	if entry.Epoch != next.Epoch || !slices.EqualFunc(entry.Validators, next.Keys, func(
		listed auditlog.EpochValidator, key identity.PublicKey,
	) bool {
		return listed.Key == key
	}) {
		world.fail("the epoch entry is %+v, expected epoch %d with keys %v", entry, next.Epoch, next.Keys)
	}
	world.count("changes: " + string(change.Kind))
	var frontier auditlog.Frontier
	for _, line := range history.entries {
		frontier.Append(line)
	}
	next.BindKeys(frontier.GetRoot())
	history.committees, history.epochStartRound = append(history.committees, next), entry.Round+1
	world.triggerFaults(func(fault *Fault) bool { return fault.Epoch == next.Epoch })
}

// runOperator approves each change at its own validator. The first correct permanent validator also proposes it.
func (validator *validator) runOperator(operator *actor) {
	schedule, own := operator.schedule, &client{key: validator.key, home: validator, trust: operator.newTrust()}
	proposer := 0
	for len(schedule.Changes) > 0 && (!schedule.isPermanent(proposer) || !schedule.Hospitals[proposer].isCorrect()) {
		proposer++
	}
	for len(operator.history.committees) <= len(schedule.Changes) {
		if operator.sleep(drawDuration(operator.random, operatorInterval,
			8*operatorInterval)); len(operator.history.rounds) > maxExtraRoundCount {
			operator.fail("the changes are not applied after %d rounds", maxExtraRoundCount)
		}
		if opened := operator.connect(own, validator, pinnedTimeout); opened != nil {
			overview := opened.call(protocol.Request{Operation: protocol.GetGovernance}, nil).Overview
			if action := validator.selectAction(overview, validator.index == proposer); action != nil {
				opened.call(protocol.Request{Operation: protocol.SubmitAction, Action: action}, nil)
			}
			opened.close()
		}
	}
}

func (validator *validator) selectAction(overview *governance.Overview, isProposer bool) *governance.Action {
	world := validator.world
	if overview == nil || int(overview.Epoch-membership.FirstEpoch) == len(world.schedule.Changes) {
		return nil
	}
	for _, proposal := range overview.Proposals {
		if !slices.Contains(validatorKinds, proposal.Change.Kind) {
			continue
		}
		if proposal.Outcome == "" && !slices.Contains(proposal.Approvers, validator.name) {
			return proposal.NewApproval()
		}
		isProposer = isProposer && proposal.Outcome != ""
	}
	if !isProposer {
		return nil
	}
	change := world.schedule.Changes[overview.Epoch-membership.FirstEpoch]
	proposed := governance.Change{Kind: change.Kind}
	if change.Joining >= 0 {
		joining := world.validators[change.Joining]
		digest := membership.ComputeRequestDigest(membership.RequestVersion, joining.getMembership(), nil)
		proposed = governance.NewValidatorChange(change.Kind, joining.getMembership(), joining.key.Sign(digest))
	} else {
		proposed.Name = world.validators[change.Leaving].name
	}
	return &governance.Action{
		Propose: &governance.Motion{Change: proposed, ExpiresUnixMillis: startTime.Add(24 * time.Hour).UnixMilli()},
	}
}

// CreateKey implements core.ShareKeyStore.
func (validator *validator) CreateKey() (*escrow.PrivateShareKey, error) {
	key := escrow.DeriveShareKey(validator.world.drawSeed())
	validator.shareKeys = append(validator.shareKeys, key)
	return key, nil
}

// DeleteKey implements core.ShareKeyStore.
func (validator *validator) DeleteKey(publicKey escrow.PublicShareKey) error {
	validator.shareKeys = slices.DeleteFunc(validator.shareKeys, func(key *escrow.PrivateShareKey) bool {
		return key.GetPublicKey() == publicKey
	})
	return nil
}
