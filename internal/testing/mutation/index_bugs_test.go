package mutation

func init() {
	bugs = append(bugs, bug{
		name: "an unsigned index hides an ineligible workstation", file: "node/gateway/admission.go",
		original:    "gateway.Round.Directory.GetEligibleHospital(member.workstation) < 0",
		replacement: "member.hospital < 0",
		detectors:   []string{"node/gateway.TestCheckInDuringAPauseIsRefused"},
	})
}
