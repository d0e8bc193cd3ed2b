package cli

import (
	"encoding/csv"
	"fmt"
	"io"

	"tavora.example/fedledger/internal/agent"
	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/keyfile"
)

// writeEnrollmentLine writes the CSV line of the workstation in directory. With an empty hospital it has no proof.
func writeEnrollmentLine(output io.Writer, directory agent.Directory, name, hospital string, maxCount uint32) error {
	key, err := keyfile.LoadIdentity(string(directory))
	if err != nil {
		return err
	}
	fields := []string{name, key.GetPublicKey().FormatWithChecksum(), fmt.Sprint(maxCount)}
	if hospital != "" {
		fields = append(fields, fmt.Sprintf("%x", governance.ProvePossession(key, hospital)))
	}
	return csv.NewWriter(output).WriteAll([][]string{fields})
}
