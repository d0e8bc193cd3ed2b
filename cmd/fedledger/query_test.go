package main

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"tavora.example/fedledger/internal/cli/localcluster"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/model"
	"tavora.example/fedledger/internal/parallel"
	"tavora.example/fedledger/internal/query"
	"tavora.example/fedledger/internal/query/answer"
	"tavora.example/fedledger/internal/testing/querytest"
	"tavora.example/fedledger/workstation"
)

// writeSums writes the trainer's file for rowCount generated patients to path, and returns its sums.
func writeSums(definition *query.Definition, seed uint64, rowCount int, path string) [][]int64 {
	sums := querytest.ComputeSums(definition, querytest.DrawRows(rand.New(rand.NewPCG(seed, 0)), rowCount))
	querytest.RequireValue(0, os.WriteFile(path, querytest.EncodeSums(definition, sums), 0o600))
	return sums
}

// formatExpectedCSV returns the unsuppressed export of the totals of the workstations' sums.
func formatExpectedCSV(definition *query.Definition, sums [][][]int64) []byte {
	totals := querytest.ComputeSums(definition, nil)
	for _, tensors := range sums {
		for tensorIndex, values := range tensors {
			for index, value := range values {
				totals[tensorIndex][index] += value
			}
		}
	}
	result := querytest.NewResult(definition, totals)
	return querytest.RequireValue(answer.Compute(definition, result, false)).FormatCSV()
}

func TestQueries(t *testing.T) {
	t.Parallel()
	inputDirectory := t.TempDir()
	definition := querytest.Parse(querytest.Exact + querytest.AllKinds)
	var sums [][][]int64
	for index, name := range []string{"north", "south", "east", "west"} {
		sums = append(sums, writeSums(definition, uint64(index), 100*index*index, filepath.Join(inputDirectory, name)))
	}
	requireNoError(t, os.WriteFile(filepath.Join(inputDirectory, "questions"), []byte(querytest.AllKinds), 0o600))
	requireNoError(t, os.WriteFile(filepath.Join(inputDirectory, "expected"),
		formatExpectedCSV(definition, sums), 0o600))
	runScript(t, getFoundingScript(t)+readFile(t, "testdata", "functions.sh")+
		fmt.Sprintf("inputs=%q\n", inputDirectory)+readFile(t, "testdata", "queries.sh"))
}

// queryCluster is a consortium of processes, with the workstations in this one.
type queryCluster struct {
	localcluster.Layout
	binaryPath string
}

func startQueryCluster(b *testing.B, hospitalCount, hospitalSize int) *queryCluster {
	cluster := &queryCluster{localcluster.Layout{Directory: b.TempDir()}, filepath.Join(b.TempDir(), "fedledger")}
	querytest.RequireValue(0, os.Symlink(querytest.RequireValue(os.Executable()), cluster.binaryPath))
	ports := querytest.RequireValue(localcluster.ReservePorts(hospitalCount))
	b.Cleanup(ports.Release)
	consortium := localcluster.Consortium{
		Name: "queries", Settings: membership.GetDefaultSettings(membership.PrivacyExact), MaxSampleCount: 1,
	}
	consortium.Manifest, consortium.Model = model.NewFlatModel(1)
	for _, address := range ports.Addresses {
		consortium.Hospitals = append(consortium.Hospitals,
			localcluster.Hospital{Address: address, WorkstationCount: hospitalSize})
	}
	querytest.RequireValue(localcluster.Found(cluster.Layout, consortium))
	processes := querytest.RequireValue(localcluster.Start(b.Context(), localcluster.Options{
		Layout: cluster.Layout, NewCommand: func(index int) (*exec.Cmd, error) {
			return localcluster.NewValidatorCommand(cluster.binaryPath, cluster.Layout, index), nil
		},
	}))
	b.Cleanup(processes.Stop)
	return cluster
}

// runCommand returns the output of a command of hospital.
func (cluster *queryCluster) runCommand(hospital int, arguments ...string) ([]byte, error) {
	var stderr bytes.Buffer
	command := exec.Command(cluster.binaryPath,
		slices.Concat(arguments, []string{"--directory", cluster.GetValidatorDirectory(hospital)})...)
	command.Stderr = &stderr
	output, err := command.Output()
	if err != nil {
		return nil, fmt.Errorf("%q: %w: %s", arguments, err, &stderr)
	}
	return output, nil
}

// runCommands runs a command at each hospital from first up to end.
func (cluster *queryCluster) runCommands(first, end int, arguments ...string) error {
	var commands errgroup.Group
	for hospital := first; hospital < end; hospital++ {
		commands.Go(func() error {
			_, err := cluster.runCommand(hospital, arguments...)
			return err
		})
	}
	return commands.Wait()
}

