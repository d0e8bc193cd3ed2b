package cli

import (
	"fmt"
	"io"
	"maps"
	"slices"

	"tavora.example/fedledger/internal/membership"
)

func writeConfiguration(table io.Writer, configuration membership.Configuration) {
	if len(configuration) > 0 {
		fmt.Fprintln(table, "\nconfiguration\tvalue")
	}
	for _, key := range slices.Sorted(maps.Keys(configuration)) {
		fmt.Fprintf(table, "%s\t%s\n", key, configuration[key])
	}
}
