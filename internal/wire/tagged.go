package wire

import "google.golang.org/protobuf/encoding/protowire"

// A Tag names one of a record's tagged fields. It is 1 or more, and is never reused for another fact.
//
// Tagged fields let a record grow. They follow its fixed fields and run to the end of the input, in ascending order
// of their tags, in the encoding of protocol buffers. A field whose value is zero takes no bytes, so a record without
// any is the same as before it had them. A reader passes over the tags that it does not know.
//
//	wire.Number(c, &r.Index) // the fixed fields, as before
//	wire.TaggedNumber(c, 1, &r.Deadline)
//	c.TaggedFlag(2, &r.Urgent)
//	c.EndTagged()
//
// A release in which the record had no tagged fields refuses one that has some, and a later one ignores a new tag.
// So leave a field zero until the cluster's version allows it: see package version.
type Tag = protowire.Number

// TaggedNumber codes an unsigned varint, unless it is zero.
func TaggedNumber[T ~uint64 | ~uint32 | ~uint8 | ~int | ~int64](c Codec, tag Tag, p *T) {
	switch {
	case c.R == nil && *p != 0:
		*c.W = protowire.AppendTag(*c.W, tag, protowire.VarintType)
		c.W.Uint(uint64(*p))
	case c.R == nil:
	case c.R.seek(tag, protowire.VarintType):
		x := c.R.Uint()
		*p = T(x)
		if uint64(*p) != x {
			c.R.Fail()
		}
	default:
		*p = 0
	}
}

// TaggedFlag codes a flag, if it is set.
func (c Codec) TaggedFlag(tag Tag, p *bool) {
	if c.R != nil {
		*p = c.R.seek(tag, protowire.VarintType) && c.R.Bool()
	} else if *p {
		*c.W = protowire.AppendTag(*c.W, tag, protowire.VarintType)
		c.W.Bool(true)
	}
}

// TaggedBytes codes a byte string, unless it is empty.
func (c Codec) TaggedBytes(tag Tag, p *[]byte) {
	switch {
	case c.R == nil && len(*p) > 0:
		*c.W = protowire.AppendTag(*c.W, tag, protowire.BytesType)
		c.W.Bytes(*p)
	case c.R == nil:
	case c.R.seek(tag, protowire.BytesType):
		*p = c.R.Bytes()
	default:
		*p = nil
	}
}

// TaggedText codes a string, unless it is empty.
func TaggedText[T ~string](c Codec, tag Tag, p *T) {
	b := []byte(*p)
	c.TaggedBytes(tag, &b)
	if c.R != nil {
		*p = T(b)
	}
}

// TaggedRecord codes a list or a nested record, which may end in tagged fields of its own. A writer calls code if
// present is set. A reader ignores present, and calls code if the field is there.
func (c Codec) TaggedRecord(tag Tag, present bool, code func(Codec)) {
	if c.R == nil && present {
		*c.W = protowire.AppendTag(*c.W, tag, protowire.BytesType)
		c.Record(code)
	} else if c.R != nil && c.R.seek(tag, protowire.BytesType) {
		c.Record(code)
	}
}

// Record codes a record with its length, so that it can end in tagged fields although something follows it.
func (c Codec) Record(code func(Codec)) {
	if c.R == nil {
		var inner Writer
		code(Codec{W: &inner})
		c.W.Bytes(inner)
		return
	}
	inner := NewReader(c.R.Bytes())
	code(Codec{R: inner})
	if inner.Finish() != nil {
		c.R.Fail()
	}
}

// EndTagged follows a record's last tagged field. A reader passes over those that a later release has added.
func (c Codec) EndTagged() {
	if c.R != nil && (c.R.seek(protowire.MaxValidNumber, protowire.VarintType) || c.R.Len() > 0) {
		c.R.Fail()
	}
}

// seek passes over the fields with lower tags, and reports whether the wanted field's value is next.
func (r *Reader) seek(wanted Tag, wantedType protowire.Type) bool {
	for len(r.rest) > 0 {
		tag, kind, n := protowire.ConsumeTag(r.rest)
		if n > 0 && tag > wanted {
			return false
		}
		inOrder := n > 0 && tag > r.lastTag
		if !inOrder || tag == wanted && kind != wantedType {
			r.Fail()
			return false
		}
		r.rest, r.lastTag = r.rest[n:], tag
		switch {
		case tag == wanted:
			return true
		case kind == protowire.VarintType:
			r.Uint()
		case kind == protowire.BytesType:
			r.Bytes()
		default:
			r.Fail()
		}
	}
	return false
}
