package main

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"

	"github.com/chromedp/chromedp"

	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/query/answer"
	"tavora.example/fedledger/internal/testing/browser"
	"tavora.example/fedledger/internal/testing/querytest"
)

// pageComparison compares the page in a browser with the commands of one hospital of a running script.
type pageComparison struct {
	t                          *testing.T
	ctx                        context.Context
	scriptDirectory, directory string
}

func (page *pageComparison) runCommand(arguments ...string) []byte {
	page.t.Helper()
	command := exec.CommandContext(page.ctx, querytest.RequireValue(os.Executable()), arguments...)
	command.Args[0] = "fedledger"
	command.Dir = page.scriptDirectory
	output, err := command.Output()
	if failure, hasFailed := errors.AsType[*exec.ExitError](err); hasFailed {
		err = fmt.Errorf("%q: %s", arguments, failure.Stderr)
	}
	requireNoError(page.t, err)
	return output
}

func (page *pageComparison) readJSON(target any, arguments ...string) {
	page.t.Helper()
	output := page.runCommand(append(arguments, "--json", "--directory", page.directory)...)
	requireNoError(page.t, json.Unmarshal(output, target))
}

func (page *pageComparison) listTexts(selector string) []string {
	return browser.Evaluate[[]string](page.ctx, page.t,
		fmt.Sprintf(`[...document.querySelectorAll(%q)].map((element) => element.textContent)`, selector))
}

func (page *pageComparison) requireStudies() (studies []governance.StudySummary) {
	var list struct{ Studies []governance.StudySummary }
	page.readJSON(&list, "study", "list")
	for _, study := range list.Studies {
		state := strings.ReplaceAll(study.State, "_", " ")
		if study.State == governance.StudyActive && study.IsAborting {
			state += ", aborting"
		}
		expected := fmt.Sprintf("%s%s%s%d of %d%d", study.Name, state, strings.TrimPrefix(study.Participation, "none"),
			study.JoinedCount, study.ParticipantCount, study.ReleaseCount)
		if study.RoundLimit != 0 {
			expected += fmt.Sprint(" of ", study.RoundLimit)
		}
		row := fmt.Sprintf("#studies tr:has(#study-%d)", study.ID)
		browser.WaitForText(page.ctx, page.t, row, expected+string(study.Privacy)+study.Lead)
		if study.Budget != nil {
			shown := page.runCommand("study", "show", study.Name, "--directory", page.directory)
			browser.WaitForText(page.ctx, page.t, row, string(regexp.MustCompile(`epsilon \S+ of \S+`).Find(shown)))
		}
	}
	return list.Studies
}

func (page *pageComparison) requireCurve(study *governance.StudySummary) {
	var history struct {
		Evaluations []struct {
			ModelRound uint64 `json:"model_round"`
			Metrics    map[string]float64
		}
	}
	page.readJSON(&history, "model", "history", "--study", study.Name)
	if len(history.Evaluations) < 4 {
		page.t.Fatalf("study %q has %d evaluations, expected at least 4", study.Name, len(history.Evaluations))
	}
	browser.Evaluate[bool](page.ctx, page.t, fmt.Sprintf(`!document.querySelector("#study-%d").click()`, study.ID))
	browser.WaitForText(page.ctx, page.t, "#evaluation-title", study.Name)
	for _, row := range history.Evaluations {
		browser.WaitForText(page.ctx, page.t, "#metric-0", fmt.Sprintf("Model of round %d: ", row.ModelRound))
	}
	for index, text := range page.listTexts("#metric-0 circle") {
		var round uint64
		var value float64
		_, err := fmt.Sscanf(text, "Model of round %d: %g", &round, &value)
		requireNoError(page.t, err)
		if row := history.Evaluations[index]; round != row.ModelRound || math.Abs(value-row.Metrics["dice"]) > 1e-4 {
			page.t.Errorf("study %q has the point %q, expected %+v", study.Name, text, row)
		}
	}
}

// requireCredit runs the command that the page shows.
func (page *pageComparison) requireCredit() {
	browser.WaitForText(page.ctx, page.t, "#own-statement", "--rounds ")
	texts := page.listTexts("#own-samples strong, #own-statement code")
	page.runCommand("audit", "sync", "log", "--key-directory", "auditor")
	statement := string(page.runCommand(strings.Fields(texts[1])[1:]...))
	column := slices.Index(strings.Split(strings.Fields(statement)[0], ","), "published_samples")
	row := regexp.MustCompile(`(?m)^` + page.directory + `,.*`).FindString(statement)
	if expected := strings.Split(row, ",")[column]; strings.ReplaceAll(texts[0], ",", "") != expected {
		page.t.Errorf("the page has %s samples, expected %s from %q", texts[0], expected, texts[1])
	}
}

