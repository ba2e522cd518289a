//! Like things compress best side by side, so a packet's facts are laid out in columns, down to the numbers in readings.

use embermesh_bundle::{Malformed, Reader, Wire};

/// Stands for a number that was taken out of a text. No UTF-8 has this byte.
const GAP: u8 = 0xff;
const MOST_DIGITS: usize = 18;
const LEVEL: i32 = 6;

pub fn compress(bytes: &[u8]) -> Vec<u8> {
    let mut packed = Vec::with_capacity(zstd_safe::compress_bound(bytes.len()));
    zstd_safe::compress(&mut packed, bytes, LEVEL).expect("there is room for the worst case");
    packed.shrink_to_fit();
    packed
}

pub fn expand(packed: &[u8], most_bytes: usize) -> Result<Vec<u8>, Malformed> {
    let len = zstd_safe::get_frame_content_size(packed).ok().flatten().filter(|&len| len <= most_bytes as u64);
    let mut bytes = Vec::with_capacity(len.ok_or(Malformed("it would expand too far"))? as usize);
    zstd_safe::decompress(&mut bytes, packed).map_err(|_| Malformed("it does not expand"))?;
    Ok(bytes)
}

/// Moves the text's first number to the first column, and so on. Returns what is left.
pub fn take_numbers(text: &str, columns: &mut Vec<Vec<u8>>) -> Vec<u8> {
    let (mut shape, mut column) = (Vec::new(), 0);
    for run in text.as_bytes().chunk_by(|a, b| a.is_ascii_digit() == b.is_ascii_digit()) {
        if !run[0].is_ascii_digit() || run.len() > MOST_DIGITS {
            shape.extend(run);
            continue;
        }
        shape.extend(run[..run.len() - 1].iter().take_while(|&&digit| digit == b'0'));
        shape.push(GAP);
        columns.resize(columns.len().max(column + 1), Vec::new());
        run.iter().fold(0, |number, digit| 10 * number + u64::from(digit - b'0')).encode(&mut columns[column]);
        column += 1;
    }
    shape
}

pub fn put_numbers(shape: &[u8], columns: &mut [Reader]) -> Result<String, Malformed> {
    let (mut text, mut columns) = (Vec::new(), columns.iter_mut());
    for &byte in shape {
        if byte == GAP {
            let number: u64 = columns.next().ok_or(Malformed("a column is missing"))?.get()?;
            text.extend(number.to_string().bytes());
        } else {
            text.push(byte);
        }
    }
    String::from_utf8(text).map_err(|_| Malformed("text is not UTF-8"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn text_comes_back_to_the_byte() {
        let texts = ["", "0", "000", "t=-07.50 °C", "99999999999999999999999 and 1e09", r#"{"a":1,"b":[2,3.00]}"#];
        let mut columns = Vec::new();
        let shapes = texts.map(|text| take_numbers(text, &mut columns));
        let mut readers: Vec<_> = columns.iter().map(|column| Reader::new(column)).collect();
        assert_eq!(shapes.map(|shape| put_numbers(&shape, &mut readers).unwrap()), texts);
    }

    #[test]
    fn what_would_expand_too_far_is_refused() {
        let packed = compress(&[0; 1000]);
        assert_eq!((expand(&packed, 1000).unwrap().len(), expand(&packed, 999).is_err()), (1000, true));
    }
}
