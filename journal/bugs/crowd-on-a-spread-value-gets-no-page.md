# A crowd on a spread value got no page

**Who found it.** An outside test, at e3f7414d.

**How it showed.** Under four times the capacity, on a value spread over 64 shards, pages with tokens fell from 1,000 a second to under 90, and at times all pages to none.

**The cause.** A shared page with tokens was thrown away after 100 ms, and made again for up to 128 of its askers, at 64 calls each. A window began a further page every 10 ms, however many were under way. We traced three more causes. An overloaded lane's turns grew to over a second, and admission ran only between them. It let writes in again whenever the lookups ebbed for a tick. And one node went on taking writes that the other two had to follow, while those refused nearly all their lookups.

**The fix.** A query waits for its own tokens before it joins a page. A shared page is given up only when it takes far longer than others, and no further one begins while it stands at the gate. Admission also runs within a long turn. A lane that stays behind without any writes of its own says so in heartbeats, from data format 7 on, and a node refuses writes if most of its peers say that. [The decision](../cluster/work-does-not-grow-with-the-wait.md) has the runs.

**The cost.** A token that is late at another bucket than the first holds up those who share its page for a second, instead of 100 ms. Beyond eight of them are then refused.

**Tests.** `TestASlowPageOfASpreadValueIsNotMadeAgainForEachTokenThatSharesIt`, `TestARelayGoesOnSharingPagesWithTokensWhileAllAreSlow`, `TestARelayAsksAShardThatDoesNotAnswerEverMoreSeldom`, `TestALongTurnShowsItsDelayBeforeItEnds`, `TestLookupsThatEbbAndFlowAreShedByALaneThatStaysBehind` and `TestALaneWhoseFollowersAreHelplessRefusesWritesButNoLookups`.
