//! The compact encoding used on air and on disk: LEB128 integers, and fields in declaration order.

use alloc::boxed::Box;
use alloc::string::String;
use alloc::vec::Vec;

/// What [`Wire::encode`] appends to. The macros name it, since a crate without `std` has no `Vec` in scope.
pub type Buffer = Vec<u8>;

/// Bytes that do not decode. The text names what was wrong.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("malformed data: {0}")]
pub struct Malformed(pub &'static str);

/// A cursor over untrusted bytes. No method panics or allocates.
#[derive(Clone, Debug)]
pub struct Reader<'a>(&'a [u8]);

impl<'a> Reader<'a> {
    pub fn new(bytes: &'a [u8]) -> Self {
        Self(bytes)
    }

    pub fn get<T: Wire>(&mut self) -> Result<T, Malformed> {
        T::decode(self)
    }

    pub fn take(&mut self, len: usize) -> Result<&'a [u8], Malformed> {
        self.0.split_off(..len).ok_or(Malformed("ends too soon"))
    }

    pub fn rest(&self) -> &'a [u8] {
        self.0
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

/// A value with one encoding. Decoding allocates no more than a small multiple of its input.
pub trait Wire: Sized {
    fn encode(&self, out: &mut Vec<u8>);
    fn decode(input: &mut Reader) -> Result<Self, Malformed>;

    fn to_bytes(&self) -> Vec<u8> {
        let mut out = Vec::new();
        self.encode(&mut out);
        out
    }

    fn from_bytes(bytes: &[u8]) -> Result<Self, Malformed> {
        let mut input = Reader::new(bytes);
        let value = input.get()?;
        if input.is_empty() { Ok(value) } else { Err(Malformed("bytes after the end")) }
    }
}

/// Implements [`Wire`] for a struct as the listed fields in order.
#[macro_export]
macro_rules! wire_struct {
    ($name:ty { $($field:tt),* $(,)? }) => {
        impl $crate::Wire for $name {
            fn encode(&self, out: &mut $crate::Buffer) {
                $($crate::Wire::encode(&self.$field, out);)*
            }

            fn decode(input: &mut $crate::Reader) -> Result<Self, $crate::Malformed> {
                Ok(Self { $($field: input.get()?),* })
            }
        }
    };
}

/// Implements [`Wire`] for an enum as a tag byte, then the variant's fields in order.
#[macro_export]
macro_rules! wire_enum {
    ($name:ty { $($tag:literal => $variant:ident $(($inner:ident))? $({ $($field:ident),* })?),* $(,)? }) => {
        impl $crate::Variant for $name {
            const TAGS: &'static [u8] = &[$($tag),*];

            fn variant(&self) -> &'static str {
                match self {
                    $(Self::$variant { .. } => stringify!($variant),)*
                }
            }
        }

        impl $crate::Wire for $name {
            fn encode(&self, out: &mut $crate::Buffer) {
                match self {
                    $(Self::$variant $(($inner))? $({ $($field),* })? => {
                        out.push($tag);
                        $($crate::Wire::encode($inner, out);)?
                        $($($crate::Wire::encode($field, out);)*)?
                    })*
                }
            }

            fn decode(input: &mut $crate::Reader) -> Result<Self, $crate::Malformed> {
                match input.get::<u8>()? {
                    $($tag => {
                        $(let $inner = input.get()?;)?
                        $($(let $field = input.get()?;)*)?
                        Ok(Self::$variant $(($inner))? $({ $($field),* })?)
                    })*
                    _ => Err($crate::Malformed(concat!("unknown ", stringify!($name)))),
                }
            }
        }
    };
}

/// Every [`wire_enum!`] can name its variants, for counts of what is on air.
pub trait Variant {
    const TAGS: &'static [u8];

    fn variant(&self) -> &'static str;

    /// The tag that `bytes` begin with, if this release has no such variant.
    fn unknown_tag(bytes: &[u8]) -> Option<u8> {
        bytes.first().copied().filter(|tag| !Self::TAGS.contains(tag))
    }
}

impl Wire for u8 {
    #[inline]
    fn encode(&self, out: &mut Vec<u8>) {
        out.push(*self);
    }

