#include "daemon/words/token.h"

#include <fmt/core.h>

#include <boost/crc.hpp>
#include <charconv>

#include "core/base/bits.h"
#include "daemon/http/boot_clock.h"

// These numbers are in clients, so they must never change.
namespace emberline {
namespace {

constexpr std::size_t key_length = 36;
constexpr unsigned ms_bits = 44;
constexpr unsigned chance_bits = 28;
constexpr unsigned checksum_bits = 16;

std::uint64_t from_hex(std::string_view digits) {
    std::uint64_t value = 0;
    std::from_chars(digits.begin(), digits.end(), value, 16);
    return value;
}

}  // namespace

Token token_for_now() {
    return {static_cast<std::uint32_t>(from_hex(this_boot().substr(0, 8))),
            static_cast<std::uint64_t>(boot_time_ms())};
}

std::string key_of(Token token, const KeyedWords& words, std::uint64_t chance) {
    const std::string digits = fmt::format("{:08x}{:011x}{:07x}", token.giver, lowest_bits(token.ms, ms_bits),
                                           lowest_bits(chance, chance_bits));
    const std::string text = fmt::format("{} {:d} {}", digits, words.urgent, words.payload);
    boost::crc_32_type sum;
    sum.process_bytes(text.data(), text.size());
    return fmt::format("{}-{}-8{}-8{}-{}{:04x}", digits.substr(0, 8), digits.substr(8, 4),
                       digits.substr(12, 3), digits.substr(15, 3), digits.substr(18),
                       lowest_bits(sum.checksum(), checksum_bits));
}

std::optional<Token> token_in(std::string_view key, const KeyedWords& words) {
    if (key.size() != key_length) {
        return std::nullopt;
    }
    const std::string digits = fmt::format("{}{}{}{}{}", key.substr(0, 8), key.substr(9, 4),
                                           key.substr(15, 3), key.substr(20, 3), key.substr(24));
    const Token token{static_cast<std::uint32_t>(from_hex(digits.substr(0, 8))),
                      from_hex(digits.substr(8, 11))};
    return key_of(token, words, from_hex(digits.substr(19, 7))) == key ? std::optional{token} : std::nullopt;
}

}  // namespace emberline
