// Package browser drives Chromium in tests of the dashboard.
package browser

import (
	"context"
	"os"
	"os/exec"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
)

const (
	// browserTimeout ends one wait that is stuck.
	browserTimeout = 3 * time.Minute
	// tabTimeout ends the other calls. It covers a whole test, whose duration depends on the machine's load.
	tabTimeout = 15 * time.Minute
)

// Start returns the context of a new tab. An uncaught exception in a page fails the test and ends that context.
func Start(t *testing.T) context.Context {
	var path string
	for _, name := range []string{"chromium", "chromium-browser", "google-chrome"} {
		if path, _ = exec.LookPath(name); path != "" {
			break
		}
	}
	if path == "" && os.Getenv("CI") == "true" {
		t.Fatal("CI=true requires chromium on the PATH")
	} else if path == "" {
		t.Skip("the dashboard's browser test needs chromium, chromium-browser or google-chrome on the PATH")
	}
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath(path), chromedp.WindowSize(1280, 1000),
		chromedp.DisableGPU, chromedp.WSURLReadTimeout(browserTimeout))
	for _, name := range []string{
		"disable-quic", "disable-background-networking", "disable-component-update", "disable-sync",
	} {
		options = append(options, chromedp.Flag(name, true))
	}
	if os.Geteuid() == 0 {
		options = append(options, chromedp.NoSandbox) // Chromium does not start as root otherwise.
	}
	ctx, cancelTimeout := context.WithTimeout(context.Background(), tabTimeout)
	t.Cleanup(cancelTimeout)
	ctx, cancelAllocator := chromedp.NewExecAllocator(ctx, options...)
	t.Cleanup(cancelAllocator)
	ctx, cancelBrowser := chromedp.NewContext(ctx)
	var watcher sync.WaitGroup
	t.Cleanup(watcher.Wait)
	t.Cleanup(cancelBrowser)
	messages := chromedp.Console(ctx)
	watcher.Go(func() {
		for message, err := range messages {
			if err != nil {
				return
			}
			if message.IsException() {
				t.Errorf("%s, line %d: %s", message.URL, message.Line+1, message.Text)
				cancelTimeout()
			}
		}
	})
	return ctx
}

// Evaluate returns the value of a JavaScript expression, which may be a promise.
func Evaluate[T any](ctx context.Context, t *testing.T, expression string) T {
	t.Helper()
	value, err := chromedp.Run(ctx, chromedp.Evaluate[T](expression, chromedp.EvalAwaitPromise))
	if err != nil {
		t.Fatal(err)
	}
	return value
}

// WaitForText waits until selector matches an element whose text contains expected.
func WaitForText(ctx context.Context, t *testing.T, selector, expected string) {
	t.Helper()
	ctx, cancel := context.WithTimeout(ctx, browserTimeout)
	defer cancel()
	script := `[...document.querySelectorAll("` + selector + `")].slice(0, 1).map((element) => element.textContent)`
	var actual []string
	for {
		texts, err := chromedp.Run(ctx, chromedp.Evaluate[[]string](script))
		// A reload of the page interrupts the evaluation that is in progress.
		if err == nil {
			actual = texts
		} else if ctx.Err() != nil {
			t.Fatalf("%s has text %q, expected %q: %v", selector, actual, expected, err)
		}
		if len(actual) > 0 && strings.Contains(actual[0], expected) {
			return
		}
		time.Sleep(20 * time.Millisecond)
	}
}

// WaitForTexts calls WaitForText for each selector.
func WaitForTexts(ctx context.Context, t *testing.T, expectedBySelector map[string]string) {
	t.Helper()
	for selector, expected := range expectedBySelector {
		WaitForText(ctx, t, selector, expected)
	}
}
