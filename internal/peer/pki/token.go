package pki

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"encoding/hex"
	"strings"
)

// A command cannot always tell a revoked machine from a node, so it does not send a token that is *provable*. It signs its
// TLS session with a key that is derived from the token, which is of no use on any other. The cluster keeps the hash of the token's
// stand-in: its prefix and the public key. A plain token, as early releases made them, is its own stand-in.
const (
	// provableMark begins what follows a token's last underscore. That of a plain one is in upper case.
	provableMark = "k"
	// standInMark cannot be in a header, so no stand-in can be sent as a token.
	standInMark  = "\x00"
	sessionLabel = "EXPORTER-driftwell-token"
)

// NewToken returns a provable token. Its prefix, which is no secret, must end with an underscore.
func NewToken(prefix string) string { return prefix + provableMark + rand.Text() }

// IsProvable reports whether a token is one of [NewToken]'s.
func IsProvable(token string) bool {
	return strings.HasPrefix(token[len(prefixOf(token)):], provableMark)
}

func prefixOf(token string) string { return token[:strings.LastIndexByte(token, '_')+1] }

func keyOf(token string) ed25519.PrivateKey {
	return ed25519.NewKeyFromSeed(Purpose("token").digest([]byte(token)))
}

func standIn(prefix string, public []byte) string {
	return prefix + standInMark + hex.EncodeToString(public)
}

// StandIn returns what a node knows a token by. It has the token's prefix, and is its own stand-in.
func StandIn(token string) string {
	if !IsProvable(token) {
		return token
	}
	return standIn(prefixOf(token), keyOf(token)[ed25519.SeedSize:])
}

// HashToken returns what the cluster keeps of a token, given that or its stand-in.
func HashToken(token string) [sha256.Size]byte { return sha256.Sum256([]byte(StandIn(token))) }

// Prove returns text that shows the other end of a session, and nobody else, that this end has a provable token.
func Prove(token string, session *tls.ConnectionState) (string, error) {
	material, err := session.ExportKeyingMaterial(sessionLabel, nil, sha256.Size)
	if err != nil {
		return "", err
	}
	key := keyOf(token)
	return prefixOf(token) + hex.EncodeToString(key[ed25519.SeedSize:]) + hex.EncodeToString(ed25519.Sign(key, material)), nil
}

// Proven returns the stand-in of the token that a proof was made with, or nothing if it was not made for this session.
func Proven(proof string, session *tls.ConnectionState) string {
	prefix := prefixOf(proof)
	if session == nil || len(proof)-len(prefix) != hex.EncodedLen(ed25519.PublicKeySize+ed25519.SignatureSize) {
		return ""
	}
	data, err := hex.DecodeString(proof[len(prefix):])
	if err != nil {
		return ""
	}
	public, signature := data[:ed25519.PublicKeySize], data[ed25519.PublicKeySize:]
	if material, err := session.ExportKeyingMaterial(sessionLabel, nil, sha256.Size); err != nil || !ed25519.Verify(public, material, signature) {
		return ""
	}
	return standIn(prefix, public)
}
