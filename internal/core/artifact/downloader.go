package artifact

import (
	"cmp"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"tavora.example/fedledger/internal/host"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/model"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/transfer"
	"tavora.example/fedledger/internal/wire"
)

const (
	// windowSize pieces are requested at a time, each from another source, which keeps the link full between requests.
	windowSize = 6
	// A piece that maxLagPieceCount others have overtaken is requested from a second source.
	maxLagPieceCount = 3 * windowSize
	// maxBegunCount bounds the incomplete artifacts in memory, beside the most urgent one.
	maxBegunCount = 1
	// retryInterval spaces the requests for artifacts that no source has.
	retryInterval = 500 * time.Millisecond
	// arrivalTimeout covers the sources' write of a new artifact, which is no reason to take a costlier route.
	arrivalTimeout = 10 * time.Second
)

// Holder stores the artifacts of a Downloader. Cache implements it.
type Holder interface {
	Has(digest wire.Digest) bool
	IsWriting(digest wire.Digest) bool
	Read(digest wire.Digest, use func(data []byte))
	ReadCopy(digest wire.Digest, use func(data []byte))
	Write(digest wire.Digest, data []byte, done func())
	WriteAggregate(digest wire.Digest, data []byte, done func())
	getCache() *Cache
}

// Config holds the dependencies of a Downloader.
type Config struct {
	Host          host.Host
	TimeoutFactor host.TimeoutFactor
	Holder        Holder
	Logger        *slog.Logger
	// RequestUpdate asks the owner to call Update after delay.
	RequestUpdate func(delay time.Duration)
	// ReportRejection receives the source of each wrong answer.
	ReportRejection func(from identity.PublicKey, cause error)
}

// Plan says what a Downloader must get, and from whom.
type Plan struct {
	// Digests lists the artifacts to hold, most urgent first. The owner may yet compute those of Computed.
	Digests, Computed []wire.Digest
	// Aggregates lists the artifacts that travel packed, beside those of Lineages.
	Aggregates   []wire.Digest
	MaxSizeBytes int
	Lineages     []Lineage
	// Sources is in order of preference, and any Threshold of them include an honest one.
	Sources   []identity.PublicKey
	Threshold int
	// IsShared keeps each finished download for a moment, for the Server of the hospital's other gateway.
	IsShared bool
}

// Downloader gets the artifacts that a validator or a light gateway lacks, by the way that takes the fewest bytes.
type Downloader struct {
	Config
	fetcher *transfer.Fetcher
	plan    Plan
	// downloads has an element for each artifact that the plan needs from a peer.
	downloads map[wire.Digest]*download
	// needed lists those of the last Update, most urgent first, and current is the one that had the window, or nil.
	needed  []*download
	current *download
	// application is the step whose inputs are being gathered or applied, or nil.
	application *application
	// failedSteps holds the aggregates that have led to another model.
	failedSteps map[wire.Digest]bool
	// fileSizes holds the size of a model of each manifest that the plan has needed.
	fileSizes   map[*model.Manifest]int
	histories   map[membership.StudyID]*stepHistory
	historyFile *historyFile
	pieces      *PieceStore
	// overdueRestoration is the last one that has timed out, or nil.
	overdueRestoration *restoration
	// lastSource has supplied the last artifact of one piece, so it is asked first for the next.
	lastSource identity.PublicKey
	// progressAt is when a source last delivered, or stated that the artifact is arriving at it.
	progressAt, retriedAt time.Time
	// receivedBytes is the size in which all verified pieces have traveled.
	receivedBytes int
	finished      finishedDownload
}

// NewDownloader returns a downloader that does nothing before Update.
func NewDownloader(config Config) *Downloader {
	inbox := transfer.Inbox{Host: config.Host, TimeoutFactor: config.TimeoutFactor, Kind: wire.KindArtifact}
	return &Downloader{
		Config: config, fetcher: transfer.NewFetcher(inbox), downloads: map[wire.Digest]*download{},
		failedSteps: map[wire.Digest]bool{}, fileSizes: map[*model.Manifest]int{},
		histories:   map[membership.StudyID]*stepHistory{},
		historyFile: loadHistoryFile(config.Holder.getCache()),
		pieces:      NewPieceStore(config.Holder.getCache(), pieceDirectory),
	}
}

