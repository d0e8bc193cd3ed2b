package governance

import (
	"maps"
	"slices"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/membership"
)

// draft is a copy of the round's membership, which the hospitals' own actions edit in place. Its indexes make the cost
// of an action independent of the other hospitals' workstations. A thousand members could otherwise occupy the event
// loop for minutes in each round.
type draft struct {
	members       *membership.Membership
	idsByName     map[string]int
	idsByKey      map[identity.PublicKey]int
	idsByHospital map[string][]int
}

func newDraft(current *membership.Membership) *draft {
	created := &draft{
		members: cloneMembership(current), idsByName: map[string]int{}, idsByKey: map[identity.PublicKey]int{},
		idsByHospital: map[string][]int{},
	}
	for id := range current.Workstations {
		created.indexWorkstation(id)
	}
	return created
}

// indexWorkstation leaves a replaced key in idsByKey, where it only adds a record to an excerpt.
func (draft *draft) indexWorkstation(id int) {
	workstation := &draft.members.Workstations[id]
	if _, isKnown := draft.idsByName[workstation.Name]; !isKnown {
		draft.idsByName[workstation.Name] = id
		draft.idsByHospital[workstation.Hospital] = append(draft.idsByHospital[workstation.Hospital], id)
	}
	if !workstation.IsRevoked {
		draft.idsByKey[workstation.Key] = id
	}
}

// excerpt holds copies of the records that one action can change or conflict with, and their indexes in the draft.
type excerpt struct {
	membership.Membership
	hospitalIndexes, workstationIDs []int
}

// prepareAction returns the valid result of the own action of hospital, and does not change draft.
func (draft *draft) prepareAction(hospital string, action *Action) (*excerpt, error) {
	edited := draft.selectRecords(hospital, action)
	err := action.EditOwnRecords(&edited.Membership, hospital)
	if err == nil {
		err = ReclaimKeys(&edited.Membership, hospital, action.Enroll)
	}
	if err != nil {
		return nil, err
	}
	return edited, edited.ValidateRecords()
}

func (draft *draft) selectRecords(hospital string, action *Action) *excerpt {
	names := slices.Clone(action.Revoke)
	keys := map[identity.PublicKey]bool{}
	for _, enrollment := range action.Enroll {
		names = append(names, enrollment.Name)
		keys[enrollment.Key] = true
	}
	var standbyAddress string
	if action.EnrollStandby != nil {
		keys[action.EnrollStandby.Standby.Key] = true
		standbyAddress = action.EnrollStandby.Standby.Address
	}
	ids := slices.Concat(draft.idsByHospital[hospital], lookUpIDs(draft.idsByName, names),
		lookUpIDs(draft.idsByKey, slices.Collect(maps.Keys(keys))))
	slices.Sort(ids)
	selected := &excerpt{workstationIDs: slices.Compact(ids)}
	selected.Settings = draft.members.Settings
	selected.Studies = draft.members.Studies
	isOwner := map[string]bool{hospital: true}
	for _, id := range selected.workstationIDs {
		selected.Workstations = append(selected.Workstations, draft.members.Workstations[id])
		isOwner[draft.members.Workstations[id].Hospital] = true
	}
	for index := range draft.members.Hospitals {
		other := &draft.members.Hospitals[index]
		if isOwner[other.Name] || keys[other.Key] || keys[other.Standby.Key] || other.Address == standbyAddress {
			selected.Hospitals = append(selected.Hospitals, *other)
			selected.hospitalIndexes = append(selected.hospitalIndexes, index)
		}
	}
	for _, auditor := range draft.members.Auditors {
		if keys[auditor.Key] {
			selected.Auditors = append(selected.Auditors, auditor)
		}
	}
	return selected
}

func lookUpIDs[Key comparable](idsByKey map[Key]int, keys []Key) (ids []int) {
	for _, key := range keys {
		if id, isFound := idsByKey[key]; isFound {
			ids = append(ids, id)
		}
	}
	return ids
}

// commitExcerpt writes the latest result of prepareAction into draft, and reports whether that changed anything.
func (draft *draft) commitExcerpt(edited *excerpt) (isChanged bool) {
	members := draft.members
	for position, index := range edited.hospitalIndexes {
		isChanged = isChanged || members.Hospitals[index] != edited.Hospitals[position]
		members.Hospitals[index] = edited.Hospitals[position]
	}
	for position, workstation := range edited.Workstations {
		id := len(members.Workstations)
		if position < len(edited.workstationIDs) {
			id = edited.workstationIDs[position]
		} else {
			members.Workstations = append(members.Workstations, membership.Workstation{})
		}
		isChanged = isChanged || members.Workstations[id] != workstation
		members.Workstations[id] = workstation
		draft.indexWorkstation(id)
	}
	return isChanged
}
