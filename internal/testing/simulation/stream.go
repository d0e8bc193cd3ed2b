package simulation

import (
	"io"
	"iter"
)

const (
	// A body of at least minStreamedBytes crosses a wide-area link in pieceCount pieces, so that its gateway sees the
	// progress of the upload.
	minStreamedBytes = 64 << 10
	pieceCount       = 1024
)

// streamBody passes body to the session's upload as it arrives, and then calls finish outside the process.
func (connection *connection) streamBody(body []byte, finish func()) {
	process := connection.process
	reader := &pieceReader{}
	resume, stop := iter.Pull(func(yield func(struct{}) bool) {
		reader.yield = yield
		if upload := connection.session.GetUpload(); upload != nil {
			_, _ = upload.ReadFrom(reader) // FinishUpload reports an incomplete body.
		}
	})
	connection.stopActors = append(connection.stopActors, stop)
	var sendPiece func(index int)
	sendPiece = func(index int) {
		piece := body[index*len(body)/pieceCount : (index+1)*len(body)/pieceCount]
		sizeBytes := len(piece) * max(1, connection.schedule.BodyScale)
		connection.transferBytes(connection.client.home, process.validator, sizeBytes, 0, func() {
			process.runEvent(func() {
				reader.piece = piece
				resume()
			})
			if index+1 == pieceCount {
				finish()
			} else if !connection.isCanceled && !connection.hasTimedOut {
				sendPiece(index + 1)
			}
		})
	}
	sendPiece(0)
}

// pieceReader suspends its coroutine until the next piece has arrived.
type pieceReader struct {
	piece []byte
	yield func(struct{}) bool
}

func (reader *pieceReader) Read(buffer []byte) (int, error) {
	if len(reader.piece) == 0 && !reader.yield(struct{}{}) {
		return 0, io.ErrUnexpectedEOF
	}
	count := copy(buffer, reader.piece)
	reader.piece = reader.piece[count:]
	return count, nil
}
