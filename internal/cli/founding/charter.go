package founding

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"path/filepath"
	"slices"
	"time"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/config"
	"tavora.example/fedledger/internal/durable"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/keyfile"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/model"
	"tavora.example/fedledger/internal/wire"
)

// Terms is the part of a charter that no single hospital's request determines.
type Terms struct {
	Name      string
	FoundedAt time.Time
	Settings  membership.Settings
	Manifest  *model.Manifest
	// Model is a safetensors file that matches Manifest. The charter names its canonical form.
	Model         []byte
	Auditors      []membership.Auditor
	Configuration membership.Configuration
}

// AssembleDraft returns an unsigned genesis file. Hospitals and workstations are numbered in the order of requests,
// except that members follow the hospitals with a validator.
func AssembleDraft(terms Terms, requests []*Request) (*membership.Genesis, error) {
	members := membership.Membership{
		Auditors: terms.Auditors,
		Study: membership.Study{
			Settings: terms.Settings, Manifest: *terms.Manifest, Configuration: terms.Configuration,
		},
	}
	var memberHospitals []membership.Hospital
	for _, request := range requests {
		if err := request.Verify(); err != nil {
			return nil, err
		}
		if request.Hospital.IsMember {
			memberHospitals = append(memberHospitals, request.Hospital)
		} else {
			members.Hospitals = append(members.Hospitals, request.Hospital)
		}
		members.Workstations = append(members.Workstations, request.Workstations...)
	}
	members.Hospitals = slices.Concat(members.Hospitals, memberHospitals)
	if members.Settings.Privacy == membership.PrivacyCohort && members.Settings.Cohort == "" {
		members.Settings.Cohort = members.GetDefaultCohort()
	}
	draft := &membership.Genesis{Charter: membership.Charter{
		Version:           membership.GenesisVersion,
		Name:              terms.Name,
		FoundedUnixMillis: terms.FoundedAt.UnixMilli(),
		Membership:        members,
	}}
	if err := draft.Validate(); err != nil {
		return nil, err
	}
	if err := cmp.Or(members.CheckQuotaLimit(nil), members.CheckPrecision(nil)); err != nil {
		return nil, err
	}
	canonical, err := terms.Manifest.Canonicalize(terms.Model)
	if err != nil {
		return nil, fmt.Errorf("first model: %w", err)
	}
	draft.Model = wire.HashBytes(canonical)
	return draft, nil
}

// SignDraft returns the name and signature of the hospital in directory, if charter holds its request unchanged.
func SignDraft(
	directory string, charter *membership.Charter,
) (hospital string, signature identity.Signature, err error) {
	request, err := checkOwnRequest(directory, charter)
	if err != nil {
		return "", signature, err
	}
	key, err := keyfile.LoadIdentity(config.GetKeyDirectory(directory))
	if err != nil {
		return "", signature, err
	}
	if key.GetPublicKey() != request.Hospital.Key {
		return "", signature, fmt.Errorf("the request in %s is for key %s, but the identity key is %s",
			directory, request.Hospital.Key, key.GetPublicKey())
	}
	if err := charter.Validate(); err != nil {
		return "", signature, err
	}
	if err := checkFoundingDate(charter); err != nil {
		return "", signature, err
	}
	return request.Hospital.Name, charter.Sign(key), nil
}

func checkFoundingDate(charter *membership.Charter) error {
	const maxAgeDays = 90
	foundedAt := time.UnixMilli(charter.FoundedUnixMillis).UTC()
	now := time.Now().UTC()
	if foundedAt.After(now.Add(auditlog.MaxClockSkew)) || foundedAt.Before(now.AddDate(0, 0, -maxAgeDays)) {
		return fmt.Errorf("the draft is dated %s, expected a time in the %d days before this machine's %s; "+
			"correct the wrong clock, and run 'fedledger genesis assemble' again if the draft's date is wrong",
			foundedAt.Format(time.RFC3339), maxAgeDays, now.Format(time.RFC3339))
	}
	return nil
}

func checkOwnRequest(directory string, charter *membership.Charter) (*Request, error) {
	request, err := LoadRequest(filepath.Join(directory, RequestFileName))
	if err != nil {
		return nil, err
	}
	name := request.Hospital.Name
	if !slices.Contains(charter.Membership.Hospitals, request.Hospital) {
		return nil, fmt.Errorf("the charter lacks hospital %q with the address, keys and quotas of its request", name)
	}
	enrolled := slices.DeleteFunc(slices.Clone(charter.Membership.Workstations),
		func(workstation membership.Workstation) bool {
			return workstation.Hospital != name
		})
	if !slices.Equal(enrolled, request.Workstations) {
		return nil, fmt.Errorf("the %d workstations of hospital %q in the charter differ from the %d in its request",
			len(enrolled), name, len(request.Workstations))
	}
	return request, nil
}

// CombineSignatures returns the genesis file of charter. signatures must hold that of every hospital, by name.
func CombineSignatures(
	charter *membership.Charter, signatures map[string]identity.Signature,
) (*membership.Genesis, error) {
	genesis := &membership.Genesis{Charter: *charter, Signatures: maps.Clone(signatures)}
	for name := range signatures {
		if membership.FindHospital(charter.Membership.Hospitals, name) < 0 {
			return nil, fmt.Errorf("a signature is by hospital %q, which is not in the charter", name)
		}
	}
	if err := genesis.VerifySignatures(); err != nil {
		return nil, err
	}
	return genesis, nil
}

// InstallGenesis writes genesis to the path that the configuration in directory names. It never overwrites a file.
// A founder has checked its own request before it signed.
func InstallGenesis(directory string, genesis *membership.Genesis) error {
	configuration, err := config.Load(directory)
	if err != nil {
		return err
	}
	if err := genesis.VerifySignatures(); err != nil {
		return err
	}
	data, err := genesis.Format()
	if err != nil {
		return err
	}
	if err := durable.CreateFile(config.ResolvePath(directory, configuration.GenesisPath), 0o644,
		func(file io.Writer) error {
			_, err := file.Write(data)
			return err
		}); err != nil {
		return fmt.Errorf("install genesis file: %w", err)
	}
	return nil
}
