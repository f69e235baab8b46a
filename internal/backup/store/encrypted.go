package store

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"

	"filippo.io/age"
)

// An age file is a header, and then chunks of this size, each followed by a tag.
const (
	ageIntro              = "age-encryption.org/"
	ageChunkBytes, ageTag = 64 << 10, 16
)

// otherRecipientsBytes leaves room in the header of a file that the age command has encrypted again, for more keys than ours.
const otherRecipientsBytes = 64 << 10

// Undecryptable is the error for a file that a key does not open.
type Undecryptable struct {
	Place, Name, Why string
}

func (u *Undecryptable) Error() string {
	return fmt.Sprintf("%s/%s cannot be decrypted: %s", u.Place, u.Name, u.Why)
}

// IsEncrypted reports whether a file was written by an encrypted store.
func IsEncrypted(data []byte) bool { return bytes.HasPrefix(data, []byte(ageIntro)) }

// NewKey returns the text of a key file, as age-keygen writes it.
func NewKey() ([]byte, error) {
	identity, err := age.GenerateX25519Identity()
	if err != nil {
		return nil, err
	}
	return []byte(identity.String() + "\n"), nil
}

// encrypted keeps each file as an age file. Names and sizes are not hidden.
type encrypted struct {
	Store
	identity  age.Identity
	recipient age.Recipient
	// headerBytes is the same for every file of one recipient.
	headerBytes int64
}

// Encrypted returns a store that encrypts what it puts into another, and reads nothing that is not encrypted.
// The key is the text of a file with one age identity.
func Encrypted(s Store, key []byte) (Store, error) {
	identities, err := age.ParseIdentities(bytes.NewReader(key))
	if err != nil || len(identities) != 1 { // The error might quote the key.
		return nil, errors.New("a backup's key file has one line that begins with AGE-SECRET-KEY-, as `ledgerline backup new-key` writes it")
	}
	e := &encrypted{Store: s, identity: identities[0]}
	switch identity := e.identity.(type) {
	case *age.X25519Identity:
		e.recipient = identity.Recipient()
	case *age.HybridIdentity:
		e.recipient = identity.Recipient()
	default:
		return nil, errors.New("this kind of age key is not supported")
	}
	empty, err := e.encrypt(nil)
	e.headerBytes = int64(len(empty)) - ageTag
	return e, err
}

// storedBytes returns the most that a file of some size takes.
func (e *encrypted) storedBytes(size int64) int64 {
	return e.headerBytes + size + (size/ageChunkBytes+1)*ageTag
}

func (e *encrypted) encrypt(data []byte) ([]byte, error) {
	out := bytes.NewBuffer(make([]byte, 0, e.storedBytes(int64(len(data)))))
	w, err := age.Encrypt(out, e.recipient)
	if err != nil {
		return nil, err
	}
	_, err = w.Write(data)
	err = errors.Join(err, w.Close())
	return out.Bytes(), err
}

func (e *encrypted) decrypt(name string, stored []byte) ([]byte, error) {
	if !IsEncrypted(stored) {
		return nil, &Undecryptable{e.String(), name, "it is not encrypted; leave the key out, or use a new place for an encrypted backup"}
	}
	data := bytes.NewBuffer(make([]byte, 0, len(stored)+bytes.MinRead))
	r, err := age.Decrypt(bytes.NewReader(stored), e.identity)
	if _, wrongKey := errors.AsType[*age.NoIdentityMatchError](err); wrongKey {
		return nil, &Undecryptable{e.String(), name, "it was encrypted with another key, or its start has been changed"}
	} else if err == nil {
		_, err = io.Copy(data, r)
	}
	if err != nil {
		return nil, &Undecryptable{e.String(), name, "it has been changed or cut short"}
	}
	return data.Bytes(), nil
}

func (e *encrypted) Put(ctx context.Context, name string, data []byte) error {
	stored, err := e.encrypt(data)
	if err != nil {
		return err
	}
	return e.Store.Put(ctx, name, stored)
}

func (e *encrypted) Get(ctx context.Context, name string, maxBytes int64) ([]byte, error) {
	stored, err := e.Store.Get(ctx, name, e.storedBytes(maxBytes)+otherRecipientsBytes)
	if err != nil {
		return nil, err
	}
	return e.decrypt(name, stored)
}

// Swap reads the file again, since no two encryptions of one text are alike.
func (e *encrypted) Swap(ctx context.Context, name string, old, data []byte) error {
	var stored []byte
	if old != nil {
		var err error
		if stored, err = e.Store.Get(ctx, name, e.storedBytes(int64(len(old)))+otherRecipientsBytes); errors.Is(err, fs.ErrNotExist) || errors.Is(err, ErrTooLarge) {
			return ErrChanged
		} else if err != nil {
			return err
		}
		if found, err := e.decrypt(name, stored); err != nil || !bytes.Equal(found, old) {
			return ErrChanged
		}
	}
	next, err := e.encrypt(data)
	if err != nil {
		return err
	}
	return e.Store.Swap(ctx, name, stored, next)
}

// List returns the sizes that Get would. A file that was cut short has a smaller one, which may be negative.
func (e *encrypted) List(ctx context.Context) (map[string]int64, error) {
	sizes, err := e.Store.List(ctx)
	for name, size := range sizes {
		body := size - e.headerBytes
		chunks := max((body+ageChunkBytes+ageTag-1)/(ageChunkBytes+ageTag), 1)
		sizes[name] = body - chunks*ageTag
	}
	return sizes, err
}
