package light

import (
	"testing"

	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/store"
)

func TestOtherProcessesSeeTheFirstSavedRoundImmediately(t *testing.T) {
	directory := t.TempDir()
	disk, err := store.Open(directory)
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = disk.Close() }()
	saveRound(disk, roundRecord{Opening: &protocol.Opening{Hospitals: []membership.Hospital{{Name: "clinic"}}}})
	view, err := store.OpenView(directory)
	if err != nil {
		t.Fatal(err)
	}
	defer view.Close()
	if hospitals, err := ReadHospitals(view); err != nil || len(hospitals) != 1 {
		t.Fatalf("the view has %d hospitals with error %v, expected 1", len(hospitals), err)
	}
}
