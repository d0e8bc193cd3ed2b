package audit

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/model"
	"tavora.example/fedledger/internal/wire"
)

// ErrUnknownModel reports a model file that no entry of the log names.
var ErrUnknownModel = errors.New("the log has no such model")

// Values of LineageStep.Kind.
const (
	// StepInitial is a model that was made outside the ledger, so the log proves nothing about its origin.
	StepInitial = "initial"
	// StepRestored makes an earlier model of the lineage the current one again, by a rollback or as a proposed model.
	StepRestored = "restored"
	// StepTrained is a series of applied rounds with the same terms, configuration and privacy policy.
	StepTrained = "trained"
)

// Lineage lists all that has made a model. Rounds that a rollback has discarded are not part of it.
type Lineage struct {
	ModelDigest string     `json:"model_digest"`
	Checkpoint  Checkpoint `json:"checkpoint"`
	// Steps is oldest first, and starts with StepInitial.
	Steps []LineageStep `json:"steps"`
}

// LineageStep is one part of a Lineage.
type LineageStep struct {
	Kind  string `json:"kind"`
	Study string `json:"study"`
	// Rounds holds the applied rounds or, for the other kinds, the round at whose end the step took effect.
	Rounds []uint64 `json:"rounds"`
	// ModelDigest is that of the model after the step.
	ModelDigest string `json:"model_digest"`
	// The remaining fields need StepTrained. The three digests are from the terms, which the study "default" lacks.
	TermsDigest    string            `json:"terms_digest,omitempty"`
	TrainerDigest  string            `json:"trainer_digest,omitempty"`
	ManifestDigest string            `json:"manifest_digest,omitempty"`
	Configuration  map[string]string `json:"configuration,omitempty"`
	// EarlierConfigurations is empty unless only some updates come from a repeated round with another configuration.
	EarlierConfigurations []map[string]string `json:"earlier_configurations,omitempty"`
	// Privacy is the policy. It is empty before protocol 5.
	Privacy string `json:"privacy,omitempty"`
	// Budget is the cost of all the study's releases up to the step's last round, discarded ones included.
	Budget *PrivacyReport `json:"privacy_budget,omitempty"`
	// Query is the definition of the study, if that is a query.
	Query []byte `json:"query_definition,omitempty"`
	// Contributors is sorted by hospital.
	Contributors []Contributor `json:"contributors,omitempty"`
}

// Contributor sums the contributions of one hospital with the same code and data.
type Contributor struct {
	Hospital string `json:"hospital"`
	// TrainerDigest and DataVersion are empty unless the workstations have signed them. Nobody else can check them.
	TrainerDigest     string `json:"trainer_digest,omitempty"`
	DataVersion       string `json:"data_version,omitempty"`
	ContributionCount uint64 `json:"contributions"`
	SampleCount       uint64 `json:"samples"`
}

