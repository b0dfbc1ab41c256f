#include "table/text.h"

#include <fmt/core.h>

#include <boost/algorithm/hex.hpp>
#include <boost/locale/utf.hpp>
#include <boost/regex.hpp>

#include "core/base/short_text.h"

namespace emberline {
namespace {

namespace utf = boost::locale::utf;

constexpr std::size_t quoted_bytes_max = 60;  // a message should fit a line or two

bool steers_a_terminal(utf::code_point point) {
    const bool control = point < U' ' || (point >= U'\x7f' && point <= U'\x9f');
    const bool reorders_text =
        (point >= U'\x202a' && point <= U'\x202e') || (point >= U'\x2066' && point <= U'\x2069');
    return control || reorders_text;
}

}  // namespace

std::string_view trimmed(std::string_view text) {
    for (std::size_t before = 0; before != text.size();) {
        before = text.size();
        for (const std::string_view space : {" ", "\t", "\u00a0"}) {
            text.remove_prefix(text.starts_with(space) ? space.size() : 0);
            text.remove_suffix(text.ends_with(space) ? space.size() : 0);
        }
    }
    return text;
}

std::string printable(std::string_view text) {
    std::string result;
    while (!text.empty()) {
        const char* next = text.data();
        const utf::code_point point = utf::utf_traits<char>::decode(next, text.data() + text.size());
        if (point == utf::illegal || point == utf::incomplete || steers_a_terminal(point)) {
            result += "\\x";
            boost::algorithm::hex_lower(text.substr(0, 1), std::back_inserter(result));
            text.remove_prefix(1);
        } else {
            result.append(text.data(), next);
            text.remove_prefix(static_cast<std::size_t>(next - text.data()));
        }
    }
    return result;
}

std::string in_quotes(std::string_view text) {
    return fmt::format("\"{}{}\"", printable(text.substr(0, quoted_bytes_max)),
                       text.size() > quoted_bytes_max ? "..." : "");
}

std::optional<std::string> minus_sign_fault(std::string_view name) {
    static const boost::regex minus_sign{"(^|[-_:\\s]|\u00a0)(-|\uff0d)\\d"};
    if (!boost::regex_search(name.begin(), name.end(), minus_sign)) {
        return std::nullopt;
    }
    return fmt::format("{}, whose minus sign would be lost: write it as a word, or write {}",
                       in_quotes(trimmed(name)), in_quotes(plain_name(name)));
}

}  // namespace emberline
