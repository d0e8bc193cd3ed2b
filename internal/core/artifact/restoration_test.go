package artifact

import (
	"bytes"
	"flag"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/model"
	"tavora.example/fedledger/internal/model/safetensors"
	"tavora.example/fedledger/internal/testing/memorystore"
	"tavora.example/fedledger/internal/testing/ratednet"
	"tavora.example/fedledger/internal/testing/virtualtime"
	"tavora.example/fedledger/internal/wire"
)

// At the limits, the flags are 1999000000 and 3m.
var (
	frozenModelBytes  = flag.Int("frozen-model-bytes", 16_000_000, "the size of the kept tensors")
	frozenRoundPeriod = flag.Duration("frozen-round-period", 30*time.Second, "the time between two models")
)

// pieceTime is that of the largest piece on 10 Mbit/s. The link of a model with smaller pieces is slower in proportion.
const pieceTime = 1678 * time.Millisecond

// frozenNetwork has a downloader on a slow link, and four sources of a model whose adapters change in each round.
type frozenNetwork struct {
	virtualtime.Clock
	manifest      *model.Manifest
	file          []byte
	digest        wire.Digest
	source, cache *Cache
	server        *Server
	disk          *memorystore.Store
	downloader    *Downloader
	downlink      ratednet.Queue
}

// newFrozenNetwork puts an adapter after each of 100 kept tensors, so hardly any range of the file stays unchanged.
func newFrozenNetwork() *frozenNetwork {
	const layerCount = 100
	network := &frozenNetwork{manifest: &model.Manifest{}, disk: memorystore.New()}
	for layer := range layerCount {
		for _, rule := range []model.Rule{model.Averaged, model.Kept} {
			spec := model.TensorSpec{
				Name: fmt.Sprint(layer, ".", rule), DType: safetensors.F32, Shape: []int{8}, Rule: rule,
			}
			if rule == model.Kept {
				spec.Shape[0] = *frozenModelBytes / layerCount / 4
			}
			network.manifest.Tensors = append(network.manifest.Tensors, spec)
		}
	}
	network.file = network.manifest.NewZeroFile()
	random := rand.NewChaCha8([32]byte{})
	for _, part := range network.manifest.SplitFile(network.file)[1:] {
		_, _ = random.Read(part.Data)
	}
	network.downlink.BytesPerSecond = int(float64(getPieceSize(len(network.file))) / pieceTime.Seconds())
	// The server takes the key of the source as that of its peer, so that its answer names the source.
	answerRequest := func(key identity.PublicKey, message wire.Message) {
		_, end := network.downlink.EnqueueBytes(network.Elapsed, len(message.Body))
		answer, _ := wire.DecodeHeader[Answer](message)
		receiver := network.downloader
		network.RunAfter(end-network.Elapsed, func() {
			if receiver == network.downloader {
				receiver.HandleAnswer(key, answer, message.Body)
			}
		})
	}
	network.source = NewCache(&testHost{clock: &network.Clock, deliver: answerRequest}, memorystore.New())
	network.source.Manifests = []*model.Manifest{network.manifest}
	network.server = NewServer(network.source)
	network.restartDownloader()
	return network
}

func (network *frozenNetwork) restartDownloader() {
	local := &testHost{clock: &network.Clock, isDownlinkFull: true}
	local.deliver = func(to identity.PublicKey, message wire.Message) {
		if request, _ := wire.DecodeHeader[Request](message); message.Kind == wire.KindArtifactRequest {
			network.server.Serve(to, *request)
		}
	}
	network.cache = NewCache(local, network.disk)
	network.downloader = NewDownloader(Config{
		Host: local, Holder: network.cache, Logger: slog.New(slog.DiscardHandler),
		RequestUpdate: func(time.Duration) {}, ReportRejection: func(identity.PublicKey, error) {},
	})
}

// runRound publishes another model, of which alone the sources hold a copy, and reports whether it has arrived in time.
func (network *frozenNetwork) runRound() (isStored bool) {
	for _, part := range network.manifest.SplitFile(network.file)[1:] {
		if !part.IsKept {
			part.Data[0]++
		}
	}
	network.digest = wire.HashBytes(network.file)
	network.source.Write(network.digest, network.file, func() { network.source.Retain([]wire.Digest{network.digest}) })
	for end := network.Elapsed + *frozenRoundPeriod; network.Elapsed < end; {
		network.RunFor(250 * time.Millisecond)
		network.downloader.Update(Plan{
			Digests: []wire.Digest{network.digest}, MaxSizeBytes: len(network.file), Threshold: 2,
			Sources: []identity.PublicKey{{1}, {2}, {3}, {4}},
		})
	}
	return network.cache.Has(network.digest)
}

