#include "core/service/command/migrate/former_verdicts.h"

#include "core/entry/admin_record.h"
#include "core/entry/command_body.h"
#include "core/port/crypto.h"
#include "core/replica/view/view.h"

namespace emberline {

namespace {

using Kind = EarlierTry::Kind;

constexpr TryMark clearance_seed = 0x636c'6561'72;
constexpr std::size_t list_marks_max = 175;
constexpr int list_depth_max = 2;

// An urgent entry is void if the log already has the later urgent command whose mark it carries under these
// bits. That may be the retry of an earlier one, so the two entries' times count too.
constexpr TryMark yields_unless_earlier = 0x1555'5555'5555;
constexpr TryMark yields_if_later = 0x0ccc'cccc'cccc;

// It begins as a list of no keys. The rest is the body of a command.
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

// A countermand is an entry's address and its `overtaken`.
Entry countermand_in(const Entry& entry) {
    std::optional<Entry> lone = read_lone(entry.payload);
    if (!lone) {
        return entry;
    }
    lone->index = lone->index == 0 ? entry.index : std::min(lone->index, entry.index);
    lone->console = entry.console;
    return std::move(*lone);
}

// Marks that did not fit an urgent entry went before it in lists, and it has the lists' names in their place.
std::vector<TryMark> marks_in_list(ByteView payload) {
    BitReader in{key_list_in(payload)};
    std::vector<TryMark> marks(static_cast<std::size_t>(in.number_up_to(list_marks_max)));
    std::ranges::generate(marks, [&] { return in.bits(retry_tag_bits_max); });
    return in.ok() && in.bits_left() < 8 ? marks : std::vector<TryMark>{};
}

TryMark name_of_list(ByteView payload) {
    constexpr std::array<std::uint8_t, 4> purpose{'l', 'i', 's', 't'};
    const auto digest = hmac_sha256(purpose, payload);
    return BitReader{digest}.bits(retry_tag_bits_max);
}

// By this mark, what is left of a command says that its console has taken that countermand's units out of it.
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

// A repeat cancels nothing, and a node that started late may not know whether the urgent entry is one.
Kind effect_of(const Repeats& repeats, const Entry& urgent, const Entry& later) {
    return later.stamp > 0 && repeats.may_be_repeat(urgent) ? Kind::unknown : Kind::cancelled;
}

// Weighs the countermands that have the mark, themselves or in a list.
Kind search_urgent(const Repeats& repeats, TryMark mark, LogIndex end, const Repeats::Weigher& weigh,
                   int depth = 0) {
    const auto weigh_if_named = [&](const Entry& urgent) {
        if (depth < list_depth_max && std::ranges::count(marks_in_list(urgent.payload), mark) > 0) {
            return search_urgent(repeats, name_of_list(urgent.payload), end, weigh, depth + 1);
        }
        // Its console signs it, since only its own targets could check MACs.
        const Entry countermand = countermand_in(urgent);
        const bool names_it =
            std::ranges::count(countermand.overtaken, mark) > 0 && urgent.proof.kind != ProofKind::macs;
        return names_it ? repeats.if_sound(urgent, weigh(countermand)) : Kind::none;
    };
    return repeats.search(mark, end, weigh_if_named).kind;
}

Kind yielding_of(const Repeats& repeats, const Entry& entry, TryMark when) {
    const auto yields_to = [&](const Entry& other) {
        const auto [from, by] = given_between(entry);
        return when == yields_unless_earlier ? other.stamp >= from : given_between(other).first > by;
    };
    for (const TryMark carried : entry.overtaken) {
        const TryMark mark = carried ^ when;
        const auto weigh = [&](const Entry& later) {
            const std::optional<TryTag> tag = try_tag_of(later);
            const bool is_it = tag && mark_of(shortened(*tag), later.payload) == mark && yields_to(later);
            const bool all_can_check = later.proof.kind != ProofKind::macs ||
                                       (!entry.zone && std::ranges::includes(later.targets, entry.targets));
            return is_it && all_can_check ? repeats.if_sound(later, effect_of(repeats, later, entry))
                                          : Kind::none;
        };
        if (const Kind kind = repeats.search(mark, entry.index, weigh).kind; kind != Kind::none) {
            return kind;
        }
    }
    return Kind::none;
}

// Nothing for a command that no urgent one can have named.
std::optional<TryMark> own_mark_of(const Entry& entry) {
    const std::optional<TryTag> tag = try_tag_of(entry);
    return tag && (entry.zone || !entry.targets.empty()) ? std::optional{mark_of(*tag, entry.payload)}
                                                         : std::nullopt;
}

}  // namespace

bool is_lone_countermand(ByteView payload) {
    return has_admin_mark(payload) && read_lone(payload);
}

std::vector<TryMark> former_marks_in(const Entry& entry) {
    if (is_lone_countermand(entry.payload)) {
        return countermand_in(entry).overtaken;
    }
    return entry.overtaken.empty() ? marks_in_list(entry.payload) : entry.overtaken;
}

// What is left of a command goes after the urgent entry that named it, and must not be taken for its retry.
Kind former_cancellation(const Repeats& repeats, const Entry& entry) {
    const auto weigh = [&](const Entry& countermand) {
        return keeps_clear_of(entry, countermand) ? Kind::none : effect_of(repeats, countermand, entry);
    };
    const std::optional<TryMark> mark = own_mark_of(entry);
    Kind kind = mark ? search_urgent(repeats, *mark, entry.index, weigh) : Kind::none;
    for (const TryMark when : {yields_unless_earlier, yields_if_later}) {
        kind = kind == Kind::none && entry.stamp > 0 ? yielding_of(repeats, entry, when) : kind;
    }
    return kind;
}

// An urgent entry named a command that it had only passed by the inverse of its mark.
Kind former_passing(const Repeats& repeats, const Entry& entry, const Repeats::TargetJudge& share_a_target) {
    const auto weigh = [&](const Entry& urgent) {
        const std::optional<bool> follows = share_a_target(urgent, entry);
        if (!follows) {
            return Kind::unknown;
        }
        return *follows ? effect_of(repeats, urgent, entry) : Kind::none;
    };
    const std::optional<TryMark> mark = own_mark_of(entry);
    return mark ? search_urgent(repeats, lowest_bits(~*mark, retry_tag_bits_max), entry.index, weigh)
                : Kind::none;
}

}  // namespace emberline
