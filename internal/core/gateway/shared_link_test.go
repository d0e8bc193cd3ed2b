package gateway_test

import (
	"bytes"
	"io"
	"iter"
	"slices"
	"testing"
	"time"

	"tavora.example/fedledger/internal/core/session"
	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/secagg/field"
	"tavora.example/fedledger/internal/testing/nodetest"
)

// steppedUploads holds the uploads that the gateway has accepted.
type steppedUploads struct {
	sessions          []*session.Session
	uploads           []session.Upload
	sendByteFunctions []func() (struct{}, bool)
}

func checkInLargeHospital(
	t *testing.T, workstationCount int, adjustPhase func(*membership.Settings),
) (*nodetest.Cluster, []*nodetest.Workstation) {
	cluster := nodetest.NewCluster(t, 4, workstationCount, adjustPhase, func(settings *membership.Settings) {
		settings.MinSurvivorFraction = 0.01
	})
	members := append(slices.Clone(cluster.Workstations[:workstationCount+4]), cluster.Workstations[2*workstationCount],
		cluster.Workstations[3*workstationCount])
	cluster.CheckIn(members...)
	cluster.Mask(members[0])
	return cluster, members[:workstationCount]
}

func requestOwnUploads(t *testing.T, workstationCount int) (*nodetest.Cluster, *steppedUploads) {
	cluster, members := checkInLargeHospital(t, workstationCount, useLongPhase)
	started := &steppedUploads{}
	started.requestUploads(t, members)
	return cluster, started
}

func (started *steppedUploads) requestUploads(t *testing.T, workstations []*nodetest.Workstation) {
	for _, own := range workstations {
		session := own.Home.Node.OpenSession(own.Key.GetPublicKey())
		request := protocol.Request{Operation: protocol.BeginUpload, Round: 1}
		session.HandleRequest(&request, func(reply *protocol.Response) {
			if reply.Refusal != nil {
				t.Errorf("BeginUpload is refused with %v, expected no refusal", reply.Refusal)
				return
			}
			sendByte, stop := iter.Pull(func(yield func(struct{}) bool) {
				_, _ = session.GetUpload().ReadFrom(steppedReader(yield))
			})
			t.Cleanup(stop)
			started.sendByteFunctions = append(started.sendByteFunctions, sendByte)
			started.sessions = append(started.sessions, session)
			started.uploads = append(started.uploads, session.GetUpload())
		})
	}
}

// The uploads share one link, so further ones add no throughput. Hundreds of TCP connections on it lose so many packets
// that their workstations leave the gateway (journal/bug-uploads-congest-the-local-network.md).
func TestGatewayLimitsOwnUploadsThatShareASaturatedLink(t *testing.T) {
	const workstationCount, maxUploadCount, linkBytesPerStep = 140, 128, 32
	const stepInterval, stepCount = 200 * time.Millisecond, 20
	cluster, started := requestOwnUploads(t, workstationCount)
	for stepIndex := range stepCount {
		cluster.RunFor(stepInterval)
		for byteIndex := range linkBytesPerStep {
			started.sendByteFunctions[(stepIndex*linkBytesPerStep+byteIndex)%len(started.sendByteFunctions)]()
		}
	}
	if uploadCount := len(started.sendByteFunctions); uploadCount > maxUploadCount {
		t.Errorf("%d uploads are in progress, expected at most %d", uploadCount, maxUploadCount)
	}
	for index, upload := range started.uploads {
		if actual, expected := upload.NeedsSmallWindow(), index >= 8; actual != expected {
			t.Errorf("NeedsSmallWindow of upload %d is %t, expected %t", index, actual, expected)
		}
	}
}

func TestUploadsOfASmallHospitalHaveNoLimit(t *testing.T) {
	const workstationCount = membership.LargeHospitalSize - 1
	cluster, started := requestOwnUploads(t, workstationCount)
	cluster.RunFor(100 * time.Millisecond)
	hasSmallWindow := slices.ContainsFunc(started.uploads, session.Upload.NeedsSmallWindow)
	if len(started.uploads) != workstationCount || hasSmallWindow {
		t.Errorf("%d uploads have started, expected %d without a small window", len(started.uploads), workstationCount)
	}
}

func TestCongestedLinkGetsNoFurtherUploadAndRestartsTheStalledOnes(t *testing.T) {
	const workstationCount, firstCount, advancingCount = 140, 64, 32
	const stepInterval, stepCount = 200 * time.Millisecond, 25
	cluster, started := requestOwnUploads(t, workstationCount)
	cluster.RunFor(stepInterval)
	for _, sendByte := range started.sendByteFunctions {
		sendByte()
	}
	for range stepCount {
		for _, sendByte := range started.sendByteFunctions[:advancingCount] {
			sendByte()
		}
		cluster.RunFor(stepInterval)
	}
	if uploadCount := len(started.uploads); uploadCount > firstCount*3/2 {
		t.Errorf("%d uploads have started, expected at most %d", uploadCount, firstCount*3/2)
	}
	for index, upload := range started.uploads[:firstCount] {
		if actual, expected := upload.NeedsNewConnection(), index >= advancingCount; actual != expected {
			t.Errorf("NeedsNewConnection of upload %d is %t, expected %t", index, actual, expected)
		}
	}
}

