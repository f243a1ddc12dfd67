//go:build examples

package examples_test

import (
	"encoding/base64"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"regexp"
	"strings"

	"github.com/driftwell/driftwell/test/rig"
)

const password = "change-me-please"

// An app keeps notes through its own API. A note's name and text are lower-case letters.
type app interface {
	// prepare runs once, and signIn once in each browser.
	prepare(*browser) error
	signIn(*browser) error
	// write must fail, or leave two texts, if it runs twice where the API allows that to be seen.
	write(b *browser, name, text string) error
	read(b *browser, name string) (texts []string, err error)
}

// webdis keeps each note in a list of its own.
type webdis struct{}

func (webdis) prepare(*browser) error { return nil }
func (webdis) signIn(*browser) error  { return nil }

func (webdis) write(b *browser, name, text string) error {
	var answer struct{ RPUSH int }
	err := b.expect(http.StatusOK, request{"POST /", "text/plain", "RPUSH/" + name + "/" + text}, &answer)
	if err == nil && answer.RPUSH != 1 {
		err = fmt.Errorf("the list has %d items", answer.RPUSH)
	}
	return err
}

func (webdis) read(b *browser, name string) ([]string, error) {
	var answer struct{ LRANGE []string }
	err := b.expect(http.StatusOK, get("/LRANGE/%s/0/-1", name), &answer)
	return answer.LRANGE, err
}

// dokuwiki keeps each note in a page, through the forms that a person would use.
type dokuwiki struct{}

const (
	wikiScript = "/dokuwiki/doku.php"
	// The wiki's token against forgery is kept with the browser's headers, where it does no harm.
	wikiToken = "X-Sectok"
)

var logoutLink = regexp.MustCompile(`do=logout&amp;sectok=([0-9a-f]+)`)

func (dokuwiki) prepare(*browser) error { return nil }

func (dokuwiki) signIn(b *browser) error {
	if err := b.expect(http.StatusOK, get("/"), nil); err != nil {
		return err
	}
	login := postForm(wikiScript, url.Values{"id": {"start"}, "do": {"login"}, "u": {"admin"}, "p": {password}})
	answer, err := b.do(login)
	if err != nil {
		return err
	}
	token := logoutLink.FindStringSubmatch(answer.Body)
	if token == nil {
		return unexpected(login, answer)
	}
	b.header.Set(wikiToken, token[1])
	return nil
}

// write is redirected to the page, which another site may serve.
func (dokuwiki) write(b *browser, name, text string) error {
	save := postForm(wikiScript, url.Values{
		"id": {"notes:" + name}, "do": {"save"}, "sectok": {b.header.Get(wikiToken)}, "wikitext": {text},
	})
	answer, err := b.do(save)
	if err == nil && !showsToAdmin(answer, text) {
		err = unexpected(save, answer)
	}
	return err
}

func (dokuwiki) read(b *browser, name string) ([]string, error) {
	export := get("%s?do=export_raw&id=notes:%s", wikiScript, name)
	answer, err := b.do(export)
	if err == nil && answer.Status != http.StatusOK {
		err = unexpected(export, answer)
	}
	// A page that does not exist is exported as the usual HTML. One that a crash
	// caught between its creation and its text is empty.
	if err != nil || answer.Body == "" || !strings.HasPrefix(answer.Header.Get("Content-Type"), "text/plain") {
		return nil, err
	}
	view := get("%s?id=notes:%s", wikiScript, name)
	page, err := b.do(view)
	if err != nil || !showsToAdmin(page, answer.Body) {
		return nil, errors.Join(err, unexpected(view, page))
	}
	return strings.Fields(answer.Body), nil
}

func showsToAdmin(page rig.Answer, text string) bool {
	return strings.Contains(page.Body, "<p>\n"+text) && logoutLink.MatchString(page.Body)
}

// miniflux keeps each note as an entry of one feed, and finds it by full-text search.
type miniflux struct {
	token string
	feed  int
}

func (m *miniflux) prepare(b *browser) error {
	b.header.Set("Authorization", "Basic "+base64.StdEncoding.EncodeToString([]byte("admin:"+password)))
	var key struct{ Token string }
	var feeds []struct{ ID int }
	const opml = `<opml version="2.0"><body><outline text="Notes" xmlUrl="http://notes.invalid/feed"/></body></opml>`
	if err := errors.Join(
		b.expect(http.StatusCreated, postJSON("/v1/api-keys", map[string]any{"description": "tests"}), &key),
		b.expect(http.StatusCreated, request{"POST /v1/import", "text/xml", opml}, nil),
		b.expect(http.StatusOK, get("/v1/feeds"), &feeds),
	); err != nil {
		return err
	}
	if len(feeds) != 1 {
		return fmt.Errorf("there are %d feeds", len(feeds))
	}
	m.token, m.feed = key.Token, feeds[0].ID
	return nil
}

func (m *miniflux) signIn(b *browser) error {
	b.header.Set("X-Auth-Token", m.token)
	return nil
}

