package workstation

import (
	"fmt"
	"testing"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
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
	for liarCount := 1; liarCount <= 2; liarCount++ {
		runSimulated(t, fmt.Sprint(liarCount, " liars"), func(t *testing.T) {
			cluster := newCluster(t, 7, 1)
			client := cluster.newClient(0, Config{})
			requireValue(client.WaitForRound(t.Context(), 1))
			cluster.EditWorkstation(0, func(enrolled *membership.Workstation) { enrolled.MaxSampleCount = 7 })
			cluster.EndRound(auditlog.OutcomeAborted)
			cluster.setBehavior(beDead, ledgertest.FormatHospital(0))
			for _, gateway := range client.getTopology().ListRemoteGateways(2, client.hospital)[:liarCount] {
				cluster.setBehavior(editOpening(func(response *protocol.Response) {
					response.Enrollment.MaxSampleCount = ledgertest.MaxSampleCount
				}), gateway.Hospital)
			}
			if actual := requireValue(client.WaitForRound(t.Context(), 2)).GetMaxSampleCount(); actual != 7 {
				t.Errorf("GetMaxSampleCount=%d, expected 7", actual)
			}
		})
	}
}

func TestOneRemoteValidatorConfirmsAnEnrollmentAfterAnotherHospitalsChange(t *testing.T) {
	runSimulated(t, "one running validator", func(t *testing.T) {
		cluster := newCluster(t, 7, 2)
		client := cluster.newClient(0, Config{})
		requireValue(client.WaitForRound(t.Context(), 1))
		cluster.EditWorkstation(1, func(enrolled *membership.Workstation) { enrolled.MaxSampleCount = 7 })
		cluster.EndRound(auditlog.OutcomeAborted)
		cluster.setBehavior(beDead, cluster.listOrder()[:6]...)
		statementCount := 0
		cluster.setBehavior(editOpening(func(*protocol.Response) { statementCount++ }), cluster.listOrder()[6])
		requireValue(client.WaitForRound(t.Context(), 2))
		if statementCount != 1 {
			t.Errorf("statementCount=%d, expected 1", statementCount)
		}
	})
}
