package cli

import (
	"os"
	"regexp"
	"testing"
	"testing/fstest"
)

func TestWorkstationStatusShowsAnOverdueAnswer(t *testing.T) {
	directory := t.TempDir()
	err := os.CopyFS(directory, fstest.MapFS{
		"config.toml":             {},
		"rounds/000000001.json":   {Data: []byte(`{"version":1,"round":1,"outcome":"finalized"}`)},
		"rounds/000000001.answer": {Data: []byte(`{"round":1,"state":"overdue","reason":"enroll it with a new key"}`)},
	})
	if err != nil {
		t.Fatal(err)
	}
	output, err := runWorkstationCommand(directory, "status")
	if err != nil ||
		!regexp.MustCompile(`(?m)^1 +finalized .* overdue +enroll it with a new key$`).MatchString(output) {
		t.Errorf("status is %q (error %v), expected the answer's state and reason", output, err)
	}
}