// write would get 200 the second time.
func (m *miniflux) write(b *browser, name, text string) error {
	return b.expect(http.StatusCreated, postJSON(fmt.Sprintf("/v1/feeds/%d/entries/import", m.feed),
		map[string]any{"url": "http://notes.invalid/" + name, "title": name, "content": text}), nil)
}

func (*miniflux) read(b *browser, name string) (texts []string, err error) {
	var found struct {
		Entries []struct{ Title, Content string }
	}
	err = b.expect(http.StatusOK, get("/v1/entries?search=%s", name), &found)
	for _, entry := range found.Entries {
		if entry.Title == name {
			texts = append(texts, entry.Content)
		}
	}
	return texts, err
}

// pocketbase keeps each note as a record, with its text in an uploaded file too.
type pocketbase struct{ token string }

func (p *pocketbase) prepare(b *browser) error {
	var session struct{ Token string }
	if err := b.expect(http.StatusOK, postJSON("/api/collections/_superusers/auth-with-password",
		map[string]any{"identity": "admin@example.com", "password": password}), &session); err != nil {
		return err
	}
	p.token = session.Token
	b.header.Set("Authorization", p.token)
	return b.expect(http.StatusOK, postJSON("/api/collections", map[string]any{
		"name": "notes", "indexes": []string{"CREATE INDEX by_name ON notes (name)"},
		"fields": []map[string]any{{"name": "name", "type": "text"}, {"name": "text", "type": "text"}, {"name": "file", "type": "file"}},
	}), nil)
}

func (p *pocketbase) signIn(b *browser) error {
	b.header.Set("Authorization", p.token)
	return nil
}

func (*pocketbase) write(b *browser, name, text string) error {
	return b.expect(http.StatusOK, postFile("/api/collections/notes/records", name+".txt", text, map[string]string{"name": name, "text": text}), nil)
}

func (*pocketbase) read(b *browser, name string) (texts []string, err error) {
	var found struct {
		Items []struct{ ID, Text, File string }
	}
	filter := url.QueryEscape("name='" + name + "'")
	if err := b.expect(http.StatusOK, get("/api/collections/notes/records?filter=%s", filter), &found); err != nil {
		return nil, err
	}
	for _, item := range found.Items {
		if err := b.expectText(get("/api/files/notes/%s/%s", item.ID, item.File), item.Text); err != nil {
			return nil, err
		}
		texts = append(texts, item.Text)
	}
	return texts, nil
}

// nodeRED keeps each note as an empty flow, with the text as its description.
type nodeRED struct{}

func (nodeRED) prepare(*browser) error { return nil }
func (nodeRED) signIn(*browser) error  { return nil }

func (nodeRED) write(b *browser, name, text string) error {
	return b.expect(http.StatusOK, postJSON("/flow", map[string]any{"label": name, "info": text, "nodes": []any{}}), nil)
}

func (nodeRED) read(b *browser, name string) (texts []string, err error) {
	var flows []struct{ Label, Info string }
	err = b.expect(http.StatusOK, get("/flows"), &flows)
	for _, flow := range flows {
		if flow.Label == name {
			texts = append(texts, flow.Info)
		}
	}
	return texts, err
}

// wordpress keeps each note as an upload. That is a file in the app's directory, and rows in the sidecar's.
type wordpress struct{}

const wordpressMedia = "/index.php?rest_route=/wp/v2/media"

func (wordpress) prepare(b *browser) error {
	install := postForm("/wp-admin/install.php?step=2", url.Values{
		"weblog_title": {"Notes"}, "user_name": {"admin"}, "admin_email": {"admin@example.com"},
		"admin_password": {password}, "admin_password2": {password},
	})
	answer, err := b.do(install)
	if err == nil && !strings.Contains(answer.Body, "Success!") {
		err = unexpected(install, answer)
	}
	return err
}

func (wordpress) signIn(b *browser) error {
	const nonce = "/wp-admin/admin-ajax.php?action=rest-nonce"
	login := postForm("/wp-login.php", url.Values{"log": {"admin"}, "pwd": {password}, "redirect_to": {nonce}})
	answer, err := b.do(login)
	if err == nil && (answer.Status != http.StatusOK || strings.Contains(answer.Body, "<")) {
		err = unexpected(login, answer)
	}
	b.header.Set("X-Wp-Nonce", answer.Body)
	return err
}

func (wordpress) write(b *browser, name, text string) error {
	return b.expect(http.StatusCreated, postFile(wordpressMedia, name+".txt", text, map[string]string{"title": name, "caption": text}), nil)
}

func (wordpress) read(b *browser, name string) (texts []string, err error) {
	var found []struct {
		Caption struct{ Raw string }
		URL     string `json:"source_url"`
	}
	if err := b.expect(http.StatusOK, get("%s&context=edit&search=%s", wordpressMedia, name), &found); err != nil {
		return nil, err
	}
	for _, item := range found {
		if err := b.expectText(get("%s", strings.TrimPrefix(item.URL, "http://"+b.host)), item.Caption.Raw); err != nil {
			return nil, err
		}
		texts = append(texts, item.Caption.Raw)
	}
	return texts, nil
}
