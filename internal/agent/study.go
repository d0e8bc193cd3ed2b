package agent

import (
	"encoding/json"
	"strconv"
	"strings"

	"tavora.example/fedledger/internal/differential"
	"tavora.example/fedledger/internal/wire/canonical"
	"tavora.example/fedledger/workstation"
)

// taskField is a value that a command gets in an environment variable, and a trainer on the socket in a header.
type taskField struct {
	variable, header, value string
}

// listStudyFields returns what the ledger tells every trainer of round.
func listStudyFields(round *workstation.Round) []taskField {
	// One letter for each tensor keeps the largest manifest within the limits on a header and a variable.
	var ruleLetters []byte
	for _, rule := range round.ListTensorRules() {
		ruleLetters = append(ruleLetters, rule[0])
	}
	patientClipNorm := ""
	if budget := round.GetPrivacyBudget(); budget != nil && budget.Unit == string(differential.Patient) {
		patientClipNorm = strconv.FormatFloat(budget.ClipNorm, 'g', -1, 64)
	}
	return []taskField{
		{"FEDLEDGER_RULES", "Fedledger-Rules", string(ruleLetters)},
		{"FEDLEDGER_CONFIGURATION", "Fedledger-Configuration", formatConfiguration(round.GetConfiguration())},
		{"FEDLEDGER_MODEL_DIGEST", "Fedledger-Model-Digest", round.GetModelDigest()},
		{"FEDLEDGER_APPLIED_ROUNDS", "Fedledger-Applied-Rounds", strconv.FormatUint(round.GetAppliedRoundCount(), 10)},
		{"FEDLEDGER_METRICS", "Fedledger-Metrics", strings.Join(round.ListMetricNames(), ",")},
		{"FEDLEDGER_PATIENT_CLIP_NORM", "Fedledger-Patient-Clip-Norm", patientClipNorm},
	}
}

// formatConfiguration returns a JSON object. A value that is valid JSON keeps its type, and any other is a string.
func formatConfiguration(configuration map[string]string) string {
	values := map[string]any{}
	for key, text := range configuration {
		values[key] = text
		if json.Valid([]byte(text)) {
			values[key] = json.RawMessage(text)
		}
	}
	return string(canonical.EncodeJSON(values))
}
