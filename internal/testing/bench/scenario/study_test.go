package scenario

import (
	"strings"
	"testing"
)

func TestInvalidStudyNamesItsKey(t *testing.T) {
	const valid = `"name":"lung","hospitals":[0,1,2],"collusion_limit":1,"parameters":9,"rounds":2,` +
		`"expect":{"published":2}`
	parseStudies := func(studies, keys string) error {
		_, err := Parse([]byte(`{"hospitals":[1,1,1,0],"parameters":9,"check_in_timeout_s":1,"submit_timeout_s":1,` +
			keys + `"studies":[` + studies + `]}`))
		return err
	}
	if err := parseStudies("{"+valid+"}", ""); err != nil {
		t.Fatal(err)
	}
	for expected, err := range map[string]error{
		"excludes rounds":    parseStudies("{"+valid+"}", `"rounds":1,`),
		"repeats a name":     parseStudies("{"+valid+"},{"+valid+"}", ""),
		"is null":            parseStudies("null", ""),
		"hospitals[0] is 4":  parseStudies("{"+valid+`,"hospitals":[4]}`, ""),
		"has no workstation": parseStudies("{"+valid+`,"hospitals":[3,0,1]}`, ""),
		"takes only":         parseStudies("{"+valid+`,"name":"default"}`, ""),
		"rounds is 17":       parseStudies("{"+valid+`,"rounds":17}`, ""),
		"expect.published":   parseStudies("{"+valid+`,"rounds":1}`, ""),
		"round_period":       parseStudies("{"+valid+`,"settings":{"round_period":"1m"}}`, ""),
		"departure.hospital": parseStudies("{"+valid+`,"departure":{"hospital":0,"release":1,"phase":"submit"}}`, ""),
	} {
		if err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("the error is %v, expected %q", err, expected)
		}
	}
}
