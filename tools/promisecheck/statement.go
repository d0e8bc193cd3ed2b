package main

import (
	"bytes"
	"encoding/csv"
	"os"
	"path/filepath"
	"slices"
	"strconv"
)

const promiseStudyStatement = "each study's statement equals the receipts of its workstations"

// checkStudyStatements compares the statements by hospital and by workstation with the history, not with the log.
func (check *checker) checkStudyStatements(log *replayedLog, plan *studyPlan) {
	// counts holds the receipts by a hospital's or a workstation's name, and by the outcome of their round.
	counts := map[[2]string]int{}
	for _, line := range check.history {
		if line.Study != plan.Name || line.Outcome != "finalized" || line.Round < 1 ||
			line.Round > check.scenario.Rounds {
			continue
		}
		if result := log.rounds[line.Round-1].result; result != nil {
			name := formatWorkstationName(line.Workstation)
			counts[[2]string{name, result.Outcome}]++
			counts[[2]string{log.workstations[name].Hospital, result.Outcome}]++
		}
	}
	membersByColumn := map[string]map[string]member{"hospital": log.hospitals, "workstation": log.workstations}
	for column, members := range membersByColumn {
		fileName := plan.Name + "." + column + "s.csv"
		rows, err := readRows(filepath.Join(check.directory, "statements", fileName))
		if !check.require(promiseStudyStatement, err == nil && len(rows) == len(members),
			"%s has %d rows, expected %d (%v)", fileName, len(rows), len(members), err) {
			continue
		}
		for name := range members {
			index := slices.IndexFunc(rows, func(row map[string]string) bool { return row[column] == name })
			if !check.require(promiseStudyStatement, index >= 0, "%s lacks %s", fileName, name) {
				continue
			}
			for _, outcome := range []string{"published", "aborted", "failed"} {
				count, row := counts[[2]string{name, outcome}], rows[index]
				check.require(promiseStudyStatement, row["study"] == plan.Name &&
					row[outcome+"_contributions"] == strconv.Itoa(count) &&
					row[outcome+"_samples"] == strconv.Itoa(count*sampleCount),
					"%s has %v, expected %d %s contributions", fileName, row, count, outcome)
			}
		}
	}
}

// readRows returns each row of a CSV file by the names in its header.
func readRows(path string) (rows []map[string]string, err error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	records, err := csv.NewReader(bytes.NewReader(text)).ReadAll()
	for _, cells := range records[min(1, len(records)):] {
		row := map[string]string{}
		for index, name := range records[0] {
			row[name] = cells[index]
		}
		rows = append(rows, row)
	}
	return rows, err
}
