package deadline_test

import (
	"bytes"
	"testing"
	"time"

	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/secagg/field"
)

// The upload stays live past the bound, so only the time of the last seal ends the gateway's wait for it.
func TestTricklingWorkstationCostsAColleagueNoCredit(t *testing.T) {
	t.Run("with stalls", func(t *testing.T) { checkTricklingWorkstation(t, 3*time.Second, 8) })
	t.Run("without stalls", func(t *testing.T) { checkTricklingWorkstation(t, 500*time.Millisecond, 48) })
}

func checkTricklingWorkstation(t *testing.T, interval time.Duration, chunkCount int) {
	cluster := startSubmitPhase(t)
	colleague, trickling := cluster.Workstations[2*faultyIndex], cluster.Workstations[2*faultyIndex+1]
	cluster.Upload(cluster.Workstations[:colleague.ID]...)
	session := beginUploadAtTheDeadline(cluster, trickling)
	colleague.IsRepeated = true
	cluster.RunAfter(2*time.Second, func() { colleague.StartUpload(colleague.Home) })
	body := field.AsBytes(trickling.Update.GetVector())
	reader := slowReader{bytes.NewReader(body), &outageCluster{Cluster: cluster}, interval, 1 + len(body)/chunkCount}
	_, _ = session.GetUpload().ReadFrom(reader) // The end of the phase releases the upload.
	cluster.RequireSuccess(colleague)
	requireHold(t, cluster, protocol.StepUploadHold, cluster.GetUploadBound(faultyIndex), faultyIndex)
}
