package record

import "tavora.example/fedledger/internal/wire"

// StudyRun is what a run with studies records in addition.
type StudyRun struct {
	// FirstRound follows the rounds that created the studies, and LastRound is the last one that the run awaited.
	FirstRound int     `json:"first_round"`
	LastRound  int     `json:"last_round"`
	Probes     []Probe `json:"probes"`
	// MemberFiles holds each path that a member's data directory has had after a round, by hospital.
	MemberFiles map[int][]string `json:"member_files"`
	// Statements holds the output of "fedledger audit statement", by the name of its output file.
	Statements map[string]string `json:"statements"`
}

// Probe is one request for an item of a study, and its answer.
type Probe struct {
	Study string `json:"study"`
	// Item is "task", "opening", "model_list", "model" or "aggregate". The last two are those of Round.
	Item  string `json:"item"`
	Round int    `json:"round,omitempty"`
	// NamedStudy is the ID in the request. It is another study's if the client tries to pass that one's check.
	NamedStudy int `json:"named_study"`
	// Client names a workstation, a member or the auditor. Server is the index of a hospital.
	Client string `json:"client"`
	Server int    `json:"server"`
	// Refusal is the code of a refusal, and Failure any other error. Without either, the item was served.
	Refusal    string      `json:"refusal,omitempty"`
	Failure    string      `json:"failure,omitempty"`
	BodyDigest wire.Digest `json:"body_digest,omitzero"`
}
