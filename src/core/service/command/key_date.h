// A retry key that says when its client gave the command, so that no retry can make the command younger.
// docs/maintainers/ordering.md has its layout, which the page and the Python client share.
#pragma once

#include "core/service/command/try_tag.h"

namespace emberline {

struct KeyDate {
    std::uint32_t clock = 0;  // names one that never goes back, such as a machine's in one boot
    std::uint64_t ms = 0;     // its reading
    bool operator==(const KeyDate&) const = default;
};
inline constexpr unsigned key_clock_bits = 32;
inline constexpr unsigned key_ms_bits = 44;

// Nothing unless both are of one clock, and differ.
[[nodiscard]] std::optional<bool> is_earlier(const std::optional<KeyDate>& one,
                                             const std::optional<KeyDate>& other);

// As the client spells them. Under an old key, other words are a new command, and have no date.
struct KeyedWords {
    std::string_view payload;
    std::string_view targets;
    bool urgent = false;
};
[[nodiscard]] std::string dated_key(KeyDate date, const KeyedWords& words, std::uint64_t chance);
[[nodiscard]] std::optional<KeyDate> date_of_key(std::string_view key, const KeyedWords& words);

// What a command's action moves, as its host reads its words.
enum class Moves : std::uint8_t { unknown, gates, sirens };

// An urgent entry tells its date by two marks in a row. The first is the same for every date of a clock.
[[nodiscard]] std::array<TryMark, 2> dating_marks(KeyDate date, Moves moves = {});
// It has this mark too if its other words may speak to the other kind of unit.
[[nodiscard]] TryMark both_kinds_mark();
// What it moves, if it was given after that date.
[[nodiscard]] std::optional<Moves> given_after(const Entry& urgent, KeyDate date);

}  // namespace emberline
