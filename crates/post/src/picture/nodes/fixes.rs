//! What a reading or an alert says of where its source is.

use embermesh_daemon::fleet::Position;

use crate::picture::fields::json;

/// A node reports where it is by sending a JSON object with a latitude and a longitude among its fields.
pub fn position_in(body: &[u8]) -> Option<Position> {
    if !Position::may_be_named_in(body) {
        return None;
    }
    let text = String::from_utf8_lossy(crate::without_byte_order_mark(body));
    // Firmware in C often sends the string's last zero too, so what follows the object is left unread.
    let (fields, Some(_)) = json::object_in(&text) else { return None };
    let outer = fields.iter().filter(|field| !field.is_inner);
    Position::among(outer.map(|field| (field.name.as_str(), field.value.as_deref().unwrap_or("[]")))).ok()?
}

/// Whether the text gives a position anywhere, in whatever form.
pub fn speaks_of_a_place(text: &str) -> bool {
    let text = text.to_lowercase();
    let words: Vec<_> = text.split(|c: char| !c.is_alphanumeric() && c != '.').filter(|it| !it.is_empty()).collect();
    let is_angle = |word: &str| word.contains(|c| matches!(c, '1'..='9'));
    let is_decimal = |word: &&str| word.contains('.') && is_angle(word);
    // Few measurements have as many decimals as an angle needs.
    let is_fine = |word: &&str| is_decimal(word) && word.split_once('.').is_some_and(|(_, tail)| tail.len() >= 4);
    let is_place = |rest: &[&str]| match rest[0].trim_end_matches('.') {
        name if matches!(name, "lat" | "gpslat") || name.contains("latitud") => {
            rest.get(1).is_some_and(|next| is_angle(next))
        }
        "at" | "gps" | "pos" | "position" | "loc" | "location" | "coords" | "coordinates" | "lonlat" | "lnglat" => {
            rest.get(1..3).is_some_and(|pair| pair.iter().all(is_decimal))
        }
        "n" | "s" if rest.get(1).is_some_and(|next| is_angle(next)) => {
            rest.iter().skip(2).take(3).any(|word| matches!(*word, "e" | "w" | "o"))
        }
        _ => rest.get(..2).is_some_and(|pair| pair.iter().all(is_fine)),
    };
    (0..words.len()).any(|at| is_place(&words[at..]))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_failed_measurement_or_a_stray_byte_does_not_hide_the_position_beside_it() {
        for body in [
            br#"{"humidity": NaN, "lat": 38.5, "lon": -122.7}"#.as_slice(),
            br#"{"t": [-Infinity, -nan, ovf, 1e999, 07], "say": "a \"NaN\\", "lat":38.5,"lon":-122.7}"#,
            b"{\"unit\": \"\xb0C\", \"lat\": 38.5, \"lon\": -122.7}\0",
            br#"{"lat": 38.5, "lat_dir": "N", "lon": 122.7, "lon_dir": "W", "fix": 3}"#,
            br#"{"target_lat": 1, "gpsLat": "38.5 N", "gpsLon": "122.7\u00b0 W"}"#,
        ] {
            let expected = Position { latitude: 38.5, longitude: -122.7 };
            assert_eq!(position_in(body), Some(expected), "{}", body.escape_ascii());
        }
    }

    #[test]
    fn a_place_is_noticed_in_text_that_gives_no_position() {
        assert!(
            ["fire at 38.60, -122.70", r#"{"coordinates": [-122.7, 38.6]}"#, "Lat. 38"]
                .into_iter()
                .all(speaks_of_a_place)
        );
        for text in ["FIRE 38.6012,-122.7034", "38°36'N 122°42'W", r#"{"pos": [38.6, -122.7]}"#, "latitud=38.6"] {
            assert!(speaks_of_a_place(text), "{text}");
        }
        assert!(
            !["wind S 12 km/h", "smoke at 41.5 ppm", r#"{"gps": {"lat": null}}"#, "latency 12"]
                .into_iter()
                .any(speaks_of_a_place)
        );
    }

    #[test]
    fn no_fix_is_no_position() {
        for body in [
            r#"{"lat": NaN, "lon": NaN}"#,
            r#"{"lat": 38.5, "lon": null}"#,
            r#"{"lat": 91, "lon": 181}"#,
            r#"{"lat": 38.5, "lon": -122.7, "fix": false}"#,
            r#"{"target_lat": 38.5, "target_lon": -122.7}"#,
            r#"{"location": [-77.0, 38.9]}"#,
            r#"{"lat": 38.5, "lon": -12"#,
        ] {
            assert_eq!(position_in(body.as_bytes()), None, "{body}");
        }
    }
}
