package s3_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/iotest"

	"tidewater.example/tidewater/internal/storage/archive"
	"tidewater.example/tidewater/internal/storage/archive/archivetest"
	"tidewater.example/tidewater/internal/storage/archive/s3"
	"tidewater.example/tidewater/internal/storage/archive/s3/s3test"
)

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func open(t *testing.T, location string, getenv func(string) string) archive.Store {
	t.Helper()
	store, err := s3.Open(location, getenv)
	check(t, err)
	return store
}

func get(ctx context.Context, store archive.Store, name string) ([]byte, error) {
	content, size, err := store.Get(ctx, name)
	if err != nil {
		return nil, err
	}
	object, err := io.ReadAll(io.LimitReader(content, size))
	return object, errors.Join(err, content.Close())
}

func list(ctx context.Context, store archive.Store, folder string) (names []string, _ error) {
	for name, err := range store.List(ctx, folder) {
		if err != nil {
			return names, err
		}
		names = append(names, name)
	}
	return names, nil
}

func TestAllStoresBehaveAlike(t *testing.T) {
	t.Parallel()
	t.Run("memory", func(t *testing.T) { testStore(t, new(archivetest.Store), 3) })
	t.Run("folder", func(t *testing.T) { testStore(t, archive.Folder(filepath.Join(t.TempDir(), "new")), 3) })
	t.Run("bucket", func(t *testing.T) { // A page of its listing has 1,000 names.
		bucket := open(t, s3test.Bucket+"/a prefix/", s3test.Start(t).Getenv).(archive.Bucket)
		testStore(t, bucket, 1005)
		testEmptiedFolders(t, bucket)
	})
}

func testEmptiedFolders(t *testing.T, bucket archive.Bucket) {
	for _, name := range []string{"gone/a/b", "gone.receipt", "kept/a/b", "kept/c/d"} {
		check(t, bucket.Put(t.Context(), name, strings.NewReader(""), 0))
	}
	check(t, errors.Join(bucket.Delete(t.Context(), "gone/a/b"), bucket.Delete(t.Context(), "kept/a/b")))
	for name, want := range map[string]bool{"gone": false, "never": false, "gone.receipt": true, "kept": true} {
		if got, err := bucket.HasObjects(t.Context(), name); got != want || err != nil {
			t.Errorf("whether %s has objects: %t, %v", name, got, err)
		}
	}
}

func testStore(t *testing.T, store archive.Store, many int) {
	ctx := t.Context()
	if names, err := list(ctx, store, ""); len(names) > 0 || err != nil {
		t.Errorf("a new store lists %q, %v", names, err)
	}
	check(t, store.Create(ctx, "archive", []byte("first")))
	check(t, store.Create(ctx, "archive", []byte("second")))
	if id, err := get(ctx, store, "archive"); string(id) != "first" {
		t.Errorf("the id is %q, %v", id, err)
	}

	large := make([]byte, 20<<20)
	_, _ = rand.Read(large) // never fails
	for _, content := range [][]byte{large, {}, large[:9]} {
		for _, size := range []int64{int64(len(content)), -1} {
			name := fmt.Sprint("sized/", size < 0)
			check(t, store.Put(ctx, name, bytes.NewReader(content), size))
			if got, err := get(ctx, store, name); !bytes.Equal(got, content) || err != nil {
				t.Errorf("put %d bytes as %d, and got %d, %v", len(content), size, len(got), err)
			}
		}
	}

	broken := errors.New("the core has gone")
	if err := store.Put(ctx, "sized/torn", io.MultiReader(bytes.NewReader(large), iotest.ErrReader(broken)), -1); !errors.Is(err, broken) {
		t.Errorf("a put whose content failed: %v", err)
	}
	if _, err := get(ctx, store, "sized/torn"); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("a part of an object shows: %v", err)
	}

	var want []string
	for i := range many {
		want = append(want, fmt.Sprintf("%05d", i))
		check(t, store.Put(ctx, fmt.Sprintf("a/b/%05d", many-1-i), strings.NewReader(""), 0))
	}
	check(t, store.Delete(ctx, "a/b/00000"))
	check(t, store.Delete(ctx, "a/b/00000"))
	if names, err := list(ctx, store, "a/b"); !slices.Equal(names, want[1:]) {
		t.Errorf("listed %d names of %d, %v", len(names), many-1, err)
	}
	if names, err := list(ctx, store, ""); !slices.Equal(slices.Sorted(slices.Values(names)), []string{"a", "archive", "sized"}) {
		t.Errorf("listed %q, %v", names, err)
	}
}