// Until they end, the uploads beyond the limit would overflow the link's queue and stall the heartbeats of all.
func TestCongestionPausesTheUploadsBeyondTheLimitUntilEarlierOnesEnd(t *testing.T) {
	const workstationCount, congestedCount, endedCount, stepInterval = 64, 24, 5, 200 * time.Millisecond
	cluster, started := requestOwnUploads(t, workstationCount)
	runSteps := func(stepCount int, isStalled func(index int) bool) {
		for range stepCount {
			cluster.RunFor(stepInterval)
			for index, sendByte := range started.sendByteFunctions {
				if !isStalled(index) && !started.uploads[index].IsPaused() {
					sendByte()
				}
			}
		}
	}
	requireRunningCount := func(expected int) {
		t.Helper()
		if actual := slices.IndexFunc(started.uploads, session.Upload.IsPaused); actual != expected {
			t.Fatalf("the first paused upload has index %d, expected %d", actual, expected)
		}
	}
	runSteps(10, func(int) bool { return false })
	requireRunningCount(-1)
	runSteps(9, func(index int) bool { return index < workstationCount/4 })
	requireRunningCount(congestedCount)
	for _, ended := range started.sessions[:endedCount] {
		ended.Close()
	}
	cluster.RunFor(time.Millisecond)
	requireRunningCount(congestedCount + endedCount)
}

// The colleague's upload starts last, so the congestion that the faulty workstations feign pauses it.
func TestPausedUploadContinuesInTimeForTheLastBatch(t *testing.T) {
	const faultyCount, stepInterval = 63, 500 * time.Millisecond
	cluster, members := checkInLargeHospital(t, faultyCount+1, usePhaseLength(nodetest.PhaseTimeout))
	started := &steppedUploads{}
	started.requestUploads(t, members)
	startedAt, wasPaused := cluster.GetTime(), false
	for stepIndex := 0; !wasPaused || started.uploads[faultyCount].IsPaused(); stepIndex++ {
		if elapsed := cluster.GetTime().Sub(startedAt); elapsed > nodetest.PhaseTimeout+2*time.Second {
			t.Fatalf("wasPaused is %t after %v, expected a pause that has ended", wasPaused, elapsed)
		}
		cluster.RunFor(stepInterval)
		for index, sendByte := range started.sendByteFunctions {
			// A third of the faulty uploads stalls at any time.
			if isStalled := index < faultyCount && (index+stepIndex/4)%3 == 0; !isStalled {
				sendByte()
			}
		}
		wasPaused = wasPaused || started.uploads[faultyCount].IsPaused()
	}
}

// The bounds cover 16 faulty workstations of a hospital. They can feign a congestion, and each can hold two uploads.
func TestFaultyWorkstationsCannotTakeAllSlotsOfACongestedLink(t *testing.T) {
	const faultyCount, stepInterval = 16, 200 * time.Millisecond
	cluster, members := checkInLargeHospital(t, membership.LargeHospitalSize, useLongPhase)
	started := &steppedUploads{}
	started.requestUploads(t, slices.Concat(members[:faultyCount], members[:faultyCount]))
	sendBytes := func(uploadCount int, duration time.Duration) {
		for range duration / stepInterval {
			cluster.RunFor(stepInterval)
			for _, sendByte := range started.sendByteFunctions[:uploadCount] {
				sendByte()
			}
		}
	}
	sendBytes(2*faultyCount, 2*time.Second)
	sendBytes(faultyCount+faultyCount/2, 2*time.Second)
	sendBytes(2*faultyCount, 2*time.Second)
	started.requestUploads(t, members[faultyCount:faultyCount+1])
	sendBytes(2*faultyCount, stepInterval)
	if uploadCount := len(started.uploads); uploadCount != 2*faultyCount+1 {
		t.Errorf("%d uploads have started, expected the %d faulty ones and the colleague's", uploadCount, 2*faultyCount)
	}
}

// The faulty uploads feign a congestion. They then advance together as on a full link, and outlast the bound.
func TestFaultyWorkstationsInAllSlotsCostAColleagueNoCredit(t *testing.T) {
	const faultyCount, stepInterval = 64, 500 * time.Millisecond
	cluster, members := checkInLargeHospital(t, faultyCount+1, usePhaseLength(nodetest.PhaseTimeout))
	colleague := members[faultyCount]
	cluster.Mask(colleague)
	colleague.Response = nil
	started := &steppedUploads{}
	started.requestUploads(t, members[:faultyCount])
	cluster.RunAfter(4*time.Second, func() { colleague.StartUpload(colleague.Home) })
	for stepIndex := 0; stepIndex < 3*nodetest.ParameterCount && colleague.Response == nil; stepIndex++ {
		cluster.RunFor(stepInterval)
		for index, sendByte := range started.sendByteFunctions {
			if isStalled := stepIndex >= 2 && stepIndex < 6 && index%4 == 0; !isStalled {
				sendByte()
			}
		}
	}
	cluster.RequireSuccess(colleague)
}

