#include "core/service/command/countermand.h"

#include "core/base/bits.h"
#include "core/replica/order/view.h"
#include "core/service/admin/admin_record.h"
#include "core/service/command/command_body.h"

// These numbers are in saved logs, so they must never change.
namespace emberline {

namespace {

constexpr TryMark clearance_seed = 0x636c'6561'72;
constexpr TryMark yielding_bits = 0x1555'5555'5555;
constexpr TryMark wary_yielding_bits = 0x0ccc'cccc'cccc;

// It begins as a list of no keys, which no release has sent. The rest is the body of a command.
std::optional<Entry> read_lone(ByteView payload) {
    BitReader in{key_list_in(payload)};
    if (in.number() != 0 || !in.ok()) {
        return std::nullopt;
    }
    const LogIndex index = in.number_up_to(log_index_max);
    const ByteView body = in.rest();
    Entry lone = open_entry(index, {.kind = MessageKind::extended, .body = {body.begin(), body.end()}});
    return in.ok() && !lone.overtaken.empty() ? std::optional{std::move(lone)} : std::nullopt;
}

}  // namespace

Bytes lone_countermand(const Entry& countermand) {
    BitWriter out;
    out.number(0);
    out.number(countermand.index);
    out.raw(seal({.payload = {0},
                  .targets = countermand.targets,
                  .zone = countermand.zone,
                  .overtaken = countermand.overtaken})
                .body);
    return mark_key_list(out.bytes());
}

bool is_lone_countermand(ByteView payload) {
    return has_admin_mark(payload) && read_lone(payload);
}

Entry countermand_in(const Entry& entry) {
    std::optional<Entry> lone = read_lone(entry.payload);
    if (!lone) {
        return entry;
    }
    lone->index = lone->index == 0 ? entry.index : std::min(lone->index, entry.index);
    lone->console = entry.console;
    return std::move(*lone);
}

TryMark clearance_of(const Entry& countermand) {
    BitWriter address;
    for (const NodeId target : countermand.targets) {
        address.bits(static_cast<std::uint64_t>(target), node_bits);
    }
    address.bits(static_cast<std::uint64_t>(no_node), node_bits);
    if (countermand.zone) {
        address.raw(Bytes(countermand.zone->name.begin(), countermand.zone->name.end()));
    }
    return mark_of({clearance_seed}, address.bytes());
}

TryMark yielding_mark(TryMark mark, Yields when) {
    return mark ^ (when == Yields::unless_earlier ? yielding_bits : wary_yielding_bits);
}

std::pair<Stamp, Stamp> given_between(const Entry& entry) {
    const Stamp lead = entry.lead.value_or(ordering::usual_lead_max);
    if (entry.waited_s == waited_unknown) {
        const Stamp longest = std::chrono::seconds{entry.long_wait_s.value_or(0)} / stamp_tick + lead;
        return {entry.long_wait_s ? entry.stamp - longest : 0, entry.stamp};
    }
    const auto before = [&](int seconds) {
        return entry.stamp - std::chrono::seconds{std::max(seconds, 0)} / stamp_tick;
    };
    return {before(entry.waited_s) - lead, before(entry.waited_s - 1)};
}

bool yields_to(const Entry& entry, const Entry& other, Yields when) {
    const auto [from, by] = given_between(entry);
    return when == Yields::unless_earlier ? other.stamp >= from : given_between(other).first > by;
}

// Relays lack the zones' members, so they take the console's signed word for those.
bool keeps_clear_of(const Entry& entry, const Entry& countermand) {
    if (!try_tag_of(entry).value_or(TryTag{}).is_remainder ||
        std::ranges::find_first_of(entry.targets, countermand.targets) != entry.targets.end()) {
        return false;
    }
    if (entry.overtaken.empty()) {  // it had no room for clearances, or is of release 3.0.0
        return entry.console == countermand.console;
    }
    return std::ranges::count(entry.overtaken, clearance_of(countermand)) > 0 ||
           (!countermand.zone &&
            (!entry.zone || std::ranges::includes(entry.zone->except, countermand.targets)));
}

}  // namespace emberline
