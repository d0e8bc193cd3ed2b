package gateway

import (
	"bytes"
	"slices"
	"time"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/round"
	"tavora.example/fedledger/internal/wire"
)

// The ledger rejects a batch if another gateway has credited one of its members, and H has time for one repetition.
// So after such a rejection in a due phase, the gateway reserves its own workstations at the validators. Once a quorum
// has confirmed one, no other batch with it has or gets a certificate (journal/bug-double-submissions.md).

const (
	// reservationInterval repeats a reservation three times within its timeout.
	reservationInterval = protocol.ReservationTimeout / 3
	// confirmationTimeout is how long the next batch waits for a quorum's confirmations.
	confirmationTimeout = time.Second
)

// reservationState describes the reservations of the gateway, and those of others that its batches conflict with.
type reservationState struct {
	// isActive is set by the first rejection.
	isActive bool
	// sent is the latest reservation, by roster position.
	sent   protocol.Bitmap
	sentAt time.Time
	// confirmed and conflicting hold the latest reports, by validator.
	confirmed, conflicting map[identity.ValidatorIndex]protocol.Bitmap
}

func newReservationState() reservationState {
	return reservationState{
		confirmed:   map[identity.ValidatorIndex]protocol.Bitmap{},
		conflicting: map[identity.ValidatorIndex]protocol.Bitmap{},
	}
}

// recordOwnRejection is called for each bundle that is about to end.
func (list *bundleList) recordOwnRejection(sealed *bundle) {
	if list.Phase != protocol.PhaseSubmit || list.isRemote(sealed.hospital) || !sealed.isDelivered() || !list.isDue() ||
		list.Progress.GetVerdict(sealed.delivery.subject) == round.VerdictAccepted ||
		!slices.ContainsFunc(sealed.submissions, list.isFinalized) {
		return
	}
	list.reservations.isActive = true
	// A reservation may have expired, so the earlier confirmations no longer hold.
	clear(list.reservations.confirmed)
	for _, submission := range sealed.submissions {
		submission.reservedAt = time.Time{}
	}
}

// HandleReservationReport records the report of validator from.
func (gateway *Gateway) HandleReservationReport(from identity.ValidatorIndex, report *protocol.ReservationReport) {
	if gateway.Phase != protocol.PhaseSubmit || report.Round != gateway.Round.Domain.Round {
		return
	}
	if reservations := &gateway.bundles.reservations; len(report.Conflicting) > 0 {
		reservations.conflicting[from] = report.Conflicting
	} else {
		reservations.confirmed[from] = report.Confirmed
	}
	gateway.RequestUpdate(0)
}

func (environment *environment) countReports(
	reports map[identity.ValidatorIndex]protocol.Bitmap, submission *Submission,
) (reportCount int) {
	position, _ := environment.Roster.FindPosition(submission.workstation)
	for _, workstations := range reports {
		if workstations.IsSet(position) {
			reportCount++
		}
	}
	return reportCount
}

// sendReservation reserves the own updates that are ready or in a batch. A gateway that cannot deliver them reserves
// nothing, because their workstations then need another one.
func (gateway *Gateway) sendReservation() {
	reservations, now := &gateway.bundles.reservations, gateway.Host.Now()
	if !reservations.isActive || !gateway.Peers.IsHeardByQuorum(gateway.Round.Committee) || gateway.IsRejected() {
		return
	}
	isOverdue := gateway.observeOverdueDelivery()
	if isOverdue {
		return
	}
	reserved := slices.DeleteFunc(slices.Clone(gateway.submissions.admitted), func(submission *Submission) bool {
		return !submission.isSelected() || gateway.isRemote(submission.hospital)
	})
	for _, sealed := range gateway.bundles.live {
		if !gateway.isRemote(sealed.hospital) {
			reserved = append(reserved, sealed.submissions...) // A member may have left after its countersignature.
		}
	}
	workstations := protocol.NewBitmap(len(gateway.Roster.Members))
	for _, submission := range reserved {
		position, _ := gateway.Roster.FindPosition(submission.workstation)
		workstations.Set(position)
		if submission.reservedAt.IsZero() {
			submission.reservedAt = now
			reservations.sent = nil
		}
	}
	interval := reservationInterval
	if !bytes.Equal(workstations, reservations.sent) {
		interval = maxLag
	} else if len(reserved) == 0 {
		return
	}
	if delay := interval - now.Sub(reservations.sentAt); delay > 0 {
		gateway.RequestUpdate(delay)
		return
	}
	reservations.sent = workstations
	reservations.sentAt = now
	request := protocol.Reservation{Round: gateway.Round.Domain.Round, Workstations: workstations}
	message := wire.NewMessage(wire.KindReservation, request)
	for _, key := range gateway.Round.Committee.Keys {
		gateway.Host.Send(key, message)
	}
}

