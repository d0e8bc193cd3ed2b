package cli

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"tavora.example/fedledger/audit"
	"tavora.example/fedledger/internal/durable/textfile"
)

func TestReceiptFileInEachSavedForm(t *testing.T) {
	const receipt = "{\r\n\"workstation\": \"Röntgen\", \"entry\": \"e\", \"proof\": \"p\"\r\n}\r\n"
	utf16, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(receipt)
	if err != nil {
		t.Fatal(err)
	}
	for content, expected := range map[string]string{
		"\ufeff" + receipt: "Röntgen",
		utf16:              "Röntgen",
		`{"version": 2, "receipt": ` + receipt + "}":           "Röntgen",
		`{"version": 2, "outcome": "late"}`:                    "holds no receipt",
		`{"credited": false,` + receipt[1:]:                    "is no receipt",
		`{"Workstation": "other",` + receipt[1:]:               "tampered: the field",
		`{"outcome": "late", "receipt": ` + receipt + "}":      "tampered: the record",
		`{"workstation": "other", "receipt": ` + receipt + "}": "other",
		"valid": "one JSON object",
	} {
		path := filepath.Join(t.TempDir(), "receipt.json")
		if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
			t.Fatal(err)
		}
		decoded, err := textfile.ReadFile(path)
		if actual := fmt.Sprint(parseReceipt(path, decoded)); err != nil || !strings.Contains(actual, expected) {
			t.Errorf("%q gives %s with read error %v, expected %q", content, actual, err, expected)
		}
	}
}

func TestOnlyTensorNamesInARecordAreCaseSensitive(t *testing.T) {
	for clipping, isTampered := range map[string]bool{
		`{"tensor_factors": {"B": 0.5, "b": 0.25}}`:    false,
		`{"tensor_factors": {"b": 0.5, "b": 0.25}}`:    true,
		`{"tensor_factors": {}, "Tensor_Factors": {}}`: true,
	} {
		content := `{"version": 2, "receipt": {"entry": "e", "proof": "p"}, "clipping": ` + clipping + "}"
		_, err := parseReceipt(filepath.Join(t.TempDir(), "record.json"), []byte(content))
		if (err != nil) != isTampered || errors.Is(err, audit.ErrTampered) != isTampered {
			t.Errorf("clipping %s gives error %v, expected tampered=%t", clipping, err, isTampered)
		}
	}
}
