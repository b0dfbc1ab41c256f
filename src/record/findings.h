#pragma once

#include <fmt/format.h>

#include <string>

#include "record/rows.h"

namespace emberline {

// The violations of one rule: how many, and the first in words.
class Findings {
public:
    template <typename... Values>
    void add(fmt::format_string<Values...> words, Values&&... values) {
        if (count_++ == 0) {
            first_ = fmt::format(words, std::forward<Values>(values)...);
        }
    }
    [[nodiscard]] bool any() const { return count_ > 0; }
    [[nodiscard]] std::string text() const {
        return count_ > 1 ? fmt::format("{} (and {} more)", first_, count_ - 1) : first_;
    }

private:
    std::uint64_t count_ = 0;
    std::string first_;
};

// A delivery, with its node and command looked up.
struct Sighting {
    const DeliveryRow& row;
    std::size_t node;                    // a place in Scenario::nodes
    std::optional<std::size_t> command;  // a place in Record::commands
};

}  // namespace emberline
