package safety

import (
	"errors"
	"testing"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/wire"
)

func TestSignVote(t *testing.T) {
	fixture := newFixture(4)
	root := NewState(0).Certificates.Highest
	older := fixture.certifyHeader(fixture.newBlock(root.Header, 3).Header)
	locked := fixture.certifyHeader(fixture.newBlock(older.Header, 4).Header)
	forgedTimeout := fixture.certifyTimeout(5, 4)
	forgedTimeout.LockViews[2] = 3
	for _, test := range []struct {
		name          string
		justification Certificates
		view          uint64
		expected      error
	}{
		{"extends the lock", Certificates{Highest: locked}, 6, nil},
		{
			"extends the lock of another timeout certificate",
			Certificates{Highest: older, Timeout: fixture.certifyTimeout(5, 3)}, 6, nil,
		},
		{"below the lock", Certificates{Highest: older, Timeout: fixture.certifyTimeout(5, 4)}, 6, ErrLocked},
		{"extends the root", Certificates{Highest: root}, 6, ErrLocked},
		{
			"timeout certificate of an earlier view",
			Certificates{Highest: older, Timeout: fixture.certifyTimeout(4, 3)}, 6, ErrLocked,
		},
		{"forged lock view", Certificates{Highest: older, Timeout: forgedTimeout}, 6, identity.ErrInvalidCertificate},
		{
			"uncertified parent", Certificates{
				Highest: QuorumCertificate{Header: Header{View: 4, Height: 1}},
			}, 6, identity.ErrInvalidCertificate,
		},
		{"past view", Certificates{Highest: locked}, 5, ErrViewClosed},
		{"future view", Certificates{Highest: locked}, 7, ErrViewClosed},
	} {
		rules := fixture.newRules()
		requireNoError(t,
			rules.AdoptCertificates(&Certificates{Highest: locked, Timeout: fixture.certifyTimeout(5, 4)}))
		if _, err := rules.SignVote(fixture.newBlock(test.justification.Highest.Header, test.view),
			&test.justification); !errors.Is(err, test.expected) {
			t.Errorf("%s: SignVote returned %v, expected %v", test.name, err, test.expected)
		}
	}
}

func TestViewClosesAfterAVoteOrATimeout(t *testing.T) {
	fixture := newFixture(4)
	justification := &Certificates{Highest: fixture.certifyHeader(fixture.newBlock(NewRootHeader(0), 3).Header)}
	block := fixture.newBlock(justification.Highest.Header, 4)
	for name, sign := range map[string]func(*Rules) error{
		"vote":    func(rules *Rules) error { _, err := rules.SignVote(block, justification); return err },
		"timeout": func(rules *Rules) error { _, err := rules.SignTimeout(); return err },
	} {
		rules := fixture.newRules()
		requireNoError(t, rules.AdoptCertificates(justification))
		rules.TakeState()
		requireNoError(t, sign(rules))
		if rules.TakeState() == nil {
			t.Errorf("%s: no state to sync", name)
		}
		if _, err := rules.SignVote(block, justification); !errors.Is(err, ErrViewClosed) {
			t.Errorf("SignVote after a %s returned %v, expected %v", name, err, ErrViewClosed)
		}
	}
}

func TestRestartFloor(t *testing.T) {
	fixture := newFixture(4)
	rules := NewRules(fixture.committee, fixture.keys[0], 0, NewState(0))
	parent := fixture.certifyHeader(fixture.newBlock(NewRootHeader(0), 10).Header)
	requireNoError(t, rules.AdoptQuorumCertificate(&parent))
	if _, err := rules.SignTimeout(); !errors.Is(err, ErrRecovering) {
		t.Fatalf("SignTimeout during recovery returned %v", err)
	}
	rules.FinishRecovery()
	for view := uint64(11); view <= 13; view++ {
		block := fixture.newBlock(parent.Header, view)
		if _, err := rules.SignVote(block, &Certificates{Highest: parent}); (err == nil) != (view > 12) {
			t.Fatalf("SignVote in view %d with highest certified view 10 returned %v", view, err)
		}
		parent = fixture.certifyHeader(block.Header)
	}
}

func TestCommitNeedsConsecutiveViews(t *testing.T) {
	fixture := newFixture(4)
	rules, parent := fixture.newRules(), NewRootHeader(0)
	for _, step := range []struct{ view, commitHeight uint64 }{{3, 0}, {5, 0}, {6, 2}, {8, 2}, {10, 2}, {11, 5}} {
		parent = fixture.newBlock(parent, step.view).Header
		requireNoError(t, rules.AdoptQuorumCertificate(new(fixture.certifyHeader(parent))))
		if actual := rules.GetCommitHeight(); actual != step.commitHeight {
			t.Fatalf("commit height after view %d is %d, expected %d", step.view, actual, step.commitHeight)
		}
	}
}

func TestVerifyChildRejectsMalformedBlocks(t *testing.T) {
	fixture := newFixture(4)
	parent := Header{View: 4, Height: 2, PayloadHeight: 1, ParentView: 3}
	newChild := func(references ...Reference) *Block { return NewBlock(fixture.committee, parent, 5, references) }
	wrongHeight, wrongContents := newChild(Reference{}), newChild(Reference{})
	wrongHeight.Header.Height++
	wrongContents.References[0].BodyBytes++
	tooMany := make([]Reference, MaxBlockPayloadCount+1)
	for index := range tooMany {
		tooMany[index].Digest = wire.Digest{byte(index), byte(index >> 8)}
	}
	requireNoError(t, newChild(tooMany[1:]...).VerifyChild(fixture.committee, parent))
	for name, block := range map[string]*Block{
		"wrong height":       wrongHeight,
		"wrong contents":     wrongContents,
		"too many":           newChild(tooMany...),
		"needless":           newChild(),
		"too large":          newChild(Reference{BodyBytes: MaxBlockBodyBytes + 1}),
		"repeated":           newChild(Reference{}, Reference{}),
		"view of its parent": fixture.newBlock(parent, 4),
	} {
		if err := block.VerifyChild(fixture.committee, parent); !errors.Is(err, ErrInvalidBlock) {
			t.Errorf("%s: VerifyChild returned %v", name, err)
		}
	}
}
