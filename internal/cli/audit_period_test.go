package cli

import (
	"fmt"
	"strings"
	"testing"
)

func TestPeriodFollowsTheTimeZone(t *testing.T) {
	for flags, expected := range map[periodFlags]string{
		{month: "2027-12", timeZone: "UTC"}:              "2027-12-01 00:00 to 2028-01-01 00:00",
		{month: "2027-03", timeZone: "Europe/Berlin"}:    "2027-02-28 23:00 to 2027-03-31 22:00",
		{month: "2028-2", timeZone: "Asia/Kathmandu"}:    "2028-01-31 18:15 to 2028-02-29 18:15",
		{month: "2023-10", timeZone: "America/Asuncion"}: "2023-10-01 04:00 to 2023-11-01 03:00",

		{from: "2027-01-02", to: "2027-01-03T05:00:00Z", timeZone: "Asia/Tokyo"}: "01-01 15:00 to 2027-01-03 05:00",

		{month: "2027-13", timeZone: "UTC"}:                   `--month is "2027-13"`,
		{month: "2027-01", timeZone: "Berlin"}:                `--time-zone is "Berlin"`,
		{month: "2027-01", to: "2027-01-05", timeZone: "UTC"}: "--month excludes",
		{from: "01/02/2027", timeZone: "UTC"}:                 `--from is "01/02/2027"`,
	} {
		const layout = "2006-01-02 15:04"
		period, err := flags.parsePeriod()
		actual := fmt.Sprint(period.From.UTC().Format(layout), " to ", period.To.UTC().Format(layout), err)
		if !strings.Contains(actual, expected) {
			t.Errorf("%+v gives %s, expected %s", flags, actual, expected)
		}
	}
}
