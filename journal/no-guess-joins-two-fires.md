# No guess joins two fires

Hot readings that are over ten minutes apart may be one fire at a slow sensor, or several fires whose clear readings went to another post. 0.6.0 guessed, by an even pace
and by which posts had been in reach. Each of its guesses had been added to mend the one before, and two scripts still showed hidden fires: three fires with one alert, and six with three.

## Options

| option | hidden fires | repeated alerts |
| --- | --- | --- |
| Guess by pace and reach, as 0.6.0 did. | The strict model fails at its 25th seed, and the one with two posts at its second. | few |
| Share every clear reading between posts. Not built. | They stay hidden while the posts are apart. | few |
| Trust the numbers of the flow for any post. Not built. | A sensor may send its clear readings to a post by number. | fewer for `any_post` |
| Trust numbers only in a fleet with one post, and let a rule state a gap. **Chosen.** | There are none in 2,500 seeds. | A slow sensor raises one for each reading, until its rule has a gap. |

`keeps_pace`, the list of silences and `reach.rs` are gone. A reading without the field is a clear one, unless the rule has a gap. The runs that 0.6.0 saved are dropped, since
they take in such readings, so a slow sensor's fire that spans the upgrade raises a second alert.

## What remains

- A gap is an operator's word that readings so close are one fire. [A later change](lulls-at-another-post.md) lets a clear reading at another post part them.
- With one post, a sensor that sends nothing when all is well looks like a slow one, for up to 90 minutes.
