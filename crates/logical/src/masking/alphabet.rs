//! Divides Unicode into alphabets. A hash replaces each letter by one of the same alphabet.

use std::ops::Range;
use std::sync::LazyLock;

use super::hash::Form;

/// Those beyond ASCII that are not an aligned run of 128.
const BLOCKS: [Range<u32>; 4] = [0x80..0xc0, 0xc0..0x100, 0x4e00..0xa000, 0xac00..0xd800];
/// Latin, Greek, Cyrillic and their neighbours.
const WITH_CASE: Range<char> = '\u{80}'..'\u{2000}';

/// For each block of [`WITH_CASE`]: its small letters, their capitals in the same order, and the rest.
static BY_CASE: LazyLock<Vec<Vec<char>>> = LazyLock::new(|| {
    let all = Vec::from_iter(WITH_CASE);
    let divide = |letters: &[char]| {
        let pairs = letters.iter().filter_map(|&small| {
            let capital = small.to_uppercase().next().filter(|it| letters.contains(it))?;
            (capital != small && capital.to_lowercase().eq([small])).then_some((small, capital))
        });
        let (small, capitals): (Vec<_>, Vec<_>) = pairs.unzip();
        let mut rest = letters.to_vec();
        rest.retain(|it| !small.contains(it) && !capitals.contains(it));
        [small, capitals, rest]
    };
    all.chunk_by(|one, next| block(*one) == block(*next)).flat_map(divide).collect()
});

/// Each letter of [`WITH_CASE`], in order, with its alphabet and its place in that.
static PLACES: LazyLock<Vec<(char, &[char], u32)>> = LazyLock::new(|| {
    let places = BY_CASE.iter().flat_map(|all| (0..).zip(all).map(|(at, it)| (*it, &all[..], at)));
    let mut places = Vec::from_iter(places);
    places.sort_unstable();
    places
});

#[derive(Clone)]
pub enum Alphabet {
    Hexadecimal,
    Run(Range<u32>),
    List(&'static [char]),
}

impl Alphabet {
    /// The letter's alphabet, and its place in that. ASCII's punctuation and spaces have none.
    pub fn of(form: Form, letter: char) -> Option<(Self, u32)> {
        let point = u32::from(letter);
        let from = |first: char, size: u32| first.into()..u32::from(first) + size;
        let run = match letter {
            _ if form == Form::Hexadecimal => {
                return Some((Self::Hexadecimal, letter.to_digit(16)?));
            }
            '0'..='9' => from('0', 10),
            'a'..='z' => from('a', 26),
            'A'..='Z' => from('A', 26),
            _ if letter.is_ascii() => return None,
            _ if WITH_CASE.contains(&letter) => {
                let (_, letters, place) = PLACES[(point - u32::from(WITH_CASE.start)) as usize];
                return Some((Self::List(letters), place));
            }
            _ => block(letter),
        };
        Some((Self::Run(run.clone()), point - run.start))
    }

    pub fn size(&self) -> u32 {
        match self {
            Self::Hexadecimal => 16,
            Self::Run(run) => run.end - run.start,
            Self::List(letters) => letters.len() as u32,
        }
    }

    pub fn letter(&self, place: u32) -> Option<char> {
        match self {
            Self::Hexadecimal => char::from_digit(place, 16),
            Self::Run(run) => char::from_u32(run.start + place),
            Self::List(letters) => letters.get(place as usize).copied(),
        }
    }
}

fn block(letter: char) -> Range<u32> {
    let point = u32::from(letter);
    let first = point & !127;
    BLOCKS.into_iter().find(|it| it.contains(&point)).unwrap_or(first..first + 128)
}
