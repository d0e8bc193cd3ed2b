package cli

import (
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"
	_ "time/tzdata" // Windows and minimal containers have no time zone database.

	"github.com/spf13/cobra"

	"tavora.example/fedledger/audit"
)

// periodFlags holds the options that select the period of a statement.
type periodFlags struct{ from, to, month, timeZone, rounds, study string }

func (flags *periodFlags) registerFlags(command *cobra.Command) {
	command.Flags().StringVar(&flags.from, "from", "", "start of the period, included")
	command.Flags().StringVar(&flags.to, "to", "", "end of the period, excluded")
	command.Flags().StringVar(&flags.month, "month", "", "the period as a calendar month, such as 2027-01")
	command.Flags().StringVar(&flags.timeZone, "time-zone", "UTC",
		"IANA time zone of --month and of dates, such as Europe/Berlin")
	command.Flags().StringVar(&flags.rounds, "rounds", "", "one round, or FIRST-LAST with both included, such as 1-144")
	command.Flags().StringVar(&flags.study, "study", "", "count only the rounds of the study with this `NAME`")
	for _, name := range []string{"from", "to", "month"} {
		command.MarkFlagsMutuallyExclusive("rounds", name)
	}
}

func (flags *periodFlags) computeStatement(
	command *cobra.Command, genesis *audit.Genesis, directory string,
) (*audit.Statement, error) {
	if command.Flags().Changed("study") && flags.study == "" {
		return nil, errors.New("--study is empty, expected a name; omit it for all studies")
	}
	if !command.Flags().Changed("rounds") {
		period, err := flags.parsePeriod()
		if err != nil {
			return nil, err
		}
		return audit.ComputeStudyStatement(command.Context(), genesis, directory, flags.study, period)
	}
	firstText, lastText, isRange := strings.Cut(flags.rounds, "-")
	if !isRange {
		lastText = firstText
	}
	first, firstErr := strconv.ParseUint(firstText, 10, 64)
	last, lastErr := strconv.ParseUint(lastText, 10, 64)
	if firstErr != nil || lastErr != nil {
		return nil, fmt.Errorf("--rounds is %q, expected a round or FIRST-LAST, such as 1-144", flags.rounds)
	}
	rounds := audit.RoundRange{FirstRound: first, LastRound: last}
	return audit.ComputeStudyRoundStatement(command.Context(), genesis, directory, flags.study, rounds)
}

func (flags *periodFlags) parsePeriod() (audit.Period, error) {
	location, err := time.LoadLocation(flags.timeZone)
	if err != nil || flags.timeZone == "" {
		return audit.Period{}, fmt.Errorf("--time-zone is %q, expected an IANA name such as Europe/Berlin",
			flags.timeZone)
	}
	if flags.month == "" {
		from, fromError := parsePeriodLimit("--from", flags.from, location)
		to, toError := parsePeriodLimit("--to", flags.to, location)
		return audit.Period{From: from, To: to}, errors.Join(fromError, toError)
	}
	if flags.from != "" || flags.to != "" {
		return audit.Period{}, errors.New("--month excludes --from and --to")
	}
	month, err := time.Parse("2006-1", flags.month)
	if err != nil {
		return audit.Period{}, fmt.Errorf("--month is %q, expected YEAR-MONTH such as 2027-01", flags.month)
	}
	return audit.Period{From: getDayStart(month, location), To: getDayStart(month.AddDate(0, 1, 0), location)}, nil
}

func parsePeriodLimit(flagName, text string, location *time.Location) (time.Time, error) {
	if date, err := time.Parse(time.DateOnly, text); err == nil {
		return getDayStart(date, location), nil
	}
	limit, err := time.Parse(time.RFC3339Nano, text)
	if err != nil && text != "" {
		return limit, fmt.Errorf("%s is %q, expected a date (2027-01-31) or RFC 3339 (2027-01-31T12:00:00Z)",
			flagName, text)
	}
	return limit, nil
}

// getDayStart returns the first instant of date in location.
func getDayStart(date time.Time, location *time.Location) time.Time {
	start := time.Date(date.Year(), date.Month(), date.Day(), 0, 0, 0, 0, location)
	if start.Day() != date.Day() {
		// Daylight saving time skips midnight here, and time.Date has chosen 23:00 of the day before.
		_, start = start.ZoneBounds()
	}
	return start
}
