#include "table/spelled_number.h"

#include <algorithm>
#include <boost/algorithm/string/replace.hpp>

#include "table/text.h"

namespace emberline {
namespace {

constexpr std::size_t group_digits = 3;

// Whether `whole` is digits in threes from the right, with `separator` between them.
bool is_grouped_by(char separator, std::string_view whole) {
    whole.remove_prefix(whole.starts_with('-') || whole.starts_with('+') ? 1 : 0);
    for (std::size_t at = 0; at < whole.size(); ++at) {
        const bool separates = (whole.size() - at) % (group_digits + 1) == 0;
        if (separates != (whole[at] == separator)) {
            return false;
        }
    }
    return whole.size() > group_digits + 1 && whole.front() != '0' && whole.front() != separator;
}

std::optional<SpelledNumber> parse_typeset(std::string text) {
    boost::replace_first(text, "\u2212", "-");
    for (const std::string_view fixed_space : {"\u00a0", "\u202f"}) {
        boost::replace_all(text, fixed_space, " ");
    }
    const std::size_t mark = std::min(text.find_last_of(".,"), text.size());
    SpelledNumber number{.decimal_mark = text[mark], .mark_may_group = is_grouped_by(text[mark], text)};
    std::string whole = text.substr(0, mark);
    for (const char separator : {',', '.', ' '}) {
        if (separator != number.decimal_mark && is_grouped_by(separator, whole)) {
            std::erase(whole, separator);
        }
    }
    const std::optional<double> value =
        parse_number<double>(mark == text.size() ? whole : whole + '.' + text.substr(mark + 1));
    number.value = value.value_or(0);
    return value ? std::optional{number} : std::nullopt;
}

}  // namespace

std::optional<SpelledNumber> parse_spelled_number(std::string_view text) {
    if (const std::optional<double> plain = parse_number<double>(text)) {
        return SpelledNumber{.value = *plain,
                             .decimal_mark = text.find('.') == std::string_view::npos ? '\0' : '.',
                             .mark_may_group = is_grouped_by('.', text)};
    }
    return parse_typeset(std::string{text});
}

}  // namespace emberline
