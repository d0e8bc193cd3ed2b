package audit

import (
	"bufio"
	"cmp"
	"fmt"
	"io"
	"slices"

	"tavora.example/fedledger/internal/wire/canonical"
)

// WorkstationCredit is what one workstation has contributed to the ended rounds of a period.
type WorkstationCredit struct {
	Hospital    string `json:"hospital"`
	Workstation string `json:"workstation"`
	Totals
}

func (builder *statementBuilder) listWorkstationCredits(state *ledgerState) (credits []WorkstationCredit) {
	for name, record := range state.Workstations {
		totals := getOrCreate(builder.workstationTotals, name)
		credits = append(credits, WorkstationCredit{record.Hospital, name, *totals})
	}
	slices.SortStableFunc(credits, func(left, right WorkstationCredit) int {
		return cmp.Or(cmp.Compare(left.Hospital, right.Hospital), cmp.Compare(left.Workstation, right.Workstation))
	})
	return credits
}

// WriteWorkstationCSV writes a header and one row for each workstation.
func (statement *Statement) WriteWorkstationCSV(output io.Writer) error {
	writer := bufio.NewWriter(output)
	rangeHeader, rangeCells := statement.formatRange()
	studyHeader, studyCell := statement.formatStudy()
	fmt.Fprintln(writer, "hospital,workstation,published_contributions,aborted_contributions,failed_contributions,"+
		"published_samples,aborted_samples,failed_samples,"+rangeHeader+",final,checkpoint"+studyHeader)
	for _, credit := range statement.Workstations {
		fmt.Fprintf(writer, "%s,%s,%d,%d,%d,%d,%d,%d,%s,%t,%s%s\n",
			canonical.FormatTextCell(credit.Hospital), canonical.FormatTextCell(credit.Workstation),
			credit.PublishedContributions, credit.AbortedContributions, credit.FailedContributions,
			credit.PublishedSamples, credit.AbortedSamples, credit.FailedSamples,
			rangeCells, statement.IsFinal, statement.Checkpoint, studyCell)
	}
	return writer.Flush()
}