func TestFrozenModelArrivesAcrossRoundsAndARestart(t *testing.T) {
	network := newFrozenNetwork()
	pieceBytes := getPieceSize(len(network.file))
	const maxRoundCount, restartRound = 12, 2
	roundCount := 1
	for ; !network.runRound(); roundCount++ {
		if roundCount == restartRound {
			network.restartDownloader()
		}
		if roundCount == maxRoundCount {
			t.Fatalf("%d bytes in %d rounds have not completed the model", network.downlink.TotalBytes, roundCount)
		}
	}
	firstBytes := network.downlink.TotalBytes
	t.Logf("%d bytes for a model of %d in %d rounds", firstBytes, len(network.file), roundCount)
	// Without steps, each round cancels the four pieces in transit. The restart also loses the unwritten ones.
	if limit := len(network.file) + (4*roundCount+2)*pieceBytes; firstBytes > limit {
		t.Errorf("the first model takes %d bytes, expected at most %d", firstBytes, limit)
	}
	network.restartDownloader()
	if !network.runRound() || network.downlink.TotalBytes-firstBytes > pieceBytes/8 {
		t.Errorf("the next model takes %d bytes, expected its adapters and its index",
			network.downlink.TotalBytes-firstBytes)
	}
	if !bytes.Equal(Load(network.disk, network.digest), network.file) {
		t.Error("the stored model differs from the published one")
	}
	if names := network.disk.ListBlobs(pieceDirectory); len(names) > 0 {
		t.Errorf("the disk holds the pieces %v after the download, expected none", names)
	}
}

func TestDamagedPieceOnTheDiskIsDownloadedAgain(t *testing.T) {
	network := newFrozenNetwork()
	network.runRound()
	for _, name := range network.disk.ListBlobs(pieceDirectory) {
		network.disk.WriteBlob(pieceDirectory+"/"+name, []byte("damaged"))
	}
	network.disk.WriteBlob(pieceDirectory+"/foreign", []byte("foreign"))
	network.restartDownloader()
	network.downlink.BytesPerSecond *= 100
	if !network.runRound() || !bytes.Equal(Load(network.disk, network.digest), network.file) {
		t.Error("the stored model differs from the published one")
	}
	if names := network.disk.ListBlobs(pieceDirectory); len(names) > 0 {
		t.Errorf("the disk holds the pieces %v after the download, expected none", names)
	}
}

func FuzzDecodeIndex(f *testing.F) {
	valid := newPieceIndex(3*minPieceBytes, []uint32{5, minPieceBytes + 1, minPieceBytes - 6, minPieceBytes})
	valid.hashes = make([]byte, valid.countPieces()*digestBytes)
	f.Add(uint32(valid.sizeBytes), len(valid.runs), valid.encodeIndex())
	f.Add(uint32(minPieceBytes+1), 0, make([]byte, 2*digestBytes))
	f.Fuzz(func(t *testing.T, sizeBytes uint32, runCount int, body []byte) {
		index, err := decodeIndex(&Answer{SizeBytes: max(int(sizeBytes), 1), RunCount: runCount}, body)
		if err != nil {
			return
		}
		totalBytes := 0
		for number := range index.countPieces() {
			ranges, pieceBytes := index.listRanges(number)
			if totalBytes += pieceBytes; pieceBytes == 0 || ranges[len(ranges)-1].end > index.sizeBytes {
				t.Fatalf("piece %d has the ranges %v of %d bytes", number, ranges, index.sizeBytes)
			}
		}
		if totalBytes != index.sizeBytes || !bytes.Equal(index.encodeIndex(), body) {
			t.Errorf("the pieces have %d bytes, expected %d and the same encoding", totalBytes, index.sizeBytes)
		}
	})
}

func FuzzParsePieceName(f *testing.F) {
	f.Add((&storedPiece{sizeBytes: 7}).getName())
	f.Fuzz(func(t *testing.T, name string) {
		if piece := parsePieceName(name); piece != nil && (piece.getName() != name || piece.sizeBytes < 1) {
			t.Errorf("%q is parsed as %+v", name, piece)
		}
	})
}
