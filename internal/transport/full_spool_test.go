package transport

import (
	"errors"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"tavora.example/fedledger/internal/testing/knownissue"
	"tavora.example/fedledger/internal/transport/ratelimit"
	"tavora.example/fedledger/internal/wire"
)

func TestStallingMembersBlockNobodyWithoutDiskSpace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		validator, _ := startValidatorWithMembers(t, nil)
		validator.receivePool.newFile = func() SpoolFile { return (*os.File)(nil) } // It fails each write.
		path := GetLanePath(wire.LaneBulk)
		message := wire.NewMessage(wire.KindShardSum, "honest").WithBody(make([]byte, 2*maxUnpooledBytes))
		honest := validator.dialAsMember(t, 0, path)
		sendMessage(t, honest, message)
		validator.receiveMessage(t)
		synctest.Wait()
		for index := range ratelimit.MemberPoolBytes / memberFloodBytes {
			writer := NewFrameWriter(validator.dialAsMember(t, 1+index, path))
			frame := Frame{Type: FrameContent, Kind: wire.KindShardSum, BodyLength: memberFloodBytes}
			requireSuccess(t, errors.Join(writer.WriteFrame(frame), writer.Flush()))
		}
		synctest.Wait()
		sendMessage(t, honest, message)
		knownissue.ExpectFailure(t, "faulty members block others at a validator without disk space", func() error {
			select {
			case received := <-validator.deliveries:
				received.release()
				return nil
			case <-time.After(testTimeout):
				return errors.New("the honest member's message is lost")
			}
		})
	})
}
