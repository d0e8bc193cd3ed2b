package segment

import (
	"cmp"
	"io"
)

// OpenLines returns the decompressed segment, for a caller that hashes the entries itself.
func (reader *Reader) OpenLines() io.Reader { return &lineStream{reader: reader} }

type lineStream struct {
	reader   *Reader
	nextTile int
	unread   []byte
}

// Read implements io.Reader.
func (stream *lineStream) Read(buffer []byte) (byteCount int, err error) {
	for len(stream.unread) == 0 {
		if stream.nextTile == len(stream.reader.Tiles) {
			return 0, cmp.Or(stream.reader.verifyEnd(), io.EOF)
		}
		stream.unread, err = stream.reader.readLines(stream.nextTile)
		if err != nil {
			return 0, err
		}
		stream.nextTile++
	}
	byteCount = copy(buffer, stream.unread)
	stream.unread = stream.unread[byteCount:]
	return byteCount, nil
}
