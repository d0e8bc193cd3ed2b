package audit

import (
	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/secagg/sketch"
	"tavora.example/fedledger/internal/wire"
)

// cachedInvestigation is an open investigation in a form that gob preserves. gob would drop a pointer to layer 0, and
// duplicate the cases and items that point to each other.
type cachedInvestigation struct {
	Entry    []byte
	Domain   wire.Domain
	Evidence []byte
	Cases    map[string]cachedCase
}

type cachedCase struct {
	Items                                                   []cachedItem
	Remainder                                               [sketch.RowCount]uint32
	HasSketch, IsCleared, IsOverdue, IsGuilty, HasFalseEdge bool
}

type cachedItem struct {
	WorkstationID uint32
	IsAnswered    bool
	Disputes      []auditlog.Dispute
}

// prepareForCache returns a shallow copy of state whose exported fields describe all of it.
func (state *ledgerState) prepareForCache() *ledgerState {
	cached := *state
	for _, opened := range state.investigations {
		itemsByCase := map[*hospitalCase][]cachedItem{}
		for id, credited := range opened.items {
			saved := cachedItem{id, credited.isAnswered, credited.disputes}
			itemsByCase[credited.hospital] = append(itemsByCase[credited.hospital], saved)
		}
		cases := map[string]cachedCase{}
		for name, hospital := range opened.cases {
			cases[name] = cachedCase{
				itemsByCase[hospital], hospital.remainder,
				hospital.hasSketch, hospital.isCleared, hospital.isOverdue, hospital.isGuilty, hospital.hasFalseEdge,
			}
		}
		cached.CachedInvestigations = append(cached.CachedInvestigations,
			cachedInvestigation{auditlog.FormatEntry(*opened.Investigation), opened.domain, opened.evidence, cases})
	}
	return &cached
}

// restoreInvestigations is the inverse of prepareForCache.
func (state *ledgerState) restoreInvestigations() error {
	for _, cached := range state.CachedInvestigations {
		entry, err := auditlog.ParseEntry[auditlog.Investigation](cached.Entry, auditlog.TypeInvestigation)
		if err != nil {
			return err
		}
		opened := &investigation{entry, cached.Domain, cached.Evidence, map[string]*hospitalCase{}, map[uint32]*item{}}
		for name, saved := range cached.Cases {
			hospital := &hospitalCase{
				nil, saved.Remainder,
				saved.HasSketch, saved.IsCleared, saved.IsOverdue, saved.IsGuilty, saved.HasFalseEdge,
			}
			for _, savedItem := range saved.Items {
				credited := &item{hospital, savedItem.IsAnswered, savedItem.Disputes}
				hospital.items = append(hospital.items, credited)
				opened.items[savedItem.WorkstationID] = credited
			}
			opened.cases[name] = hospital
		}
		state.investigations[entry.Round] = opened
	}
	state.CachedInvestigations = nil
	return nil
}
