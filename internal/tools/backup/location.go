package backup

import (
	"context"
	"io"
	"net/url"
	"path/filepath"
	"regexp"
	"strings"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
)

// location holds the files of one backup: a local directory, or a prefix in an S3 bucket. It is safe for concurrent use.
type location interface {
	// describe returns the path or URL of a file, or of the location if name is empty.
	describe(name string) string
	// getURL returns the absolute URL, without symbolic links.
	getURL() (*url.URL, error)
	// listFiles returns the size of each file by name, and nil for a directory that does not exist.
	listFiles(ctx context.Context) (map[string]int64, error)
	// readAt fills buffer, unless the file ends first. It fails with fs.ErrNotExist for a missing file.
	readAt(ctx context.Context, name string, buffer []byte, offset int64) (byteCount int, err error)
	// prepare precedes the first writeFile. It returns a run ID if two runs could otherwise overwrite each other's files.
	prepare() (runID string, err error)
	// writeFile durably creates a file with the output of write, and leaves none if it fails.
	writeFile(ctx context.Context, name string, write func(io.Writer) error) error
	// commitFile atomically and durably creates a file after all others. It fails if the file exists.
	commitFile(ctx context.Context, name string, data []byte) error
	removeFile(ctx context.Context, name string) error
}

// schemePattern takes a single letter, or a colon without a slash, for part of a path.
var schemePattern = regexp.MustCompile(`^([A-Za-z][A-Za-z0-9+.:-]+):/`)

// ValidateURL checks the form of a backup's location: a path, a file:// URL or an s3:// URL.
func ValidateURL(text string) error {
	_, err := parseURL(text)
	return err
}

// parseURL returns a URL without a scheme for a path. Its errors omit text, which may hold a password.
func parseURL(text string) (*url.URL, error) {
	refuse := func(format string, arguments ...any) (*url.URL, error) {
		return nil, apierror.New(apierror.InvalidArgument, "the backup's location "+format, arguments...)
	}
	match := schemePattern.FindStringSubmatch(text)
	switch {
	case text == "":
		return refuse("is empty, expected a path, a file:// URL or an s3:// URL")
	case match == nil:
		return &url.URL{Path: text}, nil
	case !strings.EqualFold(match[1], "file") && !strings.EqualFold(match[1], "s3"):
		return refuse(`has the unsupported scheme %q, expected a path, a file:// URL or an s3:// URL; a local directory named "%[1]s:" needs the prefix "./"`, match[1])
	}
	parsed, err := url.Parse(text)
	switch {
	case err != nil:
		return refuse("is a malformed URL")
	case parsed.User != nil || strings.ContainsAny(text, "?#"):
		return refuse("has a user, a query or a fragment, expected none; S3 credentials come from the environment")
	case parsed.Scheme == "file" && (parsed.Host != "" && parsed.Host != "localhost" || parsed.Path == ""):
		return refuse("names a host or no path, expected file:///PATH")
	case parsed.Scheme == "s3" && (parsed.Host == "" || parsed.Port() != ""):
		return refuse("names no bucket, expected s3://BUCKET/PREFIX; the server is set with --s3-endpoint")
	}
	return parsed, nil
}

func openLocation(text string, config S3Config) (location, error) {
	parsed, err := parseURL(text)
	if err != nil {
		return nil, err
	}
	if parsed.Scheme == "s3" {
		return newS3Location(parsed, config)
	}
	return directory(filepath.FromSlash(parsed.Path)), nil
}

// formatReference returns the URL of target, relative to base if both are in one bucket or both are local. A chain can then
// be copied as a whole to any other location.
func formatReference(base, target location) (string, error) {
	baseURL, err := base.getURL()
	if err != nil {
		return "", err
	}
	targetURL, err := target.getURL()
	if err != nil {
		return "", err
	}
	relativePath, err := filepath.Rel(baseURL.Path, targetURL.Path)
	if err != nil || baseURL.Scheme != targetURL.Scheme || baseURL.Host != targetURL.Host {
		return targetURL.String(), nil //nolint:nilerr // The absolute URL serves as well.
	}
	return (&url.URL{Path: filepath.ToSlash(relativePath)}).String(), nil
}

// resolveReference is the inverse of formatReference.
func resolveReference(base location, reference string, config S3Config) (location, error) {
	baseURL, err := base.getURL()
	if err != nil {
		return nil, err
	}
	baseURL.Path = strings.TrimSuffix(baseURL.Path, "/") + "/"
	targetURL, err := baseURL.Parse(reference)
	if err != nil {
		return nil, err
	}
	return openLocation(targetURL.String(), config)
}

// fileReader reads a file in ranges, so it keeps no descriptor or connection between them, and a failure repeats only one.
type fileReader struct {
	ctx      context.Context
	location location
	name     string
	offset   int64
	buffer   []byte
	unread   []byte
	isAtEnd  bool
	// err is the failure of the location, which says nothing about the file's content.
	err error
}

func (r *fileReader) Read(output []byte) (int, error) {
	if len(r.unread) == 0 && !r.isAtEnd && r.err == nil {
		var byteCount int
		byteCount, r.err = r.location.readAt(r.ctx, r.name, r.buffer, r.offset)
		r.unread, r.offset, r.isAtEnd = r.buffer[:byteCount], r.offset+int64(byteCount), byteCount < len(r.buffer)
	}
	if r.err != nil {
		return 0, r.err
	}
	if len(r.unread) == 0 {
		return 0, io.EOF
	}
	byteCount := copy(output, r.unread)
	r.unread = r.unread[byteCount:]
	return byteCount, nil
}
