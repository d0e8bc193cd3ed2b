package artifact

import (
	"bytes"
	"encoding/binary"
	"slices"
	"strings"
	"sync/atomic"

	"tavora.example/fedledger/internal/model"
	"tavora.example/fedledger/internal/parallel"
	"tavora.example/fedledger/internal/store"
	"tavora.example/fedledger/internal/wire"
)

// A blob holds its artifact unchanged, or in a compact form that starts with the artifact's digest, as no content can.
// An aggregate then consists of its packed pieces. A model has each tied tensor once, and leaves its kept tensors to a
// blob in keptDirectory that all models with those tensors share.
//
//	| digest | hash of the kept tensors, or zero | length of layout: uint32 | layout: CBOR | data |
const (
	keptDirectory = "kept-tensors-v1"
	digestBytes   = len(wire.Digest{})
	prefixBytes   = 2*digestBytes + 4
	// maxLayoutBytes exceeds the layout of the largest manifest.
	maxLayoutBytes = 4 << 20
)

// layout lists the extents of an artifact in order.
type layout struct {
	_ struct{} `cbor:",toarray"`
	// IsPacked makes each extent a piece in the encoding of EncodePiece.
	IsPacked bool
	Extents  []extent
}

// extent is SizeBytes of an artifact, which take StoredBytes from Offset in the data of its blob or of the kept one.
type extent struct {
	_                              struct{} `cbor:",toarray"`
	SizeBytes, Offset, StoredBytes uint32
	IsKept                         bool
}

func getKeptBlobName(kept wire.Digest) string { return keptDirectory + "/" + kept.String() }

// IsKeptBlob reports whether the blob with name holds kept tensors, which outlast many models.
func IsKeptBlob(name string) bool { return strings.HasPrefix(name, keptDirectory+"/") }

// FindKeptBlob returns the name of the further blob that the stored artifact with digest needs, or "".
func FindKeptBlob(blobs store.Store, digest wire.Digest) string {
	var prefix [2 * digestBytes]byte
	blobs.ReadBlobRange(GetBlobName(digest), prefix[:], 0)
	if kept := wire.Digest(prefix[digestBytes:]); bytes.HasPrefix(prefix[:], digest[:]) && kept != (wire.Digest{}) {
		return getKeptBlobName(kept)
	}
	return ""
}

func (stored *layout) writeBlob(blobs store.Store, digest, kept wire.Digest, parts [][]byte) {
	encoding := wire.Encode(stored)
	prefix := binary.BigEndian.AppendUint32(slices.Concat(digest[:], kept[:]), uint32(len(encoding)))
	blobs.WriteBlob(GetBlobName(digest), slices.Concat([][]byte{prefix, encoding}, parts)...)
}

// writeAggregate packs an aggregate of several pieces.
func writeAggregate(blobs store.Store, digest wire.Digest, data []byte) {
	pieces := make([][]byte, countPieces(len(data)))
	if len(pieces) == 1 {
		blobs.WriteBlob(GetBlobName(digest), data)
		return
	}
	stored := layout{IsPacked: true, Extents: make([]extent, len(pieces))}
	parallel.ForEach(len(pieces), func(number int) {
		start, end := getPieceRange(len(data), number)
		pieces[number] = EncodePiece(data[start:end], true)
		stored.Extents[number] = extent{SizeBytes: uint32(end - start), StoredBytes: uint32(len(pieces[number]))}
	})
	for number := 1; number < len(pieces); number++ {
		stored.Extents[number].Offset = stored.Extents[number-1].Offset + stored.Extents[number-1].StoredBytes
	}
	stored.writeBlob(blobs, digest, wire.Digest{}, pieces)
}

// splitFile returns the parts of data by the first of manifests that fits, or nil if data is too small to gain by it.
func splitFile(data []byte, manifests []*model.Manifest) (parts []model.FilePart) {
	for _, manifest := range manifests {
		if parts == nil && len(data) >= minPieceBytes {
			parts = manifest.SplitFile(data)
		}
	}
	return parts
}

// writeFile writes any artifact, and returns the name of the kept blob that it needs, or "". A model of one of
// manifests gets the compact form if that saves an eighth, which pays for the copy that reading it takes.
func writeFile(blobs store.Store, digest wire.Digest, data []byte, manifests []*model.Manifest) (keptName string) {
	var stored layout
	var ownParts, keptParts [][]byte
	var ownBytes, keptBytes uint32
	for _, part := range splitFile(data, manifests) {
		added := extent{SizeBytes: uint32(len(part.Data)), StoredBytes: uint32(len(part.Data)), IsKept: part.IsKept}
		switch {
		case part.Original > 0:
			added = stored.Extents[part.Original]
		case part.IsKept:
			added.Offset = keptBytes
			keptBytes += added.SizeBytes
			keptParts = append(keptParts, part.Data)
		default:
			added.Offset = ownBytes
			ownBytes += added.SizeBytes
			ownParts = append(ownParts, part.Data)
		}
		stored.Extents = append(stored.Extents, added)
	}
	if len(stored.Extents) == 0 || len(data)-int(ownBytes) < max(len(data)/8, minPieceBytes) {
		blobs.WriteBlob(GetBlobName(digest), data)
		return ""
	}
	var kept wire.Digest
	if keptBytes > 0 {
		hasher := wire.Domain{}.NewBulkHasher("kept-tensors")
		for _, part := range keptParts {
			_, _ = hasher.Write(part) // It never fails.
		}
		kept = hasher.GetDigest()
		keptName = getKeptBlobName(kept)
		if blobs.ReadBlobRange(keptName, make([]byte, 1), int(keptBytes)-1) == 0 {
			blobs.WriteBlob(keptName, keptParts...)
		}
	}
	stored.writeBlob(blobs, digest, kept, ownParts)
	return keptName
}

