package audit

import (
	"encoding/base64"
	"encoding/json"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	cosignature "github.com/transparency-dev/formats/note"
	"golang.org/x/mod/sumdb/note"

	"tavora.example/fedledger/internal/auditlog"
)

// cosignHeadAt is cosignHead with the timestamp unixSeconds.
func (log *testLog) cosignHeadAt(t testing.TB, unixSeconds int64, witness string) witnessedFile {
	verifier, err := cosignature.NewVerifierForCosignatureV1(deriveWitnessKey(t, witness))
	requireSuccess(t, err)
	head, err := auditlog.ParseHead(log.signCheckpoint())
	requireSuccess(t, err)
	cosigner := testCosigner{verifier, time.Unix(unixSeconds, 0)}
	cosigned, err := note.Sign(&note.Note{Text: formatWitnessText(head)}, cosigner)
	requireSuccess(t, err)
	return witnessedFile{string(cosigned), log.signCheckpoint(), log.epochs}
}

func TestCosignatureFromTheFutureIsNotRecent(t *testing.T) {
	log := newTestLog(newTestGenesis(8)).publishRound(0)
	now := time.Now().Unix()
	verifyWith := func(files ...witnessedFile) error {
		genesis, err := log.requireWitnesses(t, 0, append(files, log.cosignHeadAt(t, now, "a"))...)
		requireSuccess(t, err)
		_, err = Verify(t.Context(), genesis, log.writeDirectory(t))
		return err
	}
	requireSuccess(t, verifyWith(log.cosignHeadAt(t, now+60, "b")))
	for _, unixSeconds := range []int64{now + 3600, now + 1<<30, 1<<63 - 1, -1} {
		requireError(t, verifyWith(log.cosignHeadAt(t, unixSeconds, "b")), ErrIncomplete, "witness b is dated")
	}
	// A witness with a wrong clock still proves a fork, and the others satisfy the policy without it.
	requireSuccess(t, verifyWith(log.cosignHeadAt(t, now+3600, "b"), log.cosignHeadAt(t, now, "c")))
	rewritten := newTestLog(log.genesis).publishRound(1)
	requireError(t, verifyWith(rewritten.cosignHeadAt(t, now+3600, "b")), ErrFork, "witness b")
}

func TestRefusedCosignatureIsNotRecentOnceItsTimeHasCome(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(getTestHour(1000)))
		log := newTestLog(newTestGenesis(8)).publishRound(0)
		verifyWith := func(file witnessedFile) error {
			genesis, err := log.requireWitnesses(t, 0, file, log.cosignHeadAt(t, time.Now().Unix(), "a"))
			requireSuccess(t, err)
			_, err = Verify(t.Context(), genesis, log.writeDirectory(t))
			return err
		}
		const lead = 365 * 24 * time.Hour
		postdated := log.cosignHeadAt(t, time.Now().Add(lead).Unix(), "b")
		requireError(t, verifyWith(postdated), ErrIncomplete, "witness b is dated")
		time.Sleep(lead + time.Second)
		requireError(t, verifyWith(postdated), ErrIncomplete, "witness b was seen before its date")
		requireSuccess(t, verifyWith(log.cosignHeadAt(t, time.Now().Unix(), "b")))
	})
}

func TestCosignaturesThatC2SPForbidsAreRefused(t *testing.T) {
	log := newTestLog(newTestGenesis(8)).publishRound(0)
	valid := log.cosignHead(t, 1, "a")
	_, line, _ := strings.Cut(valid.CosignedCheckpoint, "\n\n")
	for _, addedLine := range []string{line, "— other AAAAAAB=\n"} {
		file := valid
		file.CosignedCheckpoint += addedLine
		if _, err := log.requireWitnesses(t, 0, file); err == nil {
			t.Errorf("the cosigned checkpoint is accepted with the further line %q", addedLine)
		}
	}
}

func TestPoliciesThatC2SPForbidsAreRefused(t *testing.T) {
	key := deriveWitnessKey(t, "a")
	// The library accepts the type of a log's key with the ID of a cosignature key.
	aliasID := strings.Join(strings.SplitN(renameWitnessKey(t, "a", "alias"), "+", 3)[:2], "+")
	publicKey := deriveKey("a").GetPublicKey()
	alias := aliasID + "+" + base64.StdEncoding.EncodeToString(append([]byte{1}, publicKey[:]...))
	for name, text := range map[string]string{
		"one key with two types":  "witness a " + key + "\nwitness b " + alias + "\ngroup both all a b\nquorum both\n",
		"threshold with a sign":   "witness a " + key + "\ngroup one +1 a\nquorum one\n",
		"control character":       "witness a\x1b " + key + "\nquorum a\x1b\n",
		"key name over 255 bytes": "witness a " + deriveWitnessKey(t, strings.Repeat("a", 256)) + "\nquorum a\n",
	} {
		if _, err := ParseWitnessPolicy([]byte(text)); err == nil {
			t.Errorf("%s: the policy is accepted", name)
		}
	}
}

// renameWitnessKey returns the key of the witness with name under the key name alias.
func renameWitnessKey(t testing.TB, name, alias string) string {
	publicKey := deriveKey(name).GetPublicKey()
	verifierKey, err := note.NewEd25519VerifierKey(alias, publicKey[:])
	requireSuccess(t, err)
	verifierKey, err = cosignature.VKeyToCosignatureV1(verifierKey)
	requireSuccess(t, err)
	return verifierKey
}

func FuzzRequireWitnesses(f *testing.F) {
	log := newTestLog(newTestGenesis(8)).publishRound(0)
	valid := log.cosignHeadAt(f, getTestHour(1).Unix(), "a")
	f.Add([]byte("witness a "+deriveWitnessKey(f, "a")+" https://a.example\ngroup one any a\nquorum one\n"),
		auditlog.FormatEntry(valid))
	f.Fuzz(func(t *testing.T, policyText, content []byte) {
		policy, err := ParseWitnessPolicy(policyText)
		if err != nil {
			return
		}
		_, err = log.genesis.RequireWitnesses(WitnessOptions{policy, map[string][]byte{"file": content}, testStartTime})
		var file witnessedFile
		if err != nil || json.Unmarshal(content, &file) != nil {
			return
		}
		for line := range strings.Lines(valid.CosignedCheckpoint) {
			if strings.Count("\n"+file.CosignedCheckpoint, "\n"+line) != 1 {
				t.Fatalf("the cosigned checkpoint %q is accepted", file.CosignedCheckpoint)
			}
		}
	})
}
