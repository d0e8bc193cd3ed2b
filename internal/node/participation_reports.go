package node

import (
	"tavora.example/fedledger/internal/core/statistics"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/wire"
)

// answerParticipationRequest tells a validator about all workstations, and a light gateway only about its hospital's.
func (node *Node) answerParticipationRequest(from identity.PublicKey, request *statistics.Request) error {
	if node.reportLimiter.IsExhausted(from, node.Host.Now()) {
		return nil
	}
	hospitalName := ""
	isStandbyUp := false
	if node.access.IsLightPeer(from) {
		gateway, _ := node.state.FindGateway(from)
		hospital := &node.state.Membership.Hospitals[gateway.GetHospital()]
		hospitalName = hospital.Name
		isStandbyUp = node.getStandbyHealth(hospital).IsUp(node.state.Domain.Round)
	}
	report, err := node.recorder.NewReport(request, hospitalName)
	if err != nil {
		return err
	}
	report.IsStandbyUp = isStandbyUp
	message := wire.NewMessage(wire.KindParticipationReport, report)
	node.reportLimiter.ChargeReport(from, node.Host.Now(), len(message.Header), len(node.state.Membership.Hospitals))
	node.Host.Send(from, message)
	return nil
}
