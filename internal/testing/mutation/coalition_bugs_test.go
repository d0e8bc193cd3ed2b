package mutation

func init() { bugs = append(bugs, coalitionBugs...) }

// coalitionBugs are faults of b92a03e that random schedules must keep finding.
var coalitionBugs = []bug{
	{
		name:     "coalition: a claimed height displaces the proposer as a source",
		file:     "ledger/fetch_payloads.go",
		original: "timer.source = instance.getProposer()",
		replacement: "timer.source = instance.selectSource(timer, first.Header.Height, false)\n" +
			"if timer.source == nil { timer.source = instance.getProposer() }",
		detectors: []string{"testing/simulation.TestCoalitionWithFalseHeights"},
	},
	{
		name:        "coalition: lagging voters tolerate a censor",
		file:        "ledger/pacemaker.go",
		original:    ">= takeoverTimeoutFactor*timeout:",
		replacement: ">= takeoverTimeoutFactor*timeout && !instance.isFarBehind():",
		companions: []bug{{
			file:        "ledger/voting.go",
			original:    "|| !instance.hasCertifiedChain() ||",
			replacement: "||",
		}, {
			file:        "ledger/voting.go",
			original:    "instance.chain.required[len(instance.chain.decided):]",
			replacement: "[]*trackedBlock{instance.chain.proposed}",
		}},
		detectors: []string{"testing/simulation.TestCoalitionWithACensorAndLaggingVoters"},
	},
	{
		name:        "coalition: relayed payloads displace a sender's own",
		file:        "ledger/mempool/pool.go",
		original:    "isRelayed: sender != int(payload.Author)",
		replacement: "isRelayed: sender != int(payload.Author) && payload.Round > pool.round",
		companions: []bug{{
			file:        "ledger/gossip.go",
			original:    "if entry.IsOwn { index =",
			replacement: "if false { index =",
		}},
		detectors: []string{"testing/simulation.TestCoalitionWithPayloadsForOneVictim"},
	},
}
