package identity

// Hospital i runs validator i, whose process holds gateway i, and may run the standby gateway FirstStandby+i. The
// methods below convert one type to another. An index is valid in one epoch only, and an index that a peer has sent
// needs a range check before it is used.

// HospitalIndex is a hospital's position in the membership.
type HospitalIndex uint16

// ValidatorIndex is a validator's position in Committee.Keys.
type ValidatorIndex uint16

// GatewayIndex names the gateway that formed a check-in group or a batch.
type GatewayIndex uint16

// FirstStandby is the standby gateway of hospital 0. It exceeds the index of every validator.
const FirstStandby GatewayIndex = 256

// GetStandby returns the standby gateway of hospital.
func (hospital HospitalIndex) GetStandby() GatewayIndex { return FirstStandby + GatewayIndex(hospital) }

// IsStandby reports whether gateway runs outside a validator.
func (gateway GatewayIndex) IsStandby() bool { return gateway >= FirstStandby }

// GetValidator returns the validator that hospital runs.
func (hospital HospitalIndex) GetValidator() ValidatorIndex { return ValidatorIndex(hospital) }

// GetHospital returns the hospital that runs validator.
func (validator ValidatorIndex) GetHospital() HospitalIndex { return HospitalIndex(validator) }

// GetGateway returns the gateway in the process of validator.
func (validator ValidatorIndex) GetGateway() GatewayIndex { return GatewayIndex(validator) }

// GetHospital returns the hospital that runs gateway. The workstations of all other hospitals are its guests.
func (gateway GatewayIndex) GetHospital() HospitalIndex { return HospitalIndex(gateway % FirstStandby) }
