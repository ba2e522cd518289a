use embermesh_workload::number::{Axis, position};

use crate::folders::{CLEAN, load_with};

/// What `value` is taken for, in a file whose `at_s` shows the decimal mark or does not.
fn read(separator: &str, at_s: &str, value: &str) -> Option<f64> {
    let text = format!("node|fault|at_s|for_s|value\n1|clock|\"{at_s}\"|1|\"{value}\"").replace('|', separator);
    load_with("faults.csv", text).ok().map(|workload| workload.faults[0].value)
}

#[test]
fn a_number_that_has_one_reading_is_read_in_any_file() {
    for value in ["1,234.5", "1.234,5", "1 234,5", "1\u{202f}234.5", "1'234.5", "+1234.5", "1,2345E+03"] {
        assert_eq!((read(",", "1", value), read(";", "1", value)), (Some(1234.5), Some(1234.5)), "{value}");
    }
    assert_eq!(read(",", "1", "12,34,567"), Some(1_234_567.0));
    assert_eq!(read(",", "1 s", "(7200)"), Some(-7200.0));
    for value in ["1,23.4", "1.234.5", "12 34,5", "1,234 5", "5%", "5 ms", "--5", "(-5)", ",", "e5", "inf"] {
        assert_eq!(read(";", "1", value), None, "{value}");
    }
}

#[test]
fn a_number_that_has_two_is_read_as_the_files_others_show() {
    assert_eq!([read(";", "0.5", "1,234"), read(";", "0,5", "1,234")], [Some(1234.0), Some(1.234)]);
    assert_eq!([read(",", "0.5", "1.234"), read(",", "0,5", "1.234")], [Some(1.234), Some(1234.0)]);
    assert_eq!([read(",", "1", "1.234"), read(",", "1", "1,234"), read(";", "1", "1.234")], [Some(1.234), None, None]);
}

#[test]
fn a_loss_may_be_a_percentage_and_a_setting_may_have_an_exponent() {
    let clean = load_with("", "");
    assert_eq!(load_with("contacts.csv", CLEAN[2].1.replace("0.005", "0.5%")), clean);
    assert_eq!(load_with("workload.toml", CLEAN[0].1.replace("1000000", "1e6").replace("1200", "1200.0")), clean);
    assert!(load_with("workload.toml", CLEAN[0].1.replace("1200", "1200.5")).is_err());
}

#[test]
fn a_position_may_be_written_as_maps_and_receivers_show_it() {
    let forms = [
        "38.5,-122.75",
        "(38.5, \u{2212}122.75)",
        "38.5 -122.75",
        "38,5 -122,75",
        "38,5;-122,75",
        "38,5,-122,75",
        "38.5° N, 122.75° W",
        "38°30'00.0\"N 122°45'00.0\"W",
        "N 38° 30.000' W 122° 45.000'",
    ];
    for form in forms {
        assert_eq!(position(form), Ok([38.5, -122.75]), "{form}");
    }
    for form in ["38.5", "-122.75,38.5", "38,5,12", "38 30 12", "122.75 W, 38.5 N"] {
        assert!(position(form).is_err(), "{form}");
    }
    for text in ["-38.5 S", "38.5 E", "38°61'", "38.5°30'", "NaN", "3830.5"] {
        assert!(Axis::Latitude.degrees(text).is_err(), "{text}");
    }
}
