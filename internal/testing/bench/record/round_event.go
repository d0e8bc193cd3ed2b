package record

import (
	"time"

	"tavora.example/fedledger/internal/protocol"
)

// RoundEvent selects one time of protocol.RoundStatistics.
type RoundEvent struct {
	Name    string
	GetTime func(protocol.RoundStatistics) time.Time
}

// The events of a round.
var (
	OpenedAt      = RoundEvent{"opened", func(round protocol.RoundStatistics) time.Time { return round.OpenedAt }}
	LastCheckInAt = RoundEvent{
		"last_check_in", func(round protocol.RoundStatistics) time.Time { return round.LastCheckInAt },
	}
	CheckInDueAt = RoundEvent{
		"check_in_due", func(round protocol.RoundStatistics) time.Time { return round.CheckInDueAt },
	}
	RosterAt     = RoundEvent{"roster", func(round protocol.RoundStatistics) time.Time { return round.RosterAt }}
	LastCreditAt = RoundEvent{
		"last_credit", func(round protocol.RoundStatistics) time.Time { return round.LastCreditAt },
	}
	SubmitDueAt = RoundEvent{
		"submit_due", func(round protocol.RoundStatistics) time.Time { return round.SubmitDueAt },
	}
	ClosedAt    = RoundEvent{"closed", func(round protocol.RoundStatistics) time.Time { return round.ClosedAt }}
	RecoveredAt = RoundEvent{"recovered", func(round protocol.RoundStatistics) time.Time { return round.RecoveredAt }}
	DecodedAt   = RoundEvent{"decoded", func(round protocol.RoundStatistics) time.Time { return round.DecodedAt }}
	UnmaskedAt  = RoundEvent{"unmasked", func(round protocol.RoundStatistics) time.Time { return round.UnmaskedAt }}
	EndedAt     = RoundEvent{"ended", func(round protocol.RoundStatistics) time.Time { return round.EndedAt }}
	ServedAt    = RoundEvent{"served", func(round protocol.RoundStatistics) time.Time { return round.ServedAt }}
)

// RoundEvents lists all events in their usual order.
var RoundEvents = []RoundEvent{
	OpenedAt, LastCheckInAt, CheckInDueAt, RosterAt, LastCreditAt, SubmitDueAt, ClosedAt, RecoveredAt, DecodedAt,
	UnmaskedAt, EndedAt, ServedAt,
}
