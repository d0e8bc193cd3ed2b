package cli

import (
	"testing"

	"tavora.example/fedledger/audit"
	"tavora.example/fedledger/internal/testing/querytest"
	"tavora.example/fedledger/internal/wire"
)

func TestAuditedQueryNeedsTheManifestOfItsDefinition(t *testing.T) {
	definition := querytest.Parse(querytest.Differential + querytest.AllKinds)
	own := wire.HashBytes(wire.Encode(definition.NewManifest()))
	for _, manifest := range []wire.Digest{own, {1}} {
		_, err := decodeAuditedQuery(audit.LineageStep{Query: definition.Encode(), ManifestDigest: manifest.String()})
		if (err == nil) != (manifest == own) {
			t.Errorf("manifest %v gives the error %v, expected that only %v is accepted", manifest, err, own)
		}
	}
}
