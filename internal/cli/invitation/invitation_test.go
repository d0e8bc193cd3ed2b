package invitation

import (
	"context"
	"errors"
	"io"
	"net"
	"slices"
	"strings"
	"testing"

	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/identity"
)

// requireResult requires success if expected is empty, and otherwise an error that contains it.
func requireResult(t *testing.T, err error, expected string) {
	t.Helper()
	if (err == nil) != (expected == "") || err != nil && !strings.Contains(err.Error(), expected) {
		t.Fatalf("error is %v, expected %q", err, expected)
	}
}

func TestInvitationEnrollsOnlyInvitedNamesOnce(t *testing.T) {
	var submittedNames []string
	activeKeys := map[string]identity.PublicKey{}
	server := &Server{
		Names: []string{"ct", "mri", "old"}, EnrolledKeys: map[string]identity.PublicKey{"old": {9}},
		Progress:          io.Discard,
		FetchEnrolledKeys: func(context.Context) (map[string]identity.PublicKey, error) { return activeKeys, nil },
		SubmitEnrollment: func(_ context.Context, enrollment governance.Enrollment) error {
			submittedNames = append(submittedNames, enrollment.Name)
			if enrollment.Name == "mri" {
				return errors.New("over quota")
			}
			activeKeys[enrollment.Name] = enrollment.Key
			return nil
		},
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	requireResult(t, err, "")
	created, err := server.CreateInvitation(listener.Addr().String())
	requireResult(t, err, "")
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	result := make(chan error, 1)
	go func() { result <- server.ServeInvitation(ctx, listener) }()
	_, err = ParseText(created.FormatText()[1:])
	requireResult(t, err, "52 characters")
	valid, err := ParseText(strings.ToLower(created.FormatText()) + "\r\n")
	requireResult(t, err, "")

	key := identity.NewKeyFromSeed([32]byte{1})
	otherKey := identity.NewKeyFromSeed([32]byte{2})
	wrongSecret := valid
	wrongSecret.secret[15] ^= 1
	_, err = wrongSecret.FetchOffer(ctx)
	requireResult(t, err, "code is wrong")
	requireResult(t, wrongSecret.EnrollKey(ctx, otherKey, "north", "ct"), "code is wrong")
	wrongServer := valid
	wrongServer.serverKey[15] ^= 1
	_, err = wrongServer.FetchOffer(ctx)
	requireResult(t, err, "the server's key is not the invitation's")

	requireResult(t, valid.EnrollKey(ctx, key, "north", "pet"), "not invited")
	requireResult(t, valid.EnrollKey(ctx, key, "north", "old"), "another key")
	requireResult(t, valid.EnrollKey(ctx, key, "north", "ct"), "")
	requireResult(t, valid.EnrollKey(ctx, key, "north", "ct"), "")
	requireResult(t, valid.EnrollKey(ctx, otherKey, "north", "ct"), "another key")
	requireResult(t, valid.EnrollKey(ctx, otherKey, "north", "mri"), "over quota")
	cancel()
	requireResult(t, <-result, `have not joined: ["mri"]`)
	if expected := []string{"ct", "mri"}; !slices.Equal(submittedNames, expected) {
		t.Errorf("submitted names are %q, expected %q", submittedNames, expected)
	}
}
