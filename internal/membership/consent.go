package membership

import (
	"errors"
	"maps"
	"slices"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/wire"
)

// Consent is a hospital's signed statement that it joins or leaves a study. Joining accepts the study's policy.
type Consent struct {
	Study StudyID `json:"study"`
	// Terms is the result of Terms.ComputeDigest.
	Terms wire.Digest `json:"terms_digest"`
	// Workstations names those that take part. Without a name all do, those that are enrolled later too.
	Workstations []string `json:"workstations,omitempty"`
	// HasLeft also declines a study that the hospital has never joined.
	HasLeft bool `json:"left,omitempty"`
	// Sequence orders the consents that one key has signed for Study.
	Sequence  uint64             `json:"sequence"`
	Key       identity.PublicKey `json:"key"`
	Signature identity.Signature `json:"signature"`
	// History is not signed. The ledger sets it in the stored consent, from protocol 6 on.
	History ConsentHistory `json:"history,omitzero"`
}

// ConsentHistory is what the ledger keeps of a hospital's earlier consents to one study.
type ConsentHistory struct {
	// WideningCount counts the consents that have ended a departure or added a workstation, and the enrollments
	// that have restored or renamed a workstation's key.
	WideningCount uint64 `json:"widening_count,omitempty"`
	// HasAddedWorkstations reports that one of them had workstations outside the choice before it.
	HasAddedWorkstations bool `json:"added_workstations,omitempty"`
	// IsByLaterKey reports that the key of the consent has replaced the hospital's element of Membership.FirstKeys.
	IsByLaterKey bool `json:"later_key,omitempty"`
	// IsDeclined marks the departure of a hospital that has never joined.
	IsDeclined bool `json:"declined,omitempty"`
	// Choice is set in a departure, unless protocol 5 has lost it.
	Choice *WorkstationChoice `json:"choice,omitempty"`
}

// WorkstationChoice holds the Consent.Workstations with which a hospital has last joined.
type WorkstationChoice struct {
	Names []string `json:"names,omitempty"`
}

// GetChoice returns the Workstations of the latest join, which is empty for all or without a join.
func (consent *Consent) GetChoice() (names []string, isKnown bool) {
	switch {
	case !consent.HasLeft:
		return consent.Workstations, true
	case consent.History.Choice == nil:
		return nil, false
	}
	return consent.History.Choice.Names, true
}

// ComputeHistory returns the History of consent, which follows previous. That is zero for the first.
func (consent *Consent) ComputeHistory(previous *Consent) ConsentHistory {
	history := previous.History
	history.Choice = nil
	history.IsDeclined = consent.HasLeft && (history.IsDeclined || previous.Key == identity.PublicKey{})
	chosen, isKnown := previous.GetChoice()
	if consent.HasLeft {
		if isKnown {
			history.Choice = &WorkstationChoice{chosen}
		}
		return history
	}
	wasChosen := (&Consent{Workstations: chosen}).NewWorkstationFilter()
	isAdded := func(name string) bool { return !wasChosen(name) }
	isAdding := !isKnown ||
		len(chosen) > 0 && (len(consent.Workstations) == 0 || slices.ContainsFunc(consent.Workstations, isAdded))
	history.HasAddedWorkstations = history.HasAddedWorkstations || isAdding
	if isAdding || previous.HasLeft {
		history.WideningCount++
	}
	return history
}

// Sign sets Key and Signature.
func (consent *Consent) Sign(key *identity.PrivateKey, ledger wire.Digest) {
	consent.Key = key.GetPublicKey()
	consent.Signature = key.Sign(consent.ComputeDigest(ledger))
}

// ComputeDigest returns what the hospital signs.
func (consent *Consent) ComputeDigest(ledger wire.Digest) wire.Digest {
	return wire.Domain{Ledger: ledger}.Hash("study-consent",
		consent.Study, consent.Terms, consent.Workstations, consent.HasLeft, consent.Sequence)
}

// Verify reports whether Key has signed consent for ledger.
func (consent *Consent) Verify(ledger wire.Digest) bool {
	return consent.Key.Verify(consent.ComputeDigest(ledger), consent.Signature)
}

