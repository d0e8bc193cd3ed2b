package artifact

import (
	"bytes"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tavora.example/fedledger/internal/host"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/testing/memorystore"
	"tavora.example/fedledger/internal/testing/virtualtime"
	"tavora.example/fedledger/internal/wire"
)

// testHost delivers each message after a millisecond of virtual time.
type testHost struct {
	host.Host
	clock          *virtualtime.Clock
	isDownlinkFull bool
	deliver        func(to identity.PublicKey, message wire.Message)
}

func (local *testHost) Now() time.Time { return time.Unix(1, 0).Add(local.clock.Elapsed) }

func (local *testHost) Go(work func() func()) { local.clock.RunAfter(0, work()) }

func (local *testHost) Send(to identity.PublicKey, message wire.Message) {
	local.clock.RunAfter(time.Millisecond, func() { local.deliver(to, message) })
}

func (local *testHost) GetProgress(identity.PublicKey, wire.Kind) host.Progress {
	return host.Progress{IsDownlinkFull: local.isDownlinkFull}
}

// network has a downloader of content, and 7 sources that hold nothing at first.
type network struct {
	virtualtime.Clock
	content []byte
	digest  wire.Digest
	keys    []identity.PublicKey
	disks   []*memorystore.Store
	// withholdsPieces marks the sources that answer only with their index.
	withholdsPieces [7]bool
	isDownlinkFull  bool
	// evictionCount is how often the holder drops the artifact as soon as it is stored.
	evictionCount int
}

func newNetwork(pieceCount int) *network {
	created := &network{content: make([]byte, (pieceCount-1)*minPieceBytes+5)}
	_, _ = rand.NewChaCha8([32]byte{}).Read(created.content)
	created.digest = wire.HashBytes(created.content)
	for index := range byte(7) {
		created.keys = append(created.keys, identity.PublicKey{index, 1})
		created.disks = append(created.disks, memorystore.New())
	}
	return created
}

type evictingHolder struct {
	*Cache
	network *network
}

func (holder evictingHolder) Write(digest wire.Digest, data []byte, done func()) {
	holder.network.evictionCount--
	if holder.network.evictionCount < 0 {
		holder.Cache.Write(digest, data, done)
	}
}

// requireDownload runs a download, which must take at most timeout.
func (network *network) requireDownload(t *testing.T, timeout time.Duration) {
	t.Helper()
	local := &testHost{clock: &network.Clock, isDownlinkFull: network.isDownlinkFull}
	disk := memorystore.New()
	downloader := NewDownloader(Config{
		Host: local, Holder: evictingHolder{NewCache(local, disk), network}, Logger: slog.New(slog.DiscardHandler),
		RequestUpdate: func(time.Duration) {}, ReportRejection: func(identity.PublicKey, error) {},
	})
	var servers []*Server
	for index, key := range network.keys {
		remote := &testHost{clock: &network.Clock, deliver: func(_ identity.PublicKey, message wire.Message) {
			answer, _ := wire.DecodeHeader[Answer](message)
			if answer.Request.Number == IndexNumber || !network.withholdsPieces[index] {
				downloader.HandleAnswer(key, answer, message.Body)
			}
		}}
		servers = append(servers, NewServer(NewCache(remote, network.disks[index])))
	}
	local.deliver = func(to identity.PublicKey, message wire.Message) {
		if request, _ := wire.DecodeHeader[Request](message); message.Kind == wire.KindArtifactRequest {
			servers[to[0]].Serve(identity.PublicKey{}, *request)
		}
	}
	for network.Elapsed < timeout {
		downloader.Update(Plan{
			Digests: []wire.Digest{network.digest}, MaxSizeBytes: 1 << 30, Sources: network.keys, Threshold: 3,
		})
		network.RunFor(10 * time.Millisecond)
	}
	if actual, _ := disk.ReadBlob(GetBlobName(network.digest)); !bytes.Equal(actual, network.content) {
		t.Errorf("the downloader stores %d bytes after %v, expected the artifact", len(actual), timeout)
	}
}

