//! Finds the row that another copy of a reading has left.
//!
//! A reading can come both in the inbox and from another post, with ages that differ a little. If its node sent it to
//! several posts by number, each copy has another id too, and only its figures and its time show it to be the same.

use anyhow::Result;
use embermesh_bundle::Wire;

use super::{Database, Figure, MINUTE_MS, Reading};

/// Ages are bounds, so two copies can seem to have been taken this far apart.
const SAME_READING_WITHIN_MS: u64 = 10_000;
/// Of a row's id, so many bits are a digest of its message's.
const DIGEST_BITS: u32 = 40;

/// A row's moment and figures.
type Contents = (i64, Vec<u8>);

impl Database {
    /// The id of the reading's row, and what is in that row so far.
    pub(super) fn row_for(&self, reading: &Reading, figures: &[(u32, Figure)]) -> Result<(i64, Option<Contents>)> {
        let [a, b, c, d, e, ..] = *blake3::hash(&reading.id.to_bytes()).as_bytes();
        let (own_id, flow) = (i64::from_le_bytes([a, b, c, d, e, 0, 0, 0]), reading.id.flow);
        let same = self.rows_near(reading, own_id, own_id)?.pop();
        if same.is_some() || flow.is_for_any_post() {
            return Ok((own_id, same.map(|(_, contents)| contents)));
        }
        // The row of hearsay has a negative id, which also says what post the reading was for.
        let told_id = !((i64::from(flow.destination.0) << DIGEST_BITS | own_id) & i64::MAX);
        let apart_ms = |(at, _): &Contents| at.abs_diff(reading.at.0.cast_signed());
        let is_a_copy = |(id, contents): &(i64, Contents)| {
            let is_for_another_post = id >> DIGEST_BITS != told_id >> DIGEST_BITS;
            *id == told_id
                || (is_for_another_post && apart_ms(contents) <= SAME_READING_WITHIN_MS && agree(figures, &contents.1))
        };
        let rows = self.rows_near(reading, i64::MIN, if reading.is_hearsay { i64::MAX } else { -1 })?;
        let copy = rows.into_iter().filter(is_a_copy).min_by_key(|(id, contents)| (*id != told_id, apart_ms(contents)));
        match copy {
            None => Ok((if reading.is_hearsay { told_id } else { own_id }, None)),
            Some((id, contents)) if reading.is_hearsay => Ok((id, Some(contents))),
            // The row changes hands, so that it stands for no second reading of this post's own.
            Some((id, contents)) => {
                let sql = "UPDATE readings SET id = ? WHERE minute = ? AND node = ? AND id = ?";
                self.run(sql, (own_id, contents.0 / MINUTE_MS, flow.source.0, id))?;
                Ok((own_id, Some(contents)))
            }
        }
    }

    fn rows_near(&self, reading: &Reading, first_id: i64, last_id: i64) -> Result<Vec<(i64, Contents)>> {
        let sql = "SELECT id, minute * ?5 + ms, figures FROM readings
            WHERE minute IN (?1 - 1, ?1, ?1 + 1) AND node = ?2 AND id BETWEEN ?3 AND ?4";
        let (minute, node) = (reading.at.0.cast_signed() / MINUTE_MS, reading.id.flow.source.0);
        let mut select = self.connection.prepare_cached(sql)?;
        let rows = select.query_map((minute, node, first_id, last_id, MINUTE_MS), |row| {
            let (id, at, figures) = row.try_into().unwrap_or_default();
            Ok((id, (at, figures)))
        })?;
        Ok(rows.collect::<Result<_, _>>()?)
    }
}

/// Another post tells only the beginning of a long reading, so either may have fewer.
fn agree(figures: &[(u32, Figure)], kept: &[u8]) -> bool {
    let kept = Vec::<(u32, Figure)>::from_bytes(kept).unwrap_or_default();
    let shared = figures.iter().filter(|figure| kept.contains(figure)).count();
    shared > 0 && shared == figures.len().min(kept.len())
}

#[cfg(test)]
mod tests {
    use std::path::Path;

    use embermesh_bundle::NodeId;

    use super::*;
    use crate::archive::database::Question;
    use crate::clock::Moment;
    use crate::picture::testing::Dice;

    #[test]
    fn a_reading_that_went_to_several_posts_counts_once_and_its_repeat_counts_again() {
        for seed in 0..200 {
            let (mut dice, mut copies) = (Dice::new(seed), Vec::new());
            // This is post 1, and the last two readings are for post 2 alone.
            let sent = [(0, 20, 1..4), (2, 20, 1..2), (4, 21, 1..4), (59, 21, 1..3), (90, 5, 2..3), (92, 5, 2..3)];
            for (seq, (second, value, posts)) in sent.into_iter().enumerate() {
                for post in posts.flat_map(|post| [post; 2]) {
                    let id = format!("9-{post}-reading-00c0ffee1234-{seq}").parse().unwrap();
                    let at = Moment(1000 * (600 + second) + dice.below(1500) as u64);
                    let mut fields = vec![("t".into(), value.into()), ("rh".into(), 7.0)];
                    fields.truncate(if post == 1 { 2 } else { 1 });
                    copies.push(Reading { id, at, fields, is_hearsay: post != 1 });
                }
            }
            dice.shuffle(&mut copies);
            let mut database = Database::open(Path::new(":memory:")).unwrap();
            database.write(&copies, None, u64::MAX, Moment(700_000)).unwrap();
            let question = Question { node: NodeId(9), field: None, span: Moment(0)..Moment(1 << 40), step_ms: 0 };
            let fields = database.series(&question, None).unwrap().fields;
            assert_eq!([fields["t"].len(), fields["rh"].len()], [6, 4], "seed {seed}");
        }
    }
}