// storedFile reads one artifact. Its methods run outside the event loop, and return nil for absent or damaged data.
type storedFile struct {
	layout
	blobs store.Store
	// name and keptName are those of the blobs. The data of the former starts at dataStart.
	name, keptName string
	dataStart      int
	// starts holds the offset of each extent in the artifact, and then its size.
	starts []int
	// verified holds the content of the blobs after load. Without it, reads go to the disk and verify nothing.
	verified map[string][]byte
}

// openFile reads only the layout.
func openFile(blobs store.Store, digest wire.Digest) *storedFile {
	return (&storedFile{blobs: blobs, name: GetBlobName(digest)}).readLayout(digest)
}

// loadFile reads the blobs, and verifies their checksums.
func loadFile(blobs store.Store, digest wire.Digest) *storedFile {
	file := &storedFile{blobs: blobs, name: GetBlobName(digest), verified: map[string][]byte{}}
	file.verified[file.name], _ = blobs.ReadBlob(file.name)
	if len(file.verified[file.name]) == 0 || file.readLayout(digest) == nil {
		return nil
	}
	if file.keptName != "" {
		if file.verified[file.keptName], _ = blobs.ReadBlob(file.keptName); file.verified[file.keptName] == nil {
			return nil
		}
	}
	return file
}

func (file *storedFile) readBlob(name string, offset, sizeBytes int) []byte {
	if file.verified == nil {
		buffer := allocateAligned(sizeBytes)
		if file.blobs.ReadBlobRange(name, buffer, offset) == sizeBytes {
			return buffer
		}
	} else if content := file.verified[name]; offset+sizeBytes <= len(content) {
		return content[offset : offset+sizeBytes]
	}
	return nil
}

func (file *storedFile) readLayout(digest wire.Digest) *storedFile {
	prefix := file.readBlob(file.name, 0, prefixBytes)
	if !bytes.HasPrefix(prefix, digest[:]) {
		return file
	}
	if kept := wire.Digest(prefix[digestBytes:]); kept != (wire.Digest{}) {
		file.keptName = getKeptBlobName(kept)
	}
	layoutBytes := int(min(binary.BigEndian.Uint32(prefix[2*digestBytes:]), maxLayoutBytes))
	decoded, err := wire.Decode[layout](file.readBlob(file.name, prefixBytes, layoutBytes))
	if err != nil || len(decoded.Extents) == 0 {
		return nil
	}
	file.layout = *decoded
	file.dataStart = prefixBytes + layoutBytes
	file.starts = make([]int, len(file.Extents)+1)
	for index, part := range file.Extents {
		file.starts[index+1] = file.starts[index] + int(part.SizeBytes)
	}
	return file
}

// getSize needs the result of loadFile, unless the blob has the compact form.
func (file *storedFile) getSize() int {
	if file.Extents == nil {
		return len(file.verified[file.name])
	}
	return file.starts[len(file.Extents)]
}

// readExtent reads from start to end of the stored bytes of part.
func (file *storedFile) readExtent(part extent, start, end int) []byte {
	if part.IsKept {
		return file.readBlob(file.keptName, int(part.Offset)+start, end-start)
	}
	return file.readBlob(file.name, file.dataStart+int(part.Offset)+start, end-start)
}

// readRange returns the bytes of the artifact from start, a multiple of 4, to end. They are 4-byte aligned.
func (file *storedFile) readRange(start, end int) []byte {
	if file.Extents == nil {
		return file.readBlob(file.name, start, end-start)
	}
	starts := file.starts
	afterFirst, _ := slices.BinarySearch(starts, start+1)
	endIndex, _ := slices.BinarySearch(starts[:len(file.Extents)], end)
	content := allocateAligned(end - start)
	var filledBytes atomic.Int64
	parallel.ForEach(max(endIndex-afterFirst+1, 0), func(index int) {
		index += afterFirst - 1
		first := max(start, starts[index])
		if last := min(end, starts[index+1]); first < last {
			target := content[first-start : last-start]
			filledBytes.Add(int64(file.copyExtent(target, file.Extents[index], first-starts[index])))
		}
	})
	if int(filledBytes.Load()) != len(content) {
		return nil
	}
	return content
}

// copyExtent fills target from offset in part.
func (file *storedFile) copyExtent(target []byte, part extent, offset int) (byteCount int) {
	if !file.IsPacked {
		return copy(target, file.readExtent(part, offset, offset+len(target)))
	}
	if part.SizeBytes > maxPieceBytes || part.StoredBytes > 2*maxPieceBytes {
		return 0
	}
	piece := file.readExtent(part, 0, int(part.StoredBytes))
	decoded := target
	if len(target) < int(part.SizeBytes) {
		decoded = allocateAligned(int(part.SizeBytes))
	}
	if DecodePiece(decoded, piece, true) != nil {
		return 0
	}
	return copy(target, decoded[offset:])
}

// readPiece returns the piece of index with number, in the form in which it travels.
func (file *storedFile) readPiece(index *pieceIndex, number int, isPacked bool) []byte {
	if isPacked && file.hasPackedPieces(index.sizeBytes) {
		return file.readExtent(file.Extents[number], 0, int(file.Extents[number].StoredBytes))
	}
	return index.buildPiece(number, isPacked, file.readRange)
}

func (file *storedFile) hasPackedPieces(sizeBytes int) bool {
	return file.IsPacked && len(file.Extents) == countPieces(sizeBytes)
}
