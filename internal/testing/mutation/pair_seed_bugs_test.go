package mutation

func init() {
	bugs = append(bugs, bug{
		name: "f announcements prove pair seeds", file: "node/aggregator/pair_seeds.go",
		original:    "len(part.digests) == threshold &&",
		replacement: "len(part.digests) == threshold-1 && part.offered != nil &&",
		detectors:   []string{"node/aggregator.TestPairSeedsThatOnlyFaultyValidatorsAnnounceAreNotUsed"},
	})
}
