package membership

import (
	"cmp"
	"slices"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/wire"
)

// Limits on the number of studies, queries included.
const (
	MaxActiveStudies = 64
	// MaxRetainedStudies counts the ended ones until a quorum deletes them, because they are part of each snapshot.
	MaxRetainedStudies = 256
	// MaxStudyID counts the deleted ones too, whose names stay reserved.
	MaxStudyID = 1 << 16
)

// StudyFilter is a set of studies that may also hold others whose IDs are congruent modulo 64.
type StudyFilter uint64

// Add adds study id.
func (filter *StudyFilter) Add(id StudyID) { *filter |= 1 << (id % 64) }

// Contains reports whether study id may have been added.
func (filter *StudyFilter) Contains(id StudyID) bool { return *filter>>(id%64)&1 != 0 }

// GetConsortium returns the membership whose embedded Study is study 0.
func (membership *Membership) GetConsortium() *Membership {
	return cmp.Or(membership.consortium, membership)
}

// GetStudy returns the stored record of study id, or nil if there is none. Its copies of the consortium's shared
// settings may be outdated. The caller must not modify it.
func (membership *Membership) GetStudy(id StudyID) *Study {
	if id == 0 {
		return &membership.GetConsortium().Study
	}
	if int(id) > len(membership.Studies) || membership.Studies[id-1].Get().IsDeleted {
		return nil
	}
	return membership.Studies[id-1].Get()
}

// SelectStudy returns a shallow copy of the membership whose embedded Study is study id, or nil if there is none.
func (membership *Membership) SelectStudy(id StudyID) *Membership {
	study := membership.GetStudy(id)
	if study == nil {
		return nil
	}
	return membership.SubstituteStudy(study)
}

// SubstituteStudy returns a shallow copy of the membership that embeds study, with the consortium's shared settings.
func (membership *Membership) SubstituteStudy(study *Study) *Membership {
	consortium := membership.GetConsortium()
	view := *consortium
	view.Study = *study
	if study.Terms != nil {
		view.consortium = consortium
		view.Settings.copySharedSettings(&consortium.Settings)
	}
	return &view
}

// PutStudy replaces or appends the record of study, in a consortium's membership that the caller owns.
func (membership *Membership) PutStudy(study Study) {
	switch id := int(study.GetID()); {
	case id == 0:
		membership.Study = study
	case id > len(membership.Studies):
		membership.Studies = append(slices.Clip(membership.Studies), wire.NewImmutable(study))
	default:
		membership.Studies = slices.Clone(membership.Studies)
		membership.Studies[id-1] = wire.NewImmutable(study)
	}
}

// ListStudies returns the result of GetStudy for study 0 and each other that is not deleted, in order of ID.
func (membership *Membership) ListStudies() []*Study {
	studies := []*Study{membership.GetStudy(0)}
	for _, record := range membership.Studies {
		if !record.Get().IsDeleted {
			studies = append(studies, record.Get())
		}
	}
	return studies
}

// FindStudy returns the ID of the study with name. GetStudy returns nil for it if it is deleted.
func (membership *Membership) FindStudy(name string) (id StudyID, isFound bool) {
	for _, record := range membership.Studies {
		if record.Get().GetName() == name {
			return record.Get().GetID(), true
		}
	}
	return 0, name == FoundingStudyName
}

// ListParticipants returns the hospitals that the terms name or, for study 0, all. The caller must not modify it.
func (membership *Membership) ListParticipants() []Hospital {
	if membership.Terms == nil {
		return membership.Hospitals
	}
	isNamed := map[string]bool{}
	for _, name := range membership.Terms.Participants {
		isNamed[name] = true
	}
	return slices.DeleteFunc(slices.Clone(membership.Hospitals), func(hospital Hospital) bool {
		return !isNamed[hospital.Name]
	})
}

// GetCollusionLimit returns t, the number of the study's participants that are assumed to collude. It is f in study 0.
func (membership *Membership) GetCollusionLimit() int {
	if membership.Terms == nil {
		return identity.GetFaultLimit(membership.CountValidators())
	}
	return membership.Terms.CollusionLimit
}

// GetMinNeighborCount returns m of the abort rule, so a round needs m+1 credited hospitals.
func (membership *Membership) GetMinNeighborCount() int {
	if membership.Terms == nil {
		return membership.Settings.GetMinNeighborHospitals(membership.CountValidators())
	}
	return membership.Terms.CollusionLimit + 1
}

// FindEvaluatedStudy returns the study of the model with digest, if study is a query that evaluates it. Only those that
// may read both studies get that model.
func (study *Study) FindEvaluatedStudy(digest wire.Digest) (id StudyID, isFound bool) {
	if query := study.GetQuery(); query != nil && query.EvaluatedModel == digest {
		return query.EvaluatedStudy, true
	}
	return 0, false
}

// ListEvaluatedModels returns the models of study id that queries still need.
func (membership *Membership) ListEvaluatedModels(id StudyID) (digests []wire.Digest) {
	for _, study := range membership.ListStudies() {
		query := study.GetQuery()
		if query != nil && !study.IsEnded && query.EvaluatedStudy == id && query.EvaluatedModel != (wire.Digest{}) {
			digests = append(digests, query.EvaluatedModel)
		}
	}
	return digests
}
