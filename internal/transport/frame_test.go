package transport

import (
	"bytes"
	"errors"
	"io"
	"testing"
	"testing/iotest"

	"tavora.example/fedledger/internal/wire"
)

func encodeMessage(message wire.Message) []byte {
	var encoding bytes.Buffer
	writer := NewFrameWriter(&encoding)
	_ = errors.Join(writer.WriteMessage(message), writer.Flush())
	return encoding.Bytes()
}

func readWholeFrame(source io.Reader, limits FrameLimits) (frame Frame, body []byte, err error) {
	reader := NewFrameReader(source)
	if frame, err = reader.ReadFrame(limits); err == nil {
		body, err = reader.ReadBody()
	}
	return frame, body, err
}

func TestFrameLayoutLimitsAndTruncation(t *testing.T) {
	encoding := encodeMessage(wire.Message{Kind: 7, Header: []byte("he"), Body: []byte("bod")})
	if expected := "\x01\x07\x00\x00\x00\x02\x00\x00\x00\x03hebod"; string(encoding) != expected {
		t.Fatalf("encoding = %q, expected %q", encoding, expected)
	}
	for limits, expected := range map[FrameLimits]error{{2, 3}: nil, {1, 3}: ErrInvalidFrame, {2, 2}: ErrInvalidFrame} {
		if _, _, err := readWholeFrame(iotest.DataErrReader(bytes.NewReader(encoding)),
			limits); !errors.Is(err, expected) {
			t.Errorf("limits %+v: %v, expected %v", limits, err, expected)
		}
	}
	for length := 1; length < len(encoding); length++ {
		if _, _, err := readWholeFrame(bytes.NewReader(encoding[:length]), FrameLimits{2, 3}); !errors.Is(err,
			io.ErrUnexpectedEOF) {
			t.Errorf("the first %d bytes: %v, expected io.ErrUnexpectedEOF", length, err)
		}
	}
}

func FuzzReadFrame(f *testing.F) {
	f.Add(encodeMessage(wire.Message{Kind: 160, Header: []byte("header"), Body: []byte("body")}))
	f.Add([]byte("\x02\x00\x00\x00\x00\x03\x00\x00\x00\x00\x82\x00\x01"))
	f.Add([]byte("\x01\x00\xff\xff\xff\xff\xff\xff\xff\xff"))
	f.Fuzz(func(t *testing.T, data []byte) {
		frame, body, err := readWholeFrame(iotest.OneByteReader(bytes.NewReader(data)), FrameLimits{100, 100})
		if err != nil {
			return
		}
		encoding := encodeMessage(wire.Message{Kind: frame.Kind, Header: frame.Header, Body: body})
		if encoding[0] = byte(frame.Type); !bytes.HasPrefix(data, encoding) || len(encoding) > framePrefixSize+200 {
			t.Errorf("%x was read as %x", data, encoding)
		}
	})
}
