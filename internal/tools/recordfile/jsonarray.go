package recordfile

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
)

// splitJSONArray is splitInput for one JSON array. Elements can share a line, so an entry's Line is its element's number.
func splitJSONArray(input io.Reader, options *Options, submit func(func() ([]Entry, error)) bool) error {
	var elements []json.RawMessage
	number, elementBytes, isAccepted := int64(1), 0, true
	submitElements := func() {
		submitted, firstNumber := elements, number
		elements, elementBytes, number = nil, 0, number+int64(len(elements))
		isAccepted = isAccepted && submit(func() ([]Entry, error) { return parseElements(submitted, firstNumber, options) })
	}
	limited := &io.LimitedReader{R: idleNotifier{input, submitElements}, N: maxRecordBytes}
	decoder := json.NewDecoder(limited)
	_, err := decoder.Token()
	for err == nil && isAccepted && decoder.More() {
		var element json.RawMessage
		limited.N = maxRecordBytes
		err = decoder.Decode(&element)
		if err == nil {
			elements, elementBytes = append(elements, element), elementBytes+len(element)
		}
		if elementBytes >= chunkBytes {
			submitElements()
		}
	}
	submitElements()
	if !isAccepted {
		return nil
	}
	if err == nil {
		_, err = decoder.Token()
	}
	if err == nil {
		_, err = decoder.Token()
		if errors.Is(err, io.EOF) {
			return nil
		} else if err == nil {
			return newElementError(number, errors.New("text follows the array"))
		}
	}
	_, isSyntaxError := errors.AsType[*json.SyntaxError](err)
	switch {
	case limited.N == 0:
		return newElementError(number, apierror.New(apierror.TooLarge, "it does not end within %d bytes", maxRecordBytes))
	case errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF):
		return newElementError(number, errors.New("the array does not end: the file is truncated"))
	case isSyntaxError:
		return newElementError(number, err)
	}
	return err
}

func parseElements(elements []json.RawMessage, firstNumber int64, options *Options) ([]Entry, error) {
	entries, decode := make([]Entry, len(elements)), newObjectDecoder(options)
	for index, element := range elements {
		entries[index].Line = firstNumber + int64(index)
		if err := decode(element, &entries[index]); err != nil {
			return entries[:index], newElementError(entries[index].Line, err)
		}
	}
	return entries, nil
}

func newElementError(number int64, err error) error {
	return newLocatedError(fmt.Sprintf("array element %d", number), err)
}
