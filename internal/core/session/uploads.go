package session

import (
	"io"

	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/protocol"
)

// Upload receives the body of FinishUpload outside the event loop.
type Upload interface {
	io.ReaderFrom
	GetSizeBytes() int
	// NeedsNewConnection may be called during ReadFrom. If it returns true, the caller closes the connection.
	NeedsNewConnection() bool
	// NeedsSmallWindow reports that many uploads may share a link, whose queue their TCP windows would overflow.
	NeedsSmallWindow() bool
	// GetWindowShareBytes may be called during ReadFrom. It returns the upload's share of the bytes that a congested
	// link holds, or 0.
	GetWindowShareBytes() int
	// IsPaused may be called during ReadFrom. While it returns true, the caller reads nothing from the connection.
	IsPaused() bool
}

// GetUpload returns the receiver of the body after an accepted BeginUpload or BeginModelUpload, and otherwise nil.
func (session *Session) GetUpload() Upload {
	if upload := session.connection.GetUpload(); upload != nil {
		return upload
	}
	if session.modelUpload != nil {
		return session.modelUpload
	}
	return nil
}

// ModelUpload receives the files of a proposal: its model, followed by its trainer's archive.
type ModelUpload struct {
	action    *governance.Action
	sizeBytes int
	File      []byte
}

// GetSizeBytes returns the size of File.
func (upload *ModelUpload) GetSizeBytes() int { return upload.sizeBytes }

// NeedsNewConnection implements Upload.
func (*ModelUpload) NeedsNewConnection() bool { return false }

// NeedsSmallWindow implements Upload.
func (*ModelUpload) NeedsSmallWindow() bool { return false }

// GetWindowShareBytes implements Upload.
func (*ModelUpload) GetWindowShareBytes() int { return 0 }

// IsPaused implements Upload.
func (*ModelUpload) IsPaused() bool { return false }

// ReadFrom reads the whole file.
func (upload *ModelUpload) ReadFrom(source io.Reader) (int64, error) {
	upload.File = make([]byte, upload.GetSizeBytes())
	count, err := io.ReadFull(source, upload.File)
	return int64(count), err
}

// AcceptModelUpload answers a BeginModelUpload whose action is a valid proposal with files of sizeBytes.
func (request *Request) AcceptModelUpload(sizeBytes int) {
	request.session.modelUpload = &ModelUpload{action: request.Action, sizeBytes: sizeBytes}
	request.Respond(&protocol.Response{})
}

// takeModelUpload turns the request that completes a model's upload into the proposal of that model.
func (request *Request) takeModelUpload() {
	upload := request.session.modelUpload
	request.session.modelUpload = nil
	if upload != nil && request.Operation == protocol.FinishUpload {
		request.Request = &protocol.Request{Operation: protocol.SubmitAction, Action: upload.action}
		request.ModelUpload = upload
	}
}
