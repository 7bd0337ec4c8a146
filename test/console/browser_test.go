// Package console tests the web console on real clusters, in a real browser.
// With TARN_TEST_SCREENSHOTS=FOLDER, each test leaves pictures of its pages there.
package console

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"testing"

	"github.com/chromedp/cdproto/network"
	"github.com/chromedp/chromedp"

	"github.com/tarnhq/tarn/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }

// A page is one tab. Its test fails if a script throws, breaks the page's policy,
// or asks another server for anything.
type page struct {
	t   *testing.T
	ctx context.Context
	url string
}

func browse(t *testing.T, url string) *page {
	t.Helper()
	// The browser sees only the test's own pages, and many CI machines allow it no sandbox.
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath(harness.Tool(t, "chromium")),
		chromedp.NoSandbox, chromedp.IgnoreCertErrors, chromedp.WSURLReadTimeout(harness.Timeout))
	ctx, stopBrowser := chromedp.NewExecAllocator(context.Background(), options...)
	ctx, closeTab := chromedp.NewContext(ctx)
	var watching sync.WaitGroup
	t.Cleanup(func() { closeTab(); stopBrowser(); watching.Wait() })
	p := &page{t, ctx, url}
	harness.Must(t, chromedp.Do(ctx, chromedp.EmulateViewport(1360, 800)))

	messages := chromedp.Console(ctx)
	watching.Go(func() {
		for m, err := range messages {
			// A request that fails is the page's to report.
			if err == nil && m.Source != "network" && (m.IsException() || m.Type == "error") {
				t.Errorf("the browser says: %v", m)
			}
		}
	})
	harness.Must(t, chromedp.Listen(ctx, func(event any) {
		if sent, ok := event.(*network.EventRequestWillBeSent); ok && !strings.HasPrefix(sent.Request.URL, url+"/") {
			t.Errorf("the page asked for %s", sent.Request.URL)
		}
	}))
	p.do(chromedp.Navigate(url))
	return p
}

func (p *page) do(steps ...chromedp.Action[chromedp.Void]) {
	p.t.Helper()
	ctx, cancel := context.WithTimeout(p.ctx, harness.Timeout)
	defer cancel()
	harness.Must(p.t, chromedp.Do(ctx, steps...))
}

// eval gives the value of a script, in which each %s is an argument as JSON.
func (p *page) eval(script string, args ...any) string {
	p.t.Helper()
	for i, arg := range args {
		args[i], _ = json.Marshal(arg)
	}
	ctx, cancel := context.WithTimeout(p.ctx, harness.Timeout)
	defer cancel()
	value, err := chromedp.Run(ctx, chromedp.Evaluate[string]("String("+fmt.Sprintf(script, args...)+")"))
	harness.Must(p.t, err)
	return value
}

func (p *page) open(hash string) { p.t.Helper(); p.eval("location.hash = %s", hash) }

// text is what a person can read in the elements that match, with single spaces.
func (p *page) text(selector string) string {
	p.t.Helper()
	return strings.Join(strings.Fields(p.eval(`[...document.querySelectorAll(%s)].filter(e => e.checkVisibility()).map(e => e.innerText).join(" ")`, selector)), " ")
}

// await waits until the text matches a regular expression.
func (p *page) await(selector, pattern string) {
	p.t.Helper()
	harness.Eventually(p.t, func() error {
		if text := p.text(selector); !regexp.MustCompile(pattern).MatchString(text) {
			return fmt.Errorf("%s shows %.2000q, which does not match %s. The page shows %.2000q", selector, text, pattern, p.text("main"))
		}
		return nil
	})
}

// aim finds where to click, and keeps a click from any other element until window.disarm
// is called, which says whether one arrived.
const aim = `((selector, text) => {
	const suits = e => e?.checkVisibility() && e.innerText.startsWith(text);
	const target = [...document.querySelectorAll(selector)].find(suits);
	if (!target) return;
	let hit = false;
	const guard = event => (hit = suits(event.target.closest(selector))) || (event.preventDefault(), event.stopPropagation());
	addEventListener("click", guard, true);
	window.disarm = () => (removeEventListener("click", guard, true), hit);
	target.scrollIntoView({block: "center"});
	const box = target.getBoundingClientRect();
	return JSON.stringify({x: box.x + box.width/2, y: box.y + box.height/2});
})(%s, %s)`

// click presses the mouse on the first element that matches and begins with some text.
// Pages fill in as answers arrive, so the element may move between the aim and the press.
func (p *page) click(selector, text string) {
	p.t.Helper()
	harness.Eventually(p.t, func() error {
		var at struct{ X, Y float64 }
		if json.Unmarshal([]byte(p.eval(aim, selector, text)), &at) != nil {
			return fmt.Errorf("there is no %s that says %q in %.2000q", selector, text, p.text("main"))
		}
		if p.do(chromedp.MouseClickXY(at.X, at.Y)); p.eval("disarm()") != "true" {
			p.t.Logf("missed the %s that says %q", selector, text)
			return fmt.Errorf("clicks at %v do not reach the %s that says %q", at, selector, text)
		}
		return nil
	})
}

func (p *page) enter(selector, text string) {
	p.t.Helper()
	p.click(selector, "")
	p.eval("document.activeElement.select()")
	p.do(chromedp.KeyEvent(text))
}

// awaitDraft waits until the SQL page has written a first query for a table.
func (p *page) awaitDraft() {
	p.t.Helper()
	harness.Eventually(p.t, func() error {
		if draft := p.eval(`document.querySelector("textarea")?.value`); !strings.HasPrefix(draft, "SELECT") {
			return fmt.Errorf("the editor holds %q", draft)
		}
		return nil
	})
}

func (p *page) ask(sql string) {
	p.t.Helper()
	p.enter("textarea", sql)
	p.click("button", "Run")
}

func (p *page) picture(name string) {
	p.t.Helper()
	// TARN_TEST_SCREENSHOTS shows the pages as a person sees them; there is no measured gain. Off because no test
	// judges the pictures. Set it after a change to the console's looks. No journal entry covers it.
	if folder := os.Getenv("TARN_TEST_SCREENSHOTS"); folder != "" {
		png, err := chromedp.Run(p.ctx, chromedp.FullScreenshot(100))
		harness.Must(p.t, err)
		harness.Must(p.t, os.WriteFile(filepath.Join(folder, name+".png"), png, 0o644))
	}
}
