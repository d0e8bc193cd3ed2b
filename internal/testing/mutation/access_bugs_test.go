package mutation

var accessBugs = []bug{{
	name: "access: a log-only auditor reads models", file: "core/session/routes.go",
	original: "{roleModelReader, ", replacement: "{roleEnrolledKey, ",
	detectors: []string{"core/session.TestEachOperationAdmitsOnlyItsCallers"},
}, {
	name: "access: a log-only auditor reads openings", file: "core/session/request.go",
	original: "response.Opening = nil", replacement: "",
	detectors: []string{"light.TestLogOnlyAuditorGetsNoOpeningOrRoster"},
}, {
	name: "access: a member acts as the operator", file: "core/session/routes.go",
	original:    "(role == roleOperator || role == roleHospital && !isMember)",
	replacement: "role >= roleOperator && !isMember",
	detectors:   []string{"core/session.TestEachOperationAdmitsOnlyItsCallers"},
}, {
	name: "access: a light gateway serves other hospitals", file: "core/access.go",
	original: "return !access.IsLight ||", replacement: "return true ||",
	detectors: []string{"core/session.TestEachOperationAdmitsOnlyItsCallers"},
}}
