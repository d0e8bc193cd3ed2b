package studies

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/cli/localcluster"
	"tavora.example/fedledger/internal/client/apiclient"
	"tavora.example/fedledger/internal/config"
	"tavora.example/fedledger/internal/keyfile"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/testing/bench/monitor"
	"tavora.example/fedledger/internal/testing/bench/record"
	"tavora.example/fedledger/internal/transport"
	"tavora.example/fedledger/internal/wire"
)

const (
	probeTimeout       = 30 * time.Second
	probeRetryInterval = 200 * time.Millisecond
)

// prober is a key that asks for the items of all studies.
type prober struct {
	name, keyDirectory string
	hospital           int
}

// probeRequest is a request with the record that its answer completes.
type probeRequest struct {
	record.Probe
	request protocol.Request
}

// NewEndpoint returns a client of the gateway of hospital, with the key in keyDirectory.
func (consortium *Consortium) NewEndpoint(keyDirectory string, hospital int) (*apiclient.Endpoint, error) {
	key, err := keyfile.LoadIdentity(keyDirectory)
	server := localcluster.GetServer(consortium.Genesis, hospital)
	return apiclient.NewEndpoint(transport.Dialer{Key: key}, server.Address, server.Key), err
}

// listProbers returns the auditor, each member, and the first and the last workstation of each hospital.
func (consortium *Consortium) listProbers() []prober {
	input, layout := consortium.Scenario, consortium.Layout
	probers := []prober{{"auditor", layout.GetAuditorDirectory(), 0}}
	first := 0
	for hospital, count := range input.Hospitals {
		if input.IsLightGateway(hospital) {
			directory := config.GetKeyDirectory(layout.GetValidatorDirectory(hospital))
			probers = append(probers, prober{localcluster.GetHospitalName(hospital), directory, hospital})
		}
		for index := first; index < first+count; index += max(1, count-1) {
			name := localcluster.GetWorkstationName(index)
			probers = append(probers, prober{name, layout.GetWorkstationDirectory(index), hospital})
		}
		first += count
	}
	return probers
}

// listProbeRequests also asks for each artifact as one of study 0, which every client may read.
func (consortium *Consortium) listProbeRequests(results map[membership.StudyID]*auditlog.RoundResult) []probeRequest {
	var requests []probeRequest
	for _, study := range consortium.Scenario.ListCreatedStudies() {
		id := consortium.Scenario.GetStudyID(study)
		addRequest := func(item string, round uint64, request protocol.Request) {
			probe := record.Probe{Study: study.Name, Item: item, Round: int(round), NamedStudy: int(request.Study)}
			requests = append(requests, probeRequest{probe, request})
		}
		addRequest("task", 0, protocol.Request{Operation: protocol.GetTask, Study: id})
		addRequest("opening", 0, protocol.Request{Operation: protocol.GetOpening, Study: id})
		addRequest("model_list", 0, protocol.Request{Operation: protocol.ListModels, Study: id})
		if result := results[id]; result != nil {
			for _, named := range []membership.StudyID{id, 0} {
				request := protocol.Request{Operation: protocol.GetArtifact, Study: named, Digest: &result.ModelDigest}
				addRequest("model", result.Round, request)
				request.Digest = &result.AggregateDigest
				addRequest("aggregate", result.Round, request)
			}
		}
	}
	return requests
}

// ProbeAccess has each prober ask its own gateway and another hospital's validator, as far as those are among the
// healthy hospitals. results holds the last published round of each study.
func (consortium *Consortium) ProbeAccess(
	ctx context.Context, results map[membership.StudyID]*auditlog.RoundResult, healthy []int,
) (probes []record.Probe, err error) {
	requests := consortium.listProbeRequests(results)
	validators := slices.DeleteFunc(slices.Clone(healthy), consortium.Scenario.IsLightGateway)
	if len(validators) == 0 {
		return nil, errors.New("no validator is healthy at the end")
	}
	var mutex sync.Mutex
	var group errgroup.Group
	group.SetLimit(2 * runtime.GOMAXPROCS(0))
	for _, client := range consortium.listProbers() {
		remote := validators[(max(client.hospital, slices.Index(validators, client.hospital))+1)%len(validators)]
		for _, server := range slices.Compact([]int{client.hospital, remote}) {
			if !slices.Contains(healthy, server) {
				continue
			}
			group.Go(func() error {
				endpoint, err := consortium.NewEndpoint(client.keyDirectory, server)
				if err != nil {
					return err
				}
				defer endpoint.Close()
				for _, each := range requests {
					each.Client = client.name
					each.Server = server
					each.sendRequest(ctx, endpoint)
					mutex.Lock()
					probes = append(probes, each.Probe)
					mutex.Unlock()
				}
				return nil
			})
		}
	}
	err = group.Wait()
	return probes, err
}

// sendRequest repeats the request while the server is unavailable. That code also refuses an unknown artifact.
func (probe *probeRequest) sendRequest(ctx context.Context, endpoint *apiclient.Endpoint) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	for {
		response, err := endpoint.Call(ctx, probe.request, nil)
		refusal, isRefusal := errors.AsType[*protocol.Refusal](err)
		switch {
		case err == nil:
			probe.BodyDigest = wire.HashBytes(response.Body)
		case isRefusal && (refusal.Code != protocol.RefusalUnavailable || probe.NamedStudy == 0):
			probe.Refusal = string(refusal.Code)
		case isRefusal && monitor.Sleep(ctx, probeRetryInterval) == nil:
			continue
		default:
			probe.Failure = err.Error()
		}
		return
	}
}

// AddMemberFiles adds to paths, by hospital, those that are now in the data directory of each member's gateway.
func (consortium *Consortium) AddMemberFiles(paths map[int][]string) error {
	input := consortium.Scenario
	for _, hospital := range input.ListHospitals()[input.CountValidators():] {
		directory := os.DirFS(consortium.Layout.GetDataDirectory(hospital))
		err := fs.WalkDir(directory, ".", func(path string, _ fs.DirEntry, err error) error {
			if errors.Is(err, fs.ErrNotExist) {
				return nil // The gateway has just deleted it, or its disk is wiped.
			}
			if !slices.Contains(paths[hospital], path) {
				paths[hospital] = append(paths[hospital], path)
			}
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}
