// Command encodedaverage runs the rounds of python/tools/compare_packing.py through the product's encoder and norm
// levels, without masks or a network.
//
//	encodedaverage WORKSTATION_COUNT UPDATE_BITS
//
// Each frame on its standard streams is an 8-byte little-endian length and a safetensors file. It reads the first
// model. It then writes an empty frame whenever it needs the trained file of each workstation, and otherwise the next
// model. The workstations have equal weights.
package main

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"log"
	"os"
	"slices"
	"strings"

	"tavora.example/fedledger/internal/model"
	"tavora.example/fedledger/internal/testing/fedavg"
)

const maxHospitalCount = 60

func main() {
	average := &fedavg.EncodedAverage{}
	_, err := fmt.Sscan(strings.Join(os.Args[1:], " "), &average.MemberCount, &average.UpdateBits)
	if err != nil {
		log.Fatalf("expected WORKSTATION_COUNT UPDATE_BITS: %v", err)
	}
	average.HospitalCount = min(maxHospitalCount, average.MemberCount)
	file := readFrame(nil)
	average.Manifest, err = model.InferManifest(file, model.InferOptions{})
	exitOnError(err)
	average.Model, err = average.Manifest.Canonicalize(file)
	exitOnError(err)
	weight := model.Weight{SampleCount: 1, TotalSampleCount: uint64(average.MemberCount)}
	for {
		clippings, err := average.ApplySequence(func(yield func(fedavg.TrainedModel) bool) {
			writeFrame(nil)
			for index := range average.MemberCount {
				file = readFrame(file)
				if !yield(fedavg.TrainedModel{File: file, Hospital: index % average.HospitalCount, Weight: weight}) {
					return
				}
			}
		})
		exitOnError(err)
		clipped := slices.DeleteFunc(clippings, func(clipping model.Clipping) bool { return !clipping.IsClipped() })
		log.Printf("round %d: %d clipped updates, inexact=%t, %d integers in an update, %d repeated rounds so far",
			average.AppliedCount, len(clipped), average.IsInexact,
			average.Manifest.GetEncodedLength(average.AppliedEncoding), average.RepeatedCount)
		writeFrame(average.Model)
	}
}

// readFrame reuses buffer. It exits at the end of the input.
func readFrame(buffer []byte) []byte {
	var length int64
	err := binary.Read(os.Stdin, binary.LittleEndian, &length)
	if errors.Is(err, io.EOF) {
		os.Exit(0)
	}
	exitOnError(err)
	buffer = slices.Grow(buffer[:0], int(length))[:length]
	_, err = io.ReadFull(os.Stdin, buffer)
	exitOnError(err)
	return buffer
}

func writeFrame(file []byte) {
	exitOnError(binary.Write(os.Stdout, binary.LittleEndian, int64(len(file))))
	_, err := os.Stdout.Write(file)
	exitOnError(err)
}

func exitOnError(err error) {
	if err != nil {
		log.Fatal(err)
	}
}
