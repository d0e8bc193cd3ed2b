package session

import (
	"time"

	"tavora.example/fedledger/internal/protocol"
)

// enrollmentScanCost is the work for each workstation of the ledger.
const enrollmentScanCost = 50 * time.Nanosecond

func (request *Request) answerEnrollments() {
	response := &protocol.Response{}
	if request.IsFromOwnWorkstation() {
		access := request.getAccess()
		hospital, workstations := access.GetHospital(request.Key), access.Context.Membership.Workstations
		for index := range workstations {
			if workstations[index].Hospital == hospital {
				response.Workstations = append(response.Workstations, workstations[index])
			}
		}
		request.ChargeWork(time.Duration(len(workstations)) * enrollmentScanCost)
	}
	if len(response.Workstations) > protocol.MaxListedEnrollments {
		response.Workstations = nil
	}
	request.Respond(response)
}
