package safety

import (
	"errors"
	"fmt"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/wire"
)

// Limits of one block. They bound what a faulty leader can make a voter download and store.
const (
	MaxBlockPayloadCount = 4096
	MaxBlockBodyBytes    = 2 * protocol.MaxPayloadBodyBytes
)

// ErrInvalidBlock reports a block that exceeds a limit or does not match its header or its parent.
var ErrInvalidBlock = errors.New("invalid block")

// Header is what a vote signs. It names the parent's view, so one quorum certificate can prove a commit.
type Header struct {
	_      struct{} `cbor:",toarray"`
	View   uint64
	Height uint64
	// PayloadHeight is the height of the last block with payloads in the chain that ends at this block.
	PayloadHeight uint64
	ParentView    uint64
	Parent        wire.Digest
	// Contents is the hash of the block's references.
	Contents wire.Digest
}

// NewRootHeader returns the implicitly certified parent of the first block of an epoch that starts after height.
func NewRootHeader(height uint64) Header { return Header{Height: height, PayloadHeight: height} }

// ComputeDigest returns the digest that identifies the block.
func (header Header) ComputeDigest(committee *identity.Committee) wire.Digest {
	return committee.GetDomain(0).Hash("block", header)
}

// CommitsParent reports whether a quorum certificate of header finalizes its parent: the two-chain rule.
func (header Header) CommitsParent() bool { return header.View == header.ParentView+1 }

// FinalizesAllPayloads reports whether a quorum certificate of header finalizes every payload of its chain.
func (header Header) FinalizesAllPayloads() bool {
	return header.CommitsParent() && header.PayloadHeight < header.Height
}

// Reference names a payload in a block.
type Reference struct {
	_         struct{} `cbor:",toarray"`
	Digest    wire.Digest
	BodyBytes uint32
}

// Block orders payloads by reference.
type Block struct {
	_          struct{} `cbor:",toarray"`
	Header     Header
	References []Reference
}

// NewBlock returns the child of parent that orders references in view.
func NewBlock(committee *identity.Committee, parent Header, view uint64, references []Reference) *Block {
	header := Header{
		View:          view,
		Height:        parent.Height + 1,
		PayloadHeight: parent.PayloadHeight,
		ParentView:    parent.View,
		Parent:        parent.ComputeDigest(committee),
		Contents:      hashReferences(committee, references),
	}
	if len(references) > 0 {
		header.PayloadHeight = header.Height
	}
	return &Block{Header: header, References: references}
}

func hashReferences(committee *identity.Committee, references []Reference) wire.Digest {
	return committee.GetDomain(0).Hash("block-contents", references)
}

// VerifyContents requires the references that the header commits to.
func (block *Block) VerifyContents(committee *identity.Committee) error {
	if hashReferences(committee, block.References) != block.Header.Contents {
		return fmt.Errorf("%w: height=%d: the references do not match the header", ErrInvalidBlock, block.Header.Height)
	}
	return nil
}

// VerifyChild requires that block is a well-formed child of parent and that it serves a purpose.
func (block *Block) VerifyChild(committee *identity.Committee, parent Header) error {
	view, bodyBytes := block.Header.View, uint64(0)
	digests := make(map[wire.Digest]bool)
	for _, reference := range block.References {
		bodyBytes += uint64(reference.BodyBytes)
		digests[reference.Digest] = true
	}
	switch count := len(block.References); {
	case count > MaxBlockPayloadCount || bodyBytes > MaxBlockBodyBytes || len(digests) != count:
		return fmt.Errorf("%w: view=%d: %d references (%d distinct) of %d bytes, expected at most %d distinct of "+
			"%d bytes",
			ErrInvalidBlock, view, count, len(digests), bodyBytes, MaxBlockPayloadCount, MaxBlockBodyBytes)
	case view <= parent.View || NewBlock(committee, parent, view, block.References).Header != block.Header:
		return fmt.Errorf("%w: view=%d: the header does not follow from the parent of view %d",
			ErrInvalidBlock, view, parent.View)
	case count == 0 && parent.FinalizesAllPayloads():
		return fmt.Errorf("%w: view=%d: an empty block, although all payloads are finalized", ErrInvalidBlock, view)
	}
	return nil
}
