package main

const promiseSettled = "a firewalled workstation learns each true outcome from its own validator"

// checkSettledOutcome checks what a workstation without a receipt learned after the round.
func (check *checker) checkSettledOutcome(line historyLine, hospital int, isCredited bool) {
	if check.scenario.Firewall == "" || line.Outcome == "finalized" {
		return
	}
	var isKept bool
	switch line.SettledOutcome {
	case "finalized":
		isKept = isCredited
	case "late", "round_aborted":
		isKept = !isCredited
	default:
		// A validator that lies or never returns may withhold the outcome.
		isKept = check.hasFault(hospital, func(period faultPeriod) bool {
			return !period.isOutage() || period.EndedAt.IsZero()
		})
	}
	check.require(promiseSettled, isKept, "workstation %d settled round %d as %q, with credited=%t",
		line.Workstation, line.Round, line.SettledOutcome, isCredited)
}
