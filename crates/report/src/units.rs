//! Quantities, written for people.

use embermesh_lab::Wait;

/// With commas between thousands.
pub fn count(number: u64) -> String {
    match number / 1000 {
        0 => number.to_string(),
        thousands => format!("{},{:03}", count(thousands), number % 1000),
    }
}

pub fn seconds(seconds: f64) -> String {
    match seconds {
        0.0 => "0 s".to_owned(),
        ..1.0 => format!("{} ms", short(seconds * 1e3)),
        ..600.0 => format!("{} s", short(seconds)),
        ..3600.0 => format!("{} min", short(seconds / 60.0)),
        _ => format!("{} h", short(seconds / 3600.0)),
    }
}

pub fn wait(Wait { seconds: length_s, at_least }: Wait) -> String {
    format!("{}{}", if at_least { "≥ " } else { "" }, seconds(length_s))
}

/// A time on the run's clock, as the replay shows it.
pub fn moment(t_s: f64) -> String {
    let whole = t_s as u64;
    if t_s < 600.0 {
        format!("{whole} s")
    } else {
        format!("{}:{:02}:{:02}", whole / 3600, whole / 60 % 60, whole % 60)
    }
}

pub fn bytes(bytes: f64) -> String {
    let mut units = [(1e9, "GB"), (1e6, "MB"), (1e3, "kB")].into_iter();
    let (scale, unit) = units.find(|&(scale, _)| bytes >= scale).unwrap_or((1.0, "B"));
    format!("{} {unit}", short(bytes / scale))
}

pub fn percent(share: f64) -> String {
    format!("{}%", short(100.0 * share))
}

/// About three figures, without trailing zeros.
pub fn short(number: f64) -> String {
    let scale = match number {
        ..10.0 => 100.0,
        ..100.0 => 10.0,
        _ => 1.0,
    };
    ((number * scale).round() / scale).to_string()
}
