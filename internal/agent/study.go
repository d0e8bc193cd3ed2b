package agent

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"

	"tavora.example/fedledger/internal/differential"
	"tavora.example/fedledger/internal/model"
	"tavora.example/fedledger/internal/wire/canonical"
	"tavora.example/fedledger/workstation"
)

// checkTask returns why the workstation takes no part in source, or nil.
func (agent *agent) checkTask(source *workstation.Task) error {
	if err := source.CheckPrivacy(); err != nil {
		return err
	}
	if digest := source.GetTrainerDigest(); agent.AllowedTrainer != "" && agent.AllowedTrainer != digest {
		return fmt.Errorf("the study's trainer has digest %q, but allowed_trainer is %q", digest, agent.AllowedTrainer)
	}
	return nil
}

// describeTask returns the argument of recordStudyState.
func (agent *agent) describeTask(source *workstation.Task) string {
	if err := agent.checkTask(source); err != nil {
		return stateRefusedPrefix + err.Error()
	}
	switch {
	case source.IsHalted():
		return stateHalted
	case source.IsPaused():
		return statePaused
	case source.GetTaskNumber() == 0:
		return stateWaiting
	}
	return stateActive
}

// prepareTask downloads the verified files of source, which checkTask must have accepted.
func (agent *agent) prepareTask(ctx context.Context, source *workstation.Task) (offered task, err error) {
	offered = task{round: source.GetTaskNumber(), seed: rand.Uint32(), studyFields: listStudyFields(source)}
	freeBuffers(source) // The previous trained file
	offered.model, err = source.GetModel(ctx)
	if err != nil || ctx.Err() != nil {
		return task{}, describeDownloadFailure(ctx, "model", err)
	}
	freeBuffers(source) // The previous model
	offered.evaluatedModel, err = source.GetEvaluatedModel(ctx)
	if err == nil && agent.AllowedTrainer != "" {
		offered.archive, err = source.GetTrainerArchive(ctx)
	}
	if err != nil {
		return task{}, describeDownloadFailure(ctx, "study's files", err)
	}
	if offered.evaluatedModel != nil {
		if offered.evaluatedModel, err = model.ExportFile(offered.evaluatedModel); err != nil {
			return task{}, fmt.Errorf("the evaluated model: %w", err)
		}
	}
	offered.model, err = source.ExpandTies(offered.model)
	return offered, err
}

func describeDownloadFailure(ctx context.Context, name string, err error) error {
	if ctx.Err() == nil {
		return err
	}
	// The client states the last failure only as text, in parentheses at the end.
	var lastFailure string
	text := fmt.Sprint(err)
	if index := strings.Index(text, " (last failure: "); index >= 0 {
		lastFailure = text[index:]
	}
	return fmt.Errorf("%w before the %s arrived%s", context.Cause(ctx), name, lastFailure)
}

// taskField is a value that a command gets in an environment variable, and a trainer on the socket in a header.
type taskField struct {
	variable, header, value string
}

// listStudyFields returns what the ledger tells every trainer of source.
func listStudyFields(source *workstation.Task) []taskField {
	// One letter for each tensor keeps the largest manifest within the limits on a header and a variable.
	var ruleLetters []byte
	for _, rule := range source.ListTensorRules() {
		ruleLetters = append(ruleLetters, rule[0])
	}
	patientClipNorm := ""
	if budget := source.GetPrivacyBudget(); budget != nil && budget.Unit == string(differential.Patient) {
		patientClipNorm = strconv.FormatFloat(budget.ClipNorm, 'g', -1, 64)
	}
	return []taskField{
		{"FEDLEDGER_RULES", "Fedledger-Rules", string(ruleLetters)},
		{"FEDLEDGER_CONFIGURATION", "Fedledger-Configuration", formatConfiguration(source.GetConfiguration())},
		{"FEDLEDGER_MODEL_DIGEST", "Fedledger-Model-Digest", source.GetModelDigest()},
		{"FEDLEDGER_APPLIED_ROUNDS", "Fedledger-Applied-Rounds", strconv.FormatUint(source.GetAppliedRoundCount(), 10)},
		{"FEDLEDGER_METRICS", "Fedledger-Metrics", strings.Join(source.ListMetricNames(), ",")},
		{"FEDLEDGER_PATIENT_CLIP_NORM", "Fedledger-Patient-Clip-Norm", patientClipNorm},
		{"FEDLEDGER_STUDY", "Fedledger-Study", source.GetStudy()},
		{"FEDLEDGER_QUERY", "Fedledger-Query", string(source.GetQuery())},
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
