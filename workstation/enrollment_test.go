package workstation

import (
	"context"
	"testing"
	"time"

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

func TestOnlyReachableValidatorIsAskedAgainAfterItsRefusal(t *testing.T) {
	runSimulated(t, "enrolled after the start", func(t *testing.T) {
		cluster := newCluster(t, 4, 1)
		order := cluster.listOrder()
		cluster.setBehavior(beDead, order[:3]...)
		cluster.setBehavior(restrictTo(refuseWith(protocol.RefusalInvalid), protocol.GetOpening), order[3])
		time.AfterFunc(time.Minute, func() { cluster.setBehavior(nil, order[3]) })
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute+15*time.Second)
		defer cancel()
		if _, err := cluster.newClient(0, Config{}).WaitForRound(ctx, 1); err != nil {
			t.Error(err)
		}
		if count := len(cluster.listReceivers(protocol.GetOpening)); count > 60 {
			t.Errorf("the validators have got %d requests in a minute, expected a backoff", count)
		}
	})
}
