#include "core/service/command/key_date.h"

#include <fmt/core.h>

#include <boost/crc.hpp>
#include <charconv>

#include "core/base/bits.h"

// These numbers are in saved logs and in clients, so they must never change.
namespace emberline {

namespace {

constexpr TryMark dating_seed = 0x6461'7465;
constexpr std::size_t key_length = 36;
constexpr unsigned chance_bits = 28;
constexpr unsigned checksum_bits = 16;

}  // namespace

std::optional<bool> is_earlier(const std::optional<KeyDate>& one, const std::optional<KeyDate>& other) {
    const bool differ = one && other && one->clock == other->clock && one->ms != other->ms;
    return differ ? std::optional{one->ms < other->ms} : std::nullopt;
}

std::string dated_key(KeyDate date, const KeyedWords& words, std::uint64_t chance) {
    const std::string digits =
        fmt::format("{:08x}{:011x}{:07x}", date.clock, lowest_bits(date.ms, key_ms_bits),
                    lowest_bits(chance, chance_bits));
    const std::string text = fmt::format("{} {:d} {} {}", digits, words.urgent, words.targets, words.payload);
    boost::crc_32_type sum;
    sum.process_bytes(text.data(), text.size());
    return fmt::format("{}-{}-8{}-8{}-{}{:04x}", digits.substr(0, 8), digits.substr(8, 4),
                       digits.substr(12, 3), digits.substr(15, 3), digits.substr(18),
                       lowest_bits(sum.checksum(), checksum_bits));
}

std::optional<KeyDate> date_of_key(std::string_view key, const KeyedWords& words) {
    if (key.size() != key_length) {
        return std::nullopt;
    }
    const std::string digits = fmt::format("{}{}{}{}{}", key.substr(0, 8), key.substr(9, 4),
                                           key.substr(15, 3), key.substr(20, 3), key.substr(24));
    const auto number = [&](std::size_t first, std::size_t end) {
        std::uint64_t value = 0;
        std::from_chars(&digits.at(first), &digits.at(end), value, 16);
        return value;
    };
    const KeyDate date{static_cast<std::uint32_t>(number(0, 8)), number(8, 19)};
    return dated_key(date, words, number(19, 26)) == key ? std::optional{date} : std::nullopt;
}

std::array<TryMark, 2> dating_marks(KeyDate date, Moves moves) {
    const TryMark clock = mark_of({dating_seed << key_clock_bits | date.clock}, {});
    return {clock, clock ^ (static_cast<TryMark>(moves) << key_ms_bits | date.ms)};
}

TryMark both_kinds_mark() {
    return mark_of({dating_seed}, {});
}

std::optional<Moves> given_after(const Entry& urgent, KeyDate date) {
    const TryMark clock = dating_marks(date).front();
    const auto is_later = [&](TryMark first, TryMark second) {
        return first == clock && lowest_bits(first ^ second, key_ms_bits) > date.ms;
    };
    const auto marks = std::ranges::adjacent_find(urgent.overtaken, is_later);
    if (marks == urgent.overtaken.end()) {
        return std::nullopt;
    }
    return static_cast<Moves>((clock ^ *std::next(marks)) >> key_ms_bits);
}

}  // namespace emberline
