package founding_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"tavora.example/fedledger/internal/cli/founding"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/model"
)

func TestFoundingRefusesAQuotaBeyondOneGateway(t *testing.T) {
	var requests []*founding.Request
	for index := range 4 {
		address := fmt.Sprint("127.0.0.1:", 7400+index)
		application := founding.Application{Name: fmt.Sprint("hospital-", index), Address: address, Quota: 2998 + index}
		request, _, err := founding.InitializeHospital(t.TempDir(), application, address)
		if err != nil {
			t.Fatal(err)
		}
		requests = append(requests, request)
	}
	terms := founding.Terms{Name: "test", FoundedAt: time.Now(), Settings: membership.GetDefaultSettings("exact")}
	terms.Manifest, terms.Model = model.NewFlatModel(1)
	const expected = `"hospital-3": quota is 3001, expected at most 3000`
	if _, err := founding.AssembleDraft(terms, requests); err == nil || !strings.Contains(err.Error(), expected) {
		t.Errorf("error is %v, expected %q", err, expected)
	}
}
