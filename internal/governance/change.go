package governance

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/model"
	"tavora.example/fedledger/internal/secagg/escrow"
	"tavora.example/fedledger/internal/wire"
)

// Kind identifies what a Change does.
type Kind string

// Kinds of change, with the fields that each uses.
const (
	AddHospital     Kind = "add_hospital"     // Name, Address, Key, ShareKey, both quotas, link rate, RequestProof
	AddMember       Kind = "add_member"       // As AddHospital, without ShareKey
	PromoteMember   Kind = "promote_member"   // As ReplaceKey
	RemoveHospital  Kind = "remove_hospital"  // Name
	SuspendHospital Kind = "suspend_hospital" // Name
	ResumeHospital  Kind = "resume_hospital"  // Name
	ReplaceKey      Kind = "replace_key"      // Name, Address, Key, ShareKey, RequestProof
	SetAddress      Kind = "set_address"      // Name, Address
	SetQuota        Kind = "set_quota"        // Name, Quota
	SetSampleQuota  Kind = "set_sample_quota" // Name, SampleQuota
	SetLinkRate     Kind = "set_link_rate"    // Name, LinkMbitPerSecond
	SetLocalRate    Kind = "set_local_rate"   // Name, LocalMbitPerSecond
	SetSettings     Kind = "set_settings"     // Settings
	SetModel        Kind = "set_model"        // Model, Manifest, ManifestDigest
	PauseTraining   Kind = "pause_training"
	ResumeTraining  Kind = "resume_training"
	AddAuditor      Kind = "add_auditor"    // Name, Key, CanReadModels
	RemoveAuditor   Kind = "remove_auditor" // Name
	PinModel        Kind = "pin_model"      // Model
	UnpinModel      Kind = "unpin_model"    // Model

	SetConfiguration Kind = "set_configuration" // Settings
	RollBack         Kind = "roll_back"         // Round, Model, ManifestDigest, Settings, and optionally Manifest

	CreateStudy Kind = "create_study" // Plan, Settings, Configuration, Model, Manifest, ManifestDigest
	SetTerms    Kind = "set_terms"    // Plan
	EndStudy    Kind = "end_study"
	DeleteStudy Kind = "delete_study"

	HaltLedger Kind = "halt_ledger"
)

const (
	// MaxManifestBytes bounds the encoded manifest of a proposed model, because open proposals are part of each
	// snapshot.
	MaxManifestBytes = 192 << 10
	// maxChangeBytes bounds the rest of a change, and with it the proposal's log entry.
	maxChangeBytes = 2 << 10
)

// Change is what a proposal asks for. Fields that its Kind does not use are zero.
type Change struct {
	Kind Kind `json:"kind"`
	// Study is the one that a change of studyKinds concerns. A lead's CreateStudy names the study that it leads.
	Study membership.StudyID `json:"study,omitzero"`
	// Name is that of a hospital or an auditor.
	Name     string                `json:"name,omitzero"`
	Address  string                `json:"address,omitzero"`
	Key      identity.PublicKey    `json:"key,omitzero"`
	ShareKey escrow.PublicShareKey `json:"share_key,omitzero"`
	Quota    int                   `json:"quota,omitzero"`
	// SampleQuota may be 0 for AddHospital, which then applies the default.
	SampleQuota uint64 `json:"sample_quota,omitzero"`
	// LinkMbitPerSecond is 0 for the default.
	LinkMbitPerSecond uint32 `json:"link_mbit_s,omitzero"`
	// LocalMbitPerSecond is that of membership.Hospital.
	LocalMbitPerSecond uint32 `json:"local_mbit_s,omitzero"`
	// CanReadModels gives an auditor the models and the aggregates besides the log.
	CanReadModels bool `json:"read_models,omitzero"`
	// RequestProof binds ShareKey to Key.
	RequestProof RequestProof `json:"request_proof,omitzero"`
	// Round is that of a retained model.
	Round uint64 `json:"round,omitzero"`
	// Settings holds only the settings or configuration keys that change, so that concurrent proposals do not undo
	// each other.
	Settings map[string]string `json:"settings,omitempty"`
	// Model is the digest of the model's canonical file.
	Model          wire.Digest     `json:"model_digest,omitzero"`
	ManifestDigest wire.Digest     `json:"manifest_digest,omitzero"`
	Manifest       *model.Manifest `json:"-" cbor:"manifest,omitempty"`

	Plan          *membership.Plan         `json:"plan,omitempty"`
	Configuration membership.Configuration `json:"configuration,omitempty"`

	// Preconditions holds, by name, the digest of each value of Study from which a change of its terms, settings or
	// model is derived. The change is invalid once one of those differs.
	Preconditions map[string]wire.Digest `json:"preconditions,omitempty"`
}

