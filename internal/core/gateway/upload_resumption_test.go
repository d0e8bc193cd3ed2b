package gateway_test

import (
	"bytes"
	"io"
	"slices"
	"testing"
	"time"

	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/secagg/field"
	"tavora.example/fedledger/internal/testing/nodetest"
)

const uploadChunkBytes = protocol.UploadStepBytes

// beginResumableUpload returns the session and the answer of a BeginUpload with the UploadID of workstation.
func beginResumableUpload(
	cluster *nodetest.Cluster, workstation *nodetest.Workstation,
) (session nodetest.Session, answer *protocol.Response) {
	session = workstation.Home.Node.OpenSession(workstation.Key.GetPublicKey())
	request := protocol.Request{Operation: protocol.BeginUpload, Round: 1, UploadID: workstation.UploadID}
	session.HandleRequest(&request, func(response *protocol.Response) { answer = response })
	cluster.WaitUntil("the answer to BeginUpload", func() bool { return answer != nil })
	return session, answer
}

// sendPartOfUpdate continues the upload of workstation with sizeBytes, and calls interrupt before its reader fails.
func sendPartOfUpdate(
	t *testing.T, cluster *nodetest.Cluster, workstation *nodetest.Workstation, sizeBytes int, interrupt func(),
) nodetest.Session {
	t.Helper()
	session, answer := beginResumableUpload(cluster, workstation)
	if answer.Refusal != nil {
		t.Fatalf("BeginUpload is refused with %v, expected no refusal", answer.Refusal)
	}
	part := field.AsBytes(workstation.Update.GetVector())[answer.ReceivedBytes:][:sizeBytes]
	_, err := session.GetUpload().ReadFrom(io.MultiReader(bytes.NewReader(part), interruptingReader{interrupt}))
	if err == nil {
		t.Fatalf("a body of %d bytes is accepted, expected an error", sizeBytes)
	}
	return session
}

func requireReceivedBytes(t *testing.T, workstation *nodetest.Workstation, expected int) {
	t.Helper()
	if workstation.ReceivedBytes != expected {
		t.Errorf("the upload continues after %d bytes, expected %d", workstation.ReceivedBytes, expected)
	}
}

func requireAllPublished(cluster *nodetest.Cluster, credited ...*nodetest.Workstation) {
	cluster.Upload(slices.DeleteFunc(slices.Clone(cluster.Workstations), func(other *nodetest.Workstation) bool {
		return slices.Contains(credited, other)
	})...)
	cluster.RequirePublished(cluster.Workstations...)
}

func TestInterruptedUploadContinuesAfterItsLastChunk(t *testing.T) {
	// The update is in memory, in a running sum that a batch seals meanwhile, or in one that stays open.
	for _, test := range []struct {
		earlierCount int
		isSealed     bool
	}{{0, false}, {residentUpdateCount + 1, true}, {residentUpdateCount + 3, true}, {residentUpdateCount + 1, false}} {
		cluster, _, own := startSpooling(t)
		earlier, resumed := own[1:][:test.earlierCount], own[0]
		resumed.UploadID = 7
		startUploads(cluster, earlier...)
		sendPartOfUpdate(t, cluster, resumed, uploadChunkBytes+1001, func() {}).Close()
		if test.isSealed {
			cluster.RequireSuccess(earlier...)
		}
		sendPartOfUpdate(t, cluster, resumed, uploadChunkBytes+2, func() {}).Close()
		cluster.Upload(resumed)
		requireReceivedBytes(t, resumed, 2*uploadChunkBytes)
		requireAllPublished(cluster, own[:1+test.earlierCount]...)
	}
}

// The workstation has left a connection on which the gateway still waits for a byte.
func TestContinuedUploadWaitsForTheEndOfTheEarlierReader(t *testing.T) {
	cluster, _, own := startSpooling(t)
	resumed := own[0]
	resumed.UploadID = 7
	session, _ := beginResumableUpload(cluster, resumed)
	body := session.GetUpload()
	content := field.AsBytes(resumed.Update.GetVector())
	garbage := bytes.Repeat([]byte{1}, len(content))
	_, err := body.ReadFrom(io.MultiReader(bytes.NewReader(content[:uploadChunkBytes]), readerFunc(
		func(buffer []byte) (int, error) {
			resumed.StartUpload(resumed.Home)
			cluster.RunFor(time.Second)
			if !body.NeedsNewConnection() || resumed.ReceivedBytes != 0 {
				t.Errorf("NeedsNewConnection is %t and the next upload has started at %d, expected true and no start",
					body.NeedsNewConnection(), resumed.ReceivedBytes)
			}
			return copy(buffer[:1000], garbage), nil
		})))
	if err == nil {
		t.Error("the earlier connection has completed the update, expected an error")
	}
	cluster.RequireSuccess(resumed)
	requireReceivedBytes(t, resumed, uploadChunkBytes)
	requireAllPublished(cluster, resumed)
}

