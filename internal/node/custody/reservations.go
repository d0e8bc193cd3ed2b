package custody

import (
	"maps"
	"slices"
	"time"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/round"
	"tavora.example/fedledger/internal/wire"
)

// A reservation delays the acknowledgements of other gateways' batches, which would make the ledger reject that of the
// workstations' own gateway. It affects no safety, so it is not stored (journal/bug-double-submissions.md).

// minReservationInterval bounds the work that a faulty gateway causes.
const minReservationInterval = 100 * time.Millisecond

type reservation struct {
	workstations protocol.Bitmap
	receivedAt   time.Time
}

// HandleReservation records the reservation of gateway from, and answers it. The upload phase must be due.
func (custodian *Custodian) HandleReservation(from identity.GatewayIndex, request *protocol.Reservation) {
	state, now := custodian.State, custodian.Host.Now()
	if request.Round != state.Domain.Round || state.Roster == nil ||
		now.Sub(custodian.reservations[from].receivedAt) < minReservationInterval {
		return
	}
	acknowledged := custodian.listAcknowledgedWorkstations(from)
	reserved := protocol.NewBitmap(len(state.Roster.Members))
	confirmed := protocol.NewBitmap(len(state.Roster.Members))
	custodian.reservations[from] = reservation{reserved, now}
	for position, member := range state.Roster.Members {
		if member.Hospital != from.GetHospital() || !request.Workstations.IsSet(position) {
			continue
		}
		reserved.Set(position)
		if !acknowledged[member.Workstation] && !custodian.isReservedAgainst(from, position) {
			confirmed.Set(position)
		}
	}
	custodian.sendReport(from, protocol.ReservationReport{Confirmed: confirmed})
}

// listAcknowledgedWorkstations returns the members of the pending batches that the ledger could accept before one of
// gateway.
func (custodian *Custodian) listAcknowledgedWorkstations(gateway identity.GatewayIndex) map[uint32]bool {
	acknowledged := map[uint32]bool{}
	for _, held := range custodian.deliveries {
		commitment := held.commitment
		if commitment == nil || !held.isAcknowledged || commitment.Gateway == gateway ||
			!held.account.IsRemote && commitment.Hospital != gateway.GetHospital() || !custodian.isPending(held) {
			continue
		}
		for _, member := range commitment.Members {
			acknowledged[member.Workstation] = true
		}
	}
	return acknowledged
}

func (custodian *Custodian) isPending(held *storedDelivery) bool {
	return round.GetBatchStatus(custodian.State, held.subject, held.commitment) == round.BatchPending
}

// isReservedAgainst reports whether the workstation at position belongs to another gateway than gateway. If both
// gateways of its hospital have reserved it, the standby yields.
func (custodian *Custodian) isReservedAgainst(gateway identity.GatewayIndex, position int) bool {
	isReservedByGateway := custodian.reservations[gateway].workstations.IsSet(position)
	for owner, held := range custodian.reservations {
		if owner != gateway && held.workstations.IsSet(position) && (owner < gateway || !isReservedByGateway) {
			return true
		}
	}
	return false
}

// findConflicts returns the members of held that another gateway has reserved and that are not credited, or nil.
func (custodian *Custodian) findConflicts(held *storedDelivery) (conflicts protocol.Bitmap) {
	state := custodian.State
	if len(custodian.reservations) == 0 || held.commitment == nil || held.isAcknowledged || !custodian.isPending(held) {
		return nil
	}
	for _, member := range held.commitment.Members {
		position, _ := state.Roster.FindPosition(member.Workstation)
		if custodian.isReservedAgainst(held.account.Gateway, position) &&
			!state.HasCompleted(protocol.PhaseSubmit, member.Workstation) {
			if conflicts == nil {
				conflicts = protocol.NewBitmap(len(state.Roster.Members))
			}
			conflicts.Set(position)
		}
	}
	return conflicts
}

// deferAcknowledgement reports whether held must wait for the end of a reservation.
func (custodian *Custodian) deferAcknowledgement(held *storedDelivery) (isDeferred bool) {
	isDeferred = custodian.findConflicts(held) != nil
	if isDeferred && held.reportAt.IsZero() {
		held.reportAt = custodian.Host.Now().Add(protocol.ReservationTimeout)
		custodian.deferred = append(custodian.deferred, held)
	}
	return isDeferred
}

// updateReservations sends the acknowledgements that no longer wait. A conflict is reported only once its reservation
// has been repeated, because a gateway that has failed needs the other batch.
func (custodian *Custodian) updateReservations() {
	if len(custodian.reservations) == 0 {
		return
	}
	now := custodian.Host.Now()
	maps.DeleteFunc(custodian.reservations, func(_ identity.GatewayIndex, held reservation) bool {
		return now.Sub(held.receivedAt) >= protocol.ReservationTimeout
	})
	for _, held := range custodian.deferred {
		switch conflicts := custodian.findConflicts(held); {
		case conflicts == nil:
			custodian.acknowledge(held)
		case now.After(held.reportAt):
			held.reportAt = now.Add(protocol.ReservationTimeout)
			custodian.sendReport(held.account.Gateway, protocol.ReservationReport{Conflicting: conflicts})
		}
	}
	custodian.deferred = slices.DeleteFunc(custodian.deferred, func(held *storedDelivery) bool {
		return held.isAcknowledged
	})
}

func (custodian *Custodian) sendReport(gateway identity.GatewayIndex, report protocol.ReservationReport) {
	report.Round = custodian.State.Domain.Round
	custodian.Host.Send(custodian.State.GetGatewayKey(gateway), wire.NewMessage(wire.KindReservationReport, report))
}
