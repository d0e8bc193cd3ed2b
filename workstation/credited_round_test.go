package workstation

import (
	"errors"
	"testing"
	"testing/synctest"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/protocol"
)

func requireNoFinalOutcome(t *testing.T, call string, err error) {
	t.Helper()
	if GetOutcome(err) != OutcomeUnknown {
		t.Errorf("%s returns %v in a credited round, expected an error that is no outcome", call, err)
	}
}

func TestRepeatedCallsDoNotContradictAReceipt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := newCluster(t, 4, 1)
		update := cluster.prepareUpdate()
		round := update.round
		requireValue(update.Submit(t.Context()))
		cluster.EndRound(auditlog.OutcomePublished)
		cluster.setBehavior(restrictTo(refuseWith(protocol.RefusalLate),
			protocol.SubmitCheckIn, protocol.GetRoster, protocol.GetArtifact), cluster.listOrder()...)
		if err := round.CheckIn(t.Context(), testSampleCount); err != nil {
			t.Errorf("CheckIn returns %v, expected nil", err)
		}
		if roster, err := round.WaitForRoster(t.Context()); err != nil || roster.WorkstationCount != 1 {
			t.Errorf("WaitForRoster returns %+v and %v, expected the roster", roster, err)
		}
		requireNoFinalOutcome(t, "CheckIn with another count", round.CheckIn(t.Context(), testSampleCount+1))
		_, err := round.GetModel(t.Context())
		requireNoFinalOutcome(t, "GetModel", err)
		if _, err := round.Submit(t.Context(), cluster.Model); !errors.Is(err, ErrAlreadyMasked) {
			t.Errorf("Submit returns %v, expected ErrAlreadyMasked", err)
		}
	})
}

func TestRestartedClientDoesNotContradictAReceipt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := newCluster(t, 4, 1)
		requireValue(cluster.prepareUpdate().Submit(t.Context()))
		cluster.setBehavior(editResponse(func(response *protocol.Response) { response.Phase = protocol.PhaseSubmit }),
			cluster.listOrder()...)
		round := requireValue(cluster.newClient(0, Config{}).WaitForRound(t.Context(), 1))
		requireNoFinalOutcome(t, "CheckIn", round.CheckIn(t.Context(), testSampleCount))
		_, err := round.Submit(t.Context(), cluster.Model)
		requireNoFinalOutcome(t, "Submit", err)
	})
}
