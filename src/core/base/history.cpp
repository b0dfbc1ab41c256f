#include "core/base/history.h"

#include <xxhash.h>

#include "core/base/require.h"
#include "core/base/two_way.h"

namespace emberline {

namespace {

using namespace two_way;

// Fixed widths, so that the longest record is known to fit a frame.
constexpr unsigned serial_bits = 48;
constexpr unsigned index_bits = 36;
constexpr unsigned count_bits = 16;
constexpr unsigned name_bits = 32;
constexpr unsigned order_bits = 24;

void code_history(auto& io, auto& history) {
    const auto within = [&](auto& field, unsigned width) {
        const std::uint64_t value = bits(io, field, width);
        require(value == lowest_bits(value, width), "a history's fields fit its record");
    };
    within(history.serial, serial_bits);
    bits(io, history.base_hash, hash_bits);
    bits(io, history.count, count_bits);
    bits(io, history.roster, count_bits);
    number(io, history.seats, {history_seats_max});
    list(io, history.ends, {.most = history_ends_max, .least = 1}, [&](auto& end) {
        bits(io, end.history, name_bits);
        within(end.index, index_bits);
    });
    bits(io, history.first, node_bits);
    bits(io, history.boot, boot_bits);
    within(history.key, order_bits);
    bits(io, history.key_name, name_bits);
    within(history.orders, order_bits);
    check(io, history.serial != 0 && history.first != no_node);
}

}  // namespace

void write_history(BitWriter& out, const History& history) {
    require(!history.ends.empty() && history.ends.size() <= history_ends_max &&
                history.ends.back().index == history.base_index,
            "a history follows another, which ends at its base");
    code_history(out, history);
}

History read_history(BitReader& in) {
    History history;
    code_history(in, history);
    history.ends.resize(std::max<std::size_t>(history.ends.size(), 1));  // even if the reader has failed
    history.base_index = history.ends.back().index;
    return history;
}

HistoryName name_of_history(ByteView signed_record) {
    const auto name = static_cast<HistoryName>(XXH3_64bits(signed_record.data(), signed_record.size()));
    return short_name(name) != 0 ? name : name + 1;
}

}  // namespace emberline
