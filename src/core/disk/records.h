#pragma once

#include <algorithm>
#include <string_view>

#include "core/base/bits.h"
#include "core/port/disk.h"

namespace emberline {

// Empty if there is none.
[[nodiscard]] inline ByteView record_at(const Records& records, const std::string& key) {
    const auto record = records.find(key);
    return record == records.end() ? ByteView{} : record->second;
}

// Of a record that holds one number. Nothing if there is none, or it is past the limit.
[[nodiscard]] inline std::optional<std::uint64_t> number_at(const Records& records, const std::string& key,
                                                            std::uint64_t limit) {
    BitReader in{record_at(records, key)};
    const std::uint64_t number = in.number_up_to(limit);
    return in.ok() ? std::optional{number} : std::nullopt;
}

[[nodiscard]] inline Bytes number_record(std::uint64_t number) {
    BitWriter out;
    out.number(number);
    return std::move(out).take();
}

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
