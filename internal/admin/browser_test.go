package admin

import (
	"context"
	"flag"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
)

var (
	browser     = flag.String("browser", "chromium", "the Chromium or Chrome program for the pages' tests")
	screenshots = flag.String("screenshots", "", "a folder in which to save pictures of the pages")
)

const desktop, phone = 1280, 390

// tab is a page that is open in Chromium.
type tab struct {
	t      *testing.T
	ctx    context.Context
	server *httptest.Server
}

func open(t *testing.T, page http.Handler) tab {
	t.Helper()
	program, err := exec.LookPath(*browser)
	if err != nil {
		t.Skipf("needs a browser: %v", err)
	}
	server := httptest.NewServer(page)
	t.Cleanup(server.Close)
	ctx, stop := chromedp.NewExecAllocator(context.Background(), slices.Concat(chromedp.DefaultExecAllocatorOptions[:], []chromedp.ExecAllocatorOption{
		chromedp.ExecPath(program), chromedp.DisableGPU, chromedp.StartTimeout(2 * time.Minute),
		chromedp.Flag("disable-quic", true), chromedp.Flag("disable-component-update", true),
		chromedp.Flag("no-sandbox", os.Geteuid() == 0), // Chromium will not start as root with its sandbox
	})...)
	t.Cleanup(stop)
	ctx, closeTab := chromedp.NewContext(ctx)
	t.Cleanup(closeTab)
	check(t, chromedp.Do(ctx, chromedp.EmulateViewport(desktop, 900), chromedp.Navigate(server.URL)))
	return tab{t, ctx, server}
}

// eval returns the value of an expression, as text.
func (b tab) eval(expression string) string {
	b.t.Helper()
	value, err := chromedp.Run(b.ctx, chromedp.Evaluate[string]("String("+expression+")"))
	check(b.t, err)
	return value
}

// until waits for an expression's value to match all patterns.
func (b tab) until(expression string, patterns ...string) {
	b.t.Helper()
	for giveUp := time.Now().Add(time.Minute); ; time.Sleep(100 * time.Millisecond) {
		got, err := chromedp.Run(b.ctx, chromedp.Evaluate[string]("String("+expression+")")) // which fails while a page loads
		missing := slices.IndexFunc(patterns, func(p string) bool { return !regexp.MustCompile(p).MatchString(got) })
		if missing < 0 {
			return
		}
		if time.Now().After(giveUp) {
			b.t.Fatalf("%s lacks %q (error %v):\n%.5000s", expression, patterns[missing], err, got)
		}
	}
}

// shows waits for the text of what a selector finds, with a line for each element and tabs between cells.
func (b tab) shows(selector string, patterns ...string) {
	b.t.Helper()
	b.until(fmt.Sprintf(`[...document.querySelectorAll(%q)].map((e) => e.innerText ?? e.textContent).join("\n")`, selector), patterns...)
}

// click waits for its element, which any refresh of the page may have taken away for a moment.
func (b tab) click(selector string) {
	b.t.Helper()
	const clicking = `document.querySelector(%q)?.dispatchEvent(new MouseEvent("click", { bubbles: true }))`
	b.until(fmt.Sprintf(clicking, selector), "^true$")
}

func (b tab) search(text string) {
	b.t.Helper()
	const typing = `Object.assign(document.getElementById("search"), { value: %q }).dispatchEvent(new Event("input"))`
	b.eval(fmt.Sprintf(typing, text))
}

// fits checks that the page can be read on a phone, and saves pictures if asked to.
func (b tab) fits(picture string) {
	b.t.Helper()
	for _, width := range []int64{phone, desktop} {
		check(b.t, chromedp.Do(b.ctx, chromedp.EmulateViewport(width, 900)))
		b.until(`[...document.querySelectorAll("h2, li, td, #figures dd, svg text")].filter((e) => {
			const box = e.getBoundingClientRect();
			return box.width > 0 && (box.right > document.documentElement.clientWidth + 1 || box.height < 11);
		}).map((e) => e.textContent).join("|") + "."`, `^\.$`)
		if *screenshots != "" {
			png, err := chromedp.Run(b.ctx, chromedp.FullScreenshot(100))
			check(b.t, err)
			check(b.t, os.WriteFile(filepath.Join(*screenshots, fmt.Sprintf("%s-%d.png", picture, width)), png, 0o600))
		}
	}
}
