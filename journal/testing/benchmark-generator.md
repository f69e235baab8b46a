# A generator that checks every answer

**The problem.** The generator shares 32 cores with the servers, has to reach 200,000 operations a second, and must check
each 50-row page against the promises. It must also run on several machines at once, and again and again on data loaded once.

**Who knows what.** The obvious split gives each generator some merchants, so that it knows their pages whole. But the
busiest merchant has a tenth of the traffic, so with more than ten generators one of them carries more than its share, and
no hot merchant could ever be hotter than one machine can make it. We split by id instead. Every part writes to every merchant,
and holds its own orders to the promises. Each order is still checked by somebody, though only in the pages that its owner reads.

**Checking a page.** Ids rise with `created_at`, and all other fields are a hash of the id. A merchant's orders are one sorted
slice with three times for each, so a check is one walk beside the page, under that merchant's lock. `BenchmarkCheckPage`
took 1.6 µs and no allocation. Half of the closes take the oldest order, so trimming the front is enough to bound the slice.
The price: the benchmark's data has no ties in its sort key. Other tests cover those.

**Pacing.** Go's timers wake an idle process a millisecond late, which is more than a lookup takes, and spinning would take a
core from the servers. The schedule sleeps in `nanosleep`. A send is then 0.12 to 0.18 ms late at the median, on a busy machine,
and that is part of every wait that we report. We did not build the other two.

**Where its CPU goes.** We expected the checks and the decoding to matter. In a profile at 15,000 operations a second,
system calls and futexes were over a third of the process, and all the work of `list`, with the client's share and the check, was 9%.
The cost per operation falls with the rate as wake-ups are shared: about 200 µs at 2,000 a second and 70 µs at 25,000, client included.

**A false alarm.** The first run at 50,000 a second reported two emails with two owners. The store was right. A busy account had won
a race for an email and changed it again before its slower rival arrived, so the rival rightly won too. What gave it away was a third
alarm: a login with one of those emails, which the generator had listed as given up. An account now keeps its email until every rival's
claim has ended. A mix of mostly email changes on 300 accounts then ran 100,000 operations clean.

**A hot value that was never hot.** With a million orders loaded, the build's sample would spread status=open in advance, and `hot`
would measure no detection at all. So that scenario loads 150,000.
