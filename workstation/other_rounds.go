package workstation

import (
	"context"
	"time"

	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
)

// extendDuringOtherRounds renews the timeout of attempt for as long as its gateway proves rounds of other studies.
// Studies get their rounds in cyclic order of ID, and each proof must be later in the cycle that starts at the own one.
// A gateway that withholds a round therefore gains at most one timeout for each study.
func (attempt *attempt) extendDuringOtherRounds(ctx context.Context) {
	client := attempt.client
	for previousDistance := membership.StudyID(0); ; {
		select {
		case <-time.After(attempt.driver.stallTimeout - minStallTimeout/2):
		case <-ctx.Done():
			return
		}
		single, err := client.dialSingleAttempt(ctx, attempt.target)
		if err != nil {
			return
		}
		request := protocol.Request{Round: client.trust.GetLatestRound(), IsAnyStudy: true}
		opening, _, err := single.fetchOpening(ctx, request)
		single.connection.Close()
		if err != nil {
			return
		}
		distance := opening.OpenStudy - membership.StudyID(client.studyID.Load()) // It wraps around for a lower ID.
		if distance <= previousDistance {
			return
		}
		previousDistance = distance
		client.pool.reportEvent(attempt.state.RenewTimeout)
	}
}