// NewModelChange returns the change that makes canonical, a canonical file of manifest, the global model.
func NewModelChange(manifest *model.Manifest, canonical []byte) Change {
	return Change{
		Kind:           SetModel,
		Model:          wire.HashBytes(canonical),
		Manifest:       manifest,
		ManifestDigest: wire.HashBytes(wire.Encode(manifest)),
	}
}

// CheckModel requires file to be the canonical file that change names, if CarriesModel.
func (change *Change) CheckModel(file []byte) error {
	canonical, err := change.Manifest.Canonicalize(file)
	if err != nil {
		return fmt.Errorf("proposed model: %w", err)
	}
	if digest := wire.HashBytes(file); digest != change.Model || !bytes.Equal(canonical, file) {
		return fmt.Errorf("the proposed model has digest %v, expected a canonical file with digest %v",
			digest, change.Model)
	}
	return nil
}

// describeFields returns change in words, and a copy with only the fields that those words state or the stated key
// signs.
func (change *Change) describeFields() (text string, stated Change) {
	text, stated = change.describeKind()
	if change.Study != 0 && text != "" && slices.Contains(studyKinds, change.Kind) {
		text = fmt.Sprintf("in study %d, %s", change.Study, text)
		stated.Study = change.Study
	}
	if slices.Contains([]Kind{SetTerms, SetSettings, SetModel}, change.Kind) {
		stated.Preconditions = change.Preconditions // They need no words, because they can only prevent the change.
	}
	return text, stated
}

func (change *Change) describeKind() (text string, stated Change) {
	stated = Change{Kind: change.Kind, Name: change.Name}
	switch change.Kind {
	case AddHospital, AddMember:
		stated.Address = change.Address
		stated.Key = change.Key
		stated.ShareKey = change.ShareKey
		stated.Quota = change.Quota
		stated.SampleQuota = change.SampleQuota
		stated.RequestProof = change.RequestProof
		sampleQuota := "the median sample quota"
		if change.SampleQuota != 0 {
			sampleQuota = fmt.Sprint("sample quota ", change.SampleQuota)
		}
		verb := strings.ReplaceAll(string(change.Kind), "_", " ")
		text = fmt.Sprintf("%s %q at %q with quota %d, %s and key %v",
			verb, change.Name, change.Address, change.Quota, sampleQuota, change.Key)
		stated.LinkMbitPerSecond = change.LinkMbitPerSecond
		if change.LinkMbitPerSecond != 0 {
			text += fmt.Sprintf(", on a link of %d Mbit/s", change.LinkMbitPerSecond)
		}
		return text, stated
	case ReplaceKey, PromoteMember:
		stated.Address, stated.Key, stated.ShareKey = change.Address, change.Key, change.ShareKey
		stated.RequestProof = change.RequestProof
		format := "replace the validator of hospital %q with key %v at %q"
		if change.Kind == PromoteMember {
			format = "give member %q a validator, with a vote, with key %v at %q"
		} else if change.isForMember() {
			format = "replace the gateway of member %q with key %v at %q"
		}
		return fmt.Sprintf(format, change.Name, change.Key, change.Address), stated
	case SetAddress:
		stated.Address = change.Address
		return fmt.Sprintf("set the address of hospital %q to %q", change.Name, change.Address), stated
	case SetQuota:
		stated.Quota = change.Quota
		return fmt.Sprintf("set the quota of hospital %q to %d", change.Name, change.Quota), stated
	case SetSampleQuota:
		stated.SampleQuota = change.SampleQuota
		return fmt.Sprintf("set the sample quota of hospital %q to %d", change.Name, change.SampleQuota), stated
	case SetLinkRate:
		stated.LinkMbitPerSecond = change.LinkMbitPerSecond
		text = fmt.Sprintf("set the link rate of hospital %q to %d Mbit/s", change.Name, change.LinkMbitPerSecond)
		return text, stated
	case SetLocalRate:
		if change.LocalMbitPerSecond == 0 {
			return "", stated // Protocol 5 lacks the field, and refused the kind as unknown.
		}
		stated.LocalMbitPerSecond = change.LocalMbitPerSecond
		text = fmt.Sprintf("set the local rate of hospital %q to %d Mbit/s", change.Name, change.LocalMbitPerSecond)
		return text, stated
	case AddAuditor:
		stated.Key = change.Key
		stated.CanReadModels = change.CanReadModels
		text = fmt.Sprintf("add auditor %q with key %v", change.Name, change.Key)
		if change.CanReadModels {
			text += ", who may also download all models and aggregates"
		}
		return text, stated
	case RemoveHospital, SuspendHospital, ResumeHospital, RemoveAuditor:
		return fmt.Sprintf("%s %q", strings.ReplaceAll(string(change.Kind), "_", " "), change.Name), stated
	case PauseTraining, ResumeTraining:
		return strings.ReplaceAll(string(change.Kind), "_", " "), Change{Kind: change.Kind}
	case HaltLedger:
		return "halt the ledger for an upgrade", Change{Kind: change.Kind}
	case PinModel, UnpinModel:
		text = fmt.Sprintf("%s %v", strings.ReplaceAll(string(change.Kind), "_", " "), change.Model)
		return text, Change{Kind: change.Kind, Model: change.Model}
	case SetSettings:
		return change.describeSettings(), Change{Kind: change.Kind, Settings: change.Settings}
	case SetConfiguration:
		return describeConfiguration(change.Settings), Change{Kind: change.Kind, Settings: change.Settings}
	case RollBack:
		text = fmt.Sprintf("roll back to model %v of round %d (manifest %v)",
			change.Model, change.Round, change.ManifestDigest)
		if len(change.Settings) > 0 {
			text += ", and " + change.describeSettings()
		}
		return text, Change{
			Kind: change.Kind, Round: change.Round, Model: change.Model, ManifestDigest: change.ManifestDigest,
			Settings: change.Settings,
		}
	case SetModel:
		return fmt.Sprintf("replace the model with %v (manifest %v)", change.Model, change.ManifestDigest),
			Change{Kind: change.Kind, Model: change.Model, ManifestDigest: change.ManifestDigest}
	case CreateStudy, SetTerms, EndStudy, DeleteStudy:
		return change.describeStudyChange()
	default:
		return "", stated
	}
}