// TraceLineage verifies the whole log in directory, and returns the lineage of modelFile, a safetensors file. If
// several steps have given the same model, the lineage ends with the first.
func TraceLineage(ctx context.Context, genesis *Genesis, directory string, modelFile []byte) (*Lineage, error) {
	// An export repeats tied tensors, and another program may have saved the file in another order.
	canonical, err := model.CanonicalizeFile(modelFile)
	if err != nil {
		return nil, err
	}
	graph := &modelGraph{
		current:    map[membership.StudyID]*modelNode{},
		firstNodes: map[wire.Digest]*modelNode{}, nodes: map[modelKey]*modelNode{}, pending: contributorSums{},
		repeated: map[membership.StudyID]*repeatedUpdates{},
	}
	founding := modelReplacement{Model: newLedgerState(genesis).getCurrentModel(0)}
	graph.addReplacement(0, membership.FoundingStudyName, founding)
	lineage := &Lineage{}
	err = replayDirectory(ctx, genesis, directory, graph.visitEntry, func(replay *replay) error {
		digest := wire.HashBytes(canonical)
		last := cmp.Or(graph.firstNodes[wire.HashBytes(modelFile)], graph.firstNodes[digest])
		if last == nil {
			return fmt.Errorf("%w: the file has the digest %v, and the copy ends in round %d",
				ErrUnknownModel, digest, replay.state.Domain.Round)
		}
		*lineage = Lineage{last.ModelDigest, newCheckpoint(replay.head), last.listSteps()}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return lineage, nil
}

// modelNode is a step of one round.
type modelNode struct {
	LineageStep
	parent *modelNode
}

// modelKey identifies the target of a rollback.
type modelKey struct {
	Study            membership.StudyID
	Round            uint64
	Digest, Manifest wire.Digest
}

// modelReplacement makes Model the current one without a round. Only a rollback has its Round.
type modelReplacement struct {
	Model      modelKey
	IsRollback bool
}

// modelGraph holds each model of a log with its predecessor.
type modelGraph struct {
	current    map[membership.StudyID]*modelNode
	nodes      map[modelKey]*modelNode
	firstNodes map[wire.Digest]*modelNode
	// pending holds the contributions to the round in progress, and pendingWorkstations their names.
	pending             contributorSums
	pendingWorkstations []string
	repeated            map[membership.StudyID]*repeatedUpdates
}

func (graph *modelGraph) visitEntry(replay *replay, entry entry, _ []byte) {
	state := replay.state
	switch body := entry.body.(type) {
	case *auditlog.RoundOpen:
		graph.getRepeatedUpdates(state.RoundStudy).openRound(state.getRoundStudy())
	case *auditlog.Contribution:
		graph.pendingWorkstations = append(graph.pendingWorkstations, body.Workstation)
		graph.pending.addContributor(Contributor{
			body.Hospital, formatOptionalDigest(body.TrainerDigest), body.DataVersion, 1, uint64(body.SampleCount),
		})
	case *auditlog.RoundResult:
		study, repeated := state.getRoundStudy(), graph.getRepeatedUpdates(state.RoundStudy)
		roundConfiguration := study.getRoundConfiguration()
		if body.IsModelApplied {
			configuration, earlier := repeated.listConfigurations(graph.pendingWorkstations, roundConfiguration)
			key := state.getCurrentModel(body.Study)
			key.Round = body.Round
			graph.addNode(graph.current[body.Study], key, LineageStep{
				Kind: StepTrained, Study: study.getName(), TermsDigest: formatOptionalDigest(study.TermsDigest),
				TrainerDigest: formatOptionalDigest(study.Terms.Trainer), Configuration: configuration,
				Privacy: string(study.Settings.Privacy), Budget: study.newPrivacyReport(),
				Contributors: graph.pending.listSorted(), ManifestDigest: formatOptionalDigest(study.Terms.Manifest),
				Query: cmp.Or(study.Terms.Query, &membership.Query{}).Definition, EarlierConfigurations: earlier,
			})
		}
		// An agent of an earlier protocol has discarded its update at a change of the configuration.
		if state.RoundProtocol >= firstMeasuringProtocol {
			repeated.endRound(body, graph.pendingWorkstations, roundConfiguration)
		}
		clear(graph.pending)
		graph.pendingWorkstations = nil
	}
	if state.Replacement != (modelReplacement{}) {
		graph.addReplacement(entry.Round, state.Studies[state.Replacement.Model.Study].getName(), state.Replacement)
	}
}

func (graph *modelGraph) getRepeatedUpdates(study membership.StudyID) *repeatedUpdates {
	if graph.repeated[study] == nil {
		graph.repeated[study] = &repeatedUpdates{}
	}
	return graph.repeated[study]
}

// addReplacement continues the lineage of the new model, if the log has one.
func (graph *modelGraph) addReplacement(round uint64, study string, replacement modelReplacement) {
	parent := graph.firstNodes[replacement.Model.Digest]
	// A round can change the optimizer's state without the model, so the round of a rollback's target matters.
	if replacement.IsRollback {
		parent = cmp.Or(graph.nodes[replacement.Model], parent)
	} else if parent != nil && parent.Kind == StepInitial {
		parent = nil // Two studies that start from one file have no history in common.
	}
	step := LineageStep{Kind: StepInitial, Study: study}
	if parent != nil {
		step.Kind = StepRestored
	}
	key := replacement.Model
	key.Round = round
	graph.addNode(parent, key, step)
}

func (graph *modelGraph) addNode(parent *modelNode, key modelKey, step LineageStep) {
	step.Rounds = []uint64{key.Round}
	step.ModelDigest = key.Digest.String()
	node := &modelNode{step, parent}
	graph.current[key.Study] = node
	graph.nodes[key] = node
	graph.firstNodes[key.Digest] = cmp.Or(graph.firstNodes[key.Digest], node)
}

func formatOptionalDigest(digest wire.Digest) string {
	if digest == (wire.Digest{}) {
		return ""
	}
	return digest.String()
}

// listSteps merges the consecutive rounds that differ only in their contributors.
func (node *modelNode) listSteps() (steps []LineageStep) {
	var sums []contributorSums
	for ; node != nil; node = node.parent {
		last := len(steps) - 1
		if last >= 0 && node.Kind == StepTrained && steps[last].Kind == StepTrained &&
			node.Privacy == steps[last].Privacy && node.TermsDigest == steps[last].TermsDigest &&
			maps.Equal(node.Configuration, steps[last].Configuration) &&
			len(node.EarlierConfigurations)+len(steps[last].EarlierConfigurations) == 0 {
			steps[last].Rounds = append(steps[last].Rounds, node.Rounds...)
		} else {
			steps = append(steps, node.LineageStep)
			sums = append(sums, contributorSums{})
		}
		for _, contributor := range node.Contributors {
			sums[len(sums)-1].addContributor(contributor)
		}
	}
	for index := range steps {
		slices.Reverse(steps[index].Rounds)
		steps[index].Contributors = sums[index].listSorted()
	}
	slices.Reverse(steps)
	return steps
}

// contributorSums is indexed by a Contributor without its counts.
type contributorSums map[Contributor]Contributor

func (sums contributorSums) addContributor(added Contributor) {
	key := added
	key.ContributionCount = 0
	key.SampleCount = 0
	added.ContributionCount += sums[key].ContributionCount
	added.SampleCount += sums[key].SampleCount
	sums[key] = added
}

func (sums contributorSums) listSorted() []Contributor {
	return slices.SortedStableFunc(maps.Values(sums), func(left, right Contributor) int {
		return cmp.Or(cmp.Compare(left.Hospital, right.Hospital), cmp.Compare(left.TrainerDigest, right.TrainerDigest),
			cmp.Compare(left.DataVersion, right.DataVersion))
	})
}
