package transport

import (
	"bufio"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"slices"
	"strings"
	"time"

	"golang.org/x/time/rate"

	"tavora.example/fedledger/internal/wire"
)

// upgrade runs the TLS handshake, answers the HTTP request, and fills in connection.
func (acceptor *Acceptor) upgrade(connection *Connection) (err error) {
	socket := connection.socket
	limited := &limitedSocket{bufferedSocket: socket, remainingBytes: maxHandshakeBytes}
	plaintext := tls.Server(limited, acceptor.tlsConfig)
	if err := plaintext.Handshake(); err != nil {
		// Closing with unread bytes would reset the connection, and the client could miss the alert.
		socket.setTimeouts(time.Second, 0)
		_, _ = io.CopyN(io.Discard, socket, maxUpgradeBytes)
		return err
	}
	if connection.Key, err = GetRemoteKey(plaintext.ConnectionState()); err != nil {
		return err
	}
	request, err := http.ReadRequest(bufio.NewReader(io.LimitReader(plaintext, maxUpgradeBytes)))
	if err != nil {
		return fmt.Errorf("read the upgrade request: %w", err)
	}
	limited.remainingBytes = math.MaxInt
	upgraded := &stream{plaintext: plaintext, socket: socket}
	connection.Reader, connection.Writer = NewFrameReader(upgraded), NewFrameWriter(upgraded)
	status, err := acceptor.admitRequest(connection, request)
	if err == nil && connection.Limiter.Account.IsMember() {
		upgraded.plaintext = recordReader{plaintext, limited}
	}
	writeErr := writeUpgradeResponse(plaintext, status, err)
	if status == http.StatusGone {
		err = fmt.Errorf("key %v is that of a former validator", connection.Key) // The proof is too long for a log.
	}
	return errors.Join(err, writeErr)
}

func writeUpgradeResponse(destination io.Writer, status int, reason error) error {
	response := http.Response{
		StatusCode: status, ProtoMajor: 1, ProtoMinor: 1,
		Header: http.Header{"Connection": {"Upgrade"}, "Upgrade": {UpgradeProtocol}},
	}
	if reason != nil {
		response.Body, response.ContentLength = io.NopCloser(strings.NewReader(reason.Error())),
			int64(len(reason.Error()))
	}
	buffer := bufio.NewWriter(destination)
	return errors.Join(response.Write(buffer), buffer.Flush())
}

// admitRequest registers connection, or returns the reason not to. status is that of the HTTP response.
func (acceptor *Acceptor) admitRequest(connection *Connection, request *http.Request) (status int, reason error) {
	if mismatch := findVersionMismatch(request.Header); mismatch != nil && request.URL.Path == ClientPath {
		acceptor.versionWarnings.Do(func() {
			acceptor.config.Logger.Warn("refused a client",
				"key", connection.Key, "remote_address", connection.socket.RemoteAddr(), "cause", mismatch)
		})
	}
	if offered := request.Header.Get("Upgrade"); offered != UpgradeProtocol {
		return http.StatusUpgradeRequired, fmt.Errorf("protocol is %q, expected %q", offered, UpgradeProtocol)
	}
	var lanePath string
	lanePath, connection.isReverse = strings.CutSuffix(request.URL.Path, reversePathSuffix)
	for connection.lane < wire.LaneCount && lanePath != GetLanePath(connection.lane) {
		connection.lane++
	}
	if connection.lane == wire.LaneCount && request.URL.Path != ClientPath {
		return http.StatusNotFound, fmt.Errorf("path is %q, expected %q", request.URL.Path, ClientPath)
	}

	acceptor.mutex.Lock()
	defer acceptor.mutex.Unlock()
	if acceptor.isFormerKey(connection.Key) {
		return http.StatusGone, acceptor.refuseFormerKey(connection.Key, connection.lane == wire.LaneConsensus)
	}
	if !acceptor.isKnown(connection.Key) {
		return http.StatusTooEarly, fmt.Errorf("key %v is not on the ledger so far", connection.Key)
	}
	if !acceptor.isAllowed(connection.Key, connection.lane) {
		return http.StatusForbidden, fmt.Errorf("key %v may not use path %s", connection.Key, request.URL.Path)
	}
	state := acceptor.keys[connection.Key]
	if state == nil {
		state = &keyState{
			connectionLimiter: rate.NewLimiter(keyConnectionRate, keyConnectionBurst),
			limiter:           acceptor.accounts.NewClient(connection.Key),
		}
		acceptor.keys[connection.Key] = state
	}
	if !state.connectionLimiter.Allow() {
		return http.StatusTooManyRequests, fmt.Errorf("key %v opens more than %d connections a second",
			connection.Key, keyConnectionRate)
	}
	connection.Limiter = state.limiter
	if connection.isReverse {
		return http.StatusSwitchingProtocols, nil // Its link keeps only the latest one.
	}
	connection.IsOperator = connection.Key == acceptor.config.Mesh.config.Key.GetPublicKey()
	connection.IsPeer = acceptor.isAllowed(connection.Key, wire.LaneConsensus)
	maxCount := acceptor.getConnectionLimit(connection)
	if connections := state.connections[connection.lane]; len(connections) >= maxCount && !connection.IsOperator {
		acceptor.closeConnectionLocked(connections[0])
	}
	state.connections[connection.lane] = append(state.connections[connection.lane], connection)
	connection.owner = state
	if connection.lane == wire.LaneCount {
		acceptor.addClientLocked(connection)
	}
	return http.StatusSwitchingProtocols, nil
}

// getConnectionLimit returns how many connections the key of connection may have on its lane. It needs the mutex.
func (acceptor *Acceptor) getConnectionLimit(connection *Connection) int {
	if connection.lane != wire.LaneCount {
		return maxLaneConnectionCount
	}
	if countStudies := acceptor.config.Mesh.limitPolicy.CountStudies; countStudies != nil {
		return maxClientConnectionCount + connectionsPerStudy*countStudies(connection.Key)
	}
	return maxClientConnectionCount
}

func (acceptor *Acceptor) removeConnection(connection *Connection) {
	acceptor.mutex.Lock()
	defer acceptor.mutex.Unlock()
	acceptor.closeConnectionLocked(connection)
}

// closeConnectionLocked closes connection and returns its part of the limit. It may be called repeatedly.
func (acceptor *Acceptor) closeConnectionLocked(connection *Connection) {
	connection.Close()
	state := connection.owner
	if state == nil || !slices.Contains(state.connections[connection.lane], connection) {
		return
	}
	state.connections[connection.lane] = removeElement(state.connections[connection.lane], connection)
	if connection.lane == wire.LaneCount {
		account := connection.Limiter.Account
		acceptor.clients[account] = removeElement(acceptor.clients[account], connection)
		acceptor.clientCount--
	}
}