// SortByLinkRate moves each of sources forward in proportion to its approved rate. If their order differs between
// processes, the validators then serve in about that proportion.
func SortByLinkRate(sources []identity.PublicKey, hospitals []membership.Hospital) {
	scores := make(map[identity.PublicKey]int64, len(sources))
	for position, key := range sources {
		scores[key] = int64(position+1) << 24
	}
	for index := range hospitals {
		scores[hospitals[index].Key] /= int64(hospitals[index].GetLinkMbitPerSecond())
	}
	slices.SortStableFunc(sources, func(left, right identity.PublicKey) int {
		return cmp.Compare(scores[left], scores[right])
	})
}

// Update sends the requests that are due. It forgets the downloads that plan does not need.
func (downloader *Downloader) Update(plan Plan) {
	if index := slices.Index(plan.Sources, downloader.lastSource); index > 0 {
		plan.Sources = slices.Concat(plan.Sources[index:index+1], plan.Sources[:index], plan.Sources[index+1:])
	}
	plan.Lineages = downloader.extendLineages(plan.Lineages)
	downloader.plan = plan
	downloader.expireFinished()
	needed := downloader.listDownloads()
	downloader.needed = needed
	for _, download := range needed {
		downloader.updateRestoration(download)
	}
	downloader.pieces.expirePieces(needed)
	downloader.pieces.UpdateDisk()
	if len(needed) == 0 {
		downloader.current = nil
		downloader.fetcher.Update()
		return
	}
	// An artifact that no peer has can stay missing for good. Each pass over all peers therefore moves it behind the
	// other artifacts, and the passes are spaced.
	current := slices.MinFunc(needed, func(left, right *download) int { return left.passCount - right.passCount })
	downloader.current = current
	now := downloader.Host.Now()
	interval := downloader.TimeoutFactor.Scale(retryInterval)
	if !current.isAwaitingArrival(now) {
		interval *= time.Duration(len(plan.Sources))
	}
	if current.isPassEnded && now.Sub(downloader.retriedAt) >= interval {
		current.beginPass()
		downloader.retriedAt = now
	}
	currentItems := current.listItems(&plan, windowSize)
	items := slices.Clone(currentItems)
	begunCount := 0
	for _, other := range needed {
		// A download that has begun goes on, or a slow link would finish none.
		if other == current || other.assembly == nil && !downloader.fetcher.IsReceiving(other.request) {
			continue
		}
		if begunCount < maxBegunCount && !current.assembly.sharesKeptTensors(other.assembly) {
			begunCount++
			items = append(items, other.listItems(&plan, 1)...)
		} else {
			other.assembly = nil
		}
	}
	current.sentCount += downloader.fetcher.Update(items...)
	downloader.updatePass(current, currentItems)
}

// ForgetSources is called before an Update with other sources, to which the denials of the former ones do not apply.
func (downloader *Downloader) ForgetSources() {
	for _, download := range downloader.downloads {
		download.beginPass()
		clear(download.denials)
		download.passCount = 0
		download.deniedPassCount = 0
		download.sentCount = 0
	}
	downloader.fetcher.Update()
}

// listDownloads returns a download for each artifact that must come from a peer, most urgent first.
func (downloader *Downloader) listDownloads() (needed []*download) {
	plan := &downloader.plan
	isNeeded := map[wire.Digest]bool{}
	for _, digest := range downloader.planSteps() {
		if isNeeded[digest] {
			continue
		}
		isNeeded[digest] = true
		if downloader.downloads[digest] == nil {
			isPacked := slices.Contains(plan.Aggregates, digest) ||
				plan.hasStep(func(step protocol.ModelStep) bool { return step.Aggregate == digest })
			downloader.downloads[digest] = newDownload(digest, isPacked)
			timeout := downloader.TimeoutFactor.Scale(arrivalTimeout)
			downloader.downloads[digest].arrivalDeadline = downloader.Host.Now().Add(timeout)
		}
		needed = append(needed, downloader.downloads[digest])
	}
	for digest, other := range downloader.downloads {
		if isNeeded[digest] {
			continue
		}
		other.assembly = nil
		// The choice of a route depends on the denials that the other route has met.
		if other.deniedPassCount == 0 || !plan.isInSteps(digest) {
			delete(downloader.downloads, digest)
		}
	}
	return needed
}

