package workstation

import (
	"testing"

	"tavora.example/fedledger/internal/protocol"
)

func TestRemoteValidatorCannotRestoreTheFoundingEnrollment(t *testing.T) {
	runSimulated(t, "after a restart", func(t *testing.T) {
		const expected = 7
		cluster := newCluster(t, 7, 1)
		cluster.EndEpoch()
		cluster.setBehavior(beDead, cluster.listOrder()[0])
		cluster.setBehavior(editOpening(func(response *protocol.Response) {
			response.Enrollment.MaxSampleCount = expected
		}), cluster.listOrder()[3:]...)
		round := requireValue(cluster.newClient(0, Config{}).WaitForRound(t.Context(), 2))
		if actual := round.GetMaxSampleCount(); actual != expected {
			t.Errorf("GetMaxSampleCount=%d, expected %d", actual, expected)
		}
	})
}
