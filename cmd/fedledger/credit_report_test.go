package main

import "testing"

func TestReportedCreditEqualsTheStatementAfterAGapAndARestart(t *testing.T) {
	runStorageScript(t, "credit_report.sh", readFile(t, "testdata", "report_functions.sh"))
}

func TestHealthyStandbyOfAMemberIsReportedAsHealthy(t *testing.T) {
	runStorageScript(t, "standby_report.sh", readFile(t, "testdata", "report_functions.sh"))
}
