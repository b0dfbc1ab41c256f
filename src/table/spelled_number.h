// Numbers as spreadsheets in any country show them.
#pragma once

#include <optional>
#include <string_view>

namespace emberline {

struct SpelledNumber {
    double value = 0;
    char decimal_mark = '\0';  // '.', ',' or none
    // "1,234" is a fraction in some countries, and over a thousand in others. `value` is the fraction.
    bool mark_may_group = false;
};

// Takes 1234.5, 1234,5, 1,234.5, 1.234,5 and 1 234,5, with a hyphen or a true minus sign.
[[nodiscard]] std::optional<SpelledNumber> parse_spelled_number(std::string_view text);

}  // namespace emberline
