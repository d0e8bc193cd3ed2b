package mutation

func init() {
	bugs = append(bugs, bug{
		name: "a repeated fetch keeps its size", file: "ledger/fetch_payloads.go",
		original: "maxResponseBodyBytes>>window.halvingCount", replacement: "maxResponseBodyBytes",
		detectors: []string{"ledger.TestCatchingUpDoesNotOverloadTheDownlink"},
	}, bug{
		name: "a repeated fetch keeps its timeout", file: "ledger/fetch_payloads.go",
		original: " << window.doublingCount", replacement: "",
		detectors: []string{"ledger.TestCatchingUpDoesNotOverloadTheDownlink"},
	})
}
