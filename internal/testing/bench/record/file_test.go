package record

import (
	"bytes"
	"crypto/rand"
	"slices"
	"testing"
)

func encodeTestPart(t testing.TB) (*Part, []byte) {
	checkpoint := "origin\n1\nroot\n\n"
	for range 2000 { // Larger than the window of the compressor, which could otherwise hide repeats.
		checkpoint += rand.Text()
	}
	part := &Part{Events: []Event{{Round: 1, Outcome: "offline"}}}
	for index := range 50 {
		part.Events = append(part.Events, Event{
			Round: 1, Workstation: index, Outcome: OutcomeFinalized, Proof: rand.Text() + "\n\n" + checkpoint,
		})
	}
	content, err := part.Encode()
	if err != nil || len(content) > len(checkpoint) {
		t.Fatalf("the part file has %d bytes and error %v, expected at most one checkpoint of %d",
			len(content), err, len(checkpoint))
	}
	return part, content
}

func TestPartFileStoresEachCheckpointOnce(t *testing.T) {
	part, content := encodeTestPart(t)
	if decoded, err := DecodePart(bytes.NewReader(content)); err != nil || !slices.Equal(decoded.Events, part.Events) {
		t.Errorf("the decoded events differ; error: %v", err)
	}
	if _, err := DecodePart(bytes.NewReader(content[:len(content)/2])); err == nil {
		t.Error("a truncated part file was accepted")
	}
}

func FuzzDecodePart(f *testing.F) {
	content, _ := (&Part{Events: []Event{{Proof: "header\n\ncheckpoint"}}}).Encode()
	f.Add(content)
	f.Fuzz(func(t *testing.T, data []byte) {
		if part, err := DecodePart(bytes.NewReader(data)); err == nil && part.Version != Version {
			t.Errorf("version %d was accepted", part.Version)
		}
	})
}
