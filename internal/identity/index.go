package identity

// Hospital i runs gateway i, and may run the standby gateway FirstStandby+i. For i < n, gateway i is in the process of
// validator i. The methods below convert one type to another. A validator's index is valid in one epoch and any other
// in one round. An index that a peer has sent needs a range check before it is used.

// HospitalIndex is a hospital's position in the membership.
type HospitalIndex uint16

// ValidatorIndex is a validator's position in Committee.Keys.
type ValidatorIndex uint16

// GatewayIndex names the gateway that formed a check-in group or a batch.
type GatewayIndex uint16

// FirstStandby is the standby gateway of hospital 0. It exceeds the index of every hospital.
const FirstStandby GatewayIndex = 1024

// GatewayIndexLimit exceeds the index of every gateway.
const GatewayIndexLimit = 2 * FirstStandby

// IsLightGateway reports whether gateway runs outside a validator of committee: for a member, or as a standby.
func (committee *Committee) IsLightGateway(gateway GatewayIndex) bool {
	return int(gateway) >= len(committee.Keys)
}

// HasValidator reports whether hospital runs a validator of committee, and so is not a member.
func (committee *Committee) HasValidator(hospital HospitalIndex) bool {
	return int(hospital) < len(committee.Keys)
}

// GetGateway returns the gateway that has the key of hospital.
func (hospital HospitalIndex) GetGateway() GatewayIndex { return GatewayIndex(hospital) }

// GetStandby returns the standby gateway of hospital.
func (hospital HospitalIndex) GetStandby() GatewayIndex { return FirstStandby + GatewayIndex(hospital) }

// IsStandby reports whether gateway is the second one of its hospital.
func (gateway GatewayIndex) IsStandby() bool { return gateway >= FirstStandby }

// GetValidator returns the validator that hospital runs, unless it is a member.
func (hospital HospitalIndex) GetValidator() ValidatorIndex { return ValidatorIndex(hospital) }

// GetHospital returns the hospital that runs validator.
func (validator ValidatorIndex) GetHospital() HospitalIndex { return HospitalIndex(validator) }

// GetGateway returns the gateway in the process of validator.
func (validator ValidatorIndex) GetGateway() GatewayIndex { return GatewayIndex(validator) }

// GetHospital returns the hospital that runs gateway. The workstations of all other hospitals are its remote
// workstations.
func (gateway GatewayIndex) GetHospital() HospitalIndex { return HospitalIndex(gateway % FirstStandby) }

// RemoteHospitals is the Hospital of a group or batch of remote workstations. Those of all hospitals share it, so a
// gateway has one remote chain however many hospitals fail over to it. It exceeds the index of every hospital.
const RemoteHospitals = HospitalIndex(FirstStandby)

// GetBundleHospital returns the Hospital of the groups and batches in which gateway puts the workstations of hospital.
func (gateway GatewayIndex) GetBundleHospital(hospital HospitalIndex) HospitalIndex {
	if hospital == gateway.GetHospital() {
		return hospital
	}
	return RemoteHospitals
}
