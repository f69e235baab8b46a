package backup_test

import (
	"bytes"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
)

func encryptedByCommands(r rig) {
	keys, place, plainPlace := r.TempDir(), r.TempDir(), r.TempDir()
	key, other := filepath.Join(keys, "shop.key"), filepath.Join(keys, "other.key")
	run := func(refusal string, args ...string) {
		r.Helper()
		if _, err := r.run(args...); refusal == "" {
			r.check(err)
		} else {
			r.refused(err, refusal)
		}
	}
	run("", "backup", "new-key", key)
	run("", "backup", "new-key", other)
	run("exists", "backup", "new-key", key)
	r.createAccounts("accounts", 40)
	run("--key-file", "backup", "--to", place, "--key-file", "")
	for range 2 {
		run("", "backup", "--to", place, "--key-file", key, "--timeout", "1m")
	}
	run("", "backup", "--to", plainPlace, "--timeout", "1m")
	run("", "backup", "prune", "--from", place, "--key-file", key, "--retain", "0")

	files := func() map[string]string {
		found := map[string]string{}
		r.check(filepath.WalkDir(place, func(path string, d fs.DirEntry, err error) error {
			if err == nil && !d.IsDir() && !strings.HasPrefix(d.Name(), ".") {
				var data []byte
				data, err = os.ReadFile(path)
				found[path] = string(data)
			}
			return err
		}))
		return found
	}
	before := files()
	for _, command := range [][]string{{"backup", "--to"}, {"backup", "verify", "--from"}, {"restore", "--from"}, {"backup", "prune", "--retain", "0", "--from"}} {
		run("is encrypted", append(command, place)...)
		run("another key", append(command, place, "--key-file", other)...)
		run("is not encrypted", append(command, plainPlace, "--key-file", key)...)
	}
	var records string
	for path, data := range files() {
		if !strings.HasPrefix(data, "age-encryption.org/") || before[path] != data {
			r.Errorf("%s is not encrypted, or a refused command has written it", path)
		}
		if strings.Contains(path, "records-") {
			records = path
		}
	}
	restore := []string{"restore", "--from", place, "--key-file", key, "--table", "accounts", "--as", "copy", "--timeout", "1m"}
	whole := []byte(before[records])
	for _, at := range []int{0, 60, len(whole) - 1} {
		changed := bytes.Clone(whole)
		changed[at] ^= 1
		r.check(os.WriteFile(records, changed, 0o600))
		run(filepath.Base(records)+" is damaged", "backup", "verify", "--from", place, "--key-file", key)
	}
	run("is damaged", restore...)
	r.check(os.WriteFile(records, whole, 0o600))
	run("", restore...)
	r.has("copy", r.read("accounts"))
}
