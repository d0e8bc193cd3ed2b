package artifact

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"tavora.example/fedledger/internal/host"
	"tavora.example/fedledger/internal/store"
	"tavora.example/fedledger/internal/wire"
)

const (
	pieceDirectory = "pieces-v1"
	// pieceWriteDelay spares the disk the pieces of a download that ends soon.
	pieceWriteDelay = 2 * time.Second
	// From maxUnwrittenBytes on, the delay does not apply. At four times that, further pieces are not stored.
	maxUnwrittenBytes = 32 << 20
	// pieceLifetime is for how long a piece outlasts the last download that lists it.
	pieceLifetime = time.Hour
)

// PieceStore holds the verified pieces of unfinished transfers by their hash, so that a transfer resumes after a
// restart, or with another artifact that has the same pieces. It belongs to the event loop.
type PieceStore struct {
	host      host.Host
	blobs     store.Store
	directory string
	// pieces is in order of arrival.
	pieces []*storedPiece
	byHash map[wire.Digest]*storedPiece
	// artifactBytes holds the size of the pieces that have arrived for each artifact.
	artifactBytes              map[wire.Digest]int
	totalBytes, unwrittenBytes int
	// deletedNames lists the blobs that the worker has yet to delete.
	deletedNames []string
	isWorking    bool
	expiredAt    time.Time
}

type storedPiece struct {
	artifact, hash wire.Digest
	sizeBytes      int
	// body is nil once the disk has it.
	body              []byte
	arrivedAt, usedAt time.Time
}

func (piece *storedPiece) getName() string {
	return fmt.Sprintf("%v-%v-%d", piece.artifact, piece.hash, piece.sizeBytes)
}

func (pieces *PieceStore) getBlobName(piece *storedPiece) string {
	return pieces.directory + "/" + piece.getName()
}

// parsePieceName is the inverse of getName. It returns nil for any other name.
func parsePieceName(name string) *storedPiece {
	fields, piece := strings.Split(name, "-"), &storedPiece{}
	if len(fields) != 3 || piece.artifact.UnmarshalText([]byte(fields[0])) != nil ||
		piece.hash.UnmarshalText([]byte(fields[1])) != nil {
		return nil
	}
	piece.sizeBytes, _ = strconv.Atoi(fields[2]) // The comparison below covers an error.
	if piece.sizeBytes <= 0 || piece.getName() != name {
		return nil
	}
	return piece
}

// NewPieceStore lists the pieces in directory of the cache's disk.
func NewPieceStore(cache *Cache, directory string) *PieceStore {
	pieces := &PieceStore{
		host: cache.host, blobs: cache.store, directory: directory,
		byHash: map[wire.Digest]*storedPiece{}, artifactBytes: map[wire.Digest]int{},
	}
	for _, name := range cache.store.ListBlobs(directory) {
		if piece := parsePieceName(name); piece != nil && pieces.byHash[piece.hash] == nil {
			pieces.insertPiece(piece)
		} else {
			pieces.deletedNames = append(pieces.deletedNames, directory+"/"+name)
		}
	}
	return pieces
}

func (pieces *PieceStore) insertPiece(piece *storedPiece) {
	piece.arrivedAt = pieces.host.Now()
	piece.usedAt = piece.arrivedAt
	pieces.pieces = append(pieces.pieces, piece)
	pieces.byHash[piece.hash] = piece
	pieces.artifactBytes[piece.artifact] += piece.sizeBytes
	pieces.totalBytes += piece.sizeBytes
	pieces.unwrittenBytes += len(piece.body)
}

// AddPiece stores body, which has hash and belongs to artifact. It deletes the oldest pieces beyond maxTotalBytes.
func (pieces *PieceStore) AddPiece(artifact, hash wire.Digest, body []byte, maxTotalBytes int) {
	if pieces.byHash[hash] != nil || pieces.unwrittenBytes > 4*maxUnwrittenBytes {
		return
	}
	pieces.insertPiece(&storedPiece{artifact: artifact, hash: hash, sizeBytes: len(body), body: body})
	if pieces.totalBytes > maxTotalBytes {
		pieces.deletePieces(func(*storedPiece) bool { return pieces.totalBytes > maxTotalBytes })
	}
}

