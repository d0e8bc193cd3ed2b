package localcluster

import (
	"slices"

	"tavora.example/fedledger/internal/cli/founding"
	"tavora.example/fedledger/internal/config"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/membership"
)

// GetStandbyIndex returns the index with which the functions for validators select the standby gateway of hospital.
func GetStandbyIndex(hospital int) int { return int(identity.HospitalIndex(hospital).GetStandby()) }

// SplitIndex returns the hospital of the validator or the standby gateway at index.
func SplitIndex(index int) (hospital int, isStandby bool) {
	gateway := identity.GatewayIndex(index)
	return int(gateway.GetHospital()), gateway.IsStandby()
}

// ListProcesses returns hospitals, followed by the indexes of their standby gateways.
func ListProcesses(genesis *membership.Genesis, hospitals []int) []int {
	indexes := slices.Clone(hospitals)
	for _, hospital := range hospitals {
		if genesis.Membership.Hospitals[hospital].Standby.IsEnrolled() {
			indexes = append(indexes, GetStandbyIndex(hospital))
		}
	}
	return indexes
}

// GetServer returns the name, address and key of the validator or the standby gateway at index.
func GetServer(genesis *membership.Genesis, index int) membership.Hospital {
	hospitalIndex, isStandby := SplitIndex(index)
	hospital := genesis.Membership.Hospitals[hospitalIndex]
	if !isStandby {
		return hospital
	}
	return membership.Hospital{
		Name: "the standby of " + hospital.Name, Address: hospital.Standby.Address, Key: hospital.Standby.Key,
	}
}

// createStandby returns the zero value if hospital has no StandbyAddress.
func createStandby(layout Layout, hospital Hospital, index int) (membership.Standby, error) {
	if hospital.StandbyAddress == "" {
		return membership.Standby{}, nil
	}
	directory := layout.GetValidatorDirectory(GetStandbyIndex(index))
	configuration := config.GetDefault()
	configuration.ListenAddress = hospital.StandbyAddress
	configuration.DashboardAddress = ""
	if hospital.ConfigureStandby != nil {
		hospital.ConfigureStandby(&configuration)
	}
	err := config.Write(directory, configuration)
	if err != nil {
		return membership.Standby{}, err
	}
	application := founding.StandbyApplication{Hospital: GetHospitalName(index), Address: hospital.StandbyAddress}
	enrollment, err := founding.InitializeStandby(directory, application)
	if err != nil {
		return membership.Standby{}, err
	}
	return enrollment.Standby, nil
}
