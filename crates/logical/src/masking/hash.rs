//! The keyed hash: a permutation of all values that have the same shape.
//!
//! A digest that is cut to fit a column collides, and differs between columns of two lengths. A
//! permutation never collides, always fits, and depends on nothing but the key and the value.

use std::io::Write;
use std::ops::RangeInclusive;

use silt_base::{Error, Result};

use super::alphabet::Alphabet;

const SECRET_LENGTH_MIN: usize = 16;
const ROUNDS: u8 = 10;
/// The integers that fit a `smallint` are permuted together, and larger ones among those of their bit
/// length. So each stays within every type that held it.
const SMALL_BITS: u32 = 15;
/// Smaller halves would mix too little.
const BITS_MIN: u32 = 6;

/// How a value is spelled, as far as hashing cares.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Form {
    Text,
    Integer,
    /// A `uuid` or a `bytea`.
    Hexadecimal,
}

#[derive(Clone)]
pub struct MaskingKey([u8; 32]);

#[derive(Clone, Copy)]
struct Digit {
    value: u32,
    radix: u32,
}

impl MaskingKey {
    pub fn random() -> Self {
        Self(rand::random())
    }

    pub fn from_secret(secret: &[u8]) -> Result<Self> {
        if secret.len() < SECRET_LENGTH_MIN {
            return Err(Error::invalid(format_args!(
                "it needs {SECRET_LENGTH_MIN} letters or more"
            )));
        }
        Ok(Self(blake3::derive_key("Silt masking key, version 1", secret)))
    }

    /// Appends the hash of `field`. Both are in the text format of `COPY`. `None` if it has another form.
    pub(super) fn hash(&self, form: Form, field: &[u8], output: &mut Vec<u8>) -> Option<()> {
        let text = str::from_utf8(field).ok()?;
        match form {
            Form::Integer => write!(output, "{}", self.integer(text.parse().ok()?)).ok(),
            _ => self.letters(form, text, output),
        }
    }

    fn integer(&self, number: i64) -> i64 {
        if number <= 0 {
            // Zero and -1 stay, since they often mean "none".
            return if number == 0 { 0 } else { !self.integer(!number) };
        }
        let (first, count) = match number.ilog2() {
            ..SMALL_BITS => (1, (1 << SMALL_BITS) - 1),
            bits => (1 << bits, 1 << bits),
        };
        (first + self.permute_below(count, number as u64 - first)) as i64
    }

    /// Permutes the numbers below `count`, by permuting their bits until one of them results.
    fn permute_below(&self, count: u64, number: u64) -> u64 {
        let bits = count.next_power_of_two().ilog2().max(BITS_MIN);
        let digit = |bit| Digit { value: (number >> bit) as u32 & 1, radix: 2 };
        let mut digits = Vec::from_iter((0..bits).rev().map(digit));
        loop {
            self.permute(count, &mut digits);
            let hashed = digits.iter().fold(0, |sum, it| sum << 1 | u64::from(it.value));
            if hashed < count {
                return hashed;
            }
        }
    }

    /// Case has no part in the hash, and stays. So `lower()` and `citext` equate what they did.
    fn letters(&self, form: Form, text: &str, output: &mut Vec<u8>) -> Option<()> {
        let classified = text.chars().scan(false, |is_escaped, letter| {
            let place = Alphabet::of(form, letter).filter(|_| !*is_escaped);
            *is_escaped = letter == '\\' && !*is_escaped;
            Some((letter, place))
        });
        let places = classified.clone().filter_map(|(_, place)| place);
        let mut digits =
            Vec::from_iter(places.map(|(it, value)| Digit { value, radix: it.size() }));
        match &mut digits[..] {
            // It has no other half, so the network would shift every letter by the same amount.
            [lone] => lone.value = self.permute_below(lone.radix.into(), lone.value.into()) as u32,
            digits => self.permute(0, digits),
        }
        let mut digits = digits.into_iter();
        for (letter, place) in classified {
            let hashed = match place {
                None => letter,
                Some((alphabet, _)) => alphabet.letter(digits.next()?.value)?,
            };
            output.extend_from_slice(hashed.encode_utf8(&mut [0; 4]).as_bytes());
        }
        Some(())
    }

