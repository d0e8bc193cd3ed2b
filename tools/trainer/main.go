// Command trainer stands in for training in tools/agent-run.sh. Its model is one F32 tensor.
//
//	trainer create PARAMETER_COUNT   print a model of zeros
//	trainer train MAX_DURATION       as an agent's command: wait a random time, and add about step to each parameter
//	trainer describe FILE            print the parameters' count and mean as JSON
package main

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"time"
)

const (
	// step keeps an update of 5,000,000 parameters below the first norm limit, so nothing is clipped.
	step              = 1e-4
	parameterBytes    = 4
	headerLengthBytes = 8
)

func main() {
	commands := map[string]func(string) error{"create": createModel, "train": trainModel, "describe": describeModel}
	err := errors.New("expected create PARAMETER_COUNT, train MAX_DURATION or describe FILE")
	if len(os.Args) == 3 && commands[os.Args[1]] != nil {
		err = commands[os.Args[1]](os.Args[2])
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, "trainer:", err)
		os.Exit(1)
	}
}

func createModel(countText string) error {
	count, err := strconv.ParseUint(countText, 10, 28)
	if err != nil {
		return err
	}
	header := fmt.Sprintf(`{"weights":{"dtype":"F32","shape":[%d],"data_offsets":[0,%d]}}`, count, count*parameterBytes)
	length := binary.LittleEndian.AppendUint64(nil, uint64(len(header)))
	_, err = os.Stdout.Write(slices.Concat(length, []byte(header), make([]byte, count*parameterBytes)))
	return err
}

// readModel returns the content of path, and the part of it that holds the parameters.
func readModel(path string) (file, parameters []byte, err error) {
	file, err = os.ReadFile(path)
	if err != nil {
		return nil, nil, err
	}
	if len(file) < headerLengthBytes || binary.LittleEndian.Uint64(file) > uint64(len(file)-headerLengthBytes) {
		return nil, nil, fmt.Errorf("%s has no safetensors header", path)
	}
	return file, file[headerLengthBytes+binary.LittleEndian.Uint64(file):], nil
}

func decodeParameter(encoded []byte) float32 {
	return math.Float32frombits(binary.LittleEndian.Uint32(encoded))
}

func trainModel(durationText string) error {
	maxDuration, err := time.ParseDuration(durationText)
	if err != nil {
		return err
	}
	time.Sleep(time.Duration(rand.Float64() * float64(maxDuration)))
	file, parameters, err := readModel(os.Getenv("FEDLEDGER_INPUT"))
	if err != nil {
		return err
	}
	for encoded := range slices.Chunk(parameters, parameterBytes) {
		binary.LittleEndian.PutUint32(encoded, math.Float32bits(decodeParameter(encoded)+2*step*rand.Float32()))
	}
	return os.WriteFile(os.Getenv("FEDLEDGER_OUTPUT"), file, 0o600)
}

func describeModel(path string) error {
	_, parameters, err := readModel(path)
	if err != nil {
		return err
	}
	var sum float64
	for encoded := range slices.Chunk(parameters, parameterBytes) {
		sum += float64(decodeParameter(encoded))
	}
	count := len(parameters) / parameterBytes
	_, err = fmt.Printf("{\"parameter_count\": %d, \"mean\": %g}\n", count, sum/float64(count))
	return err
}
