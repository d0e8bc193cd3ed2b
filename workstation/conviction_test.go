package workstation

import (
	"strings"
	"testing"
	"testing/synctest"

	"tavora.example/fedledger/internal/protocol"
)

func TestWorkstationOfAConvictedHospitalIsToldTheCause(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := newCluster(t, 4, 1)
		round := requireValue(cluster.newClient(0, Config{}).WaitForRound(t.Context(), 1))
		err := round.CheckIn(t.Context(), testSampleCount)
		if err != nil {
			t.Fatal(err)
		}
		cluster.SealRoster(func(roster *protocol.Roster) {
			roster.Members = nil
			roster.GuiltyHospitals = []string{"hospital-0"}
		})
		_, err = round.WaitForRoster(t.Context())
		if GetOutcome(err) != OutcomeRefused || !strings.Contains(err.Error(), "guilty") {
			t.Errorf("error is %v, expected outcome %s and the verdict", err, OutcomeRefused)
		}
	})
}
