package workstation

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"tavora.example/fedledger/internal/client/submission"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/transport"
)

// diagnosisInterval separates log records that state the same failure of the own validator.
const diagnosisInterval = time.Minute

// unreadyRefreshInterval separates the requests for an opening to an own validator that is not ready. It may have been
// replaced, but is usually in an outage, whose end a handshake and an opening for each workstation would delay.
const unreadyRefreshInterval = 15 * time.Second

var errUnknownHospital = errors.New("the hospital is not among the validators that this workstation knows")

// diagnosisLog holds the latest failure of the own validator that the client has logged.
type diagnosisLog struct {
	mutex    sync.Mutex
	text     string
	loggedAt time.Time
}

// recordIfNew reports whether text must be logged.
func (log *diagnosisLog) recordIfNew(text string) bool {
	log.mutex.Lock()
	defer log.mutex.Unlock()
	if text == log.text && time.Since(log.loggedAt) < diagnosisInterval {
		return false
	}
	log.text = text
	log.loggedAt = time.Now()
	return true
}

// listOwnGateways returns the validator of hospital, or a member's gateway, and then its standby.
func listOwnGateways(trust *submission.Trust, hospital string) (gateways []validator) {
	for _, candidates := range [][]validator{trust.GetValidators(), trust.GetStandbys()} {
		for _, candidate := range candidates {
			if candidate.Hospital == hospital {
				gateways = append(gateways, candidate)
			}
		}
	}
	return gateways
}

// findOwnValidator returns the latest known validator of the client's hospital, or a member's gateway. If there is
// none, only Hospital is set.
func (client *Client) findOwnValidator() (own validator, isKnown bool) {
	gateways := listOwnGateways(client.trust, client.hospital)
	if len(gateways) == 0 {
		return validator{Hospital: client.hospital}, false
	}
	return gateways[0], true
}

// recoverOwnValidator runs when no validator is usable. Behind a firewall, nobody else can report that the own one has
// been replaced or added, so it asks the server at that address. It logs and returns a failure that remains.
func (client *Client) recoverOwnValidator(ctx context.Context) error {
	own, isKnown := client.findOwnValidator()
	cause := errUnknownHospital
	if isKnown {
		cause = client.pool.getFailure(own)
	}
	if errors.Is(cause, errNotReady) && !client.unreadyRefreshes.Allow() {
		return nil
	}
	mayHaveChanged := errors.Is(cause, transport.ErrWrongServerKey) || errors.Is(cause, errNotReady)
	if mayHaveChanged || !isKnown && client.ownAddress != "" {
		cause = client.refreshValidators(ctx, own)
	}
	if cause != nil {
		client.refreshFromOtherGateways(ctx)
	}
	_ = client.saveTrust() // WaitForRound tries again, and reports a failure before the next check-in.
	if current, _ := client.findOwnValidator(); cause == nil || current != own || ctx.Err() != nil {
		return nil
	}
	if errors.Is(cause, transport.ErrKeyRejected) {
		return nil // The next attempt reports it as a refusal.
	}
	err := fmt.Errorf("cannot use the own hospital's validator, that of %q, or any other: %w; "+
		"if it is new or has moved, set validator_address (Config.Address) to its HOST:PORT", client.hospital, cause)
	if _, isMismatch := errors.AsType[*transport.VersionError](cause); isMismatch {
		err = fmt.Errorf("cannot use the validator of %q or any other: %w", client.hospital, cause)
	}
	if client.diagnosis.recordIfNew(err.Error()) {
		client.logger.Warn("no validator is usable", "error", err)
	}
	return err
}

// refreshFromOtherGateways asks the servers that failover does not try: a standby with a new key and, for the
// workstation of a member, one validator.
func (client *Client) refreshFromOtherGateways(ctx context.Context) {
	gateways := listOwnGateways(client.trust, client.hospital)
	if len(gateways) == 0 {
		return
	}
	for _, standby := range gateways[1:] {
		if errors.Is(client.pool.getFailure(standby), transport.ErrWrongServerKey) {
			_ = client.refreshValidators(ctx, standby) // Only what it has verified matters.
		}
	}
	_, isMember := client.findMemberGateway()
	if !isMember || client.confirmEpoch(ctx) != nil {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, client.getCallTimeout())
	defer cancel()
	validators := client.trust.GetValidators()
	target := validators[rand.IntN(len(validators))]
	opened, err := client.pool.dial(ctx, target)
	if err != nil {
		return
	}
	defer opened.Close()
	// Gateways change only between rounds, so each opening crosses the hospital's link once.
	request := protocol.Request{
		Operation: protocol.GetOpening, Round: client.trust.GetLatestRound() + 1, IsAnyStudy: true,
	}
	response, err := (&attempt{client: client, target: target, connection: opened}).call(ctx, request)
	if err == nil {
		_, _ = client.trust.VerifyOpening(response, request.Round) // The next refresh asks another validator.
	}
}

// refreshValidators gets the latest epochs and opening from the server at the address of own, whatever its key. That
// server is not authenticated: it receives only this request, and only what a quorum has signed is kept. It returns nil
// if the server has proved that it is the hospital's validator.
func (client *Client) refreshValidators(ctx context.Context, own validator) error {
	ctx, cancel := context.WithTimeout(ctx, client.getCallTimeout())
	defer cancel()
	opened, own, err := client.dialAnyKey(ctx, own)
	if errors.Is(err, transport.ErrKeyRejected) {
		return client.newEnrollmentRefusal()
	} else if err != nil {
		return err
	}
	defer opened.Close()
	single := &attempt{client: client, target: own, connection: opened}
	response, err := single.call(ctx, protocol.Request{Operation: protocol.GetOpening})
	if err != nil {
		return err
	}
	if _, err := client.trust.VerifyOpening(response, 0); err != nil {
		return err
	}
	if certified, _ := client.findOwnValidator(); certified.Key != own.Key {
		return &transport.WrongServerKeyError{Actual: own.Key, Expected: certified.Key}
	}
	return nil
}

// dialAnyKey connects to the address of target, and returns target with the key that the server presents. The server
// is not authenticated, so the caller must verify each response.
func (client *Client) dialAnyKey(ctx context.Context, target validator) (connection, validator, error) {
	opened, err := client.pool.dial(ctx, target)
	if mismatch, isMismatch := errors.AsType[*transport.WrongServerKeyError](err); isMismatch {
		target.Key = mismatch.Actual
		opened, err = client.pool.dial(ctx, target)
	}
	return opened, target, err
}

func (client *Client) newEnrollmentRefusal() *protocol.Refusal {
	reason := fmt.Sprintf("key %s is not enrolled", client.key.GetPublicKey())
	return &protocol.Refusal{Code: protocol.RefusalInvalid, Reason: reason}
}
