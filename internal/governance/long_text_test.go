package governance

import (
	"strings"
	"testing"

	"tavora.example/fedledger/internal/membership"
)

func TestActionWithOversizedTextIsNotOrdered(t *testing.T) {
	text := strings.Repeat(`\`, 1<<20)
	for name, action := range map[string]Action{
		"revoke":        {Revoke: []string{"workstation-0", text}},
		"enroll":        newEnrollAction(text, "key"),
		"address":       {EnrollStandby: &StandbyEnrollment{Standby: membership.Standby{Address: text}}},
		"local address": {EnrollStandby: &StandbyEnrollment{Standby: membership.Standby{LocalAddress: text}}},
	} {
		if err := action.Validate(); err == nil || len(err.Error()) > maxReasonBytes {
			t.Errorf("%s: the error is %.80v, expected a short one", name, err)
		}
	}
}
