package main

import "testing"

func TestEveryKindOfProcessReportsLostRoundsAndResumes(t *testing.T) {
	runStorageScript(t, "lost_rounds.sh")
}

func TestDoctorExplainsBackupsFromBeforeAMoveOrANewValidator(t *testing.T) {
	runStorageScript(t, "lost_changes.sh")
}
