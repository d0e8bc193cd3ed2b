package main

import "testing"

func TestEveryKindOfProcessReportsLostRoundsAndResumes(t *testing.T) {
	runStorageScript(t, "lost_rounds.sh")
}
