package artifact

import (
	"bytes"
	"maps"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/parallel"
	"tavora.example/fedledger/internal/wire"
)

// Server answers the requests of validators and light gateways. It reads each piece from the disk, so that no download
// keeps a whole artifact in memory.
type Server struct {
	cache *Cache
	// latest holds the last request of each peer for which an answer is being built. A peer awaits only that one.
	latest map[identity.PublicKey]Request
	// indexes is by the request for the index.
	indexes map[Request]*servedIndex
}

type servedIndex struct {
	sizeBytes int
	// hashes is nil while the index is being built, and waiting then holds those who need it.
	hashes  []byte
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
	server.buildAnswer(request, func(sizeBytes int, body []byte) {
		latest := server.latest[from]
		delete(server.latest, from)
		if latest != request {
			server.Serve(from, latest)
			return
		}
		answer := Answer{Request: request, SizeBytes: sizeBytes}
		server.cache.host.Send(from, wire.NewMessage(wire.KindArtifact, answer).WithBody(body))
	})
}

func (server *Server) buildAnswer(request Request, send func(sizeBytes int, body []byte)) {
	cache := server.cache
	key := request
	key.Number = IndexNumber
	index := server.indexes[key]
	if index == nil && cache.Has(request.Digest) {
		index = server.buildIndex(key)
	}
	switch {
	case index != nil && index.hashes == nil:
		index.waiting = append(index.waiting, func() { server.buildAnswer(request, send) })
	case !cache.Has(request.Digest) || request.Number < IndexNumber || request.Number >= countPieces(index.sizeBytes):
		send(0, nil)
	case request.Number == IndexNumber && countPieces(index.sizeBytes) > 1:
		send(index.sizeBytes, index.hashes)
	default:
		cache.host.Go(func() func() {
			number := max(request.Number, 0)
			start, end := getPieceRange(index.sizeBytes, number)
			content := allocateAligned(end - start)
			cache.store.ReadBlobRange(GetBlobName(request.Digest), content, start)
			piece := EncodePiece(content, request.IsPacked)
			if hash := hashPiece(piece); bytes.HasPrefix(index.hashes[number*len(hash):], hash[:]) {
				return func() { send(index.sizeBytes, piece) }
			}
			return func() {
				// The next index verifies the blob's checksum, and so makes the validator replace a damaged one.
				delete(server.indexes, key)
				delete(cache.copies, request.Digest)
				send(0, nil)
			}
		})
	}
}

func (server *Server) buildIndex(key Request) *servedIndex {
	cache := server.cache
	maps.DeleteFunc(server.indexes, func(other Request, _ *servedIndex) bool { return !cache.Has(other.Digest) })
	index := &servedIndex{}
	server.indexes[key] = index
	cache.Read(key.Digest, func(data []byte) {
		cache.host.Go(func() func() {
			hashes := hashPieces(data, key.IsPacked)
			return func() {
				index.sizeBytes = len(data)
				index.hashes = hashes
				if len(data) == 0 {
					delete(server.indexes, key)
				}
				for _, resume := range index.waiting {
					resume()
				}
				index.waiting = nil
			}
		})
	})
	return index
}

func hashPieces(data []byte, isPacked bool) []byte {
	hashes := make([]byte, countPieces(len(data))*len(wire.Digest{}))
	parallel.ForEach(countPieces(len(data)), func(number int) {
		start, end := getPieceRange(len(data), number)
		hash := hashPiece(EncodePiece(data[start:end], isPacked))
		copy(hashes[number*len(hash):], hash[:])
	})
	return hashes
}
