// A long change of labels takes several records, and the last may be lost with the register.
#pragma once

#include <algorithm>

#include "core/entry/admin_record.h"

namespace emberline {

// Only one with amendments of its own can. Any other that says so drops those that wait, which no record of
// an earlier release does.
[[nodiscard]] inline bool leaves_change_open(const UnitRecord& record) {
    const auto is_of_a_label = [&](const Amendment& one) { return !record.retired.contains(one.label.id); };
    return record.continues && std::ranges::any_of(record.amended, is_of_a_label);
}

[[nodiscard]] inline bool ends_in_half_a_change(const std::vector<Bytes>& orders) {
    return !orders.empty() && leaves_change_open(read_order_as<UnitRecord>(orders.back()).value());
}

}  // namespace emberline
