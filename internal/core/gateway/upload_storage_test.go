package gateway_test

import (
	"bytes"
	"io"
	"runtime"
	"slices"
	"syscall"
	"testing"
	"time"

	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/secagg/field"
	"tavora.example/fedledger/internal/testing/memoryspool"
	"tavora.example/fedledger/internal/testing/nodetest"
)

const (
	// spooledParameterCount ends in a partial chunk.
	spooledParameterCount = 300_007
	spooledUpdateBytes    = field.ElementSize * spooledParameterCount
	spooledHospitalSize   = 8
	residentUpdateCount   = 2
)

// startSpooling returns a cluster in the submit phase, and the spool and the workstations of validator 0.
// That validator has memory for residentUpdateCount updates.
func startSpooling(t *testing.T) (*nodetest.Cluster, *memoryspool.Spool, []*nodetest.Workstation) {
	cluster := nodetest.NewClusterOfSize(t, 4, spooledHospitalSize, spooledParameterCount)
	spool, own := enableSpool(cluster)
	return cluster, spool, own
}

func enableSpool(cluster *nodetest.Cluster) (*memoryspool.Spool, []*nodetest.Workstation) {
	spool := &memoryspool.Spool{}
	validator := cluster.Validators[0]
	validator.Spool = spool
	// The rest of a round is estimated at between 5 and 6 vectors.
	validator.WorkingSetBytes = (6 + residentUpdateCount) * spooledUpdateBytes
	validator.Start()
	cluster.RunFor(5 * time.Second)
	cluster.CheckIn(cluster.Workstations...)
	cluster.Mask(cluster.Workstations...)
	return spool, cluster.Workstations[:spooledHospitalSize]
}

func openUploadSession(cluster *nodetest.Cluster, workstation *nodetest.Workstation) nodetest.Session {
	session := cluster.Validators[0].Node.OpenSession(workstation.Key.GetPublicKey())
	session.HandleRequest(&protocol.Request{Operation: protocol.BeginUpload, Round: 1}, func(*protocol.Response) {})
	cluster.WaitUntil("an accepted upload", func() bool { return session.GetUpload() != nil })
	return session
}

// startUploads returns before the sealing rule stops waiting for the hospital's other workstations.
func startUploads(cluster *nodetest.Cluster, workstations ...*nodetest.Workstation) {
	for _, workstation := range workstations {
		workstation.StartUpload(cluster.Validators[0])
	}
	cluster.RunFor(20 * time.Millisecond)
}

func requireOpenFileCount(t *testing.T, spool *memoryspool.Spool, expected int) {
	t.Helper()
	if actual := len(spool.OpenFiles); actual != expected {
		t.Fatalf("the spool has %d open files, expected %d", actual, expected)
	}
}

func requireRefusalCode(t *testing.T, response *protocol.Response, expected protocol.RefusalCode) {
	t.Helper()
	if response.Refusal == nil || response.Refusal.Code != expected {
		t.Fatalf("the refusal is %v, expected code %v", response.Refusal, expected)
	}
}

func TestUpdatesBeyondTheMemoryAreSummedOnArrivalAndDeletedWhenFinalized(t *testing.T) {
	cluster, spool, own := startSpooling(t)
	startUploads(cluster, own[1:]...)
	requireOpenFileCount(t, spool, len(own)-1-residentUpdateCount)
	for _, file := range spool.OpenFiles {
		file.Content = nil // Sealing must not read it again.
	}
	startUploads(cluster, own[0])
	cluster.RequireSuccess(own...)
	cluster.RunFor(time.Second)
	requireOpenFileCount(t, spool, 0)
	cluster.Upload(cluster.Workstations[len(own):]...)
	cluster.RequirePublished(cluster.Workstations...)
}

// interruptingReader calls interrupt in place of its only read.
type interruptingReader struct{ interrupt func() }

func (reader interruptingReader) Read([]byte) (int, error) {
	reader.interrupt()
	return 0, io.EOF
}

