package relay

import (
	"testing"
	"time"

	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/wire"
)

// A piece with any content is refused or becomes n fragments, and fragments that nobody has announced are dropped.
func FuzzPiecesAndFragments(f *testing.F) {
	f.Add(0, []byte{0xff}, make([]byte, 12))
	f.Add(3, []byte{}, []byte("\xff\xff\xff\xffnot in the field"[:12]))
	f.Add(-1, []byte{1, 2, 3}, []byte{1})
	f.Fuzz(func(t *testing.T, index int, preferred, body []byte) {
		state := newState(12, 7, 100, 100, 100, 100, 100, 100, 100, 1)
		local := newHost(state)
		piece := &protocol.Piece{Round: 1, Index: index, Preferred: preferred}
		err := NewForwarder(local.getConfig(0), state).HandlePiece(member, piece, body)
		local.Clock.RunFor(time.Second)
		fragments := local.takeMessages(wire.KindFragment)
		if err == nil && len(fragments) != 7 || err != nil && len(fragments) != 0 {
			t.Fatalf("the relay sends %d fragments with error %v, expected 7 or an error", len(fragments), err)
		}

		test := &assemblerTest{testHost: local, digests: make([]wire.Digest, 4)}
		test.assembler = NewAssembler(local.getConfig(5), state, &test.custodian)
		batch, _ := test.announce(member, 1)
		test.assembler.HandleFragment(&protocol.Fragment{Gateway: member, Batch: batch, Index: index}, body)
		if missing := test.probe(batch).Missing; missing[0] != 0b1111 {
			t.Fatalf("the report lists %04b as missing, expected all 4 fragments", missing)
		}
	})
}
