package founding

import (
	"testing"

	"tavora.example/fedledger/internal/testing/golden"
)

func TestGoldenVectors(t *testing.T) {
	golden.Compare(t, golden.Vectors{"hash/founding-request": golden.NewSample[Request]().computeDigest()})
}
