// A token is a retry key that names its giver and has a rising count, so no retry can make its command
// younger. It has the form of a UUID. docs/operators/api.md has the layout, which all our clients share.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

namespace emberline {

struct Token {
    std::uint32_t giver = 0;  // one boot of a machine, or one browser
    std::uint64_t ms = 0;     // by its clock, which never goes back
    bool operator==(const Token&) const = default;
};

// Of a command that this machine gives now.
[[nodiscard]] Token token_for_now();

// Under an old key, other words are a new command, and have no token. The targets are none of them, since a
// retry that spells those another way must not look new.
struct KeyedWords {
    std::string_view payload;
    bool urgent = false;
};
[[nodiscard]] std::string key_of(Token token, const KeyedWords& words, std::uint64_t chance);
[[nodiscard]] std::optional<Token> token_in(std::string_view key, const KeyedWords& words);

}  // namespace emberline