func TestOnlyTheSameWorkstationAndIDContinueAnUpload(t *testing.T) {
	cluster, _, own := startSpooling(t)
	for _, interrupted := range own[:3] {
		interrupted.UploadID = 7
	}
	own[2].UploadID = 0
	for _, interrupted := range own[:3] {
		sendPartOfUpdate(t, cluster, interrupted, uploadChunkBytes, func() {}).Close()
	}
	own[0].UploadID = 8
	own[3].UploadID = 7
	others := []*nodetest.Workstation{own[0], own[2], own[3]}
	cluster.Upload(others...)
	for _, other := range others {
		requireReceivedBytes(t, other, 0)
	}
	requireAllPublished(cluster, others...)
}

func TestCompleteUpdateIsContinuedOnce(t *testing.T) {
	cluster, _, own := startSpooling(t)
	resumed := own[0]
	resumed.UploadID = 7
	for _, expected := range []int{0, spooledUpdateBytes, 0} {
		hasCommitment := false
		resumed.SendUpdate(resumed.Home, func(_ nodetest.Session, response *protocol.Response) {
			hasCommitment = hasCommitment || response.Commitment != nil
		})
		cluster.RunFor(100 * time.Millisecond)
		requireReceivedBytes(t, resumed, expected)
		if hasCommitment {
			t.Fatal("the update is sealed, expected it to wait for its colleagues")
		}
	}
	requireAllPublished(cluster)
}

// The ledger would reject a second batch with the update, after it has crossed the hospital's link.
func TestContinuedUpdateIsNotSealedBesideTheBatchThatItHasSigned(t *testing.T) {
	cluster, _, own := startSpooling(t)
	resumed := own[0]
	resumed.UploadID = 7
	startUploads(cluster, own[1:]...)
	for _, validator := range cluster.Validators[2:] {
		validator.Stop()
	}
	resumed.SendUpdate(resumed.Home, func(session nodetest.Session, response *protocol.Response) {
		request, err := resumed.Update.Countersign(response.Commitment)
		cluster.RequireNoError(err)
		session.HandleRequest(&request, func(*protocol.Response) {})
		session.Close()
	})
	cluster.RunFor(time.Second)
	var answer *protocol.Response
	resumed.SendUpdate(resumed.Home, func(_ nodetest.Session, response *protocol.Response) { answer = response })
	cluster.RunFor(6 * time.Second)
	requireReceivedBytes(t, resumed, spooledUpdateBytes)
	for _, validator := range cluster.Validators[2:] {
		validator.Start()
	}
	cluster.WaitUntil("the answer to FinishUpload", func() bool { return answer != nil })
	if answer.Proof == nil {
		t.Errorf("the answer is %+v, expected the receipt of the first batch", answer)
	}
}

func TestUploadThatNobodyContinuesIsDeleted(t *testing.T) {
	cluster := nodetest.NewClusterOfSize(t, 4, spooledHospitalSize, spooledParameterCount, useLongPhase)
	spool, own := enableSpool(cluster)
	startUploads(cluster, own[1:][:residentUpdateCount]...)
	own[0].UploadID = 7
	for range 3 {
		own[0].UploadID++
		sendPartOfUpdate(t, cluster, own[0], uploadChunkBytes, func() {}).Close()
	}
	cluster.RunFor(29 * time.Second)
	requireOpenFileCount(t, spool, 1)
	cluster.RunFor(2 * time.Second)
	requireOpenFileCount(t, spool, 0)
}

// startUploadPastTheDeadline returns a workstation whose connection has ended just after the deadline, with one chunk.
func startUploadPastTheDeadline(t *testing.T) (*nodetest.Cluster, *nodetest.Workstation) {
	cluster := nodetest.NewClusterOfSize(t, 4, 2, 4*uploadChunkBytes/field.ElementSize)
	cluster.CheckIn(cluster.Workstations...)
	cluster.Mask(cluster.Workstations...)
	resumed := cluster.Workstations[0]
	resumed.UploadID = 7
	for _, other := range cluster.Workstations[1:] {
		other.StartUpload(other.Home)
	}
	cluster.RunFor(nodetest.PhaseTimeout - time.Second)
	sendPartOfUpdate(t, cluster, resumed, uploadChunkBytes, func() { cluster.RunFor(2 * time.Second) }).Close()
	return cluster, resumed
}

func TestPunctualUploadIsCreditedAfterSeveralLostConnectionsPastTheDeadline(t *testing.T) {
	cluster, resumed := startUploadPastTheDeadline(t)
	for range 2 {
		cluster.RunFor(700 * time.Millisecond)
		sendPartOfUpdate(t, cluster, resumed, uploadChunkBytes, func() {}).Close()
	}
	cluster.RunFor(700 * time.Millisecond)
	cluster.Upload(resumed)
	requireReceivedBytes(t, resumed, 3*uploadChunkBytes)
	cluster.RequirePublished(cluster.Workstations...)
}

func TestConnectionsWithoutProgressDoNotHoldADuePhase(t *testing.T) {
	cluster, resumed := startUploadPastTheDeadline(t)
	sendPartOfUpdate(t, cluster, resumed, uploadChunkBytes-1, func() {}).Close()
	if _, answer := beginResumableUpload(cluster, resumed); answer.Refusal == nil {
		t.Error("a late request after one that added no chunk is accepted, expected a refusal")
	}
	requireRoundEndsWithin(t, cluster, 3*time.Second)
}
