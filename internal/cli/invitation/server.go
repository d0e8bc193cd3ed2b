package invitation

import (
	"context"
	"crypto/rand"
	"crypto/subtle"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"io"
	"log"
	"maps"
	"net"
	"net/http"
	"slices"
	"sync"

	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/transport"
)

const maxRequestBytes = 4096

// Server enrolls one key for each invited name.
type Server struct {
	Offer Offer
	Names []string
	// EnrolledKeys holds the hospital's active workstations by name. The server adds to it, and replaces no key.
	EnrolledKeys map[string]identity.PublicKey
	// FetchEnrolledKeys returns those that are active now. The operator may have enrolled some in the meantime.
	FetchEnrolledKeys func(context.Context) (map[string]identity.PublicKey, error)
	// SubmitEnrollment waits for the ledger's decision. Calls do not overlap.
	SubmitEnrollment func(context.Context, governance.Enrollment) error
	// Progress receives a line for each enrollment that a holder of the invitation requests.
	Progress io.Writer

	invitation Invitation
	tlsConfig  *tls.Config
	// mutex guards EnrolledKeys, both functions and Progress.
	mutex sync.Mutex
}

// CreateInvitation generates the server's key and secret. address is what workstations dial.
func (server *Server) CreateInvitation(address string) (Invitation, error) {
	key, err := identity.GenerateKey(rand.Reader)
	if err != nil {
		return Invitation{}, err
	}
	server.invitation = Invitation{address: address, serverKey: key.GetPublicKey().GetPrefix()}
	_, _ = rand.Read(server.invitation.secret[:]) // It never fails.
	server.tlsConfig, err = transport.NewPinnedTLSConfig(key, func(identity.PublicKey) error { return nil })
	return server.invitation, err
}

// ServeInvitation follows CreateInvitation. It returns once all names are enrolled or ctx ends, and closes listener.
func (server *Server) ServeInvitation(ctx context.Context, listener net.Listener) error {
	cause := server.serveRequests(ctx, listener, func(ctx context.Context, request *http.Request) (bool, error) {
		err := server.handleEnrollment(ctx, request)
		return len(server.ListMissingNames()) == 0, err
	})
	if missingNames := server.ListMissingNames(); len(missingNames) > 0 {
		return fmt.Errorf("%w; these workstations have not joined: %q", cause, missingNames)
	}
	return nil
}

// serveRequests serves the offer, and enrollments until handle reports the last one. It returns why it has ended.
func (server *Server) serveRequests(
	ctx context.Context, listener net.Listener, handle func(context.Context, *http.Request) (isLast bool, err error),
) error {
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	routes := http.NewServeMux()
	routes.HandleFunc("GET "+offerPath, func(writer http.ResponseWriter, _ *http.Request) {
		_ = json.NewEncoder(writer).Encode(server.Offer) // The client reports a broken connection.
	})
	routes.HandleFunc("POST "+enrollmentPath, func(writer http.ResponseWriter, request *http.Request) {
		// The request's context is not used, because a client that disconnects must not leave the outcome unknown.
		isLast, err := handle(ctx, request)
		if err != nil {
			http.Error(writer, err.Error(), http.StatusConflict)
		}
		if isLast {
			stop(nil)
		}
	})
	httpServer := &http.Server{
		Handler:        server.requireSecret(routes),
		ReadTimeout:    networkTimeout,
		MaxHeaderBytes: maxRequestBytes,
		ErrorLog:       log.New(io.Discard, "", 0),
	}
	var serving sync.WaitGroup
	serving.Go(func() { stop(httpServer.Serve(tls.NewListener(listener, server.tlsConfig))) })
	<-ctx.Done()
	shutdownContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), networkTimeout)
	defer cancel()
	if httpServer.Shutdown(shutdownContext) != nil {
		_ = httpServer.Close()
	}
	serving.Wait()
	return context.Cause(ctx)
}

func (server *Server) requireSecret(next http.Handler) http.Handler {
	expected := []byte(server.invitation.formatAuthorization())
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if subtle.ConstantTimeCompare([]byte(request.Header.Get("Authorization")), expected) != 1 {
			http.Error(writer, "the invitation's code is wrong", http.StatusForbidden)
			return
		}
		next.ServeHTTP(writer, request)
	})
}

// ListMissingNames returns the invited names that are not enrolled.
func (server *Server) ListMissingNames() []string {
	server.mutex.Lock()
	defer server.mutex.Unlock()
	return slices.DeleteFunc(slices.Clone(server.Names), func(name string) bool {
		_, isEnrolled := server.EnrolledKeys[name]
		return isEnrolled
	})
}

func (server *Server) handleEnrollment(ctx context.Context, request *http.Request) error {
	key, err := transport.GetRemoteKey(*request.TLS)
	if err != nil {
		return err
	}
	var body enrollmentRequest
	if err := json.NewDecoder(io.LimitReader(request.Body, maxRequestBytes)).Decode(&body); err != nil {
		return fmt.Errorf("parse enrollment request: %w", err)
	}
	server.mutex.Lock()
	defer server.mutex.Unlock()
	err = server.enrollWorkstation(ctx, governance.Enrollment{
		Name: body.Name, Key: key, MaxSampleCount: server.Offer.MaxSampleCount, PossessionProof: body.PossessionProof,
	})
	if err != nil {
		fmt.Fprintf(server.Progress, "refused %q from %s: %v\n", body.Name, request.RemoteAddr, err)
		return err
	}
	fmt.Fprintf(server.Progress, "enrolled %q from %s with key %s\n",
		body.Name, request.RemoteAddr, key.FormatWithChecksum())
	return nil
}

func (server *Server) enrollWorkstation(ctx context.Context, enrollment governance.Enrollment) error {
	activeKeys, err := server.FetchEnrolledKeys(ctx)
	if err != nil {
		return err
	}
	// A name that has been revoked stays in the map, so that a holder of the invitation cannot take it again.
	maps.Copy(server.EnrolledKeys, activeKeys)
	switch enrolledKey, isEnrolled := server.EnrolledKeys[enrollment.Name]; {
	case !slices.Contains(server.Names, enrollment.Name):
		return fmt.Errorf("name %q is not invited; --name selects another", enrollment.Name)
	case activeKeys[enrollment.Name] == enrollment.Key:
		return nil
	case isEnrolled && enrolledKey == enrollment.Key:
		return fmt.Errorf("workstation %q has been revoked; it needs a new key and a new invitation", enrollment.Name)
	case isEnrolled:
		return fmt.Errorf("name %q is enrolled with another key; 'fedledger hospital revoke' and a new invitation "+
			"replace it", enrollment.Name)
	}
	if err := server.SubmitEnrollment(ctx, enrollment); err != nil {
		return err
	}
	server.EnrolledKeys[enrollment.Name] = enrollment.Key
	return nil
}