func TestAFailureNeverPassesForAnEmptyBucket(t *testing.T) {
	t.Parallel()
	server := s3test.Start(t)
	good := open(t, s3test.Bucket, server.Getenv)
	fails := func(ctx context.Context, why string, store archive.Store) {
		t.Helper()
		_, listErr := list(ctx, store, "")
		_, getErr := get(ctx, store, "archive")
		if listErr == nil || getErr == nil || errors.Is(getErr, fs.ErrNotExist) {
			t.Errorf("%s: listing gave %v, and reading %v", why, listErr, getErr)
		}
	}
	fails(t.Context(), "no such bucket", open(t, "s3://misspelled", server.Getenv))
	fails(t.Context(), "a wrong key", open(t, s3test.Bucket, func(name string) string {
		return strings.Replace(server.Getenv(name), "only", "not", 1)
	}))
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	fails(ended, "an interrupt", good)
	server.Kill()
	fails(t.Context(), "a dead server", good)
}

func TestKeysMayComeFromAFile(t *testing.T) {
	t.Parallel()
	server, file := s3test.Start(t), filepath.Join(t.TempDir(), "keys")
	const profile = "[depots]\naws_access_key_id = %s\naws_secret_access_key = %s\n"
	check(t, os.WriteFile(file, fmt.Appendf(nil, profile, server.Getenv("AWS_ACCESS_KEY_ID"), server.Getenv("AWS_SECRET_ACCESS_KEY")), 0o600))
	env := map[string]string{"AWS_ENDPOINT_URL": server.Getenv("AWS_ENDPOINT_URL"), "AWS_SHARED_CREDENTIALS_FILE": file, "AWS_PROFILE": "depots"}
	check(t, open(t, s3test.Bucket, func(name string) string { return env[name] }).Create(t.Context(), "archive", []byte("id")))
}

func TestABadLocationIsRefusedBeforeAnyCall(t *testing.T) {
	for _, location := range []string{"", "s3:/history", "gs://history", "https://127.0.0.1/history", "s3://", "s3://key:secret@history"} {
		if _, err := s3.OrFolder(location); err == nil || strings.Contains(err.Error(), "secret") {
			t.Errorf("%q: %v", location, err)
		}
	}
	for endpoint, want := range map[string]string{"": "AWS_ENDPOINT_URL", "127.0.0.1:1": "AWS_ENDPOINT_URL", "http://127.0.0.1:1": "AWS_ACCESS_KEY_ID"} {
		env := map[string]string{"AWS_ENDPOINT_URL": endpoint}
		if _, err := s3.Open(s3test.Bucket, func(name string) string { return env[name] }); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: %v", endpoint, err)
		}
	}
}

func TestAFolderThatHasGoneTakesNoObject(t *testing.T) {
	mountPoint := t.TempDir()
	if err := archive.Folder(mountPoint).Put(t.Context(), "a/b", strings.NewReader("x"), 1); !errors.Is(err, syscall.ENOENT) {
		t.Error(err)
	}
	check(t, os.Remove(mountPoint)) // So it is still empty.
}

// answering returns a bucket whose server gives one raw answer to every request, with more variables than its address.
func answering(t *testing.T, answer string, env map[string]string) archive.Store {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		conn, _, err := http.NewResponseController(w).Hijack()
		if err == nil {
			_, err = io.WriteString(conn, strings.Replace(answer, "\n", "\nConnection: close\nLast-Modified: Mon, 01 Mar 2027 00:00:00 GMT\n", 1))
			err = errors.Join(err, conn.Close())
		}
		if err != nil {
			t.Error(err)
		}
	}))
	t.Cleanup(server.Close)
	if env == nil {
		env = map[string]string{"AWS_ACCESS_KEY_ID": "key", "AWS_SECRET_ACCESS_KEY": "secret"}
	}
	env["AWS_ENDPOINT_URL"], env["AWS_REGION"] = server.URL, "us-east-1"
	return open(t, "s3://depots/history", func(name string) string { return env[name] })
}