func (change *Change) describeSettings() string {
	words := []string{"set"}
	for _, name := range slices.Sorted(maps.Keys(change.Settings)) {
		words = append(words, name+"="+change.Settings[name])
	}
	return strings.Join(words, " ")
}

// String returns change in words.
func (change Change) String() string {
	text, _ := change.describeFields()
	return text
}

func (change Change) validateFields() error {
	manifest := change.Manifest
	if change.CarriesManifest() {
		change.Manifest = nil
	}
	encoding := wire.Encode(change)
	maxSizeBytes := maxChangeBytes
	if change.Kind == SetSettings {
		maxSizeBytes += min(len(change.Settings["cohort"]), membership.MaxCohortBytes)
	}
	if change.Plan != nil {
		maxSizeBytes = maxPlanEntryBytes
	}
	if len(encoding) > maxSizeBytes {
		return fmt.Errorf("change has %d bytes, expected at most %d", len(encoding), maxSizeBytes)
	}
	if change.Plan != nil {
		if err := cmp.Or(change.Plan.Validate(), checkEntrySize("the change", change)); err != nil {
			return err
		}
	}
	switch text, stated := change.describeFields(); {
	case text == "":
		return fmt.Errorf("change has the unknown kind %q", change.Kind)
	case !bytes.Equal(encoding, wire.Encode(stated)):
		return fmt.Errorf("change sets a field that kind %q does not use", change.Kind)
	case change.hasRequest():
		return change.verifyRequest()
	case !change.CarriesModel() && manifest == nil:
		return nil
	}
	if encoding = wire.Encode(manifest); len(encoding) > MaxManifestBytes {
		return fmt.Errorf("manifest has %d bytes, expected at most %d bytes in a proposal; use fewer tensors or "+
			"shorter names", len(encoding), MaxManifestBytes)
	}
	if digest := wire.HashBytes(encoding); digest != change.ManifestDigest {
		return fmt.Errorf("manifest has digest %v, expected %v", digest, change.ManifestDigest)
	}
	return manifest.Validate()
}

// hasRequest reports whether change gives a hospital the keys of its signed request.
func (change *Change) hasRequest() bool {
	return slices.Contains([]Kind{AddHospital, AddMember, PromoteMember, ReplaceKey}, change.Kind)
}

// isForMember reports whether the request of change is for a gateway without a validator.
func (change *Change) isForMember() bool { return change.ShareKey == escrow.PublicShareKey{} }

func (change *Change) getHospital() membership.Hospital {
	return membership.Hospital{
		Name: change.Name, Address: change.Address, Key: change.Key, ShareKey: change.ShareKey,
		Quota: change.Quota, SampleQuota: change.SampleQuota, IsMember: change.Kind == AddMember,
		LinkMbitPerSecond: change.LinkMbitPerSecond,
	}
}