// readWithInterruption passes the update of workstation to session, and calls interrupt after its first chunk.
func readWithInterruption(session nodetest.Session, workstation *nodetest.Workstation, interrupt func()) error {
	content := field.AsBytes(workstation.Update.GetVector())
	_, err := session.GetUpload().ReadFrom(io.MultiReader(bytes.NewReader(content[:len(content)/2]),
		interruptingReader{interrupt}, bytes.NewReader(content[len(content)/2:])))
	return err
}

func TestUploadInProgressIsInNoBatchUntilItIsComplete(t *testing.T) {
	// With one other spooled update, that one moves to a new running sum. With more, the incomplete one does.
	for _, spooledCount := range []int{1, 4} {
		cluster, spool, own := startSpooling(t)
		others := own[1:][:residentUpdateCount+spooledCount]
		startUploads(cluster, others...)
		session := openUploadSession(cluster, own[0])
		cluster.RequireNoError(readWithInterruption(session, own[0], func() { cluster.RequireSuccess(others...) }))
		spool.OpenFiles[len(spool.OpenFiles)-1].Content = nil // Sealing must not read it again.
		finish := protocol.Request{Operation: protocol.FinishUpload, Round: 1}
		session.HandleRequest(&finish, func(response *protocol.Response) {
			request, err := own[0].Update.Countersign(response.Commitment)
			cluster.RequireNoError(err)
			session.HandleRequest(&request, func(*protocol.Response) {})
		})
		cluster.Upload(cluster.Workstations[1+len(others):]...)
		cluster.RequirePublished(cluster.Workstations...)
	}
}

func TestAbandonedUploadLeavesTheSumEvenIfItsFileIsCorrupt(t *testing.T) {
	for _, flippedBits := range []byte{0, 1} {
		cluster, spool, own := startSpooling(t)
		startUploads(cluster, own[1:]...)
		session := openUploadSession(cluster, own[0])
		cluster.RunFor(time.Millisecond)
		cluster.RequireNoError(readWithInterruption(session, own[0], func() {
			spool.OpenFiles[len(spool.OpenFiles)-1].Content[0] ^= flippedBits
			session.Close()
			cluster.RequireSuccess(own[1:]...)
		}))
		cluster.Upload(cluster.Workstations[len(own):]...)
		cluster.RequirePublished(cluster.Workstations[1:]...)
		requireOpenFileCount(t, spool, 0)
	}
}

func TestSpooledUploadAllocatesNoVector(t *testing.T) {
	cluster, spool, _ := startSpooling(t)
	// The first upload of a hospital allocates its running sum.
	startUploads(cluster, cluster.Workstations[spooledHospitalSize+1])
	remote := cluster.Workstations[spooledHospitalSize]
	upload := openUploadSession(cluster, remote).GetUpload()
	source := bytes.NewReader(field.AsBytes(remote.Update.GetVector()))
	spool.OpenFiles[1].Content = make([]byte, 0, spooledUpdateBytes)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	_, err := upload.ReadFrom(source)
	runtime.ReadMemStats(&after)
	cluster.RequireNoError(err)
	if actual := after.TotalAlloc - before.TotalAlloc; actual >= spooledUpdateBytes {
		t.Errorf("the upload allocated %d bytes, expected fewer than %d", actual, spooledUpdateBytes)
	}
}

func TestSpooledMemberWithAWrongFingerprintIsBlamedAndSubtracted(t *testing.T) {
	cluster, _, own := startSpooling(t)
	startUploads(cluster, own[1:]...)
	var answer *protocol.Response
	own[0].SendUpdate(own[0].Home, func(session nodetest.Session, response *protocol.Response) {
		clear(own[0].Update.GetVector())
		request, err := own[0].Update.Countersign(response.Commitment)
		cluster.RequireNoError(err)
		session.HandleRequest(&request, func(response *protocol.Response) { answer = response })
	})
	cluster.RequireSuccess(own[1:]...)
	requireRefusalCode(t, answer, protocol.RefusalInvalid)
	cluster.Upload(cluster.Workstations[len(own):]...)
	cluster.RequirePublished(cluster.Workstations[1:]...)
}

