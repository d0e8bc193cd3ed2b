package workstation

import (
	"context"
	"testing"

	"tavora.example/fedledger/internal/protocol"
)

func TestRemoteValidatorsCannotFalsifyTheOpeningsStatements(t *testing.T) {
	for name, falsify := range map[string]func(*protocol.Response){
		"phase":            func(response *protocol.Response) { response.Phase = protocol.PhaseSubmit },
		"max sample count": func(response *protocol.Response) { response.Enrollment.MaxSampleCount = 1 },
	} {
		runSimulated(t, name, func(t *testing.T) {
			cluster := newCluster(t, 7, 1)
			cluster.setBehavior(beDead, cluster.listOrder()[0])
			cluster.setBehavior(editOpening(falsify), cluster.listOrder()[1:3]...)
			round := requireValue(cluster.newClient(0, Config{}).WaitForRound(t.Context(), 1))
			if !round.WasCheckInOpen() || round.GetMaxSampleCount() < testSampleCount {
				t.Errorf("WasCheckInOpen=%t and GetMaxSampleCount=%d, expected true and at least %d",
					round.WasCheckInOpen(), round.GetMaxSampleCount(), testSampleCount)
			}
		})
	}
}

func TestRemoteValidatorsConfirmAChangedEnrollment(t *testing.T) {
	runSimulated(t, "60 validators", func(t *testing.T) {
		const expected = 7
		cluster := newCluster(t, 60, 1)
		cluster.setBehavior(beDead, cluster.listOrder()[0])
		cluster.setBehavior(editOpening(func(response *protocol.Response) {
			response.Enrollment.MaxSampleCount = expected
		}), cluster.listOrder()[1:]...)
		ctx, cancel := context.WithTimeout(t.Context(), 50*callLatency)
		defer cancel()
		round := requireValue(cluster.newClient(0, Config{}).WaitForRound(ctx, 1))
		if actual := round.GetMaxSampleCount(); actual != expected {
			t.Errorf("GetMaxSampleCount=%d, expected %d", actual, expected)
		}
	})
}

func editOpening(edit func(*protocol.Response)) behavior {
	return restrictTo(editResponse(func(response *protocol.Response) {
		response.Enrollment = new(*response.Enrollment)
		edit(response)
	}), protocol.GetOpening)
}
