package audit

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/keyfile"
)

func TestOneRefusalDoesNotStopTheWitnessedFileUnlessItIsEvidence(t *testing.T) {
	earlier := newTestLog(newTestGenesis(8)).publishRound(0)
	log := earlier.cloneLog().publishRound(1)
	keyDirectory := t.TempDir()
	_, err := keyfile.CreateIdentity(keyDirectory)
	requireSuccess(t, err)
	var urls [3]string
	for index, name := range []string{"a", "b", "c"} {
		_, body, _ := strings.Cut(log.cosignHead(t, 2, name).CosignedCheckpoint, "\n\n")
		status := http.StatusOK
		if name == "c" {
			status = http.StatusConflict
			body = "1000\n"
		}
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			writer.WriteHeader(status)
			_, _ = io.WriteString(writer, body)
		}))
		t.Cleanup(server.Close)
		urls[index] = server.URL
	}
	for published, expectsRenewal := range map[*testLog]bool{
		earlier: true, newTestLog(log.genesis).publishRound(5): false, log.cloneLog().publishRound(2): false,
	} {
		directory := log.writeDirectory(t)
		content := auditlog.FormatEntry(published.cosignHead(t, 1, "c"))
		writeTestFile(t, directory, witnessedFileName, content)
		_, err := SubmitCheckpoint(t.Context(), log.genesis, directory, keyDirectory, newTwoOfThreePolicy(t, urls))
		requireError(t, err, ErrRollback, "witness c")
		isRenewed := !bytes.Equal(readTestFile(t, directory, witnessedFileName), content)
		if isRenewed != expectsRenewal {
			t.Errorf("%d published entries: isRenewed is %t", len(published.entries), isRenewed)
		}
	}
}
