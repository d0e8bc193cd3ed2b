package workstation

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"slices"
	"sync"
	"testing"
	"time"

	"tavora.example/fedledger/internal/client/failover"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/testing/ledgertest"
	"tavora.example/fedledger/internal/transport"
)

const (
	testParameterCount = 100
	testSampleCount    = 50
	silenceTimeout     = transport.DefaultSilenceTimeout
	// callLatency is the simulated duration of a dial or a call.
	callLatency = 10 * time.Millisecond
	// These values are those of docs/protocol.md.
	maxBackoff     = 2 * time.Second
	uploadLeadTime = 2 * time.Second
	overdueFactor  = 3
)

func requireValue[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// behavior replaces a validator's handling of a request. serve returns the honest response.
type behavior func(
	ctx context.Context, request *protocol.Request, serve func() *protocol.Response,
) (*protocol.Response, error)

func beDead(context.Context, *protocol.Request, func() *protocol.Response) (*protocol.Response, error) {
	return nil, errors.New("connection refused")
}

func beSilent(ctx context.Context, _ *protocol.Request, _ func() *protocol.Response) (*protocol.Response, error) {
	select {
	case <-time.After(silenceTimeout):
		return nil, transport.ErrSilent
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// beStalled sends heartbeats and never answers.
func beStalled(ctx context.Context, _ *protocol.Request, _ func() *protocol.Response) (*protocol.Response, error) {
	<-ctx.Done()
	return nil, ctx.Err()
}

func refuseWith(code protocol.RefusalCode) behavior {
	return func(context.Context, *protocol.Request, func() *protocol.Response) (*protocol.Response, error) {
		return protocol.Refuse(code, "false refusal"), nil
	}
}

func editResponse(edit func(*protocol.Response)) behavior {
	return func(_ context.Context, _ *protocol.Request, serve func() *protocol.Response) (*protocol.Response, error) {
		response := serve()
		if response != nil {
			edit(response)
		}
		return response, nil
	}
}

// restrictTo limits faulty to operations.
func restrictTo(faulty behavior, operations ...protocol.Operation) behavior {
	return func(
		ctx context.Context, request *protocol.Request, serve func() *protocol.Response,
	) (*protocol.Response, error) {
		if slices.Contains(operations, request.Operation) {
			return faulty(ctx, request, serve)
		}
		return serve(), nil
	}
}

// cluster connects clients to a ledgertest.Ledger in memory, for tests on the simulated clock of package synctest.
type cluster struct {
	*ledgertest.Ledger
	t       *testing.T
	genesis *Genesis

	mutex     sync.Mutex
	behaviors map[string]behavior
	// receivers lists, for each operation, the hospital that received each request.
	receivers map[protocol.Operation][]string
	// dialCount counts all connections, and openCount those that are not closed.
	dialCount, openCount int
}

func newCluster(t *testing.T, hospitalCount, workstationCount int) *cluster {
	return newClusterOfSize(t, hospitalCount, workstationCount, testParameterCount)
}

func newClusterOfSize(t *testing.T, hospitalCount, workstationCount, parameterCount int) *cluster {
	ledger := ledgertest.New(hospitalCount, workstationCount, parameterCount)
	genesis := requireValue(ParseGenesis(requireValue(ledger.Genesis.Format())))
	genesis.foundedUnixMillis = time.Now().UnixMilli()
	return &cluster{
		Ledger: ledger, t: t, genesis: genesis,
		behaviors: map[string]behavior{}, receivers: map[protocol.Operation][]string{},
	}
}

func (cluster *cluster) newClient(id int, config Config) *Client {
	config.Key = NewKeyFromSeed(ledgertest.DeriveSeed(ledgertest.FormatWorkstation(id)))
	// All tests have the same keys, and would otherwise share a directory of the user.
	return cluster.connectClient(config)
}

func (cluster *cluster) connectClient(config Config) *Client {
	config.Genesis = cluster.genesis
	client := requireValue(NewClient(config))
	client.pool.dial = func(ctx context.Context, target validator) (connection, error) {
		cluster.mutex.Lock()
		cluster.dialCount++
		cluster.openCount++
		cluster.mutex.Unlock()
		return &fakeConnection{
			cluster: cluster, hospital: target.Hospital, session: cluster.OpenSession(client.key.GetPublicKey()),
		}, ctx.Err()
	}
	cluster.t.Cleanup(func() {
		client.Close()
		time.Sleep(callLatency) // The simulated clock stops with the test, so probes must end first.
	})
	return client
}

// listOrder returns the failover order of hospital 0 in round 1.
func (cluster *cluster) listOrder() []string { return cluster.listSpreadOrder(0, 0) }

// listUploadOrder is like listOrder for the uploads of a workstation of hospital 0.
func (cluster *cluster) listUploadOrder(id int) []string {
	return cluster.listOrderAt(uint16(id/len(cluster.Genesis.Membership.Hospitals)), uploadSpread)
}

// uploadSpread is that of the tests' small hospitals.
var uploadSpread = failover.ComputeUploadSpread(1, 4)

func (cluster *cluster) listSpreadOrder(id, spread int) []string {
	return cluster.listOrderAt(binary.LittleEndian.Uint16(cluster.Genesis.Membership.Workstations[id].Key[:]), spread)
}

func (cluster *cluster) listOrderAt(position uint16, spread int) (hospitals []string) {
	hospitals = []string{ledgertest.FormatHospital(0)}
	topology := failover.Topology{
		Ledger: cluster.genesis.committee.Ledger, Validators: cluster.genesis.newTrust().GetValidators(),
	}
	for _, target := range failover.SpreadOrder(topology.ListRemoteGateways(1, hospitals[0]), spread, position) {
		hospitals = append(hospitals, target.Hospital)
	}
	return hospitals
}

// setBehavior makes hospitals faulty, or honest with nil.
func (cluster *cluster) setBehavior(faulty behavior, hospitals ...string) {
	cluster.mutex.Lock()
	defer cluster.mutex.Unlock()
	for _, hospital := range hospitals {
		cluster.behaviors[hospital] = faulty
	}
}

func (cluster *cluster) listReceivers(operation protocol.Operation) []string {
	cluster.mutex.Lock()
	defer cluster.mutex.Unlock()
	return slices.Clone(cluster.receivers[operation])
}

// joinRound checks clients in for round, seals the roster, and waits for it.
func (cluster *cluster) joinRound(number uint64, clients ...*Client) (rounds []*Round) {
	ctx := cluster.t.Context()
	for index, client := range clients {
		rounds = append(rounds, requireValue(client.WaitForRound(ctx, number)))
		if err := rounds[index].CheckIn(ctx, testSampleCount); err != nil {
			cluster.t.Fatal(err)
		}
	}
	cluster.SealRoster()
	for _, round := range rounds {
		requireValue(round.WaitForRoster(ctx))
	}
	return rounds
}

// prepareUpdate returns the masked update of workstation 0 in round 1.
func (cluster *cluster) prepareUpdate() *Update {
	return requireValue(cluster.joinRound(1, cluster.newClient(0, Config{}))[0].MaskEncoded(fillOnes))
}

func fillOnes(encoded []int32) {
	for index := range encoded {
		encoded[index]++
	}
}

type fakeConnection struct {
	cluster      *cluster
	hospital     string
	session      *ledgertest.Session
	maxBodyBytes int
	isClosed     bool
}

func (fake *fakeConnection) CallWithBody(
	ctx context.Context, request *protocol.Request, bodyLength int, body io.WriterTo,
) (*protocol.Response, error) {
	var buffer bytes.Buffer
	if body != nil {
		requireValue(body.WriteTo(&buffer))
	}
	if fake.isClosed || buffer.Len() != bodyLength {
		fake.cluster.t.Errorf("call with isClosed=%t and %d of %d bytes", fake.isClosed, buffer.Len(), bodyLength)
	}
	time.Sleep(callLatency)
	fake.cluster.mutex.Lock()
	faulty := fake.cluster.behaviors[fake.hospital]
	fake.cluster.receivers[request.Operation] = append(fake.cluster.receivers[request.Operation], fake.hospital)
	fake.cluster.mutex.Unlock()
	if faulty == nil {
		faulty = editResponse(func(*protocol.Response) {})
	}
	response, err := faulty(ctx, request, func() *protocol.Response {
		return fake.session.HandleRequest(ctx, request, buffer.Bytes())
	})
	if err == nil && response != nil && len(response.Body) > fake.maxBodyBytes {
		err = transport.ErrInvalidFrame
	}
	return response, errors.Join(err, ctx.Err())
}

func (fake *fakeConnection) SetMaxResponseBodyBytes(maxBodyBytes int) {
	fake.maxBodyBytes = maxBodyBytes
}

func (fake *fakeConnection) Close() {
	fake.cluster.mutex.Lock()
	defer fake.cluster.mutex.Unlock()
	if !fake.isClosed {
		fake.cluster.openCount--
	}
	fake.isClosed = true
}
