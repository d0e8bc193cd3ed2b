package mutation

func init() {
	bugs = append(bugs, bug{
		name: "invalid signatures enter the cache", file: "identity/claim_cache.go",
		original: "len(invalid) == 0", replacement: "true",
		detectors: []string{"protocol.TestCachedSignatureValidatesNoAlteredAcknowledgement"},
	}, bug{
		name: "gateway accepts a malformed acknowledgement path", file: "node/gateway/delivery.go",
		original: "acknowledgement.Path.Validate()", replacement: "nil",
		detectors: []string{"node/gateway.TestMalformedAcknowledgementPathInvalidatesNoCertificate"},
	})
}
