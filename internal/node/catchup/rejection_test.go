package catchup

import (
	"log/slog"
	"strings"
	"testing"
	"time"
)

func TestRejectedAnswersAreLoggedOnceAMinute(t *testing.T) {
	fixture := newStandbyFixture()
	var output strings.Builder
	fixture.service.Logger = slog.New(slog.NewTextHandler(&output, nil))
	fixture.sendAnswer(remoteIndex, nil) // A peer may lack an artifact.
	for range 61 {
		fixture.sendAnswer(remoteIndex, []byte("another model"))
		fixture.elapsed += time.Second
	}
	actual := output.String()
	if strings.Count(actual, "has digest") != 2 || !strings.Contains(actual, "rejected_count=61") {
		t.Errorf("the log is %q, expected two lines with the cause, and 61 rejections", actual)
	}
}