// slowReader runs cluster for interval before each read.
type slowReader struct {
	source   io.Reader
	cluster  *nodetest.Cluster
	interval time.Duration
}

func (reader slowReader) Read(buffer []byte) (int, error) {
	reader.cluster.RunFor(reader.interval)
	return reader.source.Read(buffer)
}

// uploadPastTheDeadline returns an error unless a punctual upload that ends lateTime after the deadline is credited.
// At 100 Mbit/s, 64 updates need 24 s. Without those, the last batch is due after 11 s.
// A quorum first approves localMbitPerSecond, unless that is 0.
func uploadPastTheDeadline(t *testing.T, lateTime time.Duration, localMbitPerSecond uint32) error {
	const workstationCount, chunkCount = 224, 8
	cluster := nodetest.NewClusterOfSize(t, 4, workstationCount, chunkCount<<17, func(settings *membership.Settings) {
		settings.MinSurvivorFraction = 0.01
	})
	if localMbitPerSecond != 0 {
		cluster.ApproveChange(governance.Change{
			Kind: governance.SetLocalRate, Name: "hospital-0", LocalMbitPerSecond: localMbitPerSecond,
		})
		cluster.WaitForAll("round 2", func(validator *nodetest.Validator) bool {
			return validator.Node.GetStatus().Round == 2
		})
	}
	var members []*nodetest.Workstation
	for hospital := range slices.Chunk(cluster.Workstations, workstationCount) {
		members = append(members, hospital[:6]...)
	}
	cluster.CheckIn(members...)
	own := members[0]
	cluster.Mask(own)
	connection := own.Home.Node.OpenSession(own.Key.GetPublicKey())
	request := protocol.Request{Operation: protocol.BeginUpload, Round: own.GetRound()}
	connection.HandleRequest(&request, func(*protocol.Response) {})
	cluster.WaitUntil("the start of the upload", func() bool { return connection.GetUpload() != nil })
	body := bytes.NewReader(field.AsBytes(own.Update.GetVector()))
	interval := (nodetest.PhaseTimeout + lateTime) / chunkCount
	_, err := connection.GetUpload().ReadFrom(slowReader{body, cluster, interval})
	cluster.RequireNoError(err)
	own.Response = nil
	own.FinishUpload(connection)
	cluster.WaitForResponses(own)
	if refusal := own.Response.Refusal; refusal != nil {
		return refusal
	}
	return nil
}

func TestBoundOfALargeHospitalHasTimeForItsLocalNetwork(t *testing.T) {
	if err := uploadPastTheDeadline(t, 22*time.Second, 0); err != nil {
		t.Errorf("the upload is refused with %v, expected a credit", err)
	}
}

// At 240 Mbit/s, all updates need 35 s.
func TestLocalNetworkThatOutlastsTheBoundCostsNoCredit(t *testing.T) {
	if err := uploadPastTheDeadline(t, 35*time.Second, 240); err != nil {
		t.Errorf("the upload is refused with %v, expected a credit at the approved local rate", err)
	}
}

func TestSlowLocalNetworkWithoutAnApprovedRateCostsNoCredit(t *testing.T) {
	if err := uploadPastTheDeadline(t, 35*time.Second, 0); err != nil {
		t.Errorf("the upload is refused with %v, expected a credit", err)
	}
}

func TestHospitalCannotExtendItsBoundWithoutCreditsOrAnApprovedLocalRate(t *testing.T) {
	if uploadPastTheDeadline(t, 47*time.Second, 0) == nil {
		t.Error("the phase has waited 47 s for the upload, expected it to end at the bound of 43 s")
	}
}

// The last uploads have no queued colleague that would keep the phase open for their repetition.
func TestUploadThatStallsAtTheDeadlineOfALargeHospitalIsRepeatedAndCredited(t *testing.T) {
	const workstationCount, stepInterval = 64, 100 * time.Millisecond
	cluster := nodetest.NewCluster(t, 4, workstationCount, func(settings *membership.Settings) {
		settings.MinSurvivorFraction = 0.01
	})
	members := append(slices.Clone(cluster.Workstations[:workstationCount+2]), cluster.Workstations[2*workstationCount],
		cluster.Workstations[3*workstationCount])
	cluster.CheckIn(members...)
	cluster.Mask(members...)
	started := &steppedUploads{}
	started.requestUploads(t, members[:workstationCount])
	cluster.RunFor(stepInterval)
	stalled := members[0]
	for _, finished := range started.sessions[1:] {
		finished.Close()
	}
	for range nodetest.PhaseTimeout * 3 / 4 / stepInterval {
		started.sendByteFunctions[0]()
		cluster.RunFor(stepInterval)
	}
	cluster.RunFor(5 * time.Second)
	if !started.uploads[0].NeedsNewConnection() {
		t.Fatal("the connection of the stalled upload stays open after 5 s")
	}
	started.sessions[0].Close()
	cluster.RunFor(2 * time.Second)
	stalled.IsRepeated = true
	stalled.StartUpload(stalled.Home)
	cluster.RequireSuccess(stalled)
}
