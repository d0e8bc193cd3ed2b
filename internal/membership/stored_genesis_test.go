package membership_test

import (
	"os"
	"testing"

	"tavora.example/fedledger/internal/membership"
)

// The release with protocol version 1 wrote the file and computed the ID. The ID is a hash of the decoded charter, so
// each later field of a type in the charter must be omitted from the encoding when it is zero. A struct that is
// encoded as an array, such as Workstation, cannot get a field.
func TestVersion1GenesisKeepsItsLedgerID(t *testing.T) {
	const expectedID = "03c1fc344177c031f5bdd4a40b891daca6361f71e9dad6a545a246e6e2098aa3"
	data, err := os.ReadFile("testdata/genesis-version-1.json")
	if err != nil {
		t.Fatal(err)
	}
	genesis, err := membership.ParseGenesis(data)
	if err != nil {
		t.Fatal(err)
	}
	if actualID := genesis.ComputeLedgerID().String(); actualID != expectedID {
		t.Errorf("the ledger ID is %s, expected %s", actualID, expectedID)
	}
}
