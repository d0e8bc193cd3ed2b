package statistics_test

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"tavora.example/fedledger/internal/core"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/secagg/field"
	"tavora.example/fedledger/internal/testing/knownissue"
	"tavora.example/fedledger/internal/testing/nodetest"
	"tavora.example/fedledger/internal/wire"
)

// Without their acknowledgements the batch is never submitted, so the ledger has no pending payload.
func TestHungDisksAreNamedInsteadOfTheUploadingHospital(t *testing.T) {
	const outageDuration = 20 * time.Second
	cluster := newCluster(t)
	isHung := false
	for _, validator := range cluster.Validators[4:] {
		validator.AdjustConfig = func(config *core.Config) { config.IsDiskStalled = func() bool { return isHung } }
		validator.Stop()
		validator.Start()
		cluster.WaitUntil("readiness", validator.Core.IsReady)
	}
	cluster.CheckIn(cluster.Workstations...)
	cluster.Mask(cluster.Workstations...)
	cluster.Upload(cluster.Workstations[2:]...)
	cluster.RunFor(time.Second)
	resumeAt := cluster.GetTime().Add(outageDuration)
	cluster.Intercept = func(envelope *nodetest.Envelope) {
		if envelope.From >= 4 && envelope.Message.Kind == wire.KindAcknowledgement {
			envelope.Delay = resumeAt.Sub(cluster.GetTime())
		}
	}
	for _, workstation := range cluster.Workstations[:2] {
		workstation.StartUpload(workstation.Home)
	}
	isHung = true
	cluster.RunFor(outageDuration)
	isHung = false
	cluster.Intercept = nil
	waitForRound2(cluster)
	requireOutage(t, cluster.Validators[1], outageDuration, 2*time.Second, "hospital-4", "hospital-5", "hospital-6")
}

// tricklingReader takes 3 s for each eighth of an update.
type tricklingReader struct {
	*bytes.Reader
	cluster *nodetest.Cluster
}

func (reader tricklingReader) Read(buffer []byte) (int, error) {
	reader.cluster.RunFor(3 * time.Second)
	return reader.Reader.Read(buffer[:min(len(buffer), 1+int(reader.Size())/8)])
}

func TestHoldNamesTheHospitalOfASlowRemoteUpload(t *testing.T) {
	for gatewayIndex, expected := range map[int]string{2: "hospital-6", slowHospital: ""} {
		t.Run(fmt.Sprint("gateway=", gatewayIndex), func(t *testing.T) {
			cluster := newCluster(t)
			cluster.CheckIn(cluster.Workstations...)
			cluster.Mask(cluster.Workstations...)
			slow := cluster.Workstations[len(cluster.Workstations)-1]
			cluster.Upload(cluster.Workstations[:slow.ID]...)
			cluster.RunFor(slow.FetchRoster(slow.Home).Remaining - 100*time.Millisecond)
			session := nodetest.OpenSession(cluster.Validators[gatewayIndex].Core, slow.Key.GetPublicKey())
			session.HandleRequest(&protocol.Request{Operation: protocol.BeginUpload, Round: 1},
				func(*protocol.Response) {})
			cluster.RunFor(nodetest.Latency)
			body := bytes.NewReader(field.AsBytes(slow.Update.GetVector()))
			_, _ = session.GetUpload().ReadFrom(tricklingReader{body, cluster}) // The close releases the upload.
			waitForRound2(cluster)
			waits := cluster.Validators[1].Node.GetStatus().Rounds[0].Waits
			if !slices.ContainsFunc(waits, func(wait protocol.Wait) bool {
				return wait.Step == protocol.StepUploadHold && wait.ServedHospital == expected &&
					wait.Hospital == fmt.Sprint("hospital-", gatewayIndex)
			}) {
				t.Errorf("the waits are %+v, expected a hold of gateway %d for %q", waits, gatewayIndex, expected)
			}
		})
	}
}

// Within 5 s after an outage, the order of the hospitals usually reflects their retry timers, which nobody else sees.
func TestDelayJustAfterAnOutageIsReported(t *testing.T) {
	cluster := newCluster(t)
	cluster.CheckIn(cluster.Workstations...)
	cluster.Mask(cluster.Workstations...)
	cluster.Intercept = func(envelope *nodetest.Envelope) { envelope.IsDropped = envelope.From >= 4 }
	cluster.RunFor(10 * time.Second)
	cluster.Intercept = nil
	cluster.RunFor(time.Second)
	cluster.Upload(cluster.Workstations[:2*slowHospital]...)
	cluster.RunFor(2 * time.Second)
	cluster.Upload(cluster.Workstations[2*slowHospital:]...)
	waitForRound2(cluster)
	waits := cluster.Validators[1].Node.GetStatus().Rounds[0].Waits
	knownissue.ExpectFailure(t, "a delay within 5 s after an outage is not reported", func() error {
		if !slices.ContainsFunc(waits, func(wait protocol.Wait) bool { return wait.Hospital == "hospital-6" }) {
			return fmt.Errorf("the waits are %+v, expected one for hospital-6", waits)
		}
		return nil
	})
}
