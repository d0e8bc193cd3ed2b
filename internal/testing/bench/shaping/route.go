package shaping

import (
	"bytes"
	"io"
	"slices"
	"time"
)

const (
	segmentBytes = 8 << 10
	// maxSegmentCount bounds one connection's data on one link to 4 MiB, as TCP's window does.
	maxSegmentCount = 512
)

// Route is the sender's uplink and the receiver's downlink, without those that are unlimited.
type Route []*queue

// ConsumeBytes blocks a sender or receiver of sizeBytes to the rate of the route. It adds no delay.
func (route Route) ConsumeBytes(sizeBytes int) {
	for ; sizeBytes > 0; sizeBytes -= segmentBytes {
		for _, hop := range route {
			hop.enqueueBytes(min(sizeBytes, segmentBytes))
		}
	}
}

// NewWriter returns a writer whose data, and whose Close, reach destination over the route.
func (route Route) NewWriter(destination io.WriteCloser) io.WriteCloser {
	for _, hop := range slices.Backward(route) {
		writer := &hopWriter{hop: hop, segments: make(chan segment, maxSegmentCount)}
		go writer.deliverSegments(destination)
		destination = writer
	}
	return destination
}

type segment struct {
	data      []byte
	arrivesAt time.Time
}

type hopWriter struct {
	hop      *queue
	segments chan segment
}

func (writer *hopWriter) Write(data []byte) (int, error) {
	for part := range slices.Chunk(bytes.Clone(data), segmentBytes) {
		writer.segments <- segment{part, writer.hop.enqueueBytes(len(part))}
	}
	return len(data), nil
}

func (writer *hopWriter) Close() error {
	close(writer.segments)
	return nil
}

// deliverSegments ignores errors, because the opposite direction of a broken connection ends too.
func (writer *hopWriter) deliverSegments(destination io.WriteCloser) {
	for next := range writer.segments {
		time.Sleep(time.Until(next.arrivesAt))
		_, _ = destination.Write(next.data)
	}
	_ = destination.Close()
}
