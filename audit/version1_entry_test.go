package audit

import (
	"bytes"
	"testing"
)

func TestContributionsOfBothVersionsVerifyInOneLog(t *testing.T) {
	for name, expectedValidity := range map[string]bool{"update_digest": true, "unknown_digest": false} {
		log := newTestLog(newTestGenesis(8)).publishRound(0, 1)
		for index, entry := range log.entries {
			log.entries[index] = bytes.Replace(entry, []byte("declared_update_digest"), []byte(name), 1)
		}
		_, err := Verify(t.Context(), log.genesis, log.publishRound(0, 1).writeDirectory(t))
		if (err == nil) != expectedValidity {
			t.Errorf("with the field %s the error is %v, expected validity %t", name, err, expectedValidity)
		}
	}
}