// applyChange has a quorum approve the proposal with arguments, and waits until all hospitals have applied it.
func (cluster *queryCluster) applyChange(hospitalCount int, arguments ...string) {
	var proposal struct{ ID json.Number }
	arguments = slices.Concat([]string{"governance", "propose"}, arguments, []string{"--json"})
	output, err := cluster.runCommand(0, arguments...)
	querytest.RequireValue(0, json.Unmarshal(querytest.RequireValue(output, err), &proposal))
	id := proposal.ID.String()
	querytest.RequireValue(0, cluster.runCommands(1, identity.GetQuorum(hospitalCount), "governance", "approve", id))
	querytest.RequireValue(0, cluster.runCommands(0, hospitalCount, "governance", "show", id, "--wait"))
}

// submitSums sends the file at path to the query of config, and returns the time at which its upload began.
func submitSums(
	ctx context.Context, config workstation.Config, path string,
) (uploadTime time.Time, err error) {
	client := querytest.RequireValue(workstation.NewClient(config))
	defer client.Close()
	task, err := client.WaitForTask(ctx, 1)
	for err != nil || task.GetTaskNumber() == 0 { // The last join may not have reached this gateway.
		if ctx.Err() != nil {
			return uploadTime, err
		}
		time.Sleep(time.Second)
		task, err = client.WaitForTask(ctx, 1)
	}
	round, err := task.WaitForRound(ctx, task.GetTaskNumber())
	if err != nil {
		return uploadTime, err
	}
	_, err = round.GetModel(ctx)
	if err == nil {
		err = round.CheckIn(ctx, 1)
	}
	if err == nil {
		_, err = round.WaitForRoster(ctx)
	}
	if err != nil {
		return uploadTime, err
	}
	update, err := round.Mask(querytest.RequireValue(os.ReadFile(path)))
	if err != nil {
		return uploadTime, err
	}
	uploadTime = time.Now()
	_, err = update.Submit(ctx)
	return uploadTime, err
}

// BenchmarkQuery measures the time from the start of the last upload until "query result" has printed the right answer,
// for 3 million rows at 2,400 workstations of 60 hospitals. It needs about 30 GB of memory.
func BenchmarkQuery(b *testing.B) {
	const hospitalCount, hospitalSize, meanRowCount = 60, 40, 1250
	cluster := startQueryCluster(b, hospitalCount, hospitalSize)
	// Depending on the time of day, the empty rounds of study 0 would otherwise precede the query until it is due.
	cluster.applyChange(hospitalCount, "pause")
	genesis := querytest.RequireValue(workstation.ParseGenesis(
		querytest.RequireValue(os.ReadFile(cluster.GetGenesisPath()))))
	content := querytest.Exact + "training_time = '5m'\n" + querytest.AllKinds
	definition := querytest.Parse(content)
	getSumsPath := func(index int) string { return filepath.Join(cluster.GetWorkstationDirectory(index), "sums") }
	for iteration := 0; b.Loop(); iteration++ {
		sums := make([][][]int64, hospitalCount*hospitalSize)
		parallel.ForEach(len(sums), func(index int) {
			// The workstations have 50 to 2,450 rows.
			rowCount := meanRowCount + (1-index%2*2)*50*(index/2%25)
			sums[index] = writeSums(definition, uint64(iteration*len(sums)+index), rowCount, getSumsPath(index))
		})
		name := fmt.Sprint("cohort-", iteration)
		path := filepath.Join(cluster.Directory, "query.toml")
		querytest.RequireValue(0, os.WriteFile(path, fmt.Appendf(nil, "name = %q\n%s", name, content), 0o600))
		cluster.applyChange(hospitalCount, "query", path)
		querytest.RequireValue(0, cluster.runCommands(0, hospitalCount, "study", "join", name, "--wait"))

		var mutex sync.Mutex
		var uploadTimes []time.Time
		workstations, ctx := errgroup.WithContext(b.Context())
		for index := range sums {
			workstations.Go(func() error {
				uploadTime, err := submitSums(ctx, workstation.Config{
					Genesis: genesis, Study: name, SilenceTimeout: time.Minute,
					Key: querytest.RequireValue(workstation.LoadKey(cluster.GetWorkstationDirectory(index))),
				}, getSumsPath(index))
				mutex.Lock()
				defer mutex.Unlock()
				uploadTimes = append(uploadTimes, uploadTime)
				return err
			})
		}
		actual, err := cluster.runCommand(0, "query", "result", name, "--wait", "--csv", "--unsuppressed")
		answerTime := time.Now()
		querytest.RequireValue(0, workstations.Wait())
		if !bytes.Equal(actual, formatExpectedCSV(definition, sums)) ||
			!strings.Contains(string(actual), "accuracy,all,all,count,3000000,") {
			b.Fatalf("the answer is wrong (%v):\n%s", err, actual)
		}
		b.Logf("answered %.2f s after the last upload began, and %.2f s after the first",
			answerTime.Sub(slices.MaxFunc(uploadTimes, time.Time.Compare)).Seconds(),
			answerTime.Sub(slices.MinFunc(uploadTimes, time.Time.Compare)).Seconds())
	}
}
