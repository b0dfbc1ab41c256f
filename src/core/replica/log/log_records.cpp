#include "core/replica/log/log_records.h"

#include <fmt/core.h>

#include "core/base/bits.h"

namespace emberline {

namespace {

constexpr unsigned stamp_bits = 48;
constexpr unsigned name_key_bits = 8 * sizeof(NameKey);

void write_position(BitWriter& out, LogPosition position) {
    out.number(position.index);
    out.bits(position.hash, hash_bits);
}

LogPosition read_position(BitReader& in) {
    return {.index = in.number_up_to(log_index_max), .hash = in.bits(hash_bits)};
}

LogState blank_state(const NodeConfig& config) {
    const LogPosition start{0, chain_seed(config.mesh)};
    LogState state{.base = start, .judged = start, .tip = start};
    if (config.inheritance.entries > 0) {
        state.tip = {config.inheritance.entries, config.inheritance.hash};
        state.gaps.add({1, state.tip.index});
    }
    return state;
}

LogState read_state(BitReader& in) {
    LogState state{.base = read_position(in), .judged = read_position(in), .tip = read_position(in)};
    if (state.base.index > state.judged.index || state.judged.index > state.tip.index) {
        in.fail();
    }
    for (std::uint64_t left = in.number_up_to(gaps_max); left > 0 && in.ok(); --left) {
        const IndexRange gap{in.number_up_to(state.tip.index), in.number_up_to(state.tip.index)};
        if (gap.first <= state.base.index || gap.first > gap.last) {
            in.fail();
        } else {
            state.gaps.add(gap);
        }
    }
    if (in.flag()) {
        state.fork = Fork{in.number_up_to(log_index_max), static_cast<NodeId>(in.bits(node_bits))};
    }
    if (in.bits_left() >= stamp_bits) {
        state.base_bound = static_cast<Stamp>(in.bits(stamp_bits));
    }
    return state;
}

}  // namespace

Bytes encode_log_state(const LogState& state) {
    BitWriter out;
    write_position(out, state.base);
    write_position(out, state.judged);
    write_position(out, state.tip);
    out.number(state.gaps.ranges().size());
    for (const IndexRange& gap : state.gaps.ranges()) {
        out.number(gap.first);
        out.number(gap.last);
    }
    out.flag(state.fork.has_value());
    if (state.fork) {
        out.number(state.fork->index);
        out.bits(static_cast<std::uint64_t>(state.fork->neighbour), node_bits);
    }
    if (state.base_bound) {
        out.bits(static_cast<std::uint64_t>(*state.base_bound), stamp_bits);
    }
    return std::move(out).take();
}

Bytes encode_position(LogPosition position) {
    BitWriter out;
    write_position(out, position);
    return std::move(out).take();
}

std::pair<std::string, Bytes> encode_last_named(NameKey key, LogIndex index) {
    const auto number = static_cast<std::uint32_t>(key);
    const bool is_unit = number <= units_max;
    BitWriter out;
    out.bits(number, is_unit ? node_bits : name_key_bits);
    out.number(index);
    return {fmt::format("{}{}", is_unit ? log_target_prefix : log_name_prefix, number),
            std::move(out).take()};
}

std::optional<LogRecords> decode_log_records(const NodeConfig& config, const Records& records) {
    LogRecords log{.state = blank_state(config),
                   .late_start_ordered = records.contains(log_late_start_key),
                   .blank = blank_state(config),
                   .inherited = config.inheritance.entries,
                   .dictionary = config.dictionary};
    for (const auto& [key, bytes] : records) {
        BitReader in{bytes};
        if (key == log_state_key) {
            log.state = read_state(in);
        } else if (key == log_copy_key) {
            log.copy = read_position(in);
        } else if (key.starts_with(log_target_prefix) || key.starts_with(log_name_prefix)) {
            const auto named =
                static_cast<NameKey>(in.bits(key.starts_with(log_name_prefix) ? name_key_bits : node_bits));
            log.last_named[named] = in.number_up_to(log_index_max);
        } else if (key.starts_with("log/")) {
            log.notes.emplace(key, bytes);
        }
        if (!in.ok()) {
            return std::nullopt;
        }
    }
    return log;
}

}  // namespace emberline
