package main

import "testing"

func TestEveryKindOfProcessReportsLostRoundsAndResumes(t *testing.T) {
	runStorageScript(t, "lost_rounds.sh")
}

func TestShareKeysAreReplacedOnlyAfterALostRound(t *testing.T) {
	runStorageScript(t, "released_shares.sh")
}

func TestAuditorReportsAShorterLogAsARollback(t *testing.T) {
	runStorageScript(t, "shorter_log.sh")
}

func TestValidatorThatMissedItsReplacementDeletesItsSecrets(t *testing.T) {
	runStorageScript(t, "departed_while_down.sh")
}

func TestDoctorExplainsBackupsFromBeforeAMoveOrANewValidator(t *testing.T) {
	runStorageScript(t, "lost_changes.sh")
}

func TestInstallRefusesToKeepAnAbandonedEpoch(t *testing.T) {
	runStorageScript(t, "abandoned_epoch.sh")
}
