package httphead

import (
	"net/http"
	"strings"

	"golang.org/x/net/http/httpguts"
)

// inName and inValue say which bytes a field's name and its value may have.
var inName, inValue = func() (inName, inValue [256]bool) {
	for b := range 256 {
		text := string([]byte{byte(b)})
		inName[b], inValue[b] = httpguts.ValidHeaderFieldName(text), httpguts.ValidHeaderFieldValue(text)
	}
	return inName, inValue
}()

// span returns how many bytes at the start of text are allowed.
func span(text string, allowed *[256]bool) int {
	for i := range len(text) {
		if !allowed[text[i]] {
			return i
		}
	}
	return len(text)
}

// cutLine reports false if the line has a byte that no value may have.
func cutLine(text string) (line, rest string, ok bool) {
	n := span(text, &inValue)
	rest, ok = strings.CutPrefix(text[n:], lineEnd)
	return text[:n], rest, ok
}

// cutName returns the canonical form of the name that begins text, and what follows its colon. It is empty if invalid.
func cutName(text string) (name, rest string) {
	isCanonical, beginsWord := true, true
	for i := range len(text) {
		switch b := text[i]; {
		case b == ':' && isCanonical:
			return text[:i], text[i+1:]
		case b == ':':
			return http.CanonicalHeaderKey(text[:i]), text[i+1:]
		case !inName[b]:
			return "", ""
		case beginsWord && 'a' <= b && b <= 'z', !beginsWord && 'A' <= b && b <= 'Z':
			isCanonical = false
		}
		beginsWord = text[i] == '-'
	}
	return "", ""
}

func trimBlanks(text string) string {
	isBlank := func(b byte) bool { return b == ' ' || b == '\t' }
	for text != "" && isBlank(text[0]) {
		text = text[1:]
	}
	for text != "" && isBlank(text[len(text)-1]) {
		text = text[:len(text)-1]
	}
	return text
}