    #[inline]
    fn decode(input: &mut Reader) -> Result<Self, Malformed> {
        Ok(input.take(1)?[0])
    }
}

impl Wire for u64 {
    #[inline]
    fn encode(&self, out: &mut Vec<u8>) {
        let mut left = *self;
        while left >= 0x80 {
            out.push(left as u8 | 0x80);
            left >>= 7;
        }
        out.push(left as u8);
    }

    #[inline]
    fn decode(input: &mut Reader) -> Result<Self, Malformed> {
        let mut value = 0;
        for shift in (0..64).step_by(7) {
            let byte: u8 = input.get()?;
            if shift == 63 && byte > 1 {
                break;
            }
            value |= u64::from(byte & 0x7f) << shift;
            if byte < 0x80 {
                return Ok(value);
            }
        }
        Err(Malformed("integer too large"))
    }
}

macro_rules! narrow_integers {
    ($($int:ty),*) => {$(
        impl Wire for $int {
            #[inline]
            fn encode(&self, out: &mut Vec<u8>) {
                (*self as u64).encode(out);
            }

            #[inline]
            fn decode(input: &mut Reader) -> Result<Self, Malformed> {
                input.get::<u64>()?.try_into().map_err(|_| Malformed("integer too large"))
            }
        }
    )*};
}
narrow_integers!(u16, u32, usize);

/// Zigzag, so that small negative numbers stay short.
impl Wire for i64 {
    fn encode(&self, out: &mut Vec<u8>) {
        (((self << 1) ^ (self >> 63)) as u64).encode(out);
    }

    fn decode(input: &mut Reader) -> Result<Self, Malformed> {
        let folded: u64 = input.get()?;
        Ok((folded >> 1) as i64 ^ -((folded & 1) as i64))
    }
}

impl Wire for bool {
    fn encode(&self, out: &mut Vec<u8>) {
        out.push(u8::from(*self));
    }

    fn decode(input: &mut Reader) -> Result<Self, Malformed> {
        match input.get::<u8>()? {
            0 => Ok(false),
            1 => Ok(true),
            _ => Err(Malformed("not a boolean")),
        }
    }
}

impl<const N: usize> Wire for [u8; N] {
    fn encode(&self, out: &mut Vec<u8>) {
        out.extend_from_slice(self);
    }

    fn decode(input: &mut Reader) -> Result<Self, Malformed> {
        let mut bytes = [0; N];
        bytes.copy_from_slice(input.take(N)?);
        Ok(bytes)
    }
}

impl<T: Wire> Wire for Option<T> {
    fn encode(&self, out: &mut Vec<u8>) {
        self.is_some().encode(out);
        if let Some(value) = self {
            value.encode(out);
        }
    }

    fn decode(input: &mut Reader) -> Result<Self, Malformed> {
        input.get::<bool>()?.then(|| input.get()).transpose()
    }
}

impl<T: Wire> Wire for Box<T> {
    fn encode(&self, out: &mut Vec<u8>) {
        (**self).encode(out);
    }

    fn decode(input: &mut Reader) -> Result<Self, Malformed> {
        input.get().map(Box::new)
    }
}

impl<T: Wire> Wire for Vec<T> {
    fn encode(&self, out: &mut Vec<u8>) {
        self.len().encode(out);
        self.iter().for_each(|item| item.encode(out));
    }

    /// Grows item by item, so a false count runs out of input before it can reserve memory.
    fn decode(input: &mut Reader) -> Result<Self, Malformed> {
        (0..input.get::<usize>()?).map(|_| input.get()).collect()
    }
}

impl Wire for String {
    fn encode(&self, out: &mut Vec<u8>) {
        self.len().encode(out);
        out.extend_from_slice(self.as_bytes());
    }

    fn decode(input: &mut Reader) -> Result<Self, Malformed> {
        let len = input.get()?;
        str::from_utf8(input.take(len)?).map(String::from).map_err(|_| Malformed("text is not UTF-8"))
    }
}

impl<A: Wire, B: Wire> Wire for (A, B) {
    fn encode(&self, out: &mut Vec<u8>) {
        self.0.encode(out);
        self.1.encode(out);
    }

    fn decode(input: &mut Reader) -> Result<Self, Malformed> {
        Ok((input.get()?, input.get()?))
    }
}
