package founding

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"tavora.example/fedledger/internal/config"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/model"
)

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func requireError(t *testing.T, err error, expected string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) {
		t.Errorf("error is %v, expected %q", err, expected)
	}
}

func newPublicKey() (key identity.PublicKey) {
	_, _ = rand.Read(key[:])
	return key
}

func createFounders(t testing.TB) (directories []string, requests []*Request, terms Terms) {
	for index := range membership.MinValidators {
		directory := t.TempDir()
		requireNoError(t, errors.Join(CreateKeys(directory), config.Write(directory, config.GetDefault())))
		request, err := CreateRequest(directory, Application{
			Name: fmt.Sprint("hospital ", index), Address: fmt.Sprintf("host%d.example:7400", index), Quota: 2,
			Workstations: []membership.Workstation{
				{Name: fmt.Sprint("scanner ", index), Key: newPublicKey(), MaxSampleCount: 10},
			},
		})
		requireNoError(t, err)
		directories, requests = append(directories, directory), append(requests, request)
	}
	terms = Terms{Name: "test", FoundedAt: time.Now(), Settings: membership.GetDefaultSettings("exact")}
	terms.Manifest, terms.Model = model.NewFlatModel(3)
	return directories, requests, terms
}

func TestFoundingFromSeparateDirectories(t *testing.T) {
	directories, requests, terms := createFounders(t)
	draft, err := AssembleDraft(terms, requests)
	requireNoError(t, err)
	signatures := map[string]identity.Signature{}
	for _, directory := range directories {
		_, err := CombineSignatures(&draft.Charter, signatures)
		requireError(t, err, "is missing")
		name, signature, err := SignDraft(directory, &draft.Charter)
		requireNoError(t, err)
		signatures[name] = signature
	}
	genesis, err := CombineSignatures(&draft.Charter, signatures)
	requireNoError(t, err)
	requireNoError(t, InstallGenesis(directories[0], genesis))
	content, err := os.ReadFile(filepath.Join(directories[0], config.GetDefault().GenesisPath))
	requireNoError(t, err)
	installed, err := membership.ParseGenesis(content)
	requireNoError(t, err)
	if installed.ComputeLedgerID() != draft.ComputeLedgerID() {
		t.Error("the installed genesis file has another ledger ID than the draft")
	}
	for _, err := range []error{InstallGenesis(directories[0], genesis), CreateKeys(directories[0])} {
		if !errors.Is(err, fs.ErrExist) {
			t.Errorf("error is %v, expected a refusal to overwrite", err)
		}
	}
}

func TestHospitalRefusesAChangedRequest(t *testing.T) {
	directories, requests, terms := createFounders(t)
	for name, change := range map[string]func(*membership.Membership){
		"address": func(members *membership.Membership) { members.Hospitals[0].Address = "other.example:1" },
		"quota":   func(members *membership.Membership) { members.Hospitals[0].Quota++ },
		"share key": func(members *membership.Membership) {
			members.Hospitals[0].ShareKey = members.Hospitals[1].ShareKey
		},
		"suspension":      func(members *membership.Membership) { members.Hospitals[0].IsSuspended = true },
		"workstation key": func(members *membership.Membership) { members.Workstations[0].Key = newPublicKey() },
		"removal": func(members *membership.Membership) {
			members.Workstations = slices.Delete(members.Workstations, 0, 1)
		},
		"addition": func(members *membership.Membership) {
			members.Workstations[1].Hospital = members.Hospitals[0].Name
		},
	} {
		draft, err := AssembleDraft(terms, requests)
		requireNoError(t, err)
		change(&draft.Membership)
		if _, _, err := SignDraft(directories[0], &draft.Charter); err == nil ||
			!strings.Contains(err.Error(), "its request") {
			t.Errorf("%s: error is %v, expected a mismatch with the request", name, err)
		}
	}
}

func TestSignRefusesAWrongDate(t *testing.T) {
	directories, requests, terms := createFounders(t)
	const day = 24 * time.Hour
	for offset, isValid := range map[time.Duration]bool{
		time.Minute: true, -60 * day: true, time.Hour: false, -365 * day: false,
	} {
		terms.FoundedAt = time.Now().Add(offset)
		draft, err := AssembleDraft(terms, requests)
		requireNoError(t, err)
		_, _, err = SignDraft(directories[0], &draft.Charter)
		if isValid {
			requireNoError(t, err)
		} else {
			requireError(t, err, "the draft is dated "+terms.FoundedAt.UTC().Format(time.RFC3339))
		}
	}
}

func TestAssembleRefusesBadInput(t *testing.T) {
	_, requests, terms := createFounders(t)
	_, err := AssembleDraft(terms, append(slices.Clone(requests), requests[0]))
	requireError(t, err, "listed twice")
	_, err = AssembleDraft(terms, requests[1:])
	requireError(t, err, "the number of hospitals is 3")
	_, terms.Model = model.NewFlatModel(4)
	_, err = AssembleDraft(terms, requests)
	requireError(t, err, "first model")
	requests[2].Hospital.Quota++
	_, err = AssembleDraft(terms, requests)
	requireError(t, err, "changed after it was signed")
}

func FuzzParseRequest(f *testing.F) {
	directories, _, _ := createFounders(f)
	content, err := os.ReadFile(filepath.Join(directories[0], RequestFileName))
	requireNoError(f, err)
	f.Add(content)
	f.Fuzz(func(t *testing.T, data []byte) {
		if request, err := ParseRequest(data); err == nil &&
			!request.Hospital.Key.Verify(request.computeDigest(), request.Signature) {
			t.Error("a request without a valid signature was accepted")
		}
	})
}
