package delta

import (
	"testing"

	"pgregory.net/rapid"
)

var numberCodes = []*prefixCode{
	literalsCode, lengthCode, nudgeCode, distanceCode, blockCode, offsetCode, bendCode, countCode,
}

func TestEveryPatternOfBitsIsOneWord(t *testing.T) {
	for i, code := range append(formCodes[:], numberCodes...) {
		patterns := 0
		for _, word := range code.words {
			if word.length > 0 {
				patterns += len(code.symbols) >> word.length
			}
		}
		if patterns != len(code.symbols) {
			t.Errorf("the words of code %d take %d patterns of %d", i, patterns, len(code.symbols))
		}
	}
}

func TestNumbersOfAnyWidthComeBack(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		numbers := rapid.SliceOf(rapid.Uint64()).Draw(t, "numbers")
		var writer bitCoder
		for i, x := range numbers {
			writer.number(numberCodes[i%len(numberCodes)], x)
		}
		reader := bitCoder{reading: true, bytes: writer.finish()}
		for i, x := range numbers {
			if got := reader.number(numberCodes[i%len(numberCodes)], 0); got != x {
				t.Fatalf("%d came back as %d", x, got)
			}
		}
	})
}