func TestStalledUploadsThatHoldAllMemoryBlockNoOther(t *testing.T) {
	const stalledCount = residentUpdateCount + 1
	cluster, spool, own := startSpooling(t)
	for _, workstation := range own[:stalledCount] {
		openUploadSession(cluster, workstation)
	}
	cluster.Upload(cluster.Workstations[stalledCount:]...)
	cluster.RequirePublished(cluster.Workstations[stalledCount:]...)
	requireOpenFileCount(t, spool, 0)
}

// blockedReader closes started in its only Read, which returns when closed is closed.
type blockedReader struct {
	started chan struct{}
	closed  <-chan struct{}
}

func (reader blockedReader) Read([]byte) (int, error) {
	close(reader.started)
	<-reader.closed
	return 0, io.ErrClosedPipe
}

func TestReplacedUploadCountsAsMemoryWhileItsConnectionIsBlocked(t *testing.T) {
	cluster, spool, own := startSpooling(t)
	for range residentUpdateCount {
		upload := openUploadSession(cluster, own[0]).GetUpload()
		reader := blockedReader{started: make(chan struct{}), closed: t.Context().Done()}
		go func() { _, _ = upload.ReadFrom(reader) }()
		<-reader.started
	}
	openUploadSession(cluster, own[0])
	requireOpenFileCount(t, spool, 1)
}

func TestRepeatedUploadsOfAWorkstationHoldOneFileAndCountOnce(t *testing.T) {
	cluster, spool, own := startSpooling(t)
	startUploads(cluster, own[1:]...)
	initialCount := len(spool.OpenFiles)
	for range 4 {
		startUploads(cluster, own[len(own)-1])
	}
	requireOpenFileCount(t, spool, initialCount)
	cluster.Upload(slices.Concat(own[:1], cluster.Workstations[len(own):])...)
	cluster.RequirePublished(cluster.Workstations...)
}

func TestRemoteClientsLeaveMemoryAndDiskForTheOwnHospital(t *testing.T) {
	cluster, spool, own := startSpooling(t)
	openUploadSession(cluster, cluster.Workstations[len(own)])
	requireOpenFileCount(t, spool, 1)
	startUploads(cluster, own[:residentUpdateCount+1]...)
	requireOpenFileCount(t, spool, 2)
	const expected = (spooledHospitalSize - residentUpdateCount) * spooledUpdateBytes
	if actual := spool.OpenFiles[0].MinFreeBytes - spool.OpenFiles[1].MinFreeBytes; actual != expected {
		t.Errorf("a remote workstation leaves %d more bytes free than an own workstation, expected %d",
			actual, expected)
	}
}

func TestSpoolFailureBlamesNobodyAndLosesNoCredit(t *testing.T) {
	cluster, spool, own := startSpooling(t)
	last := own[len(own)-1]
	startUploads(cluster, own[1:len(own)-1]...)
	spool.WriteError = syscall.ENOSPC
	startUploads(cluster, last)
	requireRefusalCode(t, last.Response, protocol.RefusalUnavailable)

	// A repeated upload is outside the running sum, so sealing reads its corrupt file.
	spool.WriteError = nil
	startUploads(cluster, last)
	spool.OpenFiles[len(spool.OpenFiles)-1].Content[spooledUpdateBytes-field.ElementSize] ^= 1
	startUploads(cluster, own[0])
	cluster.WaitForResponses(own...)
	for _, workstation := range own {
		requireRefusalCode(t, workstation.Response, protocol.RefusalUnavailable)
	}
	cluster.Upload(cluster.Workstations...)
	cluster.RequirePublished(cluster.Workstations...)
	requireOpenFileCount(t, spool, 0)
}
