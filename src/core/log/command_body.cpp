#include "core/log/command_body.h"

#include <fmt/core.h>

#include <algorithm>

#include "core/base/bits.h"

namespace emberline {

namespace {

constexpr unsigned target_count_bits = 3;
constexpr unsigned target_bits = 16;
constexpr unsigned waited_bits = 8;
constexpr unsigned index_order = 11;
static_assert(targets_max == 1U << target_count_bits);

BitWriter write_address(const Entry& entry) {
    BitWriter out;
    if (entry.targets.empty()) {
        return out;
    }
    out.bits(entry.targets.size() - 1, target_count_bits);
    for (const NodeId target : entry.targets) {
        out.bits(static_cast<std::uint64_t>(target), target_bits);
    }
    out.bits(entry.waited_s, waited_bits);
    out.flag(entry.if_quiet_since.has_value());
    if (entry.if_quiet_since) {
        out.number(*entry.if_quiet_since, index_order);
    }
    return out;
}

void read_address(BitReader& in, Entry& entry) {
    entry.targets.resize(in.bits(target_count_bits) + 1);
    for (NodeId& target : entry.targets) {
        target = static_cast<NodeId>(in.bits(target_bits));
    }
    entry.waited_s = static_cast<std::uint8_t>(in.bits(waited_bits));
    if (in.flag()) {
        entry.if_quiet_since = in.number_up_to(log_index_max, index_order);
    }
}

}  // namespace

std::optional<std::string> command_body_fault(const Entry& entry) {
    const std::vector<NodeId>& targets = entry.targets;
    if (entry.payload.empty()) {
        return "a command needs at least one byte";
    }
    if (targets.size() > targets_max) {
        return fmt::format("a command may name {} targets at most, and this names {}", targets_max,
                           targets.size());
    }
    if (std::ranges::count(targets, no_node) > 0) {
        return "a target is a node's id, from 1 to 65535";
    }
    if (entry.if_quiet_since && targets.empty()) {
        return "a condition needs a target";
    }
    if (entry.if_quiet_since > log_index_max) {
        return "the condition's index is past any log";
    }
    const std::size_t address_bytes = write_address(entry).bytes().size();
    if (entry.payload.size() + address_bytes > command_bytes_max) {
        const std::string share =
            targets.empty() ? "" : fmt::format(", of which targets and condition take {}", address_bytes);
        return fmt::format("a command is {} bytes at most, and this is {}{}", command_bytes_max,
                           entry.payload.size() + address_bytes, share);
    }
    return std::nullopt;
}

Draft seal(const Entry& entry) {
    BitWriter out = write_address(entry);
    out.raw(entry.payload);
    return {entry.targets.empty() ? MessageKind::plain : MessageKind::addressed, std::move(out).take()};
}

Entry open_entry(LogIndex index, const StoredEntry& stored) {
    Entry entry{.index = index, .console = stored.console, .stamp = stored.stamp, .hash = stored.hash};
    BitReader in{stored.body};
    if (stored.kind == MessageKind::addressed) {
        read_address(in, entry);
    }
    const ByteView payload = in.rest();
    entry.payload.assign(payload.begin(), payload.end());
    entry.verdict = stored.verdict.value_or(Verdict::applies);
    if (!in.ok()) {
        // No console seals such a body. Were one ordered, every node would hand over the same empty entry.
        entry.targets.clear();
        entry.if_quiet_since.reset();
    }
    return entry;
}

bool share_a_target(const std::vector<NodeId>& some, const std::vector<NodeId>& others) {
    return std::ranges::find_first_of(some, others) != some.end();
}

}  // namespace emberline
