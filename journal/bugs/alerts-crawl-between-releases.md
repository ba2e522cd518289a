# Alerts crawl between posts while a fleet is partly upgraded

**Found by** a tester of the fixes, a model, on real processes beside 0.5.0. It came with
[the flags on routes](slow-free-route-passes-for-a-paid-one.md).

**How it showed.** Two posts shared their picture through two trucks with a metered link. On either release alone, an
alert crossed in 1 s. With only the trucks upgraded, five alerts of six had not crossed after 70 to 110 s. With only the
posts upgraded, they took up to 53 s.

**Cause.** A post paces the picture by its route's airtime. Release 0.5.0 finds that as the cost's remainder after whole
penalties of 50 s, and the flag of 2^28 left 43.5 s over. An upgraded post took an old truck's unflagged penalty for 50 s
of airtime.

**Fix.** Each flag is now worth a whole number of penalties. The picture takes any route of over 50 s for a last resort,
as 0.5.0 does.

**Test.** `links/alerts-crawl-between-releases.py` fails both ways without the fix. `cost.rs` has a unit test.

**Cost.** The picture treats a free route of over 50 s for 1,000 bytes as a paid one.

**Its twin** in the router made [an upgraded node pay twice](upgraded-node-pays-twice.md).
