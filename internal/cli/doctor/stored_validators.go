package doctor

import (
	"slices"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/cli/founding"
	"tavora.example/fedledger/internal/light"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/node"
	"tavora.example/fedledger/internal/store"
)

// loadStoredValidators returns the latest validators that the files of directory name. It skips an unreadable file,
// which checkData or checkHistory reports.
func loadStoredValidators(directory, dataDirectory string, genesis *membership.Genesis) []auditlog.EpochValidator {
	validators := auditlog.ListEpochValidators(genesis.Membership.Hospitals)
	hospitals, _ := readStoredHospitals(dataDirectory, founding.IsLightGateway(directory))
	if len(hospitals) > 0 {
		validators = auditlog.ListEpochValidators(hospitals)
	}
	_, verifier, err := founding.LoadTrust(directory)
	if err != nil {
		return validators
	}
	// A move starts no epoch, so the stored round has the later addresses, unless it precedes the trusted epoch.
	_, trusted := verifier.GetEpochStart()
	hasEqualKey := func(left, right auditlog.EpochValidator) bool { return left.Key == right.Key }
	if trusted == nil || len(hospitals) > 0 && slices.EqualFunc(validators, trusted, hasEqualKey) {
		return validators
	}
	return trusted
}

// readStoredHospitals returns the hospitals of the round that a validator or a light gateway has stored, or nil.
func readStoredHospitals(dataDirectory string, isLightGateway bool) (_ []membership.Hospital, err error) {
	defer store.RecoverFailure(&err)
	view, err := store.OpenView(dataDirectory)
	if err != nil {
		return nil, err
	}
	defer view.Close()
	if isLightGateway {
		return light.ReadHospitals(view)
	}
	snapshot, err := node.ReadSnapshot(view)
	if err != nil {
		return nil, err
	}
	if snapshot == nil {
		return light.ReadHospitals(view)
	}
	return snapshot.Membership.Hospitals, nil
}
