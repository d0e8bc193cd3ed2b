package submission

import (
	"bytes"
	"testing"

	"tavora.example/fedledger/internal/testing/golden"
)

func TestGoldenVectors(t *testing.T) {
	var state bytes.Buffer
	if err := golden.NewSample[Obligation]().WriteState(&state, []int32{1}); err != nil {
		t.Fatal(err)
	}
	golden.Compare(t, golden.Vectors{"hash/obligation-checksum": state.Bytes()})
}
