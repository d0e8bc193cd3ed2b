package safety

import (
	"fmt"

	"tavora.example/fedledger/internal/wire"
)

// Position identifies a block.
type Position struct {
	Height uint64
	Digest wire.Digest
}

// SignResumption votes for the resumption block of the current view: the empty child of the executed block parent,
// which replaces certified blocks that no validator holds any more.
//
// The vote ignores the lock, so only a validator that counts toward f, because it has lost its data, may cast it.
// Within the fault limit such votes are too few for a certificate.
func (rules *Rules) SignResumption(parent Position) (*Block, Vote, error) {
	if !rules.CanVote() {
		return nil, Vote{}, fmt.Errorf("%w: view=%d, floor=%d", ErrViewClosed, rules.GetView(), rules.state.Floor)
	}
	// Its PayloadHeight makes the validators finalize it like a block with payloads, and makes it fail VerifyChild.
	block := &Block{Header: Header{
		View: rules.GetView(), Height: parent.Height + 1, PayloadHeight: parent.Height + 1, Parent: parent.Digest,
		Contents: hashReferences(rules.committee, nil),
	}}
	vote := NewVote(rules.committee, rules.key, block.Header)
	rules.state.LastVote = &vote
	rules.isChanged = true
	return block, vote, nil
}

// isAbandoned reports whether header is of a chain that a resumption block has replaced. Within the fault limit that
// holds for no commit proof, because each certified block of a later view descends from the finalized one.
func (certificates *Certificates) isAbandoned(header Header) bool {
	isReplacedBy := func(later Header) bool { return later.View > header.View && later.Height < header.Height }
	return isReplacedBy(certificates.Highest.Header) ||
		certificates.Commit != nil && isReplacedBy(certificates.Commit.Header)
}
