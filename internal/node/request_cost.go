package node

// The server prices a request by its bytes. This file prices the work that those do not show.

import "time"

const (
	// signatureCost is that of verifying one signature.
	signatureCost = 60 * time.Microsecond
	// actionItemCost is that of decoding and validating one CBOR item of a governance action.
	actionItemCost = time.Microsecond
	// workstationRecordCost is that of copying and validating one enrollment.
	workstationRecordCost = 3 * time.Microsecond
)

// SetWorkCharger makes the session call charge, from any goroutine, with the cost of such work. It does so even after
// Close, so a client gains nothing by disconnecting.
func (session *Session) SetWorkCharger(charge func(cost time.Duration)) { session.workCharger = charge }

func (session *Session) chargeWork(cost time.Duration) {
	if session.workCharger != nil {
		session.workCharger(cost)
	}
}
