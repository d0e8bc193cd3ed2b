package catchup

import "tavora.example/fedledger/internal/auditlog/segment"

// updateSegments repairs or seals one segment of the log at a time, outside the event loop.
func (service *Service) updateSegments() {
	if service.isSealing {
		return
	}
	// A checkpoint covers the entries before the stored snapshot, and no restart appends them again.
	unsealedStart, isUnsealed := service.Log.FindUnsealed(service.GetStored().GetOpeningIndex())
	damagedStart, isDamaged := service.Log.TakeDamagedSegment()
	if !isUnsealed && !isDamaged {
		return
	}
	service.isSealing = true
	service.Host.Go(func() func() {
		if isDamaged {
			service.RepairSegment(damagedStart)
		}
		if isUnsealed {
			service.sealSegment(unsealedStart)
		}
		return func() {
			service.isSealing = false
			service.RequestUpdate(0)
		}
	})
}

func (service *Service) sealSegment(start int64) {
	damagedCount := service.Log.SealSegment(start)
	if damagedCount > 0 {
		service.Logger.Warn("log entries are damaged; fetching them from peers", "count", damagedCount, "start", start)
	}
}

// RepairSegment reads the segment at start, and has what is damaged in it fetched. It is safe outside the event loop.
func (service *Service) RepairSegment(start int64) {
	damage := service.Log.UnsealDamaged(start)
	if damage != nil {
		service.Logger.Warn("a segment of the log is damaged; fetching its lost entries from peers",
			"name", segment.FormatName(start), "cause", damage)
	}
}
