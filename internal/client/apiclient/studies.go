package apiclient

import (
	"context"
	"fmt"
	"slices"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/client/submission"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
)

// SelectStudy makes later requests for models and artifacts read the study with name, and returns its ID. It must not
// run concurrently with another method. The ID is the validator's word, which GetTask verifies.
func (client *Client) SelectStudy(ctx context.Context, name string) (membership.StudyID, error) {
	if name == membership.FoundingStudyName {
		client.study = 0
		return 0, nil
	}
	response, err := client.Call(ctx, protocol.Request{Operation: protocol.ListStudies})
	if err != nil {
		return 0, err
	}
	index := slices.IndexFunc(response.Studies, func(study protocol.StudyStatus) bool { return study.Name == name })
	if index < 0 {
		return 0, fmt.Errorf("study %q does not exist; 'fedledger study list' shows those that do", name)
	}
	client.study = response.Studies[index].ID
	return client.study, nil
}

// Task is the latest certified task of a study.
type Task struct {
	*submission.Opening
	// EntryIndex is the log index of its entry, and PreviousRound the study's last round before that.
	EntryIndex    int64
	PreviousRound uint64
}

// GetTask returns the task of the selected study, which must have name. latest is the opening of any round.
func (client *Client) GetTask(ctx context.Context, name string, latest *submission.Opening) (task Task, err error) {
	response, err := client.Call(ctx, protocol.Request{Operation: protocol.GetTask, Study: client.study})
	if err != nil {
		return task, err
	}
	task.Opening, task.EntryIndex, err = client.trust.VerifyTask(response, name, latest)
	if err != nil {
		return task, err
	}
	entry, err := auditlog.ParseEntry[auditlog.Task]([]byte(response.Proof.Entry), auditlog.TypeTask)
	if err != nil {
		return task, err
	}
	if entry.Study != client.study {
		return task, fmt.Errorf("study %q has ID %d, but the validator has listed %d", name, entry.Study, client.study)
	}
	task.PreviousRound = entry.PreviousRound
	return task, nil
}
