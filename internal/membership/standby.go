package membership

import (
	"cmp"
	"fmt"

	"tavora.example/fedledger/internal/identity"
)

// Standby is a hospital's second gateway. It has no vote and no share key. The zero value means that there is none.
type Standby struct {
	Key identity.PublicKey `json:"key"`
	// Address is the host and port at which its workstations dial the standby.
	Address string `json:"address"`
	// LocalAddress, if not empty, replaces Address for the hospital's workstations.
	LocalAddress string `json:"local_address,omitempty"`
	// WorkstationKey is that of the workstation whose machine holds Key, or zero on a server.
	WorkstationKey identity.PublicKey `json:"workstation_key,omitzero"`
}

// IsEnrolled reports whether standby is not the zero value.
func (standby Standby) IsEnrolled() bool { return standby != Standby{} }

// GetLocalAddress returns the host and port at which the hospital's workstations dial the standby.
func (standby Standby) GetLocalAddress() string { return cmp.Or(standby.LocalAddress, standby.Address) }

// ValidateAddresses checks the form of both addresses.
func (standby Standby) ValidateAddresses() error {
	return cmp.Or(ValidateAddress(standby.Address), ValidateAddress(standby.GetLocalAddress()))
}

// FindLightGateway returns the identity.GatewayIndex of the member's gateway or the standby that has key, or -1.
func FindLightGateway(hospitals []Hospital, key identity.PublicKey) int {
	for index := range identity.HospitalIndex(len(hospitals)) {
		switch hospital := &hospitals[index]; {
		case hospital.IsMember && hospital.Key == key:
			return int(index.GetGateway())
		case hospital.Standby.Key == key && hospital.Standby.IsEnrolled(): // Anyone can sign for the zero key.
			return int(index.GetStandby())
		}
	}
	return -1
}

func (seen uniquenessCheck) addStandby(hospital Hospital) error {
	if !hospital.Standby.IsEnrolled() {
		return nil
	}
	err := hospital.Standby.ValidateAddresses()
	if err != nil {
		return fmt.Errorf("the standby gateway of hospital %q: %w", hospital.Name, err)
	}
	return seen.addKey("the standby gateway of hospital", hospital.Name, hospital.Standby.Key)
}

// ListAddresses returns the addresses at which other hospitals dial the validator and, if there is one, the standby.
func (hospital Hospital) ListAddresses() []string {
	if !hospital.Standby.IsEnrolled() {
		return []string{hospital.Address}
	}
	return []string{hospital.Address, hospital.Standby.Address}
}
