package mutation

func init() {
	bugs = append(bugs, []bug{
		{
			name: "members: the ring's degree ignores the validators", file: "secagg/mask/graph.go",
			original:    "validatorCount+validatorCount%2",
			replacement: "0",
			detectors:   []string{"secagg/mask.TestRingGivesEachWorkstationABoundedNumberOfAdjacentHospitals"},
		},
		{
			name: "members: the abort rule accepts one hospital too few", file: "secagg/mask/graph.go",
			original:    "hospitalCount < minNeighborHospitals {",
			replacement: "hospitalCount < minNeighborHospitals-1 {",
			detectors:   []string{"secagg/mask.TestCoalitionOnTheRingExposesNoSmallSumAndForcesNoAbort"},
		},
		{
			name: "members: a member votes", file: "governance/executor.go",
			original:    "executor.current.Hospitals[hospital].IsMember",
			replacement: "false",
			detectors:   []string{"governance.TestMemberHasNoVoteAndChangesNoEpochUntilItsPromotion"},
		},
		{
			name: "members: each has a validator's share of work", file: "transport/budget/work.go",
			original:    "faultyCoreCount/float64(memberCount)",
			replacement: "1",
			detectors:   []string{"transport/budget.TestMembersShareOneFixedPoolOfWork"},
		},
	}...)
}
