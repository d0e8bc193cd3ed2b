package nodetest

import (
	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/secagg/field"
)

// InvestigateEveryRound is an adjustment for NewCluster.
func InvestigateEveryRound(settings *membership.Settings) {
	settings.MaskLayerCount = 2
	settings.InvestigationInterval = 1
}

// MaskGarbage waits for the roster, and masks an update that fails the norm test. It hides the garbage in the
// commitments of falseLayers, which is empty exactly if the round has one mask layer.
func (workstation *Workstation) MaskGarbage(falseLayers ...int) {
	cluster := workstation.cluster
	_, _, err := workstation.Participation.VerifyRoster(workstation.FetchRoster(workstation.Home))
	cluster.RequireNoError(err)
	buffer := make([]int32, workstation.Participation.GetBufferLength())
	workstation.Update, err = workstation.Participation.Mask(buffer[:cluster.parameterCount])
	cluster.RequireNoError(err)
	// An update is masked when it is first read, and its layers follow it in the buffer.
	if len(falseLayers) == 0 {
		buffer[0] = field.Modulus / 2
	}
	for _, layer := range falseLayers {
		buffer[layer] = field.Modulus / 2
		buffer[(1+layer)*cluster.parameterCount+layer] = field.Modulus / 2
	}
}

// WaitForInvestigation waits until each running validator has certified the end of the investigation of round.
func (cluster *Cluster) WaitForInvestigation(round uint64) (outcome string) {
	cluster.test.Helper()
	cluster.WaitForAll("the end of the investigation", func(validator *Validator) bool {
		status := validator.Node.GetStatus()
		if status.CheckpointSize != status.LogSize || status.Round <= round {
			return false
		}
		ends := ListEntries[auditlog.InvestigationEnd](validator, auditlog.TypeInvestigationEnd)
		if len(ends) == 0 || ends[len(ends)-1].Round != round {
			return false
		}
		outcome = ends[len(ends)-1].Outcome
		return true
	})
	return outcome
}
