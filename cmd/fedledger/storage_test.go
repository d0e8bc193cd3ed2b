package main

import (
	"slices"
	"strings"
	"testing"
)

// runStorageScript runs preamble and the script name after the walkthrough has trained two rounds.
func runStorageScript(t *testing.T, name string, preamble ...string) {
	t.Parallel()
	blocks := listWalkthroughBlocks(t)
	end := 1 + slices.IndexFunc(blocks, func(block string) bool { return strings.Contains(block, "--wait-rounds") })
	runScript(t, strings.Join(blocks[:end], "")+readFile(t, "testdata", "functions.sh")+
		readFile(t, "testdata", "storage_functions.sh")+strings.Join(preamble, "")+readFile(t, "testdata", name))
}

func TestConsortiumNeverStartsAgainAfterATotalLoss(t *testing.T) {
	runStorageScript(t, "total_loss.sh")
}

func TestEachKindOfDamagedFileIsReportedAndRefilled(t *testing.T) {
	runStorageScript(t, "damaged_files.sh")
}

func TestRemovedHospitalExportsItsLogWithoutAQuorum(t *testing.T) {
	runStorageScript(t, "removed_hospital.sh")
}
