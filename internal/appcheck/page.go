package appcheck

import (
	"iter"
	"net/url"
	"regexp"
	"strings"

	"golang.org/x/net/html"
)

var styleLink = regexp.MustCompile(`url\(\s*["']?([^"')\s]+)`)

// tags yields the name and the attributes of each tag that opens in a page.
func tags(page string) iter.Seq2[string, map[string]string] {
	return func(yield func(string, map[string]string) bool) {
		for tokens := html.NewTokenizer(strings.NewReader(page)); tokens.Next() != html.ErrorToken; {
			token, attributes := tokens.Token(), map[string]string{}
			for _, attribute := range token.Attr {
				attributes[attribute.Key] = attribute.Val
			}
			opens := token.Type == html.StartTagToken || token.Type == html.SelfClosingTagToken
			if opens && !yield(token.Data, attributes) {
				return
			}
		}
	}
}

// linksIn returns what a browser would load on getting an answer: a redirect's target, or the files that a page or
// a style sheet names. It leaves out those at other hosts.
func linksIn(a *answer, from *url.URL) (links []*url.URL) {
	texts := a.header.Values("Location")
	switch kind := a.header.Get("Content-Type"); {
	case strings.HasPrefix(kind, "text/html"):
		for tag, attributes := range tags(a.body) {
			if texts = append(texts, attributes["src"]); tag == "link" && loadsItsLink(attributes["rel"]) {
				texts = append(texts, attributes["href"])
			}
		}
	case strings.HasPrefix(kind, "text/css"):
		for _, match := range styleLink.FindAllStringSubmatch(a.body, -1) {
			texts = append(texts, match[1])
		}
	}
	for _, text := range texts {
		if link, err := from.Parse(text); text != "" && err == nil && link.Host == from.Host {
			links = append(links, link)
		}
	}
	return links
}

func loadsItsLink(rel string) bool {
	return strings.Contains(rel, "stylesheet") || strings.Contains(rel, "icon") || strings.Contains(rel, "preload")
}

// hiddenFields returns those of the form in a page that has the most of the fields which a sample fills in.
func hiddenFields(page string, filled url.Values) (best url.Values) {
	hidden, matches, most := url.Values{}, 0, -1
	for tag, attributes := range tags(page) {
		switch name := attributes["name"]; {
		case tag == "form":
			hidden, matches = url.Values{}, 0
		case filled.Has(name) && tag != "meta":
			matches++
		case tag == "input" && name != "" && strings.EqualFold(attributes["type"], "hidden"):
			hidden.Add(name, attributes["value"])
		default:
			continue
		}
		if matches > most {
			best, most = hidden, matches
		}
	}
	return best
}