type exportedValue struct {
	Value, Low, High *float64
	Suppressed       bool
}

// isShownAs requires an estimate to 4 digits, and bounds that hold the exported ones as closely.
func (exported exportedValue) isShownAs(text string) bool {
	fields := strings.Fields(strings.NewReplacer("(", "", " to", "", ")", "").Replace(text))
	isClose := func(index int, expected *float64, direction float64) bool {
		if expected == nil || index >= len(fields) {
			return expected == nil && (index >= len(fields) || fields[index] == "-" || fields[index] == "suppressed")
		}
		actual, err := strconv.ParseFloat(fields[index], 64)
		difference := actual - *expected
		return err == nil && math.Abs(difference) <= 1e-3*math.Abs(*expected) &&
			direction*difference >= -1e-9*math.Abs(*expected)
	}
	return exported.Suppressed == (fields[0] == "suppressed") &&
		isClose(0, exported.Value, 0) && isClose(1, exported.Low, -1) && isClose(2, exported.High, 1)
}

func (page *pageComparison) requireAnswer(name string) {
	var result struct {
		Note   string
		Tables []struct {
			Name string
			Rows []struct {
				Labels []string
				Values []exportedValue
			}
		}
	}
	page.readJSON(&result, "query", "result", name)
	browser.WaitForText(page.ctx, page.t, "#query-name", name)
	browser.Evaluate[bool](page.ctx, page.t, fmt.Sprintf(
		`Object.assign(document.querySelector("#query-name"), {value: %q}).dispatchEvent(new Event("change"))`, name))
	browser.WaitForText(page.ctx, page.t, "#query-note", result.Note)
	for index, table := range result.Tables {
		if slices.Contains([]string{answer.HistogramTable, answer.SurvivalTable, answer.ROCTable}, table.Name) {
			continue
		}
		cells := page.listTexts(fmt.Sprintf("#query-table-%d td", index))
		for _, row := range table.Rows {
			for position, value := range row.Values {
				if actual := cells[len(row.Labels)+position]; !value.isShownAs(actual) {
					page.t.Errorf("query %q shows %q in table %q, row %q, expected %s", name, actual, table.Name,
						row.Labels, querytest.RequireValue(json.Marshal(value)))
				}
			}
			cells = cells[len(row.Labels)+len(row.Values):]
		}
	}
}

func (page *pageComparison) requireEqualToCommands() {
	for _, study := range page.requireStudies() {
		if study.Name == "lung" || study.Name == "liver" {
			page.requireCurve(&study)
		} else if study.IsQuery && !study.LacksAnswer && page.directory != "clinic" {
			page.requireAnswer(study.Name)
		}
	}
	page.requireCredit()
}

// answerScript serves one call of expect_page.
func answerScript(t *testing.T, ctx context.Context, connection net.Conn) {
	line, err := bufio.NewReader(connection).ReadString('\n')
	requireNoError(t, err)
	fields := strings.Split(line, "\t")
	requireNoError(t, chromedp.Do(ctx, chromedp.Navigate("http://"+fields[2])))
	if selector := fields[3]; selector != "" {
		browser.WaitForText(ctx, t, selector, fields[4])
	} else {
		(&pageComparison{t, ctx, fields[0], fields[1]}).requireEqualToCommands()
	}
	if !t.Failed() {
		fmt.Fprintln(connection, "ok")
	}
}

func TestDashboardEqualsTheCommands(t *testing.T) {
	t.Parallel()
	ctx := browser.Start(t)
	inputDirectory := t.TempDir()
	definition := querytest.Parse(querytest.Exact + querytest.AllKinds)
	for index, name := range []string{"north", "south", "east", "clinic"} {
		writeSums(definition, uint64(index), 30, filepath.Join(inputDirectory, name))
	}
	requireNoError(t, os.WriteFile(filepath.Join(inputDirectory, "questions"), []byte(querytest.AllKinds), 0o600))
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	requireNoError(t, err)
	var server sync.WaitGroup
	defer server.Wait()
	defer func() { _ = listener.Close() }()
	server.Go(func() {
		for {
			connection, err := listener.Accept()
			if err != nil {
				return
			}
			t.Run("expect_page", func(t *testing.T) { answerScript(t, ctx, connection) })
			_ = connection.Close()
		}
	})
	runScript(t, getFoundingScript(t)+readFile(t, "testdata", "functions.sh")+
		fmt.Sprintf("inputs=%q browser_port=%d\n", inputDirectory, listener.Addr().(*net.TCPAddr).Port)+
		readFile(t, "testdata", "dashboard.sh"))
}
