#include "core/log/command_body.h"

#include <fmt/core.h>

#include <algorithm>

#include "core/base/short_text.h"
#include "core/log/address.h"

namespace emberline {

namespace {

constexpr unsigned target_count_bits = 3;
constexpr unsigned target_bits = 16;
constexpr unsigned waited_bits = 8;
constexpr unsigned index_order = 11;
static_assert(targets_max == 1U << target_count_bits);

// The fields of an extended body. The head's other two bits are kept for the kind of proof.
constexpr unsigned tag_field = 1;
constexpr unsigned address_field = 2;
constexpr unsigned expiry_field = 4;
constexpr unsigned zones_field = 8;
constexpr unsigned subject_field = 16;
constexpr unsigned field_bits = 7;
constexpr unsigned known_fields = tag_field | address_field | expiry_field | zones_field | subject_field;

// An expiry is a binary floating-point number: exact to 127 s, and at most 1.6% short beyond.
constexpr unsigned expiry_digit_bits = 7;
constexpr unsigned expiry_shift_bits = 5;

// The address also carries the seconds waited. A command that has those but no target is addressed to
// no_node.
bool has_address(const Entry& entry) {
    return !entry.targets.empty() || entry.waited_s > 0 || entry.zone || !entry.subject.empty();
}

bool has_zones(const Entry& entry) {
    return entry.zone || !entry.quiet_zones.empty();
}

unsigned fields_of(const Entry& entry) {
    return (entry.retry_tag ? tag_field : 0U) | (has_address(entry) ? address_field : 0U) |
           (entry.expires_after_s ? expiry_field : 0U) | (has_zones(entry) ? zones_field : 0U) |
           (entry.subject.empty() ? 0U : subject_field);
}

void write_tag(BitWriter& out, RetryTag tag) {
    const bool is_long = tag >> retry_tag_bits_min != 0;
    out.flag(is_long);
    out.bits(tag, is_long ? retry_tag_bits_max : retry_tag_bits_min);
}

RetryTag read_tag(BitReader& in) {
    return in.bits(in.flag() ? retry_tag_bits_max : retry_tag_bits_min);
}

void write_expiry(BitWriter& out, std::uint32_t seconds) {
    const auto shift = static_cast<unsigned>(std::bit_width(seconds >> expiry_digit_bits));
    out.bits(shift, expiry_shift_bits);
    out.bits(seconds >> shift, expiry_digit_bits);
}

std::uint32_t read_expiry(BitReader& in) {
    const std::uint64_t shift = in.bits(expiry_shift_bits);
    return static_cast<std::uint32_t>(in.bits(expiry_digit_bits) << shift);
}

void write_address(BitWriter& out, const Entry& entry) {
    const auto targets =
        entry.targets.empty() || entry.zone ? std::span{&no_node, 1} : std::span{entry.targets};
    out.bits(targets.size() - 1, target_count_bits);
    for (const NodeId target : targets) {
        out.bits(static_cast<std::uint64_t>(target), target_bits);
    }
    out.bits(entry.waited_s, waited_bits);
    out.flag(entry.if_quiet_since.has_value());
    if (entry.if_quiet_since) {
        out.number(*entry.if_quiet_since, index_order);
    }
}

void read_address(BitReader& in, Entry& entry) {
    entry.targets.resize(in.bits(target_count_bits) + 1);
    for (NodeId& target : entry.targets) {
        target = static_cast<NodeId>(in.bits(target_bits));
    }
    std::erase(entry.targets, no_node);
    entry.waited_s = static_cast<std::uint8_t>(in.bits(waited_bits));
    if (in.flag()) {
        entry.if_quiet_since = in.number_up_to(log_index_max, index_order);
    }
}

// A tag alone is the usual case, and the one nearest to filling a frame, so its head is a single bit.
MessageKind write_head(BitWriter& out, unsigned fields) {
    if (fields == 0 || fields == address_field) {
        return fields == 0 ? MessageKind::plain : MessageKind::addressed;
    }
    out.flag(fields != tag_field);
    if (fields != tag_field) {
        out.bits(fields, field_bits);
    }
    return MessageKind::extended;
}

std::uint64_t read_head(BitReader& in, MessageKind kind) {
    if (kind != MessageKind::extended) {
        return kind == MessageKind::addressed ? address_field : 0U;
    }
    const std::uint64_t fields = in.flag() ? in.bits(field_bits) : std::uint64_t{tag_field};
    return fields != 0 && fields <= known_fields ? fields : in.fail();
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
    if (std::optional<std::string> fault = address_fault(entry)) {
        return fault;
    }
    if (entry.if_quiet_since > log_index_max) {
        return "the condition's index is past any log";
    }
    if (entry.payload.size() > command_bytes_max) {
        return fmt::format("a command is {} bytes at most, and this is {}", command_bytes_max,
                           entry.payload.size());
    }
    if (entry.retry_tag.value_or(0) >> retry_tag_bits_max != 0) {
        return "the retry tag is too long";
    }
    return std::nullopt;
}

Draft seal(const Entry& entry) {
    BitWriter out;
    const MessageKind kind = write_head(out, fields_of(entry));
    if (entry.retry_tag) {
        write_tag(out, *entry.retry_tag);
    }
    if (has_address(entry)) {
        write_address(out, entry);
    }
    if (entry.expires_after_s) {
        write_expiry(out, *entry.expires_after_s);
    }
    if (has_zones(entry)) {
        write_zones(out, entry);
    }
    if (!entry.subject.empty()) {
        write_short_text(out, entry.subject);
    }
    out.raw(entry.payload);
    return {kind, std::move(out).take()};
}

Entry open_entry(LogIndex index, const StoredEntry& stored) {
    Entry empty{.index = index,
                .console = stored.console,
                .stamp = stored.stamp,
                .hash = stored.hash,
                .verdict = stored.verdict.value_or(Verdict::applies)};
    Entry entry = empty;
    BitReader in{stored.body};
    const std::uint64_t fields = read_head(in, stored.kind);
    if ((fields & tag_field) != 0) {
        entry.retry_tag = read_tag(in);
    }
    if ((fields & address_field) != 0) {
        read_address(in, entry);
    }
    if ((fields & expiry_field) != 0) {
        entry.expires_after_s = read_expiry(in);
    }
    if ((fields & zones_field) != 0) {
        read_zones(in, entry);
    }
    if ((fields & subject_field) != 0) {
        entry.subject = read_short_text(in);
    }
    const ByteView payload = in.rest();
    if (!in.ok()) {
        // No console seals such a body. Were one ordered, every node would hand over the same empty entry.
        return empty;
    }
    entry.payload.assign(payload.begin(), payload.end());
    return entry;
}

bool may_have_targets(const StoredEntry& stored) {
    BitReader in{stored.body};
    return (read_head(in, stored.kind) & address_field) != 0;
}

}  // namespace emberline
