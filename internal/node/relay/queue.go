package relay

import (
	"slices"
	"time"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/round"
)

const (
	// basePause is the first wait for a hospital's missing answers. It doubles with every second certificate of a
	// round, so that answers that arrive one by one cannot use up the quota.
	basePause        = 25 * time.Millisecond
	maxPauseExponent = 11
	// maxGroupBytes is the size at which a group takes no further answer.
	maxGroupBytes = 1 << 20
)

// usage counts the certificates that a queue has ordered in one round.
type usage struct{ payloadCount, bodyBytes int }

// queue certifies one group of submissions at a time.
type queue struct {
	Config
	quota usage
	// waiting has at most one submission for each workstation and investigation, in order of arrival.
	waiting []*Submission
	group   *group
	// The remaining fields belong to state, the round of the last update.
	state *round.State
	used  usage
	// lastSigners holds the signers of the latest certificate, or nil.
	lastSigners []identity.PublicKey
	// pausedAt is when waiting last stopped being empty, or when a group was last taken from it.
	pausedAt time.Time
}

func (queue *queue) addSubmission(submission *Submission) {
	defer queue.RequestUpdate(0)
	if len(queue.waiting) == 0 {
		queue.pausedAt = queue.Host.Now()
	}
	for index, other := range queue.waiting {
		if other.Workstation == submission.Workstation && other.Request.Round == submission.Request.Round {
			other.Reply(protocol.Refuse(protocol.RefusalUnavailable, "a later request has replaced this one"))
			queue.waiting[index] = submission
			return
		}
	}
	queue.waiting = append(queue.waiting, submission)
}

func (queue *queue) update() {
	if state := queue.GetState(); state != queue.state {
		queue.enterRound(state)
	}
	if group := queue.group; group != nil && !group.isNeeded(queue.state) {
		// A refutation returns for its next dispute, and an answer if the validators have changed.
		queue.waiting = slices.Concat(group.submissions, queue.waiting)
		queue.group = nil
	}
	queue.waiting = slices.DeleteFunc(queue.waiting, func(submission *Submission) bool {
		return !submission.IsNeeded(queue.state)
	})
	switch {
	case queue.group != nil:
		queue.updateGroup(queue.group)
	case len(queue.waiting) == 0:
	case queue.used.payloadCount >= queue.quota.payloadCount || queue.used.bodyBytes >= queue.quota.bodyBytes:
		for _, submission := range queue.waiting {
			submission.Reply(protocol.Refuse(protocol.RefusalUnavailable,
				"the relay has used its ledger quota of round %d", queue.state.Domain.Round))
		}
		queue.waiting = nil
	default:
		queue.startGroup()
	}
}

func (queue *queue) enterRound(state *round.State) {
	queue.state = state
	queue.used = usage{}
	queue.lastSigners = nil
	if queue.group != nil {
		queue.group.isSubmitted = false
	}
}

// startGroup takes the oldest submission and, if that is an answer, the other answers to its investigation.
func (queue *queue) startGroup() {
	first := queue.waiting[0]
	var selected, others []*Submission
	sizeBytes := 0
	isFull := false
	for _, submission := range queue.waiting {
		if isFull || submission.isAnswer() != first.isAnswer() || submission.Request.Round != first.Request.Round {
			others = append(others, submission)
			continue
		}
		selected = append(selected, submission)
		if content := submission.Request.Answer; content != nil {
			sizeBytes += len(content.Commitments) + len(content.Proof)
		}
		isFull = !first.isAnswer() || sizeBytes >= maxGroupBytes || len(selected) == protocol.MaxAnswersPerDelivery
	}
	_, hospital, _ := queue.state.Investigations.FindItem(first.Request.Round, first.Workstation)
	now := queue.Host.Now()
	if unansweredCount, _ := hospital.CountMissing(); !isFull && len(selected) < unansweredCount {
		pause := queue.TimeoutFactor.Scale(basePause << min(queue.used.payloadCount/2, maxPauseExponent))
		if remaining := queue.pausedAt.Add(pause).Sub(now); remaining > 0 {
			queue.RequestUpdate(remaining)
			return
		}
	}
	queue.waiting = others
	queue.pausedAt = now
	queue.verifyGroup(selected)
}