    /// A Feistel network: each round adds to one half a keyed hash of the other. Each `tweak` gives
    /// an unrelated permutation.
    fn permute(&self, tweak: u64, digits: &mut [Digit]) {
        let count = digits.len();
        let (mut changed, mut other) = digits.split_at_mut(count / 2);
        let mut bytes = Vec::with_capacity(4 * count + 16);
        let mut hasher = blake3::Hasher::new_keyed(&self.0);
        for round in 0..ROUNDS {
            bytes.clear();
            bytes.push(round);
            bytes.extend(tweak.to_le_bytes());
            bytes.extend((count as u32).to_le_bytes());
            bytes.extend(other.iter().flat_map(|digit| (digit.value as u16).to_le_bytes()));
            let mut stream = hasher.reset().update(&bytes).finalize_xof();
            bytes.resize(4 * changed.len(), 0);
            stream.fill(&mut bytes);
            for (digit, random) in changed.iter_mut().zip(bytes.as_chunks().0) {
                digit.value = (digit.value + u32::from_le_bytes(*random) / 2) % digit.radix;
            }
            std::mem::swap(&mut changed, &mut other);
        }
    }
}

/// The integers that share their hashes with `number`, and zero or -1 if that is next to them.
pub fn peers(number: i64) -> RangeInclusive<i64> {
    if number < 0 {
        let (first, last) = peers(!number).into_inner();
        return !last..=!first;
    }
    match number.max(1).ilog2() {
        ..SMALL_BITS => 0..=(1 << SMALL_BITS) - 1,
        bits => 1 << bits..=i64::MAX >> (i64::MAX.ilog2() - bits),
    }
}

/// Hashes some fields of each row of one table.
pub struct RowMask {
    pub(super) key: MaskingKey,
    pub(super) forms: Vec<Option<Form>>,
}

impl RowMask {
    /// Whether its rows must be in UTF-8.
    pub fn reads_letters(&self) -> bool {
        self.forms.contains(&Some(Form::Text))
    }

