package operator

import (
	"reflect"
	"strings"
	"testing"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/client/apiclient"
	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/testing/ledgertest"
	"tavora.example/fedledger/internal/transport"
)

func newTestEnrollment(name string, keySeed byte) governance.Enrollment {
	key := identity.NewKeyFromSeed([32]byte{keySeed}).GetPublicKey()
	return governance.Enrollment{Name: name, Key: key, MaxSampleCount: 1}
}

// newEnrollmentClient returns the client of a ledger that protocol 1 founded, and that is in round 9.
func newEnrollmentClient(t *testing.T, keys governance.ReplacedKeys, entries ...any) *Client {
	overview := &governance.Overview{Round: 9, Epoch: 1, ReplacedKeys: keys}
	overview.Workstations = append(overview.Workstations, newTestEnrollment("scanner", 9).GetWorkstation("north"))
	address := ledgertest.New(4, 1, 1).StartServer(t, func(response *protocol.Response) {
		*response = protocol.Response{Overview: overview, Status: response.Status}
		for _, entry := range entries {
			response.Entries = append(response.Entries, auditlog.FormatEntry(entry))
		}
	})
	dialer := transport.Dialer{Key: ledgertest.DeriveKey(ledgertest.FormatWorkstation(0)), SilenceTimeout: testTimeout}
	serverKey := ledgertest.DeriveKey(ledgertest.FormatHospital(0)).GetPublicKey()
	client := &Client{Directory: restoreValidator(t), endpoint: apiclient.NewEndpoint(dialer, address, serverKey)}
	t.Cleanup(client.Close)
	return client
}

func TestKeysThatOnlyTheLogHoldsAreRefused(t *testing.T) {
	t.Parallel()
	newRecord := func(name string, keySeed byte) auditlog.Workstation {
		header := auditlog.Header{Type: auditlog.TypeWorkstation}
		return auditlog.Workstation{Header: header, Workstation: name, Key: newTestEnrollment(name, keySeed).Key}
	}
	for _, isTruncated := range []bool{false, true} {
		client := newEnrollmentClient(t, governance.ReplacedKeys{IsTruncated: isTruncated},
			newRecord("scanner", 1), newRecord("foreign", 2), auditlog.Header{Type: auditlog.TypeRoundOpen, Round: 7},
			auditlog.Upgrade{Header: auditlog.Header{Type: auditlog.TypeUpgrade}, Protocol: 4},
			newRecord("scanner", 3), auditlog.Header{Type: auditlog.TypeRoundOpen, Round: 8},
			newRecord("scanner", 4), auditlog.Header{Type: auditlog.TypeRoundOpen, Round: 9})
		for keySeed, expected := range map[byte]bool{1: true, 2: false, 3: true, 4: isTruncated, 5: false} {
			enrollments := []governance.Enrollment{newTestEnrollment("scanner", keySeed)}
			_, err := client.PrepareEnrollment(t.Context(), enrollments, nil)
			if (err != nil) != expected || err != nil && !strings.Contains(err.Error(), "has the revoked or replaced") {
				t.Errorf("isTruncated=%t: key %d gives %v, expected isRefused=%t", isTruncated, keySeed, err, expected)
			}
			_, err = client.PrepareEnrollment(t.Context(), enrollments, []identity.PublicKey{enrollments[0].Key})
			requireNoError(t, err)
		}
	}
}

func TestKeyThatOnlyTheLogHoldsIsRefusedUnderANewName(t *testing.T) {
	t.Parallel()
	renamed := newTestEnrollment("renamed", 1)
	header := auditlog.Header{Type: auditlog.TypeWorkstation}
	client := newEnrollmentClient(t, governance.ReplacedKeys{},
		auditlog.Workstation{Header: header, Workstation: "scanner", Key: renamed.Key},
		auditlog.Header{Type: auditlog.TypeRoundOpen, Round: 9})
	_, err := client.PrepareEnrollment(t.Context(), []governance.Enrollment{renamed}, nil)
	if err == nil || !strings.Contains(err.Error(), "has the revoked or replaced") {
		t.Errorf("the error is %v, expected a refusal of the key", err)
	}
}

func TestEnrollmentDoesNotUndoARevocationThatIsOrderedFirst(t *testing.T) {
	t.Parallel()
	enrollments := []governance.Enrollment{newTestEnrollment("scanner", 9)}
	actions, err := newEnrollmentClient(t, governance.ReplacedKeys{}).PrepareEnrollment(t.Context(), enrollments, nil)
	requireNoError(t, err)
	for _, isRevoked := range []bool{false, true} {
		members := &membership.Membership{
			Hospitals:    []membership.Hospital{{Name: "north"}},
			Workstations: []membership.Workstation{enrollments[0].GetWorkstation("north")},
		}
		members.Workstations[0].IsRevoked = isRevoked
		err := actions[0].EditOwnRecords(members, "north")
		if (err != nil) != isRevoked || members.Workstations[0].IsRevoked != isRevoked {
			t.Errorf("isRevoked=%t: the record is %+v, with error %v", isRevoked, members.Workstations[0], err)
		}
	}
}

func TestEnrollmentOmitsUnchangedRows(t *testing.T) {
	t.Parallel()
	enrollments := []governance.Enrollment{newTestEnrollment("scanner", 9), newTestEnrollment("added", 1)}
	client := newEnrollmentClient(t, governance.ReplacedKeys{}, auditlog.Header{Type: auditlog.TypeRoundOpen, Round: 9})
	actual, err := client.PrepareEnrollment(t.Context(), enrollments, nil)
	if expected := []governance.Action{{Enroll: enrollments[1:]}}; err != nil || !reflect.DeepEqual(actual, expected) {
		t.Errorf("the actions are %v with error %v, expected %v", actual, err, expected)
	}
}
