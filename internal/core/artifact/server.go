package artifact

import (
	"maps"
	"slices"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/model"
	"tavora.example/fedledger/internal/parallel"
	"tavora.example/fedledger/internal/wire"
)

// Server answers the requests of validators and light gateways. It reads each piece from the disk, so that no download
// keeps a whole artifact in memory.
type Server struct {
	// Downloads, if not nil, supplies the pieces of artifacts that the cache lacks.
	Downloads *Downloader
	// Manifests identify the kept tensors of models that are stored whole, beside those of the cache.
	Manifests []*model.Manifest

	cache *Cache
	// latest holds the last request of each peer for which an answer is being built. A peer awaits only that one.
	latest map[identity.PublicKey]Request
	// indexes is by the request for the index.
	indexes map[Request]*servedIndex
}

type servedIndex struct {
	file *storedFile
	// pieceIndex is nil while it is being built, and waiting then holds those who need it.
	*pieceIndex
	waiting []func()
}

// NewServer returns a server of the artifacts in cache.
func NewServer(cache *Cache) *Server {
	return &Server{cache: cache, latest: map[identity.PublicKey]Request{}, indexes: map[Request]*servedIndex{}}
}

// Serve answers request. A peer has at most one worker at a time.
func (server *Server) Serve(from identity.PublicKey, request Request) {
	_, isRunning := server.latest[from]
	server.latest[from] = request
	if isRunning {
		return
	}
	server.buildAnswer(request, func(index *pieceIndex, body []byte) {
		latest := server.latest[from]
		delete(server.latest, from)
		if latest != request {
			server.Serve(from, latest)
			return
		}
		answer := Answer{Request: request}
		if body != nil {
			answer.SizeBytes = index.sizeBytes
			answer.RunCount = len(index.runs)
		} else if server.Downloads != nil {
			answer.IsArriving = server.Downloads.isArriving(request.Digest)
			answer.IsUnknown = !answer.IsArriving
		}
		message := wire.NewMessage(wire.KindArtifact, answer).WithBody(body)
		server.cache.host.Send(from, message.WithScannedBytes(server.countScannedBytes(request)))
	})
}

func (request Request) getIndexRequest() Request {
	request.Number = IndexNumber
	return request
}

// countScannedBytes returns the size of a piece that is not stored in the requested form.
func (server *Server) countScannedBytes(request Request) int {
	index := server.indexes[request.getIndexRequest()]
	if index == nil || index.pieceIndex == nil || request.IsPacked == index.file.hasPackedPieces(index.sizeBytes) {
		return 0
	}
	return min(getPieceSize(index.sizeBytes), index.sizeBytes)
}

func (server *Server) buildAnswer(request Request, send func(index *pieceIndex, body []byte)) {
	cache := server.cache
	key := request.getIndexRequest()
	if assembly := server.Downloads.findAssembly(key); assembly != nil {
		server.answerFromAssembly(assembly, request, send)
		return
	}
	index := server.indexes[key]
	if index == nil && cache.Has(request.Digest) {
		index = server.buildIndex(key)
	}
	switch {
	case index != nil && index.pieceIndex == nil:
		index.waiting = append(index.waiting, func() { server.buildAnswer(request, send) })
	case !cache.Has(request.Digest) || request.Number < IndexNumber || request.Number >= index.countPieces():
		send(nil, nil)
	case request.Number == IndexNumber && index.countPieces() > 1:
		send(index.pieceIndex, index.encodeIndex())
	default:
		cache.host.Go(func() func() {
			number := max(request.Number, 0)
			piece := index.file.readPiece(index.pieceIndex, number, request.IsPacked)
			if hashPiece(piece) == index.getHash(number) {
				return func() { send(index.pieceIndex, piece) }
			}
			return func() {
				// The next index verifies the blob's checksum, and so makes the validator replace a damaged one.
				delete(server.indexes, key)
				send(nil, nil)
			}
		})
	}
}

func (server *Server) buildIndex(key Request) *servedIndex {
	cache := server.cache
	maps.DeleteFunc(server.indexes, func(other Request, _ *servedIndex) bool { return !cache.Has(other.Digest) })
	index := &servedIndex{}
	server.indexes[key] = index
	manifests := slices.Concat(cache.Manifests, server.Manifests)
	cache.host.Go(func() func() {
		file := loadFile(cache.store, key.Digest)
		var built *pieceIndex
		if file != nil {
			built = file.hashPieces(key.IsPacked, manifests)
			file.verified = nil
		}
		return func() {
			waiting := index.waiting
			*index = servedIndex{file: file, pieceIndex: built}
			if file == nil {
				delete(server.indexes, key)
				cache.forgetArtifact(key.Digest)
			}
			for _, resume := range waiting {
				resume()
			}
		}
	})
	return index
}

func (file *storedFile) hashPieces(isPacked bool, manifests []*model.Manifest) *pieceIndex {
	var runs []uint32
	if !isPacked {
		runs = file.listRuns(manifests)
	}
	index := newPieceIndex(file.getSize(), runs)
	index.hashes = make([]byte, index.countPieces()*digestBytes)
	parallel.ForEach(index.countPieces(), func(number int) {
		hash := hashPiece(file.readPiece(index, number, isPacked))
		copy(index.hashes[number*digestBytes:], hash[:])
	})
	return index
}
