package jsonform

// AppendString appends text, which must be UTF-8, as a JSON string.
func AppendString(buffer []byte, text string) []byte { return appendQuoted(buffer, text) }
