//! How a file's name travels: in the head of its first piece, where it is sealed but not encrypted.

use embermesh_api::is_file_name;

use crate::piece::{Extension, Head};

/// It is even, so a destination that does not know it takes the file without its name.
const NAME_KIND: u16 = 12;

pub fn name_extension(name: &str) -> Extension {
    Extension { kind: NAME_KIND, value: name.into() }
}

/// Any source can put any bytes there, so a name that is unfit for a file is left out.
pub fn name_in(head: &Head) -> Option<String> {
    let value = &head.extensions.iter().find(|extension| extension.kind == NAME_KIND)?.value;
    str::from_utf8(value).ok().filter(|name| is_file_name(name)).map(str::to_owned)
}