// updatePass ends the pass of current if none of its sources delivers any of items.
func (downloader *Downloader) updatePass(current *download, items []transfer.Item) {
	isAwaiting := false
	for _, item := range items {
		isAwaiting = isAwaiting || downloader.fetcher.IsAwaiting(item.ID)
		if downloader.fetcher.IsReceiving(item.ID) && downloader.fetcher.IsAwaiting(item.ID) {
			downloader.progressAt = downloader.Host.Now()
		}
	}
	// The fetcher asks silent sources in turn without end, so it always awaits one of them.
	sourceCount := len(downloader.plan.Sources)
	isDelivering := len(items) == 0 || len(current.checking) > 0 || isAwaiting && current.sentCount <= sourceCount ||
		current.assembly != nil && current.assembly.isRestoring()
	if !isDelivering && sourceCount > 0 && current.endPass(&downloader.plan, downloader.Host.Now()) {
		downloader.RequestUpdate(0)
	}
}

// HandleAnswer also uses an answer that the fetcher has given up. The transport admits only answers to requests.
func (downloader *Downloader) HandleAnswer(from identity.PublicKey, answer *Answer, body []byte) {
	request := answer.Request
	downloader.fetcher.HandleAnswer(from, request)
	download := downloader.downloads[request.Digest]
	if download == nil || request.IsPacked != download.request.IsPacked {
		return
	}
	downloader.RequestUpdate(0)
	assembly := download.assembly
	switch {
	case len(body) == 0:
		download.denials[from] = answer
		download.isSkipped[from] = true
		if answer.IsArriving {
			downloader.progressAt = downloader.Host.Now()
		}
	case answer.SizeBytes < 1 || answer.SizeBytes > downloader.plan.MaxSizeBytes:
		downloader.rejectSource(download, from, fmt.Errorf("artifact %v has %d bytes, expected 1 to %d",
			request.Digest, answer.SizeBytes, downloader.plan.MaxSizeBytes))
	case request.Number == IndexNumber && countPieces(answer.SizeBytes) == 1:
		downloader.checkOnlyPiece(download, from, answer.SizeBytes, body)
	case request.Number == IndexNumber:
		downloader.handleIndex(download, from, answer, body)
	case assembly == nil || assembly.isRestoring() || request.Number < 0 || request.Number >= len(assembly.isReceived):
	case !assembly.isReceived[request.Number] && !download.isChecking(request.Number):
		downloader.checkAnswer(download, from, request.Number, func() error {
			return assembly.checkPiece(request, body)
		}, func() {
			downloader.recordPiece(assembly, request.Number, len(body))
			downloader.pieces.AddPiece(request.Digest, assembly.getHash(request.Number), body,
				downloader.getPieceStoreLimit())
			downloader.hashPieces(download)
		})
	}
}

func (downloader *Downloader) rejectSource(download *download, from identity.PublicKey, cause error) {
	download.isRejected[from] = true
	downloader.ReportRejection(from, cause)
}

// getPieceStoreLimit leaves room for a model of each study that may lack one, since those take turns with their rounds.
func (downloader *Downloader) getPieceStoreLimit() int {
	modelCount := max(min(len(downloader.needed), len(downloader.plan.Lineages)), 1)
	return (modelCount + maxBegunCount) * downloader.plan.MaxSizeBytes
}

// recordPiece takes a verified piece that travels as packedBytes.
func (downloader *Downloader) recordPiece(assembly *assembly, number, packedBytes int) {
	_, sizeBytes := assembly.listRanges(number)
	assembly.isReceived[number] = true
	assembly.receivedBytes += sizeBytes
	assembly.packedBytes += packedBytes
	downloader.receivedBytes += packedBytes
}

func (downloader *Downloader) handleIndex(download *download, from identity.PublicKey, answer *Answer, body []byte) {
	index, err := decodeIndex(answer, body)
	if err != nil {
		downloader.rejectSource(download, from, err)
		return
	}
	if download.votes[from] != nil || download.isRejected[from] {
		return
	}
	delete(download.denials, from)
	download.addVote(from, index)
	download.sentCount = 0
	downloader.progressAt = downloader.Host.Now()
	index = download.votes[from]
	isSelected := download.assembly != nil && download.assembly.pieceIndex == index
	if !isSelected && download.countVotes(index) >= downloader.plan.Threshold {
		download.selectIndex(index)
	}
}

