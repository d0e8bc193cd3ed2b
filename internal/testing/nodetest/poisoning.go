package nodetest

import (
	"tavora.example/fedledger/internal/secagg/field"
)

// MaskGarbage waits for the roster, and masks an update that fails the norm test.
func (workstation *Workstation) MaskGarbage() {
	cluster := workstation.cluster
	_, _, err := workstation.Participation.VerifyRoster(workstation.FetchRoster(workstation.Home))
	cluster.RequireNoError(err)
	values := make([]int32, cluster.parameterCount)
	workstation.Update, err = workstation.Participation.Mask(values)
	cluster.RequireNoError(err)
	values[0] = field.Modulus / 2 // An update is masked when it is first read.
}