func TestOnlyTheWordOfS3MakesAnObjectMissingOrShort(t *testing.T) {
	const noSuchKey = "HTTP/1.1 404 Not Found\n\n<Error><Code>NoSuchKey</Code></Error>"
	noKeys := map[string]string{"AWS_SHARED_CREDENTIALS_FILE": filepath.Join(t.TempDir(), "keys")}
	for name, store := range map[string]archive.Store{
		"S3":            answering(t, noSuchKey, nil),
		"a gateway":     answering(t, "HTTP/1.1 404 Not Found\n\n404 page not found", nil),
		"no key file":   answering(t, noSuchKey, noKeys),
		"an unsure end": answering(t, "HTTP/1.1 200 OK\n\nhalf of", nil),
	} {
		if _, err := get(t.Context(), store, "archive"); err == nil || errors.Is(err, fs.ErrNotExist) != (name == "S3") {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestTheMarkerOfAFolderIsNotInThatFolder(t *testing.T) {
	store := answering(t, "HTTP/1.1 200 OK\n\n<ListBucketResult><Contents><Key>history/</Key></Contents></ListBucketResult>", nil)
	if names, err := list(t.Context(), store, ""); len(names) > 0 || err != nil {
		t.Errorf("listed %q: %v", names, err)
	}
}

func TestAProfileWithoutKeysIsRefused(t *testing.T) {
	file := filepath.Join(t.TempDir(), "config")
	check(t, os.WriteFile(file, []byte("[profile depots]\nrole_arn = arn:aws:iam::1:role/archive\nsource_profile = base\n"), 0o600))
	env := map[string]string{"AWS_ENDPOINT_URL": "http://127.0.0.1:1", "AWS_SHARED_CREDENTIALS_FILE": file, "AWS_PROFILE": "depots"}
	_, err := s3.Open("s3://depots/history", func(name string) string { return env[name] })
	if err == nil || !strings.Contains(err.Error(), "role_arn") {
		t.Errorf("got %v", err)
	}
}

func TestAProfileWithARoleIsRefusedBesideKeys(t *testing.T) {
	const keys, role = "aws_access_key_id = user\naws_secret_access_key = secret\n", "role_arn = arn:aws:iam::1:role/archive\n"
	for name, files := range map[string]struct {
		config, credentials string
		refused             bool
	}{
		"in one file":        {"", "[depots]\n" + keys + role, true},
		"in two files":       {"[profile depots]\n" + role, "[depots]\n" + keys, true},
		"of another profile": {"[profile other]\n" + role, "[depots]\n" + keys, false},
	} {
		folder := t.TempDir()
		config, credentials := filepath.Join(folder, "config"), filepath.Join(folder, "credentials")
		check(t, errors.Join(os.WriteFile(config, []byte(files.config), 0o600), os.WriteFile(credentials, []byte(files.credentials), 0o600)))
		env := map[string]string{
			"AWS_ENDPOINT_URL": "http://127.0.0.1:1", "AWS_PROFILE": "depots",
			"AWS_CONFIG_FILE": config, "AWS_SHARED_CREDENTIALS_FILE": credentials,
		}
		_, err := s3.Open("s3://depots/history", func(name string) string { return env[name] })
		if (err != nil) != files.refused || (files.refused && !strings.Contains(err.Error(), "role_arn")) {
			t.Errorf("with a role %s: %v", name, err)
		}
	}
}

func TestACreationIsRepeatedAfterAConflict(t *testing.T) {
	for _, conflicts := range []int64{1, 100} {
		var puts atomic.Int64
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			if puts.Add(1) <= conflicts {
				http.Error(w, "<Error><Code>ConditionalRequestConflict</Code></Error>", http.StatusConflict)
			}
		}))
		t.Cleanup(server.Close)
		env := map[string]string{
			"AWS_ENDPOINT_URL": server.URL, "AWS_ACCESS_KEY_ID": "key", "AWS_SECRET_ACCESS_KEY": "secret", "AWS_REGION": "us-east-1",
		}
		err := open(t, "s3://depots/history", func(name string) string { return env[name] }).Create(t.Context(), "archive", []byte("id"))
		if (err == nil) != (conflicts == 1) || puts.Load() != min(conflicts+1, 3) {
			t.Errorf("with %d conflicts, it ends after %d requests with %v", conflicts, puts.Load(), err)
		}
	}
}

func TestAProfileAloneIsLookedUpInTheUsualFile(t *testing.T) {
	home := t.TempDir()
	t.Setenv("HOME", home)
	t.Setenv("AWS_SHARED_CREDENTIALS_FILE", "")
	check(t, os.Mkdir(filepath.Join(home, ".aws"), 0o700))
	check(t, os.WriteFile(filepath.Join(home, ".aws", "credentials"), []byte("[depots]\naws_access_key_id = key\naws_secret_access_key = secret\n"), 0o600))
	store := answering(t, "HTTP/1.1 200 OK\nContent-Length: 2\n\nid", map[string]string{"AWS_PROFILE": "depots"})
	if got, err := get(t.Context(), store, "archive"); string(got) != "id" {
		t.Errorf("read %q: %v", got, err)
	}
}

func TestAFoldersStampOutlastsARenameButNoCopy(t *testing.T) {
	root := t.TempDir()
	stampOf := func(folder string) string {
		stamp, err := archive.Folder(filepath.Join(root, folder)).Stamp(t.Context(), "archive")
		check(t, err)
		return stamp
	}
	check(t, archive.Folder(filepath.Join(root, "first")).Create(t.Context(), "archive", []byte("id")))
	first := stampOf("first")
	check(t, os.Rename(filepath.Join(root, "first"), filepath.Join(root, "renamed")))
	check(t, os.CopyFS(filepath.Join(root, "first"), os.DirFS(filepath.Join(root, "renamed"))))
	if stampOf("renamed") != first || stampOf("first") == first {
		t.Errorf("it was %s, is now %s, and the copy has %s", first, stampOf("renamed"), stampOf("first"))
	}
}
