package cli

import (
	"testing"

	"tavora.example/fedledger/internal/client/submission"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/wire"
)

func TestRollbackSelectsOnlyTheEntryOfItsRound(t *testing.T) {
	digest := wire.Digest{1}
	later := protocol.RetainedModel{Round: 20, Digest: wire.Digest{2}, IsTrained: true}
	for name, test := range map[string]struct {
		first, second protocol.RetainedModel
		isSelected    bool
	}{
		"global until round 9":        {protocol.RetainedModel{EndRound: 9}, later, true},
		"global until round 8":        {protocol.RetainedModel{EndRound: 8}, later, false},
		"protocol 3":                  {protocol.RetainedModel{}, later, true},
		"protocol 3, lost successor":  {protocol.RetainedModel{IsReplaced: true}, later, false},
		"protocol 3, other in effect": {protocol.RetainedModel{}, protocol.RetainedModel{Round: 8}, false},
	} {
		test.first.Digest = digest
		test.first.Manifest = wire.Digest{3}
		models := []protocol.ListedModel{{RetainedModel: test.first}, {RetainedModel: test.second}}
		if _, err := selectRollbackTarget(models, 8, digest); (err == nil) != test.isSelected {
			t.Errorf("%s: the error for round 8 is %v, expected isSelected=%t", name, err, test.isSelected)
		}
	}
}

func TestRollbackRefusesADigestWithSeveralStates(t *testing.T) {
	models := []protocol.ListedModel{{}, {RetainedModel: protocol.RetainedModel{Round: 8}}}
	if round, err := findDigestRound(models, wire.Digest{}); round != 8 || err != nil {
		t.Errorf("equal entries give round %d and error %v, expected 8 and none", round, err)
	}
	models[1].Manifest = wire.Digest{1}
	if _, err := findDigestRound(models, wire.Digest{}); err == nil {
		t.Error("entries with different manifests give no error")
	}
}

func TestRollbackOfProtocol3CanBeUndoneByALaterRound(t *testing.T) {
	restored, replaced := wire.Digest{1}, wire.Digest{2}
	models := []protocol.ListedModel{
		{RetainedModel: protocol.RetainedModel{Round: 3, Digest: restored, IsTrained: true, IsRestored: true}},
		{RetainedModel: protocol.RetainedModel{Round: 7, Digest: replaced, Manifest: wire.Digest{3}, IsReplaced: true}},
		{RetainedModel: protocol.RetainedModel{Round: 9, Digest: restored, IsTrained: true}},
	}
	if _, err := selectRollbackTarget(models, 8, replaced); err != nil {
		t.Error(err)
	}
}

func TestRollbackAcceptsADigestWithItsRound(t *testing.T) {
	expected := wire.Digest{1}
	source := &modelSource{opening: &submission.Opening{}}
	source.opening.Domain.Round = 8
	if _, _, err := source.resolveRollbackArgument(t.Context(), expected.String()+"@8", nil); err == nil {
		t.Error("round 8 is accepted, expected an error because it has not ended")
	}
	round, digest, err := source.resolveRollbackArgument(t.Context(), expected.String()+"@7", nil)
	if round != 7 || digest != expected || err != nil {
		t.Errorf("round=%d, digest=%v and error=%v, expected 7, %v and none", round, digest, err, expected)
	}
}

func TestRollbackByDigestIgnoresAnEntryReplacedInItsRound(t *testing.T) {
	models := []protocol.ListedModel{
		{RetainedModel: protocol.RetainedModel{Round: 5, AppliedRoundCount: 5, IsReplaced: true}},
		{RetainedModel: protocol.RetainedModel{Round: 5}},
	}
	if round, err := findDigestRound(models, wire.Digest{}); round != 5 || err != nil {
		t.Errorf("round=%d and error=%v, expected 5 and none", round, err)
	}
}