func (pieces *PieceStore) deletePieces(isDeleted func(*storedPiece) bool) {
	pieces.pieces = slices.DeleteFunc(pieces.pieces, func(piece *storedPiece) bool {
		if !isDeleted(piece) {
			return false
		}
		delete(pieces.byHash, piece.hash)
		if pieces.artifactBytes[piece.artifact] -= piece.sizeBytes; pieces.artifactBytes[piece.artifact] == 0 {
			delete(pieces.artifactBytes, piece.artifact)
		}
		pieces.totalBytes -= piece.sizeBytes
		pieces.unwrittenBytes -= len(piece.body)
		if piece.body == nil {
			pieces.deletedNames = append(pieces.deletedNames, pieces.getBlobName(piece))
		}
		return true
	})
}

// findPieces returns the element of byHash for each piece of index, which is nil for one that the store lacks.
func (pieces *PieceStore) findPieces(index *pieceIndex) []*storedPiece {
	found := make([]*storedPiece, len(index.hashes)/digestBytes)
	for number := range found {
		found[number] = pieces.byHash[index.getHash(number)]
	}
	return found
}

// deleteIndex deletes the pieces of a finished download.
func (pieces *PieceStore) deleteIndex(index *pieceIndex) {
	found := pieces.findPieces(index)
	pieces.deletePieces(func(piece *storedPiece) bool { return slices.Contains(found, piece) })
}

// ListHashes returns those of the pieces in order of arrival.
func (pieces *PieceStore) ListHashes() (hashes []wire.Digest) {
	for _, piece := range pieces.pieces {
		hashes = append(hashes, piece.hash)
	}
	return hashes
}

// Retain deletes each piece whose hash is not in hashes.
func (pieces *PieceStore) Retain(hashes []wire.Digest) {
	pieces.deletePieces(func(piece *storedPiece) bool { return !slices.Contains(hashes, piece.hash) })
}

// NewReader returns nil, or a function that reads the piece with hash outside the event loop. The result of that is
// not verified, and may be nil.
func (pieces *PieceStore) NewReader(hash wire.Digest) func() []byte {
	piece := pieces.byHash[hash]
	if piece == nil {
		return nil
	}
	piece.usedAt = pieces.host.Now()
	body := piece.body
	return func() []byte {
		if body == nil {
			body, _ = pieces.blobs.ReadBlob(pieces.getBlobName(piece))
		}
		return body
	}
}

// expirePieces deletes those that no download has listed for pieceLifetime.
func (pieces *PieceStore) expirePieces(downloads []*download) {
	now := pieces.host.Now()
	if now.Sub(pieces.expiredAt) < time.Minute {
		return
	}
	pieces.expiredAt = now
	for _, active := range downloads {
		if active.assembly == nil {
			continue
		}
		for _, piece := range pieces.findPieces(active.assembly.pieceIndex) {
			if piece != nil {
				piece.usedAt = now
			}
		}
	}
	pieces.deletePieces(func(piece *storedPiece) bool { return now.Sub(piece.usedAt) > pieceLifetime })
}

// UpdateDisk writes and deletes the blobs. It has one worker at a time, so a hung disk holds only the unwritten pieces.
func (pieces *PieceStore) UpdateDisk() {
	if pieces.isWorking || pieces.unwrittenBytes == 0 && len(pieces.deletedNames) == 0 {
		return
	}
	var next *storedPiece
	if position := slices.IndexFunc(pieces.pieces, func(piece *storedPiece) bool {
		return piece.body != nil && (pieces.host.Now().Sub(piece.arrivedAt) >= pieceWriteDelay ||
			pieces.unwrittenBytes >= maxUnwrittenBytes)
	}); position >= 0 {
		next = pieces.pieces[position]
	} else if len(pieces.deletedNames) == 0 {
		return
	}
	deletedNames := pieces.deletedNames
	pieces.deletedNames = nil
	pieces.isWorking = true
	pieces.host.Go(func() func() {
		for _, name := range deletedNames {
			pieces.blobs.DeleteBlob(name)
		}
		if next != nil {
			pieces.blobs.WriteBlob(pieces.getBlobName(next), next.body)
		}
		return func() {
			pieces.isWorking = false
			if next != nil && pieces.byHash[next.hash] == next {
				pieces.unwrittenBytes -= next.sizeBytes
				next.body = nil
			} else if next != nil {
				pieces.deletedNames = append(pieces.deletedNames, pieces.getBlobName(next))
			}
			pieces.UpdateDisk()
		}
	})
}