// checkAnswer runs check outside the event loop, and then use if it has passed. A source on the local network answers
// again before its last answer is checked, so each may have windowSize checks.
func (downloader *Downloader) checkAnswer(
	download *download, from identity.PublicKey, number int, check func() error, use func(),
) {
	if numbers := download.checking[from]; len(numbers) >= windowSize || slices.Contains(numbers, number) {
		return
	}
	download.checking[from] = append(download.checking[from], number)
	downloader.Host.Go(func() func() {
		err := check()
		return func() {
			isChecked := func(other int) bool { return other == number }
			download.checking[from] = slices.DeleteFunc(download.checking[from], isChecked)
			if len(download.checking[from]) == 0 {
				delete(download.checking, from)
			}
			downloader.RequestUpdate(0)
			if err != nil {
				downloader.rejectSource(download, from, err)
				return
			}
			download.passCount = 0
			download.deniedPassCount = 0
			download.sentCount = 0
			downloader.progressAt = downloader.Host.Now()
			use()
		}
	})
}

func (downloader *Downloader) checkOnlyPiece(download *download, from identity.PublicKey, sizeBytes int, piece []byte) {
	request := download.request
	content := allocateAligned(sizeBytes)
	downloader.checkAnswer(download, from, IndexNumber, func() error {
		err := DecodePiece(content, piece, request.IsPacked)
		if err != nil {
			return err
		}
		return checkDigest(len(content), wire.HashBytes(content), request.Digest)
	}, func() {
		downloader.lastSource = from
		downloader.recordFinished(download, &assembly{
			pieceIndex: &pieceIndex{sizeBytes: sizeBytes}, isReceived: []bool{true},
			getContent: func() []byte { return content },
		})
		downloader.storeArtifact(request.Digest, content, request.IsPacked)
	})
}

func checkDigest(sizeBytes int, actual, expected wire.Digest) error {
	if actual != expected {
		return fmt.Errorf("an artifact of %d bytes has digest %v, expected %v", sizeBytes, actual, expected)
	}
	return nil
}

// hashPieces hashes the pieces in order while later ones arrive, and stores the artifact after the last.
func (downloader *Downloader) hashPieces(download *download) {
	assembly := download.assembly
	if assembly == nil || assembly.isHashing || assembly.countContiguousPieces() == assembly.hashedCount {
		return
	}
	endCount := assembly.countContiguousPieces()
	start, end := assembly.countContiguousBytes(assembly.hashedCount), assembly.countContiguousBytes(endCount)
	assembly.isHashing = true
	downloader.Host.Go(func() func() {
		assembly.hasher.Write(assembly.getContent()[start:end])
		return func() {
			assembly.isHashing = false
			assembly.hashedCount = endCount
			if end < assembly.sizeBytes || download.assembly != assembly {
				downloader.hashPieces(download)
				return
			}
			downloader.RequestUpdate(0)
			downloader.pieces.deleteIndex(assembly.pieceIndex)
			err := checkDigest(end, wire.Digest(assembly.hasher.Sum(nil)), download.request.Digest)
			if err == nil {
				downloader.recordFinished(download, assembly)
				downloader.storeArtifact(download.request.Digest, assembly.getContent(), download.request.IsPacked)
				return
			}
			for _, key := range downloader.plan.Sources {
				if download.votes[key] == assembly.pieceIndex {
					downloader.ReportRejection(key, err)
				}
			}
			download.abandonIndex()
		}
	})
}

func (downloader *Downloader) storeArtifact(digest wire.Digest, content []byte, isAggregate bool) {
	// The holder may drop the artifact before the next Update, which must then start a new download.
	delete(downloader.downloads, digest)
	holder := downloader.Holder
	write := holder.Write
	if isAggregate {
		write = holder.WriteAggregate
	}
	if !holder.Has(digest) && !holder.IsWriting(digest) {
		write(digest, content, func() { downloader.RequestUpdate(0) })
	}
}
