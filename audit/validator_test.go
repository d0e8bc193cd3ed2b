package audit

import (
	"cmp"
	"fmt"
	"log/slog"
	"net"
	"reflect"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/keyfile"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/transport"
	"tavora.example/fedledger/internal/validator/server"
)

const entriesPerResponse = 3

// testValidator serves a testLog over the real transport. Without a log it refuses all requests.
type testValidator struct {
	mutex sync.Mutex
	log   *testLog
	// checkpoint, if not empty, replaces that of log.
	checkpoint string
	// entries replaces the entries of log. A request beyond them is refused.
	entries          [][]byte
	servedEntryCount int
	// missingEntryCount is stated in the status, and the next refusedPageCount requests for entries are refused.
	missingEntryCount, refusedPageCount atomic.Int64
	// Requests for entries before firstServedIndex are refused.
	firstServedIndex atomic.Int64
}

func (*testValidator) SetWorkCharger(func(time.Duration)) {}

func (*testValidator) GetUpload() server.Upload { return nil }
func (*testValidator) Close()                   {}

func (validator *testValidator) HandleRequest(request *protocol.Request, reply func(*protocol.Response)) {
	validator.mutex.Lock()
	defer validator.mutex.Unlock()
	log, entryCount := validator.log, int64(len(validator.entries))
	switch {
	case request.Operation == protocol.GetStatus:
		reply(&protocol.Response{Status: &protocol.Status{MissingEntryCount: validator.missingEntryCount.Load()}})
	case log != nil && request.Operation == protocol.GetCheckpoint:
		reply(&protocol.Response{
			Checkpoint: cmp.Or(validator.checkpoint, log.signCheckpoint()),
			Epochs:     log.epochs[min(len(log.epochs), int(request.KnownEpoch)-1):],
		})
	case request.Start < validator.firstServedIndex.Load():
		reply(protocol.Refuse(protocol.RefusalUnavailable, "test gap"))
	case log != nil && request.Start < entryCount && validator.refusedPageCount.Add(-1) < 0:
		entries := validator.entries[request.Start:min(request.End, request.Start+entriesPerResponse, entryCount)]
		validator.servedEntryCount += len(entries)
		reply(&protocol.Response{Entries: entries})
	default:
		reply(protocol.Refuse(protocol.RefusalUnavailable, "test refusal"))
	}
}

func (validator *testValidator) serveLog(log *testLog, entries [][]byte) {
	validator.mutex.Lock()
	defer validator.mutex.Unlock()
	validator.log, validator.entries, validator.servedEntryCount = log, entries, 0
}

func (validator *testValidator) countServedEntries() int {
	validator.mutex.Lock()
	defer validator.mutex.Unlock()
	return validator.servedEntryCount
}

// syncFixture is the 4 validators of genesis and one auditor.
type syncFixture struct {
	genesis    *Genesis
	validators []*testValidator
	options    SyncOptions
	directory  string
}

func newSyncFixture(t *testing.T) *syncFixture {
	t.Parallel()
	fixture := &syncFixture{
		genesis: newTestGenesis(8), options: SyncOptions{KeyDirectory: t.TempDir()}, directory: t.TempDir(),
	}
	auditorKey, err := keyfile.CreateIdentity(fixture.options.KeyDirectory)
	requireSuccess(t, err)
	for index := range fixture.genesis.parsed.Membership.Hospitals {
		hospital := &fixture.genesis.parsed.Membership.Hospitals[index]
		validator := &testValidator{}
		logger := slog.New(slog.DiscardHandler)
		clientServer := &server.Server{
			Post:           func(_ any, event func()) { event() },
			OpenSession:    func(identity.PublicKey, protocol.MemoryReserver) server.Session { return validator },
			Timeouts:       server.GetDefaultTimeouts(),
			GetEgressBytes: func() uint64 { return 0 },
		}
		mesh, err := transport.NewMesh(transport.MeshConfig{Key: deriveKey(hospital.Name), Logger: logger})
		requireSuccess(t, err)
		acceptor := transport.NewAcceptor(transport.AcceptorConfig{
			Mesh: mesh, ServeClient: clientServer.ServeClient, Logger: logger,
		})
		acceptor.SetAccess(nil, 0, func(key identity.PublicKey) bool { return key == auditorKey.GetPublicKey() })
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		requireSuccess(t, err)
		var serving sync.WaitGroup
		serving.Go(func() { _ = acceptor.Serve(t.Context(), listener) })
		t.Cleanup(serving.Wait)
		hospital.Address, fixture.validators = listener.Addr().String(), append(fixture.validators, validator)
	}
	return fixture
}

// serveLogs gives one log to each of the first validators, and none to the others.
func (fixture *syncFixture) serveLogs(logs ...*testLog) {
	for index, validator := range fixture.validators {
		if validator.serveLog(nil, nil); index < len(logs) {
			validator.serveLog(logs[index], logs[index].entries)
		}
	}
}

func (fixture *syncFixture) syncLog(t *testing.T) (*SyncResult, error) {
	return Sync(t.Context(), fixture.genesis, fixture.directory, fixture.options)
}

func (fixture *syncFixture) requireSync(t *testing.T, expected *testLog) *SyncResult {
	t.Helper()
	result, err := fixture.syncLog(t)
	requireSuccess(t, err)
	fixture.requireCopy(t, expected)
	return result
}

func (fixture *syncFixture) requireCopy(t *testing.T, expected *testLog, redundantNames ...string) {
	t.Helper()
	report, err := Verify(t.Context(), fixture.genesis, fixture.directory)
	requireSuccess(t, err)
	if len(redundantNames) > 0 {
		if !strings.Contains(report.Warning, fmt.Sprintf("%q", redundantNames)) {
			t.Fatalf("the warning is %q, expected one about %q", report.Warning, redundantNames)
		}
		report.Warning = ""
	}
	expectedReport, err := Verify(t.Context(), fixture.genesis, expected.writeDirectory(t))
	if requireSuccess(t, err); !reflect.DeepEqual(report, expectedReport) {
		t.Fatalf("the copy is %+v, expected %+v", *report, *expectedReport)
	}
}
