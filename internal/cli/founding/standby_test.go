package founding_test

import (
	"strings"
	"testing"

	"tavora.example/fedledger/internal/cli/founding"
)

func TestStandbyMovesOnlyToAnAddressThatItListensOn(t *testing.T) {
	for _, test := range []struct {
		address, listenAddress string
		isRefused              bool
	}{
		{"old:7400", "", false},
		{"new:7400", "", false},
		{"new:7500", "", true},
		{"new:7500", ":7500", true},
		{"new:7400", "127.0.0.1:7400", true},
		{"translated:7500", ":7400", false},
	} {
		directory := t.TempDir()
		application := founding.StandbyApplication{Hospital: "north", Address: "old:7400"}
		if _, err := founding.InitializeStandby(directory, application); err != nil {
			t.Fatal(err)
		}
		application.Address, application.ListenAddress = test.address, test.listenAddress
		_, err := founding.InitializeStandby(directory, application)
		if (err != nil) != test.isRefused || err != nil && !strings.Contains(err.Error(), `listen_address ":7400"`) {
			t.Errorf("%+v: the error is %v", test, err)
		}
	}
}
