package model

import (
	"testing"

	"tavora.example/fedledger/internal/wire"
)

// The expected digest is that of version 1.
func TestCanonicalHeaderIsFrozen(t *testing.T) {
	const name = "<&>\"\\\b\f\n\x00\x7f\u2028é\U0002ebf0"
	ties := map[string]string{TiedKey: `{"z<": "a"}`}
	_, file := inferModel(buildFile(ties, newF32(name, 1), newF32("a", 2), newF32("\uffff"), newF32("\U00010000")))
	const expected = "56cb3032a5957179fef439cacbf77e207298ac5d6bc4ab7e448a9f1d7386c4ff"
	if actual := wire.HashBytes(file).String(); actual != expected {
		t.Errorf("digest=%s, expected %s; the file is %q", actual, expected, file)
	}
}