// Validate checks the names.
func (consent *Consent) Validate() error {
	if consent.HasLeft && len(consent.Workstations) > 0 {
		return errors.New("the consent leaves the study and names workstations, expected only one of the two")
	}
	if consent.History != (ConsentHistory{}) {
		return errors.New("the consent has a history, which only the ledger sets")
	}
	return validateNameSet("workstations", consent.Workstations)
}

// IncludesWorkstation reports whether consent lets the hospital's workstation with name take part.
func (consent *Consent) IncludesWorkstation(name string) bool {
	return !consent.HasLeft && (len(consent.Workstations) == 0 || slices.Contains(consent.Workstations, name))
}

// NewWorkstationFilter is IncludesWorkstation for many names. It does not search the list for each.
func (consent *Consent) NewWorkstationFilter() (isIncluded func(name string) bool) {
	if consent.HasLeft || len(consent.Workstations) == 0 {
		isEachIncluded := !consent.HasLeft
		return func(string) bool { return isEachIncluded }
	}
	isNamed := make(map[string]bool, len(consent.Workstations))
	for _, name := range consent.Workstations {
		isNamed[name] = true
	}
	return func(name string) bool { return isNamed[name] }
}

// NewJoinedFilter is HasJoinedWith for many workstations.
func (membership *Membership) NewJoinedFilter() (hasJoinedWith func(*Workstation) bool) {
	filtersByHospital := map[string]func(string) bool{}
	for index := range membership.Hospitals {
		hospital := &membership.Hospitals[index]
		if consent, hasAnswered := membership.FindConsent(hospital); hasAnswered {
			filtersByHospital[hospital.Name] = consent.NewWorkstationFilter()
		}
	}
	return func(workstation *Workstation) bool {
		isIncluded := filtersByHospital[workstation.Hospital]
		return !workstation.IsRevoked && isIncluded != nil && isIncluded(workstation.Name)
	}
}

// RecordFirstKeys follows each change of the hospitals of previous.
func (membership *Membership) RecordFirstKeys(previous *Membership) {
	keysByName := map[string]identity.PublicKey{}
	for _, hospital := range membership.Hospitals {
		keysByName[hospital.Name] = hospital.Key
	}
	for _, hospital := range previous.Hospitals {
		_, isRecorded := membership.FirstKeys[hospital.Name]
		if !isRecorded && keysByName[hospital.Name] != hospital.Key {
			keys := map[string]identity.PublicKey{hospital.Name: hospital.Key}
			maps.Copy(keys, membership.FirstKeys)
			membership.FirstKeys = keys
		}
	}
}

// FindConsent returns the answer to the current terms by the current key of hospital. Everybody has joined study 0.
func (study *Study) FindConsent(hospital *Hospital) (consent Consent, isFound bool) {
	if study.Terms == nil {
		return Consent{}, true
	}
	consent, isFound = study.Consents[hospital.Name]
	// The decline of a query is final, also after a lower collusion limit or a replacement of the key.
	isFinal := consent.History.IsDeclined && study.GetQuery() != nil
	return consent, isFound && (isFinal || consent.Terms == study.TermsDigest && consent.Key == hospital.Key)
}

// HasJoined reports whether the hospital with name has joined the current terms, and may read the study.
func (membership *Membership) HasJoined(name string) bool {
	index := FindHospital(membership.Hospitals, name)
	return index >= 0 && membership.IsJoinedBy(&membership.Hospitals[index])
}

// IsJoinedBy is Membership.HasJoined for the record of a hospital.
func (study *Study) IsJoinedBy(hospital *Hospital) bool {
	consent, isFound := study.FindConsent(hospital)
	return isFound && !consent.HasLeft
}

// HasJoinedWith reports whether its hospital has joined with workstation, which may then read the study.
func (membership *Membership) HasJoinedWith(workstation *Workstation) bool {
	consent := membership.Consents[workstation.Hospital]
	return !workstation.IsRevoked && membership.HasJoined(workstation.Hospital) &&
		consent.IncludesWorkstation(workstation.Name)
}

// ListUndecidedParticipants returns those that have neither joined nor declined the current terms.
func (membership *Membership) ListUndecidedParticipants() (names []string) {
	for _, hospital := range membership.ListParticipants() {
		if _, isFound := membership.FindConsent(&hospital); !isFound {
			names = append(names, hospital.Name)
		}
	}
	return names
}
