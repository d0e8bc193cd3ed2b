package wire

import (
	"bytes"
	"encoding/binary"
	"math"
	"sync"
)

// Domain separates the hashes, signatures and derived keys of one ledger, epoch and round from all others.
// Consensus statements use Round 0 and carry their view in the hashed value.
type Domain struct {
	_      struct{} `cbor:",toarray"`
	Ledger Digest
	Epoch  uint64
	Round  uint64
}

// hashDomain starts each hashed array. It never changes: the ledger ID and the signatures in the log depend on it.
const hashDomain = 1

const purposePrefix = "fedledger/"

// hashBuffers holds the buffers in which Hash encodes its input.
var hashBuffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}

// Hash returns SHA-256 over the CBOR array [hashDomain, purpose, domain, values...]. Each use has its own purpose.
func (domain Domain) Hash(purpose string, values ...any) Digest {
	buffer := hashBuffers.Get().(*bytes.Buffer)
	prefix := appendHead(buffer.AvailableBuffer(), arrayType, uint64(3+len(values)))
	prefix = appendHead(prefix, unsignedType, hashDomain)
	prefix = appendHead(prefix, textStringType, uint64(len(purposePrefix)+len(purpose)))
	prefix = append(append(prefix, purposePrefix...), purpose...)
	prefix = appendHead(prefix, arrayType, 3)
	prefix = appendByteString(prefix, domain.Ledger[:])
	prefix = appendHead(prefix, unsignedType, domain.Epoch)
	buffer.Write(appendHead(prefix, unsignedType, domain.Round))
	for _, value := range values {
		writeValue(buffer, value)
	}
	digest := HashBytes(buffer.Bytes())
	// The input of a key derivation is secret, so it must not stay in the pool.
	clear(buffer.Bytes())
	buffer.Reset()
	hashBuffers.Put(buffer)
	return digest
}

// writeValue writes Encode(value). A round hashes about two million short statements, for which the library's
// reflection costs more than SHA-256, so their types are encoded here.
func writeValue(buffer *bytes.Buffer, value any) {
	switch typed := value.(type) {
	case uint32:
		buffer.Write(appendHead(buffer.AvailableBuffer(), unsignedType, uint64(typed)))
	case Digest:
		buffer.Write(appendByteString(buffer.AvailableBuffer(), typed[:]))
	case []byte:
		buffer.Write(appendByteString(buffer.AvailableBuffer(), typed))
	default:
		err := encodingMode.MarshalToBuffer(value, buffer)
		if err != nil {
			panic(err)
		}
	}
}

func appendByteString(data, content []byte) []byte {
	return append(appendHead(data, byteStringType, uint64(len(content))), content...)
}

// appendHead appends the shortest head of an item (RFC 8949, section 3).
func appendHead(data []byte, majorType byte, argument uint64) []byte {
	initialByte := majorType<<5 | firstLongArgument
	switch {
	case argument < firstLongArgument:
		return append(data, majorType<<5|byte(argument))
	case argument <= math.MaxUint8:
		return append(data, initialByte, byte(argument))
	case argument <= math.MaxUint16:
		return binary.BigEndian.AppendUint16(append(data, initialByte+1), uint16(argument))
	case argument <= math.MaxUint32:
		return binary.BigEndian.AppendUint32(append(data, initialByte+2), uint32(argument))
	default:
		return binary.BigEndian.AppendUint64(append(data, initialByte+3), argument)
	}
}
