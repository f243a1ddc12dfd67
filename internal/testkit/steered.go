package testkit

import (
	"bytes"
	"encoding/hex"
)

// XXH3 only adds up what it reads, so the last 128 bytes of a block can give it any checksum.
const (
	holeTail = "8a51e04b4c15a444c89f7ec90342b25eeac5ac83462ff468c581a0ffd879c79f170ddd51c75a0440d31655264a7740802b16be58217d8a708ff8b8d152bcb565" +
		"0edbe4c3787364ead353a08bd3ebc3c5b759716a1363eb175969f678f0da49d392fc5f58d4689e2b145f5fb747a1fc8fa158f0c8d031ce45f617f1d3160428af"
	twinTail = "8a51e04ba4b851d9c89f7ec9ad542399eac5ac838fd245b0c581a0ff8000828c170ddd5180cd4e8dd316552683a60c952b16be58d4001d068ff8b8d1a1fb8ca9" +
		"11c030f4787364eaab2e1c18d3ebc3c504afd5ff1363eb179ac041e1f0da49d3af147994d4689e2b0d806e0d47a1fc8fd77bb9c0d031ce45b1689cfb160428af"
)

// BlockThatHashesToZero returns 4,096 bytes that are not zeros.
func BlockThatHashesToZero() []byte { return blockEndingIn(holeTail) }

// TwinBlocks returns two different blocks of 4,096 bytes to which a volume gives the same checksum.
func TwinBlocks() (plain, steered []byte) {
	return bytes.Repeat([]byte("v"), 4096), blockEndingIn(twinTail)
}

func blockEndingIn(tail string) []byte {
	return append(bytes.Repeat([]byte("f"), 4096-len(tail)/2), Must(hex.DecodeString(tail))...)
}
