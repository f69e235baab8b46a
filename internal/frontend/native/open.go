package native

// openRequests are those of a session that the host has, by id. Of several with one id, only the last is found.
//
// A session seldom has more than a few, and only a cancel looks one up. So each has a place that follows from its id,
// and the map is only for those whose place is taken.
type openRequests struct {
	few  [1 << placeBits]*request
	more map[uint64]*request
}

const placeBits = 4

// placeOf hashes the id, since a client may number its requests in steps.
func (o *openRequests) placeOf(id uint64) **request {
	return &o.few[id*0x9E3779B97F4A7C15>>(64-placeBits)]
}

func (o *openRequests) add(r *request) {
	switch place := o.placeOf(r.id); {
	case *place == nil || (*place).id == r.id:
		if *place = r; o.more != nil {
			delete(o.more, r.id)
		}
	case o.more == nil:
		o.more = map[uint64]*request{r.id: r}
	default:
		o.more[r.id] = r
	}
}

func (o *openRequests) find(id uint64) *request {
	if r := *o.placeOf(id); r != nil && r.id == id {
		return r
	}
	return o.more[id]
}

func (o *openRequests) remove(r *request) {
	if place := o.placeOf(r.id); *place == r {
		*place = nil
	} else if o.more[r.id] == r {
		delete(o.more, r.id)
	}
}
