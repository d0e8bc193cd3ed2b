package architecture

import (
	"io/fs"
	"path"
	"regexp"
	"testing"
)

func TestJournalIndexListsEachEntry(t *testing.T) {
	index, err := fs.ReadFile(repository, "journal/README.md")
	if err != nil {
		t.Fatal(err)
	}
	hasRow := map[string]bool{"README.md": true}
	link := regexp.MustCompile(`(?m)(^\| )?\[[^]]+\]\(([^)/]+\.md)\)`)
	for _, match := range link.FindAllStringSubmatch(string(index), -1) {
		name := match[2]
		startsRow := match[1] != ""
		hasRow[name] = hasRow[name] || startsRow
		if _, err := fs.Stat(repository, "journal/"+name); err != nil {
			t.Errorf("journal/README.md has a broken link: %v", err)
		}
	}
	entries, err := fs.Glob(repository, "journal/*.md")
	if err != nil {
		t.Fatal(err)
	}
	for _, entry := range entries {
		if name := path.Base(entry); !hasRow[name] {
			t.Errorf("journal/README.md has no row for %s, expected `| [TITLE](%s) | |`", name, name)
		}
	}
}