// A proposed model has only one honest holder, so no index of it is proven.
func TestOnlyHolderOutlastsTwoSourcesWithAnotherIndex(t *testing.T) {
	for withholdsPieces, timeout := range map[bool]time.Duration{false: time.Second, true: 3 * time.Second} {
		network := newNetwork(4)
		network.disks[6].WriteBlob(GetBlobName(network.digest), network.content)
		for index := range 2 {
			network.disks[index].WriteBlob(GetBlobName(network.digest), network.content[1:])
			network.withholdsPieces[index] = withholdsPieces
		}
		network.requireDownload(t, timeout)
	}
}

func TestWithheldPieceIsRequestedAgainWhileTheLinkIsFull(t *testing.T) {
	network := newNetwork(maxLagPieceCount + windowSize)
	for _, disk := range network.disks {
		disk.WriteBlob(GetBlobName(network.digest), network.content)
	}
	network.withholdsPieces[0] = true
	network.isDownlinkFull = true
	network.requireDownload(t, time.Second)
}

// A light gateway keeps only one of the artifacts that clients ask for in memory.
func TestArtifactThatIsEvictedAtOnceIsDownloadedAgain(t *testing.T) {
	network := newNetwork(2)
	network.disks[0].WriteBlob(GetBlobName(network.digest), network.content)
	network.evictionCount = 1
	network.requireDownload(t, 2*time.Second)
}

func TestServerSendsNoPieceThatTheDiskHasChanged(t *testing.T) {
	network := newNetwork(4)
	var bodies [][]byte
	local := &testHost{clock: &network.Clock, deliver: func(_ identity.PublicKey, message wire.Message) {
		bodies = append(bodies, message.Body)
	}}
	disk := network.disks[0]
	disk.WriteBlob(GetBlobName(network.digest), network.content)
	server := NewServer(NewCache(local, disk))
	for _, number := range []int{3, 4, -2, 0} {
		server.Serve(network.keys[1], Request{Digest: network.digest, Number: number})
		network.RunFor(time.Second)
		disk.WriteBlob(GetBlobName(network.digest), []byte{^network.content[0]}, network.content[1:])
	}
	expected := [][]byte{network.content[3*minPieceBytes:], nil, nil, nil}
	if !slices.EqualFunc(bodies, expected, bytes.Equal) {
		t.Errorf("%d answers differ from the last piece and 3 denials", len(bodies))
	}
}

func TestFastValidatorsAreAskedFirst(t *testing.T) {
	sources := newNetwork(4).keys
	var hospitals []membership.Hospital
	for index, rate := range []uint32{30, 300, 1000, 1000, 300, 1000, 1000} {
		hospitals = append(hospitals, membership.Hospital{Key: sources[index], LinkMbitPerSecond: rate})
	}
	SortByLinkRate(sources, hospitals)
	var actual []byte
	for _, key := range sources {
		actual = append(actual, key[0])
	}
	if expected := []byte{2, 3, 5, 1, 6, 4, 0}; !bytes.Equal(actual, expected) {
		t.Errorf("the order is %v, expected %v", actual, expected)
	}
}

func TestServerChargesThePackingOfAPiece(t *testing.T) {
	network := newNetwork(4)
	var scannedSizes []int
	local := &testHost{clock: &network.Clock, deliver: func(_ identity.PublicKey, message wire.Message) {
		scannedSizes = append(scannedSizes, message.GetScannedBytes())
	}}
	network.disks[0].WriteBlob(GetBlobName(network.digest), network.content)
	server := NewServer(NewCache(local, network.disks[0]))
	for _, isPacked := range []bool{false, true} {
		server.Serve(network.keys[1], Request{Digest: network.digest, IsPacked: isPacked})
		network.RunFor(time.Second)
	}
	if expected := []int{0, minPieceBytes}; !slices.Equal(scannedSizes, expected) {
		t.Errorf("the answers have scanned %v bytes, expected %v", scannedSizes, expected)
	}
}
