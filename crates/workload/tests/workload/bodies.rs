use embermesh_workload::{Error, Workload};

use crate::folders::CLEAN;
use crate::{Files, saved_and_loaded};

fn with_bodies(text: &str) -> Result<Workload, Error> {
    Workload::load(&Files::new(&[&CLEAN[..], &[("bodies.txt", text)]].concat()).path(""))
}

fn with_samples(keys: &str, file: &str, text: &str) -> Result<Workload, Error> {
    let plan = format!(
        "duration_s = 50\nradios.field = {{ rate_bps = 1000000, delay_ms = 5, mtu = 1200 }}\n\
         nodes = [{{ role = 'post', count = 2 }}, {{ role = 'sensor' }}]\n\
         [[traffic]]\nkind = 'alert'\nfrom = 'sensor'\nto = 'all_posts'\nlifetime_s = 60\nevery_s = 10\n{keys}"
    );
    Workload::load(&Files::new(&[("plan.toml", &*plan), (file, text)]).path("plan.toml"))
}

#[test]
fn a_given_body_replaces_the_length_of_its_row_and_is_saved() {
    let workload = with_bodies("NDEgQw==\r\n\nAP8=\n").unwrap();
    assert_eq!(workload.messages().map(|message| message.bytes).collect::<Vec<_>>(), [4, 300, 2, 80]);
    assert!(workload.bodies.iter().eq([(0, &b"41 C"[..]), (2, &[0, 255])]));
    assert_eq!(saved_and_loaded(&workload), workload);
}

#[test]
fn a_line_that_is_not_base64_or_has_no_message_is_named() {
    for (text, line, cause) in [("AP8=\n{\"t\":1}\n", 2, "not base64"), ("\n\n\n\nAP8=\n", 5, "only 4 messages")] {
        let error = with_bodies(text).unwrap_err();
        assert!(error.line == Some(line) && error.cause.contains(cause), "{error}");
    }
}

#[test]
fn a_sender_takes_the_samples_in_order_and_an_alert_has_one_body_for_all_posts() {
    let from_a_card = [("T.CSV", "a\rbb\r\nccc\r"), ("T.BASE64", "YQ==\rYmI=\rY2Nj\r")];
    for (file, text) in [("t.csv", "a\nbb\n\nccc\n"), ("t.base64", "YQ==\nYmI=\nY2Nj\n")].into_iter().chain(from_a_card)
    {
        let workload = with_samples(&format!("samples = '{file}'"), file, text).unwrap();
        let bodies: Vec<_> = workload.bodies.iter().map(|(_, body)| body).collect();
        let round = [&b"a"[..], b"bb", b"ccc"].repeat(3);
        assert!(round.windows(5).any(|lines| *lines == bodies[..5]) && bodies[..5] == bodies[5..], "{bodies:?}");
        assert_eq!(saved_and_loaded(&workload), workload);
    }
}

#[test]
fn traffic_needs_either_a_length_or_some_samples() {
    let cases =
        [("", "either `bytes` or"), ("bytes = 3\nsamples = 't'", "either `bytes` or"), ("samples = 't'", "no samples")];
    for (keys, cause) in cases {
        let error = with_samples(keys, "t", "\n").unwrap_err();
        assert!(error.cause.contains(cause), "{error}");
    }
}
