package model

import (
	"testing"

	"tavora.example/fedledger/internal/wire"
)

// The digest with every tensor is that of version 1, and the other that of version 5.
func TestCanonicalHeaderIsFrozen(t *testing.T) {
	const name = "<&>\"\\\b\f\n\x00\x7f\u2028é\U0002ebf0"
	ties := map[string]string{TiedKey: `{"z<": "a"}`}
	manifest, file := inferModel(
		buildFile(ties, newF32(name, 1), newF32("a", 2), newF32("\uffff"), newF32("\U00010000")))
	for expected, file := range map[string][]byte{
		"56cb3032a5957179fef439cacbf77e207298ac5d6bc4ab7e448a9f1d7386c4ff": requireValue(
			(&Manifest{Tensors: manifest.Tensors}).Canonicalize(file)),
		"503999a653f5d2c75680a86b8fbe4e150868b5aec5d74aff2f45b50f396ea6c6": file,
	} {
		if actual := wire.HashBytes(file).String(); actual != expected {
			t.Errorf("digest=%s, expected %s; the file is %q", actual, expected, file)
		}
	}
}
