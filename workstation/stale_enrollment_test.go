package workstation

import (
	"fmt"
	"testing"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/testing/knownissue"
	"tavora.example/fedledger/internal/testing/ledgertest"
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

// changeEnrollmentInAnOutage returns the MaxSampleCount that a running client accepts in round 2, after it has
// changed to 7 while the own validator is down. The liar at liarPosition in the failover order states the former one.
func changeEnrollmentInAnOutage(t *testing.T, liarPosition int) uint32 {
	cluster := newCluster(t, 7, 1)
	client := cluster.newClient(0, Config{})
	requireValue(client.WaitForRound(t.Context(), 1))
	cluster.EndRound(auditlog.OutcomeAborted)
	cluster.setBehavior(beDead, ledgertest.FormatHospital(0))
	for position, gateway := range client.getTopology().ListRemoteGateways(2, client.hospital) {
		if position != liarPosition {
			cluster.setBehavior(editOpening(func(response *protocol.Response) {
				response.Enrollment.MaxSampleCount = 7
			}), gateway.Hospital)
		}
	}
	return requireValue(client.WaitForRound(t.Context(), 2)).GetMaxSampleCount()
}

func TestRemoteValidatorCannotHideAChangedEnrollment(t *testing.T) {
	for liarPosition := 1; liarPosition < 6; liarPosition++ {
		runSimulated(t, fmt.Sprint("position ", liarPosition), func(t *testing.T) {
			if actual := changeEnrollmentInAnOutage(t, liarPosition); actual != 7 {
				t.Errorf("GetMaxSampleCount=%d, expected 7", actual)
			}
		})
	}
}

func TestFirstRemoteValidatorCannotHideAChangedEnrollment(t *testing.T) {
	runSimulated(t, "position 0", func(t *testing.T) {
		actual := changeEnrollmentInAnOutage(t, 0)
		knownissue.ExpectFailure(t, "the first validator of a failover can hide a changed enrollment", func() error {
			if actual != 7 {
				return fmt.Errorf("GetMaxSampleCount=%d, expected 7", actual)
			}
			return nil
		})
	})
}