    /// Appends the masked form of one row of `COPY`. The error quotes nothing of it.
    pub fn apply(&self, row: &[u8], output: &mut Vec<u8>) -> Result<()> {
        let mut apply = || {
            let row = row.strip_suffix(b"\n").filter(|row| !row.contains(&b'\n'))?;
            let mut fields = row.split(|byte| *byte == b'\t');
            for form in &self.forms {
                match (form, fields.next()?) {
                    (None, field) | (_, field @ b"\\N") => output.extend_from_slice(field),
                    (Some(form), field) => self.key.hash(*form, field, output)?,
                }
                output.push(b'\t');
            }
            *output.last_mut()? = b'\n';
            fields.next().is_none().then_some(())
        };
        apply().ok_or_else(|| Error::invalid("a row is not UTF-8, or does not fit its columns"))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use super::*;

    fn key() -> MaskingKey {
        MaskingKey::from_secret(b"a key for these tests").unwrap()
    }

    fn hash(form: Form, text: &str) -> String {
        let mut output = Vec::new();
        key().hash(form, text.as_bytes(), &mut output).unwrap();
        String::from_utf8(output).unwrap()
    }

    #[test]
    fn integers_stay_distinct_and_within_their_types() {
        let key = key();
        for all in [-(1 << 15)..1 << 15, 1 << 15..1 << 16] {
            let hashed = HashSet::<_>::from_iter(all.clone().map(|it| key.integer(it)));
            assert_eq!(hashed, HashSet::from_iter(all.clone()));
            assert!(all.filter(|it| key.integer(*it) == *it).count() < 20);
        }
        for edge in [i32::MIN.into(), i32::MAX.into(), 1 << 31, i64::MIN, i64::MAX] {
            let hashed = key.integer(edge);
            assert!(hashed != edge && hashed.signum() == edge.signum());
            assert_eq!(i32::try_from(hashed).is_ok(), i32::try_from(edge).is_ok());
        }
    }

    #[test]
    fn even_the_shortest_texts_do_not_collide() {
        let letters = || ('0'..='z').filter(|it| *it != '\\').chain("éÿЖ中😀".chars());
        let pairs = letters().flat_map(|first| letters().map(move |it| format!("{first}{it}")));
        let texts = Vec::from_iter(pairs.chain(('\u{80}'..'\u{10100}').map(String::from)));
        let hashed = Vec::from_iter(texts.iter().map(|it| hash(Form::Text, it)));
        assert_eq!(HashSet::<_>::from_iter(&hashed).len(), texts.len());
        assert!(texts.iter().zip(&hashed).all(|(text, hashed)| text.len() == hashed.len()));
    }

    /// Most Chinese and Korean surnames are one letter, and the commonest is easily guessed.
    #[test]
    fn the_hash_of_one_lone_letter_does_not_give_away_the_others() {
        let point = |text: &str| i64::from(u32::from(text.chars().next().unwrap()));
        for (letters, size) in [('a'..='z', 26), ('一'..='丙', 0x5200)] {
            let shift = |it: String| (point(&hash(Form::Text, &it)) - point(&it)).rem_euclid(size);
            let shifts = HashSet::<_>::from_iter(letters.map(String::from).map(shift));
            assert!(shifts.len() > 10, "{shifts:?}");
        }
    }

    /// The order of rows gives away what a hashed serial number was.
    #[test]
    fn the_hashes_of_integers_do_not_give_away_those_of_lone_letters() {
        let letter = |place: i64| String::from(char::from_u32(0x4e00 + place as u32).unwrap());
        let is_alike = |it: &i64| hash(Form::Text, &letter(*it)) == letter(key().integer(*it));
        assert!((1..1000).filter(is_alike).count() < 5);
    }

    #[test]
    fn a_text_keeps_only_its_shape() {
        let hashed = hash(Form::Text, r"Ada.Lovelace\n\\n@example.com");
        let shape = hashed.replace(char::is_lowercase, "a").replace(char::is_uppercase, "A");
        assert_eq!((&*shape, &hashed[12..16]), (r"Aaa.Aaaaaaaa\a\\a@aaaaaaa.aaa", r"\n\\"));
        assert_eq!(hash(Form::Text, r"ada.lovelace\n\\n@example.com"), hashed.to_lowercase());
        let neighbour = hash(Form::Text, r"Ada.Lovelace\n\\n@example.con");
        assert!(hashed[..12] != neighbour[..12] && hashed[18..25] != neighbour[18..25]);
        let bytes = hash(Form::Hexadecimal, r"\\x00112233");
        assert!(u32::from_str_radix(&bytes[3..], 16).unwrap() != 0x112233 && &bytes[..3] == r"\\x");
    }

    #[test]
    fn case_stays_beyond_ascii() {
        for text in ["Émile Müller", "Łukasz", "Жанна Ёлкина", "Δανάη", "NGUYỄN"]
        {
            let [as_given, lower] = [text, &text.to_lowercase()].map(|it| hash(Form::Text, it));
            assert_eq!(as_given.to_lowercase(), lower, "{text}");
        }
    }

    #[test]
    fn a_row_that_is_not_as_expected_is_refused() {
        let mask = RowMask { key: key(), forms: vec![None, Some(Form::Integer), Some(Form::Text)] };
        let mut output = Vec::new();
        mask.apply(b"kept\t\\N\t\n", &mut output).unwrap();
        assert_eq!(output, b"kept\t\\N\t\n");
        for row in [
            &b"a\t1\n"[..],
            b"a\t1\tb\tc\n",
            b"a\t1\tb",
            b"a\tx\tb\n",
            b"a\n\t1\tb\n",
            b"a\t1\t\xff\n",
        ] {
            assert!(mask.apply(row, &mut output).is_err(), "{row:?}");
        }
    }
}
