package main

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"sync/atomic"
	"testing"

	"tavora.example/fedledger/internal/cli/localcluster"
	"tavora.example/fedledger/internal/model"
	"tavora.example/fedledger/internal/model/safetensors"
	"tavora.example/fedledger/internal/testing/bench/partition"
	"tavora.example/fedledger/workstation"
)

// countingRoundTripper counts the bytes that a client reads from its upgraded connections.
type countingRoundTripper struct {
	inner     http.RoundTripper
	readBytes *atomic.Int64
}

func (counter countingRoundTripper) Write(data []byte) (int, error) {
	counter.readBytes.Add(int64(len(data)))
	return len(data), nil
}

func (counter countingRoundTripper) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := counter.inner.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	if connection, isUpgraded := response.Body.(io.ReadWriteCloser); isUpgraded {
		response.Body = struct {
			io.Reader
			io.WriteCloser
		}{io.TeeReader(connection, counter), connection}
	}
	return response, nil
}

// Workstation 0 reaches only its standby gateway, and the others only their validators.
func TestUnchangedTensorsAreDownloadedOnce(t *testing.T) {
	t.Parallel()
	const backboneBytes = 4 << 20
	file, err := safetensors.Encode(&safetensors.File{
		Metadata: map[string]string{model.TiedKey: `{"head": "adapter"}`},
		Tensors: []safetensors.Tensor{
			{Name: "adapter", DType: safetensors.F32, Shape: []int{100}, Data: make([]byte, 400)},
			{Name: "backbone", DType: "I8", Shape: []int{backboneBytes}, Data: bytes.Repeat([]byte{7}, backboneBytes)},
		},
	})
	requireNoError(t, err)
	cluster, layout, founded := startStandbyCluster(t, func(consortium *localcluster.Consortium) {
		consortium.Manifest, err = model.InferManifest(file, model.InferOptions{})
		requireNoError(t, err)
		consortium.Model, err = consortium.Manifest.Canonicalize(file)
		requireNoError(t, err)
	})
	cluster.GetProcess(0).Kill()
	ctx, cancel := context.WithTimeout(cluster.GetContext(), scriptTimeout)
	defer cancel()
	genesis, err := workstation.ParseGenesis([]byte(readFile(t, layout.GetGenesisPath())))
	requireNoError(t, err)
	var clients []*workstation.Client
	readBytes := make([]atomic.Int64, len(founded.Membership.Hospitals))
	for index, hospital := range founded.Membership.Hospitals {
		key, err := workstation.LoadKey(layout.GetWorkstationDirectory(index))
		requireNoError(t, err)
		firewall := partition.Firewall{AllowedAddresses: hospital.ListAddresses()}
		client, err := workstation.NewClient(workstation.Config{
			Genesis: genesis, Key: key, WrapRoundTripper: func(inner http.RoundTripper) http.RoundTripper {
				return countingRoundTripper{firewall.WrapRoundTripper(inner), &readBytes[index]}
			},
		})
		requireNoError(t, err)
		t.Cleanup(client.Close)
		clients = append(clients, client)
	}
	for number := uint64(1); number <= 3; number++ {
		runInRound(ctx, t, clients, number, func(round *workstation.Round) error { return round.CheckIn(ctx, 1) })
		// The adapter precedes the backbone in the file, and one of its values changes in each round.
		trained := bytes.Clone(file)
		trained[len(trained)-backboneBytes-1] = 0x38 + byte(number)
		runInRound(ctx, t, clients, number, func(round *workstation.Round) error {
			_, err := round.Submit(ctx, trained)
			return err
		})
		for index := range readBytes {
			actual := readBytes[index].Swap(0)
			if (actual > backboneBytes/10) != (number == 1) {
				t.Errorf("round %d: workstation %d read %d bytes, expected the backbone's %d in round 1 only",
					number, index, actual, backboneBytes)
			}
		}
	}
}
