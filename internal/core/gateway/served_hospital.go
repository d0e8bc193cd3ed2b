package gateway

import "tavora.example/fedledger/internal/identity"

// FindServedHospital returns the other hospital whose workstation the gateway has waited for longest. It finds none
// while the gateway also waits for one of its own. Only monitoring reads it.
func (gateway *Gateway) FindServedHospital() (hospital identity.HospitalIndex, isFound bool) {
	for _, submission := range gateway.submissions.admitted {
		switch {
		case !gateway.submissions.isLive(submission):
		case submission.home == gateway.Hospital:
			return 0, false
		case !isFound:
			hospital, isFound = submission.home, true
		}
	}
	return hospital, isFound
}
