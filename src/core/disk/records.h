#pragma once

#include <algorithm>
#include <string_view>

#include "core/port/disk.h"

namespace emberline {

// Those whose keys begin with `prefix`, in order.
[[nodiscard]] inline auto records_under(const Records& records, std::string_view prefix) {
    struct Range {
        Records::const_iterator first;
        Records::const_iterator past;
        [[nodiscard]] auto begin() const { return first; }
        [[nodiscard]] auto end() const { return past; }
    };
    const auto first = records.lower_bound(std::string{prefix});
    const auto is_under = [prefix](const auto& record) { return record.first.starts_with(prefix); };
    return Range{first, std::find_if_not(first, records.end(), is_under)};
}

}  // namespace emberline
