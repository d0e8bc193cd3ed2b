package operator

import "testing"

func TestCountWithAThousandsCommaIsRefused(t *testing.T) {
	const header = "name,public_key,max_sample_count,notes,room\n"
	for _, row := range []string{
		"a,KEY1,5,000", "a,KEY1,5,000,", "a,KEY1,5,000,,", "a,KEY1,12,500,new", "a,KEY1,1,000,000", "a,KEY1,1,00,000",
		"\"Röntgen, 1\", KEY1, 5,000.00 ,new", "a,KEY1,5,000,new,12",
	} {
		_, err := parseWorkstationList("list.csv", expandKeys(header+row))
		requireError(t, err, "list.csv:2: max_sample_count may be")
	}
	for _, content := range []string{
		header + `a,KEY1,"500",101`, header + "a,KEY1,500, 101", header + "a,KEY1,500,1012", header + "a,KEY1,500,,101",
		header + "a,KEY1,500,101b", header + "a,KEY1,500,1,101", "name;public_key;max_sample_count;x\na;KEY1;500;101",
	} {
		actual, err := parseWorkstationList("list.csv", expandKeys(content))
		if err != nil || actual[0].MaxSampleCount != 500 {
			t.Errorf("%q gives %v with error %v, expected 500 samples", content, actual, err)
		}
	}
}
