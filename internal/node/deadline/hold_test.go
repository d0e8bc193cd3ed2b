package deadline_test

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"tavora.example/fedledger/internal/core/peers"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/secagg/field"
	"tavora.example/fedledger/internal/testing/nodetest"
	"tavora.example/fedledger/internal/wire"
)

// requireHold waits for the end of round 1, and compares the record of validator 0 with the expected hold.
func requireHold(
	t *testing.T, cluster *nodetest.Cluster, step protocol.Step, expected time.Duration, hospitals ...int,
) {
	t.Helper()
	node := cluster.Validators[0].Node
	cluster.WaitUntil("round 2", func() bool { return node.GetStatus().Round == 2 })
	record := node.GetStatus().Rounds[0]
	actual := record.ClosedAt.Sub(record.SubmitDueAt)
	if step == protocol.StepCheckInHold {
		actual = record.RosterAt.Sub(record.CheckInDueAt)
	}
	if (actual - expected).Abs() > time.Second {
		t.Errorf("the phase ends %v after its deadline, expected %v", actual, expected)
	}
	var actualNames, expectedNames []string
	for _, wait := range record.Waits {
		if wait.Step == step && (wait.Duration-expected).Abs() <= time.Second {
			actualNames = append([]string{wait.Hospital}, wait.OtherHospitals...)
		}
	}
	for _, index := range hospitals {
		expectedNames = append(expectedNames, fmt.Sprint("hospital-", index))
	}
	if !slices.Equal(actualNames, expectedNames) {
		t.Errorf("the waits are %v, expected %s of %v for %v", record.Waits, step, expectedNames, expected)
	}
}

// announceWork makes the validators from firstLiar on state that they are never drained.
func announceWork(cluster *nodetest.Cluster, firstLiar int) {
	cluster.Intercept = func(envelope *nodetest.Envelope) {
		if envelope.From >= firstLiar && envelope.Message.Kind == wire.KindPeerStatus {
			status := nodetest.Decode[peers.Status](envelope.Message.Header)
			status.IsBusy = true
			envelope.Message = wire.NewMessage(wire.KindPeerStatus, status)
		}
	}
}

func TestLiarsHoldEachPhaseForOneBoundAndAreNamed(t *testing.T) {
	const bound = 19 * time.Second
	for validatorCount, liarCount := range map[int]int{4: 1, 60: 19} {
		t.Run(fmt.Sprint(liarCount, " of ", validatorCount), func(t *testing.T) {
			if testing.Short() && liarCount > 1 {
				t.Skip("60 validators are slow")
			}
			t.Parallel()
			cluster := nodetest.NewCluster(t, validatorCount, 1, func(settings *membership.Settings) {
				settings.CheckInTimeout = membership.Duration(2 * time.Second)
				settings.SubmitTimeout = membership.Duration(2 * time.Second)
			})
			announceWork(cluster, validatorCount-liarCount)
			cluster.CheckIn(cluster.Workstations[1:]...)
			cluster.Mask(cluster.Workstations[1:]...)
			cluster.Upload(cluster.Workstations[2:]...)
			var liars []int
			for index := validatorCount - liarCount; index < validatorCount; index++ {
				liars = append(liars, index)
			}
			requireHold(t, cluster, protocol.StepUploadHold, bound, liars...)
			requireHold(t, cluster, protocol.StepCheckInHold, bound, liars...)
		})
	}
}

// beginLastUpload starts the upload of the last workstation just before the deadline, after those of all others.
func beginLastUpload(t *testing.T) (*nodetest.Cluster, *nodetest.Workstation, nodetest.Session) {
	cluster := startSubmitPhase(t)
	last := cluster.Workstations[len(cluster.Workstations)-1]
	cluster.Upload(cluster.Workstations[:last.ID]...)
	return cluster, last, beginUploadAtTheDeadline(cluster, last)
}

