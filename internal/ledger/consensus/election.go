package consensus

import (
	"math"
	"slices"
)

// LeaderPolicy selects how the leader follows from the term and the view. All validators must use the same one.
type LeaderPolicy uint8

const (
	// StableLeader keeps a leader until f+1 validators suspect it. It is the default.
	StableLeader LeaderPolicy = iota
	// RotatingLeader passes the lead on in every view, so one slow or censoring leader delays only its own views.
	// It is off because each dead validator then costs a timeout in every rotation. Turn it on only where all
	// validators are reliably up. See journal/stable-leader-or-rotation.md.
	RotatingLeader
)

// Terms is a validator's position in the leader election. Losing it costs time, never safety.
type Terms struct {
	_ struct{} `cbor:",toarray"`
	// Current is the highest term that a quorum has requested. It falls if they forget their requests.
	Current uint64
	// Requested is the highest term that this validator has requested. It goes on voting in the current one.
	Requested uint64
}

// GetTerms returns this validator's position in the leader election.
func (replica *Replica) GetTerms() Terms { return replica.terms }

// GetLeader returns the index of the leader of the current view.
func (replica *Replica) GetLeader() int {
	return replica.getLeaderOf(replica.terms.Current, replica.current.view)
}

// GetAwaitedLeader returns the index of the validator whose proposal is due next.
func (replica *Replica) GetAwaitedLeader() int {
	return replica.getLeaderOf(replica.terms.Current, replica.getAwaitedView())
}

func (replica *Replica) getAwaitedView() uint64 {
	if replica.current.proposerVote != nil {
		return replica.current.view + 1
	}
	return replica.current.view
}

func (replica *Replica) getLeaderOf(term, view uint64) int {
	if replica.config.Policy == RotatingLeader {
		term += view
	}
	return int(term % uint64(len(replica.committee.Keys)))
}

// HasJoinedTerm reports whether validator has requested the current term, as every live, honest validator does.
func (replica *Replica) HasJoinedTerm(validator int) bool {
	return replica.requestedTerms[validator] >= replica.terms.Current
}

// SuspectLeader requests the next term whose leader is a candidate or this validator. It acts once per term.
func (replica *Replica) SuspectLeader(isCandidate func(validator int) bool) {
	if replica.self < 0 || replica.terms.Requested > replica.terms.Current {
		return
	}
	for term := replica.terms.Current + 1; ; term++ {
		if leader := replica.getLeaderOf(term, replica.getAwaitedView()); leader == replica.self ||
			isCandidate(leader) {
			replica.recordTermRequest(replica.self, term)
			return
		}
	}
}

// recordTermRequest is Bracha's amplification: a validator joins a term that f+1 have requested, and enters one that
// a quorum has requested. So all honest validators enter a term within two message delays of the first.
func (replica *Replica) recordTermRequest(from int, term uint64) {
	if term <= replica.requestedTerms[from] {
		return
	}
	replica.requestedTerms[from] = term
	own := &replica.requestedTerms[replica.self]
	*own = max(*own, replica.getTermRequestedBy(replica.committee.GetThreshold()))
	if *own > replica.terms.Requested {
		replica.terms.Requested = *own
		replica.sendStatus(AllPeers, false)
	}
	if elected := replica.getTermRequestedBy(replica.committee.GetQuorum()); elected > replica.terms.Current {
		replica.terms.Current = elected
		if replica.current.proposerVote != nil || replica.implicitProposal != nil {
			replica.TimeOutView() // The view has a block already, which may never get a quorum.
		}
		replica.followTimeouts()
	}
}

// unknownTerm stands for a status that has not arrived.
const unknownTerm = math.MaxUint64

// statedTerms holds the requested terms in the last two statuses of a validator. One alone may have been overtaken.
type statedTerms struct{ previous, latest uint64 }

// recordStatedTerm returns to a lower term once no quorum can be in the current one, as after their loss of data.
// Fewer than f+1 validators cannot raise the others' term, and would follow another leader until that caught up.
func (replica *Replica) recordStatedTerm(from int, term uint64) {
	replica.statedTerms[from] = statedTerms{previous: replica.statedTerms[from].latest, latest: term}
	if term >= replica.terms.Current {
		return
	}
	upperBounds := make([]uint64, len(replica.statedTerms))
	for validator, stated := range replica.statedTerms {
		upperBounds[validator] = max(stated.previous, stated.latest)
	}
	supported := slices.Sorted(slices.Values(upperBounds))[len(upperBounds)-replica.committee.GetQuorum()]
	if supported >= replica.terms.Current {
		return
	}
	replica.terms.Current = supported
	for validator, upperBound := range upperBounds {
		replica.requestedTerms[validator] = min(replica.requestedTerms[validator], upperBound)
	}
}

// getTermRequestedBy returns the highest term that at least validatorCount validators have reached in their requests.
func (replica *Replica) getTermRequestedBy(validatorCount int) uint64 {
	return slices.Sorted(slices.Values(replica.requestedTerms))[len(replica.requestedTerms)-validatorCount]
}
