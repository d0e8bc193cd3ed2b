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
	checkFoundingIsRefused(t, 1, `"hospital-3": quota is 3001, expected at most 3000`, 2998)
}

func TestFoundingRefusesAQuotaThatLeavesTheModelNoPrecision(t *testing.T) {
	checkFoundingIsRefused(t, 5e6, `"hospital-3" has a quota of 703 and the model averages 5000000 parameters`, 700)
}

func checkFoundingIsRefused(t *testing.T, parameterCount int, expected string, firstQuota int) {
	var requests []*founding.Request
	for index := range 4 {
		address := fmt.Sprint("127.0.0.1:", 7400+index)
		application := founding.Application{Name: fmt.Sprint("hospital-", index), Address: address}
		application.Quota = firstQuota + index
		request, _, err := founding.InitializeHospital(t.TempDir(), application, address)
		if err != nil {
			t.Fatal(err)
		}
		requests = append(requests, request)
	}
	terms := founding.Terms{Name: "test", FoundedAt: time.Now(), Settings: membership.GetDefaultSettings("exact")}
	terms.Manifest, terms.Model = model.NewFlatModel(parameterCount)
	if _, err := founding.AssembleDraft(terms, requests); err == nil || !strings.Contains(err.Error(), expected) {
		t.Errorf("error is %v, expected %q", err, expected)
	}
}