func beginUploadAtTheDeadline(cluster *nodetest.Cluster, workstation *nodetest.Workstation) nodetest.Session {
	cluster.RunFor(workstation.FetchRoster(workstation.Home).Remaining - 100*time.Millisecond)
	session := nodetest.OpenSession(workstation.Home.Core, workstation.Key.GetPublicKey())
	session.HandleRequest(&protocol.Request{Operation: protocol.BeginUpload, Round: 1}, func(*protocol.Response) {})
	cluster.RunFor(nodetest.Latency)
	return session
}

func TestHungWorkstationHoldsTheUploadsForTheGracePeriodAndABatch(t *testing.T) {
	const gracePeriod = 10 * time.Second
	t.Run("in its upload", func(t *testing.T) {
		cluster, last, _ := beginLastUpload(t)
		requireHold(t, cluster, protocol.StepUploadHold, gracePeriod, last.Home.Index)
	})
	t.Run("before its countersignature", func(t *testing.T) {
		cluster, last, session := beginLastUpload(t)
		session.Close()
		last.SendUpdate(last.Home, func(nodetest.Session, *protocol.Response) {})
		requireHold(t, cluster, protocol.StepUploadHold, gracePeriod, last.Home.Index)
	})
}

func TestUploadThatBeganBeforeTheDeadlineMayEndAfterIt(t *testing.T) {
	cluster, last, session := beginLastUpload(t)
	body := field.AsBytes(last.Update.GetVector())
	reader := slowReader{bytes.NewReader(body), &outageCluster{Cluster: cluster}, time.Second, 1 + len(body)/14}
	_, err := session.GetUpload().ReadFrom(reader)
	cluster.RequireNoError(err)
	session.HandleRequest(&protocol.Request{Operation: protocol.FinishUpload, Round: 1},
		func(response *protocol.Response) {
			if response.Commitment == nil {
				t.Fatalf("the refusal of an upload of 14 s is %v, expected a commitment", response.Refusal)
			}
			request, err := last.Update.Countersign(response.Commitment)
			cluster.RequireNoError(err)
			cluster.RunAfter(nodetest.Latency, func() { session.HandleRequest(&request, func(*protocol.Response) {}) })
		})
	cluster.RequirePublished(cluster.Workstations...)
}

func TestGatewayThatHasLongBeenSilentHoldsTheUploadsOnlyForAFailover(t *testing.T) {
	cluster := startSubmitPhase(t, func(settings *membership.Settings) {
		settings.SubmitTimeout = membership.Duration(21 * time.Second)
	})
	cluster.Validators[faultyIndex].Stop()
	cluster.Upload(cluster.Workstations[:2*faultyIndex]...)
	requireHold(t, cluster, protocol.StepUploadHold, 1500*time.Millisecond, faultyIndex)
}

// The overloaded validator executes the end of round 1 and the opening of round 2 long after the check-in deadline.
func TestLaggingHospitalIsOnTheRoster(t *testing.T) {
	const lag = 16 * time.Second
	cluster := startSubmitPhase(t, func(settings *membership.Settings) {
		settings.CheckInTimeout = membership.Duration(2 * time.Second)
	})
	others, lagging := cluster.Workstations[:2*faultyIndex], cluster.Workstations[2*faultyIndex]
	cluster.Upload(cluster.Workstations[1:]...)
	resumeAt := cluster.GetTime().Add(lag)
	cluster.Intercept = func(envelope *nodetest.Envelope) {
		if envelope.To == faultyIndex && envelope.From != faultyIndex && envelope.Message.Kind != wire.KindPeerStatus {
			envelope.Delay = max(nodetest.Latency, resumeAt.Sub(cluster.GetTime()))
		}
	}
	cluster.Upload(others[0])
	cluster.WaitForResult(others[0])
	cluster.CheckIn(others...)
	// The workstation reaches no other gateway, and retries after its longest backoff.
	for lagging.Home.Node.GetStatus().Round < 2 {
		session := nodetest.OpenSession(lagging.Home.Core, lagging.Key.GetPublicKey())
		session.HandleRequest(&protocol.Request{Operation: protocol.GetOpening, Round: 2}, func(*protocol.Response) {})
		cluster.RunFor(2 * time.Second)
		session.Close()
	}
	cluster.CheckIn(lagging)
}