// observeOverdueDelivery reports whether the first own batch in transit has stalled, or is so slow that the bound would
// have no time left for its repetition by another gateway.
func (gateway *Gateway) observeOverdueDelivery() (isOverdue bool) {
	index := slices.IndexFunc(gateway.bundles.live, func(sealed *bundle) bool {
		return !gateway.isRemote(sealed.hospital) && getBatch(sealed).isInTransit()
	})
	if index < 0 {
		return false
	}
	outgoing, now := gateway.bundles.live[index].delivery, gateway.Host.Now()
	sentBytes, totalBytes := gateway.getSentBytes(outgoing)
	// The last bytes may wait in the queues of the relays or of the recipients.
	if sentBytes != outgoing.observedBytes || sentBytes == totalBytes || outgoing.observedAt.IsZero() {
		outgoing.observedBytes = sentBytes
		outgoing.observedAt = now
	}
	limit := gateway.bounds.GetDeliveryLimit(&gateway.Round.Membership.Hospitals[gateway.Hospital])
	expectedAt := outgoing.startedAt.Add(time.Duration(float64(limit) * float64(sentBytes) / float64(totalBytes)))
	return now.Sub(getEarlier(expectedAt, outgoing.observedAt)) > gateway.TimeoutFactor.Scale(responseTimeout)
}

// selectConfirmedSubmissions returns those of ready, which is not empty, that the next batch may take. The result is
// empty while it waits for confirmations. The submissions without them follow in a batch of their own.
func (list *bundleList) selectConfirmedSubmissions(ready []*Submission) []*Submission {
	if !list.reservations.isActive || list.isRemote(ready[0].hospital) {
		return ready
	}
	confirmed := slices.DeleteFunc(slices.Clone(ready), func(submission *Submission) bool {
		return list.countReports(list.reservations.confirmed, submission) < list.Round.Committee.GetQuorum()
	})
	// reservedAt is zero if the gateway cannot deliver, so that waiting would gain nothing.
	oldest := slices.MinFunc(ready, func(left, right *Submission) int {
		return left.reservedAt.Compare(right.reservedAt)
	})
	delay := oldest.reservedAt.Add(list.TimeoutFactor.Scale(confirmationTimeout)).Sub(list.Host.Now())
	switch {
	case len(confirmed) < len(ready) && delay > 0:
		list.RequestUpdate(delay)
		return nil
	case len(confirmed) == 0:
		return ready
	}
	return confirmed
}

// cancelConflictingBatches refuses the submissions that f+1 validators report as reserved by another gateway, so that
// the other members of their batch need not wait for that gateway.
func (gateway *Gateway) cancelConflictingBatches() {
	bundles := gateway.bundles
	if len(bundles.reservations.conflicting) == 0 {
		return
	}
	for _, sealed := range slices.Clone(bundles.live) {
		conflicting := slices.DeleteFunc(slices.Clone(sealed.submissions), func(submission *Submission) bool {
			reportCount := gateway.countReports(bundles.reservations.conflicting, submission)
			return reportCount < gateway.Round.Committee.GetThreshold()
		})
		blocked := getBatch(sealed)
		if len(conflicting) == 0 || !blocked.isInTransit() || gateway.slots.countFreeSlots(sealed.hospital) <= 0 {
			continue
		}
		for _, submission := range conflicting {
			gateway.submissions.rejectSubmission(sealed, submission,
				refuseAsUnavailable("another gateway has reserved workstation %d", submission.workstation))
			if gateway.isRemote(sealed.hospital) {
				bundles.remote.suspicions[submission.home] = suspicionDelivery
			}
		}
		gateway.slots.replacedCommitments[blocked.digest] = blocked.commitment
		blocked.cancel()
		clear(bundles.reservations.conflicting)
	}
}
