package transport

import (
	"bytes"
	"errors"
	"io"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"tavora.example/fedledger/internal/transport/ratelimit"
	"tavora.example/fedledger/internal/wire"
)

// slowBodyBytes leaves room for a header in memberFloodBytes.
const slowBodyBytes = memberFloodBytes - 128

// limitedFile is a SpoolFile on a disk with room for capacityBytes.
type limitedFile struct {
	content       []byte
	capacityBytes int
}

func (file *limitedFile) Write(data []byte) (int, error) {
	byteCount := min(len(data), file.capacityBytes-len(file.content))
	file.content = append(file.content, data[:byteCount]...)
	if byteCount < len(data) {
		return byteCount, syscall.ENOSPC
	}
	return byteCount, nil
}

func (file *limitedFile) ReadAt(buffer []byte, offset int64) (int, error) {
	return bytes.NewReader(file.content).ReadAt(buffer, offset)
}

func (*limitedFile) Close() error { return nil }

// dialBulkLane returns a connection of the member with index, whose heartbeats it discards.
func (validator *testValidator) dialBulkLane(t *testing.T, index int) io.Writer {
	connection := validator.dialAsMember(t, index, GetLanePath(wire.LaneBulk))
	go func() { _, _ = io.Copy(io.Discard, connection) }()
	return connection
}

// fillReceivePool returns the connections on which the members from index 1 have announced messages for all memory.
func (validator *testValidator) fillReceivePool(t *testing.T) (connections []io.Writer) {
	for index := range ratelimit.MemberPoolBytes / memberFloodBytes {
		connection := validator.dialBulkLane(t, 1+index)
		writer := NewFrameWriter(connection)
		header := wire.NewMessage(wire.KindShardSum, "slow").Header
		frame := Frame{Type: FrameContent, Kind: wire.KindShardSum, Header: header, BodyLength: slowBodyBytes}
		requireSuccess(t, errors.Join(writer.WriteFrame(frame), writer.Flush()))
		connections = append(connections, connection)
	}
	synctest.Wait()
	return connections
}

// sendHonestMessage sends a body of sizeBytes from member 0 in the background, and returns it.
func (validator *testValidator) sendHonestMessage(t *testing.T, sizeBytes int) []byte {
	message := wire.NewMessage(wire.KindShardSum, "honest").WithBody(makeRandomBytes(sizeBytes))
	writer := NewFrameWriter(validator.dialBulkLane(t, 0))
	go func() { _ = errors.Join(writer.WriteMessage(message), writer.Flush()) }() // The test requires the delivery.
	return message.Body
}

// writeSlowly sends a body of slowBodyBytes in stepCount parts, one each second, until a write fails.
func writeSlowly(t *testing.T, connection io.Writer, stepCount int) {
	for range stepCount {
		if _, err := connection.Write(make([]byte, slowBodyBytes/stepCount)); err != nil {
			return
		}
		select {
		case <-time.After(time.Second):
		case <-t.Context().Done():
			return
		}
	}
}

func TestStallingMembersBlockNobodyWithoutDiskSpace(t *testing.T) {
	for _, test := range []struct {
		messageBytes, capacityBytes int
		isTrickling                 bool
	}{
		{messageBytes: 2 * maxUnpooledBytes},
		{messageBytes: 1 << 20, capacityBytes: 100_000},
		{messageBytes: 1 << 20, isTrickling: true},
	} {
		synctest.Test(t, func(t *testing.T) {
			validator, _ := startValidatorWithMembers(t, nil)
			validator.receivePool.newFile = func() SpoolFile { return &limitedFile{capacityBytes: test.capacityBytes} }
			for _, connection := range validator.fillReceivePool(t) {
				if test.isTrickling {
					go writeSlowly(t, connection, 128)
				}
			}
			startedAt := time.Now()
			expected := validator.sendHonestMessage(t, test.messageBytes)
			if actual := validator.receiveMessage(t).Body; !bytes.Equal(actual, expected) {
				t.Errorf("%+v: the honest member's message has %d other bytes", test, len(actual))
			}
			if delay := time.Since(startedAt); delay > 2*rateWatchInterval {
				t.Errorf("%+v: the honest member waited %v, expected at most %v", test, delay, 2*rateWatchInterval)
			}
		})
	}
}

func TestSlowMembersKeepTheirMemory(t *testing.T) {
	for _, test := range []struct{ stepCount, capacityBytes int }{
		{stepCount: 32},                          // A message waits, but they are fast enough.
		{stepCount: 128, capacityBytes: 2 << 20}, // No message waits.
	} {
		synctest.Test(t, func(t *testing.T) {
			validator, _ := startValidatorWithMembers(t, nil)
			validator.receivePool.newFile = func() SpoolFile { return &limitedFile{capacityBytes: test.capacityBytes} }
			connections := validator.fillReceivePool(t)
			for _, connection := range connections {
				go writeSlowly(t, connection, test.stepCount)
			}
			validator.sendHonestMessage(t, 1<<20)
			time.Sleep(time.Duration(test.stepCount-1) * time.Second)
			for range len(connections) + 1 {
				validator.receiveMessage(t)
			}
		})
	}
}
