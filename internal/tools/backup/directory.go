package backup

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"net/url"
	"os"
	"path/filepath"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/fourwinds-freight/rootdiff/internal/base/atomicfile"
	"github.com/fourwinds-freight/rootdiff/internal/base/fsync"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
)

// directory is a local location.
type directory string

func (d directory) describe(name string) string { return filepath.Join(string(d), name) }

// getURL resolves symbolic links, since one such as "latest" is later pointed elsewhere.
func (d directory) getURL() (*url.URL, error) {
	path, err := filepath.Abs(string(d))
	if err == nil {
		path, err = filepath.EvalSymlinks(path)
	}
	return &url.URL{Scheme: "file", Path: filepath.ToSlash(path)}, err
}

func (d directory) listFiles(context.Context) (map[string]int64, error) {
	entries, err := os.ReadDir(string(d))
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil, nil
	case errors.Is(err, syscall.ENOTDIR):
		return nil, apierror.New(apierror.InvalidArgument, "%s is not a directory", d)
	}
	sizes := map[string]int64{}
	for _, entry := range entries {
		sizes[entry.Name()] = -1
		if info, err := os.Stat(d.describe(entry.Name())); err == nil {
			sizes[entry.Name()] = info.Size()
		}
	}
	return sizes, err
}

func (d directory) readAt(_ context.Context, name string, buffer []byte, offset int64) (int, error) {
	file, err := os.Open(d.describe(name))
	if err != nil {
		return 0, err
	}
	defer file.Close()
	byteCount, err := file.ReadAt(buffer, offset)
	if errors.Is(err, io.EOF) {
		err = nil
	}
	return byteCount, err
}

// prepare needs no run ID, because writeFile is exclusive.
func (d directory) prepare() (string, error) {
	return "", fsync.CreateDirectory(vfs.Default, string(d))
}

func (d directory) writeFile(_ context.Context, name string, write func(io.Writer) error) error {
	file, err := os.OpenFile(d.describe(name), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	if err = write(file); err == nil {
		err = file.Sync()
	}
	if closeErr := file.Close(); err == nil {
		err = closeErr
	}
	if err != nil {
		_ = os.Remove(file.Name()) // No manifest names it.
	}
	return err
}

func (d directory) commitFile(_ context.Context, name string, data []byte) error {
	file, err := os.OpenFile(d.describe(name+".tmp"), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	defer file.Close()
	if _, err = file.Write(data); err == nil {
		err = atomicfile.SyncDirectory(string(d))
	}
	if err == nil {
		err = atomicfile.CommitNew(file, d.describe(name))
	}
	if err != nil {
		_ = os.Remove(file.Name())
	}
	return err
}

func (d directory) removeFile(_ context.Context, name string) error {
	return os.Remove(d.describe(name))
}
