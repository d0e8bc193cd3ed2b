package mutation

// studyAccessBugs give a study's data to those who have not joined it.
var studyAccessBugs = []bug{{
	name: "study access: a workstation reads what its hospital has joined", file: "core/access.go",
	original:    "isWorkstation {\n\t\treturn context.Membership.SubstituteStudy(study).HasJoinedWith(",
	replacement: "isWorkstation {\n\t\treturn true || context.Membership.SubstituteStudy(study).HasJoinedWith(",
	detectors:   []string{"light.TestOnlyJoinedWorkstationsReadAStudyUntilTheyLeave"},
}, {
	name: "study access: an evaluation serves the model of a left study", file: "core/session/studies.go",
	original:    "; sourceID != 0 {",
	replacement: "; sourceID != 0 && false {",
	detectors:   []string{"light.TestLeavingAStudyEndsTheAccessThroughItsEvaluation"},
}, {
	name: "study access: a light gateway gets any retained artifact", file: "node/studies.go",
	original:    "return !node.access.IsLightPeer(key) ||",
	replacement: "return true ||",
	detectors:   []string{"light.TestMemberFetchesOnlyTheModelsOfItsStudies"},
}, {
	name: "study access: a light gateway serves an artifact through another study", file: "light/answers.go",
	original:    "if len(light.studies.references) == 0 {",
	replacement: "if true {",
	detectors:   []string{"light.TestOnlyJoinedWorkstationsReadAStudyUntilTheyLeave"},
}, {
	name: "study access: a pending request outlasts the departure", file: "core/session/studies.go",
	original:    "if request.studyRound != context {",
	replacement: "if request.studyRound == nil {",
	detectors:   []string{"light.TestOnlyJoinedWorkstationsReadAStudyUntilTheyLeave"},
}}
