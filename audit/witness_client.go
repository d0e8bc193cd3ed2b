package audit

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
	"time"

	"golang.org/x/mod/sumdb/note"

	"tavora.example/fedledger/internal/transport"
)

const (
	witnessTimeout          = 10 * time.Second
	maxWitnessResponseBytes = 64 << 10
	// maxWitnessAttempts allows one request that learns the witness's size, and one race with another submitter.
	maxWitnessAttempts = 3
)

// witnessClient follows no redirect, so that a witness cannot direct a request at the submitter's own network.
var witnessClient = &http.Client{
	Timeout:       witnessTimeout,
	Transport:     transport.NewProxyLoginRetrier(&http.Transport{DisableKeepAlives: true}),
	CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
}

// requestCosignature submits signedNote, which states the directory's head, with a proof from the witness's last size.
func (directory *logDirectory) requestCosignature(
	ctx context.Context, witness *policyNode, signedNote string,
) (note.Signature, error) {
	if witness.submissionURL == nil {
		return note.Signature{}, errors.New("its line in the policy has no URL")
	}
	var oldSize int64
	for range maxWitnessAttempts {
		header, err := directory.formatConsistencyProof(ctx, oldSize)
		if err != nil {
			return note.Signature{}, err
		}
		status, body, err := witness.postCheckpoint(ctx, header+"\n"+signedNote)
		if err != nil {
			return note.Signature{}, err
		}
		if status == http.StatusOK {
			signature, signedAt, err := witness.verifyCosignature(directory.head, signedNote+body)
			if err != nil {
				return note.Signature{}, err
			}
			return signature, witness.checkTimestamp(directory.head, signedAt)
		}
		oldSize, err = witness.parseRefusal(status, body, oldSize, directory.head.Size)
		if err != nil {
			return note.Signature{}, err
		}
	}
	return note.Signature{}, fmt.Errorf("it stated another size in each of %d responses", maxWitnessAttempts)
}

// formatConsistencyProof returns the lines of an add-checkpoint request before the empty one.
func (directory *logDirectory) formatConsistencyProof(ctx context.Context, oldSize int64) (string, error) {
	lines := []string{fmt.Sprint("old ", oldSize)}
	if oldSize > 0 {
		prefix, err := directory.provePrefix(ctx, oldSize)
		if err != nil {
			return "", err
		}
		for _, hash := range prefix.Path {
			lines = append(lines, formatRoot(hash))
		}
	}
	return strings.Join(lines, "\n") + "\n", nil
}

func (node *policyNode) postCheckpoint(ctx context.Context, requestBody string) (status int, body string, err error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost,
		node.submissionURL.JoinPath("add-checkpoint").String(), strings.NewReader(requestBody))
	if err != nil {
		return 0, "", err
	}
	response, err := witnessClient.Do(request)
	if err != nil {
		return 0, "", err
	}
	content, err := io.ReadAll(io.LimitReader(response.Body, maxWitnessResponseBytes))
	return response.StatusCode, string(content), errors.Join(err, response.Body.Close())
}

// parseRefusal returns the old size with which to repeat a refused request from oldSize to size.
func (node *policyNode) parseRefusal(status int, body string, oldSize, size int64) (int64, error) {
	knownSize, err := strconv.ParseInt(strings.TrimSuffix(body, "\n"), 10, 64)
	isOtherSize := status == http.StatusConflict && err == nil && knownSize >= 0 && knownSize != oldSize
	switch {
	case isOtherSize && knownSize > size:
		return 0, fmt.Errorf("%w: witness %s refuses this copy of %d entries, because it has cosigned %d",
			ErrRollback, node.name, size, knownSize)
	case isOtherSize:
		return knownSize, nil
	case status == http.StatusUnprocessableEntity && oldSize > 0, status == http.StatusConflict && oldSize == size:
		return 0, fmt.Errorf("%w: witness %s refuses this copy, whose first %d entries differ from those it cosigned",
			ErrFork, node.name, oldSize)
	case status == http.StatusForbidden || status == http.StatusNotFound:
		return 0, fmt.Errorf("HTTP status %d, %.200q; check the URL, and configure the witness with the output of "+
			"'fedledger audit log-key'", status, body)
	default:
		return 0, fmt.Errorf("HTTP status %d, %.200q", status, body)
	}
}
